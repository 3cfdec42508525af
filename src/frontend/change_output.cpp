#include "frontend/change_output.h"

#include "base/fail.h"
#include "text/json_line.h"
#include "text/record_printer.h"

namespace freezeframe {

DoubtNotice doubts_in(const ChangeBatch& batch, const Reader& reader) {
  return find_doubts_in(batch.records, batch.catalog.sensors, *reader.dataset());
}

Result<> write_batch(const ChangeBatch& batch, const DoubtNotice& doubts, Notation notation,
                     bool is_long, const std::function<Result<>(std::string_view)>& write) {
  std::string text;
  if (!batch.records.empty()) {
    RecordPrinter printer(RecordPrinter::Kind::range, notation, batch.catalog.dataset,
                          batch.catalog.sensors, is_long);
    printer.pass_on = write;
    TRY(printer.print_rows(text, batch.records));
    printer.finish(text);
  }
  if (notation != Notation::json) return write(text + fmt::format("cursor: {}\n", batch.cursor));
  text += fmt::format(R"({{"cursor": "{}")", batch.cursor);
  if (doubts.sensors && !doubts.sensors->empty()) {
    text += R"(, "in_doubt": )" + json_line(nlohmann::json(*doubts.sensors));
    text.pop_back();
  }
  return write(text + "}\n");
}

}  // namespace freezeframe
