#include "reading.h"
#include "text/time_text.h"

namespace freezeframe::gaps_command {
namespace {

Result<> list_gaps(Reading& reading) {
  if (reading.raw()) return fail(ErrorCode::usage, "gaps have no raw format; use csv or json");
  const std::vector<Instant> span = TRY(reading.open());
  const Gaps found = TRY(reading.reader().gaps(span[0], span[1], reading.options()));
  TRY(reading.output().gaps(found));
  fmt::print(stderr, "{} gap{} in ({}, {}]\n", found.gaps.size(), found.gaps.size() == 1 ? "" : "s",
             format_instant(span[0]), format_instant(span[1]));
  reading.print_late_notice(span);
  return {};
}

Action define(CLI::App& app) {
  const auto reading = Reading::define(app, Reading::Scope::records);
  app.remove_option(app.get_option("--derive"));
  reading->add_span(app);
  reading->add_allow_lost(app);
  return [reading] { return list_gaps(*reading); };
}

const Command command(Section::read, "gaps",
                      "List where sensors missed reports, or their gateway was away",
                      "freezeframe gaps now-1h now --sensors 'north/*'", define);

}  // namespace
}  // namespace freezeframe::gaps_command
