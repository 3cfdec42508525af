#include "reading.h"
#include "text/time_text.h"

namespace freezeframe::quality_command {
namespace {

struct Arguments {
  std::optional<std::string> every;
  std::string by;
};

Result<> print_report(Reading& reading, const Arguments& arguments) {
  if (reading.raw()) return fail(ErrorCode::usage, "a report has no raw format; use csv or json");
  const QualityOptions report{TRY(parse_step(arguments.every)), arguments.by};
  const std::vector<Instant> span = TRY(reading.open());
  TRY(reading.output().quality(span[0], span[1], report));
  fmt::print(stderr, "the quality of ({}, {}], worst first\n", format_instant(span[0]),
             format_instant(span[1]));
  reading.print_left_out(span);
  return {};
}

Action define(CLI::App& app) {
  const auto reading = Reading::define(app);
  reading->hold_every_sensor();
  for (const char* option : {"--with-late", "--derive", "--counts"})
    app.remove_option(app.get_option(option));
  app.get_option("--revision")->description("Count only the late records logged by this instant");
  reading->add_span(app);
  reading->add_allow_lost(app);
  const auto arguments = std::make_shared<Arguments>();
  app.add_option("--every", arguments->every, "A row for each window, ending at multiples of this")
      ->type_name("DURATION");
  app.add_option("--by", arguments->by, "A row for each value of this tag, and not for each sensor")
      ->type_name("TAG");
  return [=] { return print_report(*reading, *arguments); };
}

const Command command(Section::read, "quality",
                      "Count the records that were expected, received, late and bad; worst first",
                      "freezeframe quality now-1d now\n"
                      "  freezeframe quality now-30d now --every 1d --by substation --format csv",
                      define);

}  // namespace
}  // namespace freezeframe::quality_command
