#include "frontend/notices.h"
#include "reading.h"

namespace freezeframe::late_command {
namespace {

Result<> print_rejected(Reading& reading, bool every_reason) {
  std::vector<Instant> span = TRY(reading.open());
  if (span.empty()) span = {beginning_of_time, end_of_time - Duration(1)};
  for (const Notice& notice :
       find_late_log_notices(reading.reader(), span[0], span[1], reading.options()))
    fmt::print(stderr, "{}\n", notice.text);
  if (!reading.raw()) return reading.output().rejected(span[0], span[1], every_reason);
  RawStream output;
  const EachRejected print = [&](const Records& records, auto) { return output.add(records); };
  TRY(reading.reader().rejected(span[0], span[1], reading.options(),
                                every_reason ? print : only_late(print)));
  return output.finish();
}

Action define(CLI::App& app) {
  const auto reading = Reading::define(app, Reading::Scope::final_records);
  app.remove_option(app.get_option("--derive"));
  CLI::Option* from = reading->add_instant(app, "T0", "The start, which is left out [all time]");
  from->needs(reading->add_instant(app, "T1", "The end, which is included"));
  reading->add_long(app);
  const CLI::Option* all =
      app.add_flag("--all")->description("Also records rejected for any other reason");
  return [reading, all] { return print_rejected(*reading, !all->empty()); };
}

const Command command(Section::read, "late", "List the records that were rejected as late",
                      "freezeframe late now-1h now", define);

}  // namespace
}  // namespace freezeframe::late_command
