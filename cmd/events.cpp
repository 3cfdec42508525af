#include "reading.h"
#include "text/event_printer.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

Result<> print_events(Reading& reading, const std::vector<std::string>& conditions) {
  if (reading.raw()) return fail(ErrorCode::usage, "events have no raw format; use csv or json");
  const std::vector<Instant> span = TRY(reading.open());
  EventPrinter printer(reading.notation());
  std::size_t count = 0;
  const auto print = [&](std::span<const Event> events) {
    count += events.size();
    printer.add(events);
    return emit(printer.take_ready());
  };
  TRY(reading.reader().events(span[0], span[1], conditions, reading.options(), print));
  TRY(emit(printer.take()));
  fmt::print(
      stderr, "{} event{} in ({}, {}]{}\n", count, count == 1 ? "" : "s", format_instant(span[0]),
      format_instant(span[1]),
      count == 0 && conditions.empty() ? "; without --where, only booleans are watched" : "");
  reading.print_notices(span[0], span[1]);
  return {};
}

Action define(CLI::App& app) {
  const auto reading = Reading::define(app);
  reading->add_span(app);
  const auto conditions = std::make_shared<std::vector<std::string>>();
  app.add_option("--where", *conditions,
                 "List when this begins and ends, in place of the booleans. CHANNEL is a glob, and "
                 "the sign is <, >, <= or >=; may be repeated")
      ->type_name("'CHANNEL < NUMBER'")
      ->allow_extra_args(false);
  return [reading, conditions] { return print_events(*reading, *conditions); };
}

const Command command(
    Section::read, "events", "List when booleans changed, or conditions began and ended, in order",
    "freezeframe events now-1h now --where 'frequency < 59.9' --where 'i? > 2000'", define);

}  // namespace
}  // namespace freezeframe
