#include "frontend/span_start.h"
#include "operator.h"
#include "text/table.h"
#include "text/time_text.h"
#include "web/read_arguments.h"

namespace freezeframe::hold_command {
namespace {

using Json = nlohmann::ordered_json;

struct Options {
  OperatorOptions common;
  std::string dataset;
  std::string from;
  std::string to;
  std::string zone;
  std::string why;
  std::uint32_t id = 0;
};

Json json_of(const EventHold& hold) {
  return {{"id", hold.id},
          {"from", format_instant(hold.span_from())},
          {"to", format_instant(hold.span_to())},
          {"why", hold.why}};
}

std::string table_of(const std::vector<EventHold>& holds) {
  Table table({"HOLD", "FROM", "TO", "WHY"});
  for (const EventHold& hold : holds) {
    table.add({std::to_string(hold.id), format_instant(hold.span_from()),
               format_instant(hold.span_to()), printable(hold.why)});
  }
  return table.take();
}

Result<> add(const Options& options) {
  const Moments moments = TRY(Moments::parse({options.from, options.to}, options.zone));
  const std::unique_ptr<Reader> reader =
      TRY(Reader::connect(options.common.cluster, options.dataset, 0, CatalogUse::minimal));
  const std::vector<Instant> span = TRY(moments.resolve(*reader, {}));
  const std::unique_ptr<Admin> admin = TRY(options.common.connect_lightly(Role::admin));
  const std::uint32_t id = TRY(admin->add_hold({options.dataset, span[0], span[1], options.why}));
  const EventHold hold{id, span[0], span[1], options.why};
  options.common.print(json_of(hold), table_of({hold}));
  if (const std::string text = find_start_notice(*reader, span[0], {.wait = 0s}); !text.empty())
    fmt::print(stderr, "in a read of the held span, {}\n", text);
  return {};
}

Result<> list(const Options& options) {
  const std::unique_ptr<Admin> admin = TRY(options.common.connect_lightly(Role::reader));
  const CatalogPtr catalog = TRY(fetch_catalog(*admin));
  const std::vector<EventHold>& holds = TRY(catalog->dataset(options.dataset))->holds;
  Json listed = Json::array();
  for (const EventHold& hold : holds) listed.push_back(json_of(hold));
  options.common.print({{"holds", listed}}, table_of(holds));
  return {};
}

Result<> drop(const Options& options) {
  const std::unique_ptr<Admin> admin = TRY(options.common.connect_lightly(Role::admin));
  TRY(TRY(admin->catalog())->dataset(options.dataset));
  TRY(admin->change(DropHold{options.dataset, options.id}));
  options.common.print({{"dropped", options.id}}, fmt::format("Dropped hold {}.\n", options.id));
  return {};
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  Verbs verbs(app, options->common);
  CLI::App& adding = verbs.add("add", "Keep the instants from T0 to T1",
                               "freezeframe hold add 14:02:00 14:03:00 --why 'line 7 fault'",
                               [options] { return add(*options); });
  adding
      .add_option("T0", options->from,
                  "The first picture to keep; a range leaves out a record at exactly T0")
      ->required();
  adding.add_option("T1", options->to, "The last instant to keep")->required();
  adding.add_option("--why", options->why, "What the event was")->required();
  adding.add_option("--tz", options->zone, "The zone of a time that names none; local by default");
  CLI::App& listing = verbs.add("list", "List the holds", "freezeframe hold list",
                                [options] { return list(*options); });
  CLI::App& dropping = verbs.add("drop", "Let retention take an event after all",
                                 "freezeframe hold drop 3", [options] { return drop(*options); });
  dropping.add_option("ID", options->id, "As `hold list` shows it")->required();
  for (CLI::App* verb : {&adding, &listing, &dropping}) add_dataset_option(*verb, options->dataset);
  return verbs;
}

const Command command(Section::operate, "hold", "Keep an event past retention",
                      "freezeframe hold add 14:02:00 14:03:00 --why 'line 7 fault'", define);

}  // namespace
}  // namespace freezeframe::hold_command
