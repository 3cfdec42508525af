#include "reading.h"
#include "text/summary_printer.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

Result<> print_summary(Reading& reading, std::uint32_t points) {
  if (reading.raw()) return fail(ErrorCode::usage, "a summary has no raw format; use csv or json");
  const std::vector<Instant> span = TRY(reading.open());
  SummaryPrinter printer(reading.notation());
  const auto print = [&](const Summary& summary) -> Result<> {
    printer.add(summary);
    return emit(printer.take());
  };
  TRY(reading.reader().summary(span[0], span[1], points, reading.options(), print));
  fmt::print(stderr, "the summary of ({}, {}]\n", format_instant(span[0]), format_instant(span[1]));
  TRY(emit(printer.take()));
  reading.print_notices(span[0], span[1]);
  return {};
}

Action define(CLI::App& app) {
  const auto reading = Reading::define(app);
  reading->add_span(app);
  const auto points = std::make_shared<std::uint32_t>(1);
  app.add_option("--points", *points, "How many windows to cut the span into")
      ->type_name("N")
      ->check(CLI::Range(1U, UINT32_MAX).description(""))
      ->capture_default_str();
  return [reading, points] { return print_summary(*reading, *points); };
}

const Command command(Section::read, "summary",
                      "Give the count, minimum, mean and maximum of each channel and window",
                      "freezeframe summary now-1h now --points 60 --sensors relay-7", define);

}  // namespace
}  // namespace freezeframe
