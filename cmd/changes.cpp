#include "frontend/change_output.h"
#include "operator.h"
#include "reading.h"

namespace freezeframe::changes_command {
namespace {

struct Arguments {
  ChangeOptions feed;
  std::string partition = "0/1";
  const CLI::Option* from = nullptr;
  const CLI::Option* to = nullptr;
  const CLI::Option* cursor = nullptr;
  const CLI::Option* is_long = nullptr;
};

Result<> run(Reading& reading, const Arguments& arguments) {
  TRY(reading.check());
  if (reading.raw() || reading.arrow() || reading.notation() == Notation::csv)
    return fail(ErrorCode::usage, "changes come as JSON or a table, which have room for a cursor");
  ChangeOptions options = arguments.feed;
  if (!arguments.cursor->empty() && options.cursor.empty())
    return fail(ErrorCode::usage, "--cursor is empty");
  options.partition = TRY(parse_partition(arguments.partition));
  const std::vector<Instant> instants = TRY(reading.open());
  if (!arguments.from->empty()) options.from = instants.front();
  if (!arguments.to->empty()) options.to = instants.back();
  options.read = reading.options();
  const std::unique_ptr<ChangeFeed> feed = TRY(ChangeFeed::open(reading.reader(), options));
  std::string noticed;
  for (bool was_stalled = false;;) {
    const std::optional<ChangeBatch> batch = TRY(feed->next());
    if (!batch) return {};
    if (!std::exchange(was_stalled, batch->stall.has_value()) && batch->stall)
      fmt::print(stderr, "waiting: {}\n", printable(batch->stall->message));
    const DoubtNotice doubts = doubts_in(*batch, reading.reader());
    if (const std::string notice = doubts.text(); !notice.empty() && notice != noticed)
      fmt::print(stderr, "{}\n", noticed = notice);
    TRY(write_batch(*batch, doubts, reading.notation(), !arguments.is_long->empty(), emit));
  }
}

Action define(CLI::App& app) {
  const auto reading = Reading::define(app, Reading::Scope::final_records);
  const auto arguments = std::make_shared<Arguments>();
  arguments->from = reading->add_instant(app, "--from", "Start after this instant");
  arguments->cursor =
      app.add_option("--cursor", arguments->feed.cursor, "Go on after the batch that gave this")
          ->type_name("CURSOR");
  arguments->to = reading->add_instant(app, "--to", "End at this instant [what is stable now]");
  app.add_flag("--follow", arguments->feed.follow, "Go on as records become final");
  app.add_flag("--with-late", arguments->feed.with_late,
               "Also give each late record, flagged `late`, when it is logged");
  app.add_option("--partition", arguments->partition,
                 "Only this part of the sensors, such as 0/4 to 3/4")
      ->type_name("K/N");
  reading->add_long(app);
  arguments->is_long = app.get_option("--long");
  return [reading, arguments] { return run(*reading, *arguments); };
}

const Command command(Section::read, "changes",
                      "Give every record once, in batches that each end with a cursor",
                      "freezeframe changes --from now-5s --json\n"
                      "  freezeframe changes --cursor \"$(cat cursor)\" --follow --json",
                      define);

}  // namespace
}  // namespace freezeframe::changes_command
