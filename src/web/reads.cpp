// The pages that give the same bytes as the commands of their names.
#include "text/record_printer.h"
#include "text/summary_printer.h"
#include "web/routes.h"
#include "wire/records_encoding.h"

namespace freezeframe::web {

Result<> serve_at(Call& call) {
  const Read read = TRY(call.take_read(Shape::picture, {"t"}));
  const Picture picture = TRY(read.reader->at(read.instants[0], read.options));
  const Records& records = *picture.records;
  if (read.raw) {
    Bytes bytes;
    encode_records(records, bytes);
    return call.response.write({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  }
  const std::shared_ptr<const Dataset> dataset =
      records.empty() ? read.reader->dataset()
                      : TRY(read.reader->dataset_with(records.sensor.back()));
  RecordPrinter printer(RecordPrinter::Kind::picture, read.notation, dataset, records.sensor);
  std::string text;
  TRY(printer.print_picture(text, picture.at, records));
  return call.response.write(text);
}

Result<> serve_range(Call& call) {
  const Read read = TRY(call.take_read(Shape::rows, {"t0", "t1"}));
  std::optional<RecordPrinter> printer;
  const auto send = [&](const Records& records) -> Result<> {
    // Made at the first page, when the span is stable, and so all its sensors are registered.
    if (!printer) {
      if (!records.empty()) TRY(read.reader->dataset_with(records.sensor.front()));
      const std::shared_ptr<const Dataset> dataset = read.reader->fetch_dataset();
      printer.emplace(RecordPrinter::Kind::range, read.notation, dataset,
                      dataset->select(read.options.filter));
    }
    std::string text;
    TRY(printer->print_rows(text, records));
    return call.response.write(text);
  };
  TRY(read.reader->range(read.instants[0], read.instants[1], read.options, send));
  return printer ? Result<>() : send({});
}

Result<> serve_summary(Call& call) {
  const unsigned points = TRY(call.query.take_number("points")).value_or(1);
  const Read read = TRY(call.take_read(Shape::rows, {"t0", "t1"}));
  SummaryPrinter printer(read.notation);
  const auto send = [&](const Summary& summary) -> Result<> {
    const std::shared_ptr<const Dataset> dataset = TRY(read.reader->dataset_with(summary.sensor));
    printer.add(*dataset->find(summary.sensor), summary);
    return call.response.write(printer.take());
  };
  TRY(read.reader->summary(read.instants[0], read.instants[1], points, read.options, send));
  return call.response.write(printer.take());
}

}  // namespace freezeframe::web
