#include "frontend/change_output.h"

#include "base/fail.h"
#include "text/record_printer.h"

namespace freezeframe {

Result<> write_batch(const ChangeBatch& batch, Notation notation, bool is_long,
                     const std::function<Result<>(std::string_view)>& write) {
  std::string text;
  if (!batch.records.empty()) {
    RecordPrinter printer(RecordPrinter::Kind::range, notation, batch.catalog.dataset,
                          batch.catalog.sensors, is_long);
    printer.pass_on = write;
    TRY(printer.print_rows(text, batch.records));
    printer.finish(text);
  }
  return write(text + (notation == Notation::json
                           ? fmt::format("{{\"cursor\": \"{}\"}}\n", batch.cursor)
                           : fmt::format("cursor: {}\n", batch.cursor)));
}

}  // namespace freezeframe
