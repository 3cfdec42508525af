#include "frontend/event_notices.h"
#include "frontend/follow_events.h"
#include "reading.h"
#include "runtime/clock.h"
#include "text/event_printer.h"
#include "text/time_text.h"

namespace freezeframe::events_command {
namespace {

Result<> print_events(Reading& reading, const std::vector<std::string>& conditions) {
  const std::vector<Instant> span = TRY(reading.open(conditions));
  const std::size_t count = TRY(reading.output().events(span[0], span[1], conditions));
  fmt::print(
      stderr, "{} event{} in ({}, {}]{}\n", count, count == 1 ? "" : "s", format_instant(span[0]),
      format_instant(span[1]),
      count == 0 && conditions.empty() ? "; without --where, only booleans are watched" : "");
  reading.print_notices(span[0], span[1], conditions);
  return {};
}

Result<> follow(Reading& reading, const std::vector<std::string>& conditions) {
  if (reading.arrow())
    return fail(ErrorCode::usage, "--follow has no arrow format; use csv or json");
  const std::vector<Instant> start = TRY(reading.open());
  EventStream stream(reading.reader(), start.empty() ? wall_now() : start[0], conditions,
                     reading.options());
  EventNotices notices(reading.reader(), stream.position(), conditions, reading.options());
  EventPrinter printer(reading.notation());
  for (;;) {
    TRY(follow_events(reading.reader(), stream, [&](std::span<const Event> events) {
      printer.add(events);
      return emit(printer.take());
    }));
    for (const std::string& news : notices.news_through(stream.position()))
      fmt::print(stderr, "{}\n", news);
  }
}

Result<> rank(Reading& reading, const std::vector<std::string>& conditions) {
  if (conditions.size() != 1) return fail(ErrorCode::usage, "--rank needs just one --where");
  const std::vector<Instant> span = TRY(reading.open(conditions));
  TRY(reading.output().ranking(span[0], span[1], conditions[0]));
  reading.print_notices(span[0], span[1], conditions);
  return {};
}

Action define(CLI::App& app) {
  const auto reading = Reading::define(app);
  reading->add_span(app);
  reading->add_allow_lost(app);
  const auto conditions = std::make_shared<std::vector<std::string>>();
  app.add_option(
         "--where", *conditions,
         "List when this begins and ends, in place of the booleans. It is 'GLOB < NUMBER', or "
         "any expression that is true or false, as for --derive; may be repeated")
      ->type_name("EXPR")
      ->allow_extra_args(false);
  app.get_option("T0")->required(false);
  CLI::Option* end = app.get_option("T1")->required(false);
  const CLI::Option* follows =
      app.add_flag("--follow")
          ->description("Go on listing them as they happen, from T0 or from now")
          ->excludes(end)
          ->excludes("--allow-lost")
          ->excludes("--with-late")
          ->excludes("--revision");
  const CLI::Option* ranks =
      app.add_flag("--rank")
          ->description(
              "List the sensors that met the condition, by how far each went past its limit")
          ->excludes("--follow");
  return [=]() -> Result<> {
    if (reading->raw()) return fail(ErrorCode::usage, "events have no raw format; use csv or json");
    if (!follows->empty()) return follow(*reading, *conditions);
    if (end->empty()) return fail(ErrorCode::usage, "T0 and T1 are required, or else --follow");
    return (ranks->empty() ? print_events : rank)(*reading, *conditions);
  };
}

const Command command(
    Section::read, "events", "List when booleans changed, or conditions began and ended, in order",
    "freezeframe events now-1h now --where 'frequency < 59.9' --where 'i? > 2000'\n"
    "  freezeframe events --follow --where 'rms(Ia) > 2000 or trigger'",
    define);

}  // namespace
}  // namespace freezeframe::events_command
