#include <functional>

#include "frontend/gap_notice.h"
#include "frontend/rollup_notice.h"
#include "reading.h"
#include "text/time_text.h"
#include "wire/angle_setting.h"

namespace freezeframe::summary_command {
namespace {

// `sensors --angle` changes no final answer, so this one may have a mean of the wrong kind.
void print_later_angles(Reading& reading, Instant to) {
  const auto latest = reading.reader().dataset();
  if (reading.options().current_names || latest->has_labels_of(to)) return;
  const Dataset then = latest->as_of(to);
  const auto settings_in = [](const Dataset& dataset, SensorId id) {
    std::vector<Tag> tags = dataset.find(id)->tags;
    std::erase_if(tags, std::not_fn(is_angle_tag));
    return tags;
  };
  std::vector<std::string> names;
  for (const SensorId id : then.select(reading.options().filter)) {
    if (settings_in(*latest, id) != settings_in(then, id)) names.push_back(then.find(id)->name);
  }
  if (names.empty()) return;
  fmt::print(
      stderr, "{}\n",
      sentence_naming(names, "had a later `sensors --angle`, which --current-names applies"));
}

Result<> print_summary(Reading& reading, std::uint32_t points,
                       const std::optional<std::string>& every) {
  if (reading.raw()) return fail(ErrorCode::usage, "a summary has no raw format; use csv or json");
  const std::optional<Duration> step = TRY(parse_step(every));
  const std::vector<Instant> span = TRY(reading.open());
  TRY(reading.output().summary(span[0], span[1], points, step));
  fmt::print(stderr, "the summary of ({}, {}]\n", format_instant(span[0]), format_instant(span[1]));
  reading.print_notices(span[0], span[1]);
  print_later_angles(reading, span[1]);
  const std::string old =
      find_rollup_notice(reading.reader(), span[0], span[1], reading.options()).text();
  if (!old.empty()) fmt::print(stderr, "{}\n", old);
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
