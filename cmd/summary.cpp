#include "frontend/notices.h"
#include "reading.h"
#include "text/time_text.h"

namespace freezeframe::summary_command {
namespace {

Result<> print_summary(Reading& reading, std::uint32_t points,
                       const std::optional<std::string>& every) {
  if (reading.raw()) return fail(ErrorCode::usage, "a summary has no raw format; use csv or json");
  const std::optional<Duration> step = TRY(parse_step(every));
  const std::vector<Instant> span = TRY(reading.open());
  TRY(reading.output().summary(span[0], span[1], points, step));
  fmt::print(stderr, "the summary of ({}, {}]\n", format_instant(span[0]), format_instant(span[1]));
  reading.print_notices(span[0], span[1]);
  for (const Notice& notice :
       find_summary_notices(reading.reader(), span[0], span[1], reading.options(), Caller::command))
    fmt::print(stderr, "{}\n", notice.text);
  return {};
}

Action define(CLI::App& app) {
  const auto reading = Reading::define(app);
  reading->add_span(app);
  reading->add_allow_lost(app);
  const auto points = std::make_shared<std::uint32_t>(1);
  app.add_option("--points", *points, "How many windows to cut the span into")
      ->type_name("N")
      ->check(CLI::Range(1U, UINT32_MAX).description(""))
      ->capture_default_str();
  const auto every = std::make_shared<std::optional<std::string>>();
  app.add_option("--every", *every, "Or else windows that end at each multiple of this")
      ->type_name("DURATION")
      ->excludes("--points");
  return [=] { return print_summary(*reading, *points, *every); };
}

const Command command(Section::read, "summary",
                      "Give the count, minimum, mean and maximum of each channel and window",
                      "freezeframe summary now-1h now --points 60 --sensors relay-7", define);

}  // namespace
}  // namespace freezeframe::summary_command
