#include <thread>

#include "group/unfetched.h"
#include "operator.h"
#include "text/time_text.h"

namespace freezeframe::replace_command {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration check_every = 50ms;
constexpr int checks_per_message = 100;

struct Options {
  OperatorOptions common;
  std::optional<std::uint32_t> node;
  std::optional<std::uint32_t> with;
  std::optional<std::string> after;
  bool no_wait = false;
};

Result<> set_wait(const Options& options, Admin& admin) {
  const std::optional<Duration> after = TRY(parse_limit("--after", *options.after, "never"));
  TRY(admin.change(SetReplaceAfter{after}));
  const std::string when = after ? "after " + format_duration(*after) : "only by `replace`";
  options.common.print({{"after", after ? format_duration(*after) : "never"}},
                       fmt::format("A dead replica is replaced {}.\n", when));
  return {};
}

void tell_progress(Admin& admin, const Group& group, NodeId joining) {
  GroupStatus status = admin.ask_replicas({{group.id, replicas_of(group)}}, AskStatus{},
                                          timing::answer_wait)[group.id];
  const std::uint64_t copied = status[joining].stored_bytes;
  fmt::print(stderr, "{}: node {} has copied {} of about {} MB\n", describe_group(group.id),
             raw(joining), copied / 1'000'000, size_of_a_copy(status) / 1'000'000);
}

// One that takes a dead replica's place votes first, and then fetches the history.
Result<> await_history(Admin& admin, GroupId id, std::size_t position) {
  for (int checks = 1;; ++checks) {
    const CatalogPtr catalog = TRY(admin.catalog());
    const Group* group = catalog->find(id);
    if (group == nullptr) return {};
    const NodeId node = group->roster.at(position);
    GroupStatus status =
        admin.ask_replicas({{id, {node}}}, AskStatus{}, timing::replica_patience)[id];
    if (!status.contains(node))
      return fail(ErrorCode::unavailable, "node {} has taken the place in {}, but does not answer",
                  raw(node), describe_group(id));
    if (!has_unfetched(status[node])) return {};
    if (status[node].full)
      return fail(ErrorCode::no_space, "node {} has no room for the history of {}", raw(node),
                  describe_group(id));
    if (checks % checks_per_message == 0) tell_progress(admin, *group, node);
    std::this_thread::sleep_for(check_every);
  }
}

Result<> await_copy(Admin& admin, GroupId id, NodeId leaving) {
  for (int checks = 1;; ++checks) {
    const CatalogPtr catalog = TRY(admin.catalog());
    if (catalog->find(id) == nullptr) return {};  // Its dataset was dropped.
    const Group& group = catalog->groups.at(id);
    if (std::ranges::count(group.roster, leaving) == 0) return {};
    if (!group.replacement || group.replacement->leaving != leaving) {
      const auto tried = catalog->successors.find(leaving);
      return fail(ErrorCode::unavailable,
                  "{} still has node {}, because another of its nodes died, or the disk of {} is "
                  "full; --with chooses a spare",
                  describe_group(id), raw(leaving),
                  tried != catalog->successors.end() ? fmt::format("node {}", raw(tried->second))
                                                     : "the new one");
    }
    if (checks % checks_per_message == 0) tell_progress(admin, group, group.replacement->joining);
    std::this_thread::sleep_for(check_every);
  }
}

Result<> run(const Options& options) {
  if (options.node.has_value() == options.after.has_value()) {
    return fail(ErrorCode::usage, "give either the node to replace, or --after");
  }
  const std::unique_ptr<Admin> admin = TRY(options.common.connect_lightly(Role::admin));
  if (options.after) return set_wait(options, *admin);
  const NodeId leaving{*options.node};
  const CatalogPtr before = TRY(admin->catalog());
  TRY(admin->replace(leaving, options.with ? std::optional(NodeId{*options.with}) : std::nullopt));
  Json listed = Json::array();
  std::string text;
  for (const auto& [id, group] : before->groups) {
    const auto position = std::ranges::find(group.roster, leaving);
    if (position == group.roster.end()) continue;
    const auto place = static_cast<std::size_t>(position - group.roster.begin());
    if (!options.no_wait) {
      TRY(await_copy(*admin, id, leaving));
      TRY(await_history(*admin, id, place));
    }
    const CatalogPtr latest = admin->cached();
    if (latest->find(id) == nullptr) continue;
    const Group& after = latest->groups.at(id);
    const NodeId node = after.replacement && after.replacement->leaving == leaving
                            ? after.replacement->joining
                            : after.roster.at(place);
    listed.push_back(
        {{"group", id == directory_group ? Json("directory") : Json(id)}, {"by", node}});
    text += fmt::format("Node {} {} node {} in {}.\n", raw(node),
                        options.no_wait ? "is replacing" : "has replaced", raw(leaving),
                        describe_group(id));
  }
  options.common.print({{"node", leaving}, {"done", !options.no_wait}, {"replaced", listed}}, text);
  return {};
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->common.add_to(app);
  CLI::Option* node = app.add_option("NODE", options->node, "The node whose replicas are to move");
  app.add_option("--with", options->with, "The node to take them; by default, a spare")
      ->type_name("NODE")
      ->needs(node);
  app.add_flag("--no-wait", options->no_wait, "Return once the copy has begun")->needs(node);
  app.add_option("--after", options->after,
                 "Set how long a replica stays dead before a spare replaces it unasked, or "
                 "`never`; 30s at first")
      ->type_name("D");
  return [options] { return run(*options); };
}

const Command command(Section::operate, "replace", "Move a node's replicas to a spare",
                      "freezeframe replace 4", define);

}  // namespace
}  // namespace freezeframe::replace_command
