#include "text/ranking_printer.h"

#include "text/rows.h"

namespace freezeframe {

std::string print_ranking(std::span<const Deviation> ranking, Notation notation) {
  RowPrinter rows(notation, {"sensor", "channel", "value", "deviation", "unit"});
  const auto number = [&](double value) {
    std::string text;
    append_number(text, value, notation);
    return text;
  };
  for (const Deviation& each : ranking)
    rows.add({rows.text(each.sensor), rows.text(each.channel), number(each.value),
              number(each.deviation), rows.text(each.unit)});
  return rows.take();
}

}  // namespace freezeframe
