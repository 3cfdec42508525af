#include "text/gap_printer.h"

#include "text/rows.h"
#include "text/time_text.h"

namespace freezeframe {

std::string print_gaps(const Dataset& dataset, std::span<const Gap> gaps, bool counts_late,
                       Notation notation) {
  std::vector<std::string> headings{"sensor", "from", "to"};
  if (counts_late) headings.emplace_back("late_records");
  if (notation == Notation::table) headings.emplace_back("length");
  RowPrinter rows(notation, std::move(headings));
  for (const Gap& gap : gaps) {
    std::vector<std::string> cells{rows.text(dataset.find(gap.sensor)->name),
                                   rows.instant(gap.from), rows.instant(gap.to)};
    if (counts_late) cells.push_back(std::to_string(gap.late_records));
    if (notation == Notation::table) cells.push_back(describe_duration(gap.to - gap.from));
    rows.add(std::move(cells));
  }
  return rows.take();
}

}  // namespace freezeframe
