#include "reading.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

Result<> print_range(Reading& reading) {
  const std::vector<Instant> span = TRY(reading.open());
  StreamOutput output(reading, RecordPrinter::Kind::range, span[1]);
  std::size_t count = 0;
  TRY(reading.reader().range(span[0], span[1], reading.options(), [&](const Records& records) {
    count += records.size();
    return output.add(records);
  }));
  TRY(output.finish());
  fmt::print(stderr, "{} records in ({}, {}]\n", count, format_instant(span[0]),
             format_instant(span[1]));
  reading.print_notices(span[0], span[1]);
  return {};
}

Action define(CLI::App& app) {
  const auto reading = Reading::define(app);
  reading->add_span(app);
  return [reading] { return print_range(*reading); };
}

const Command command(Section::read, "range", "Stream every record between two instants",
                      "freezeframe range now-5s now --sensors relay-7 --format csv", define);

}  // namespace
}  // namespace freezeframe
