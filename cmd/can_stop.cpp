#include "admin/can_stop.h"

#include <thread>

#include "admin/holdup.h"
#include "operator.h"
#include "runtime/clock.h"

namespace freezeframe::can_stop_command {
namespace {

using Json = nlohmann::ordered_json;
using Obstacles = std::map<GroupId, std::string>;

constexpr Duration look_every = 250ms;

struct Options {
  OperatorOptions common;
  std::vector<std::uint32_t> nodes;
  std::optional<std::string> wait;
};

Result<Obstacles> await_no_obstacle(Admin& admin, const Nodes& nodes, Duration wait) {
  const Uptime began = steady_now();
  for (std::string told;; std::this_thread::sleep_for(look_every)) {
    const Result<Survey> survey = take_survey(admin);
    const bool is_last = steady_now() - began >= wait;
    if (!survey && (is_last || survey.error().code != ErrorCode::unavailable))
      return fail(survey.error());
    if (!survey) continue;
    Obstacles obstacles = obstacles_to_stopping(*survey, nodes);
    if (obstacles.empty() || is_last) return obstacles;
    if (const std::string& why = obstacles.begin()->second; std::exchange(told, why) != why)
      fmt::print(stderr, "Waiting: {}.\n", why);
  }
}

Result<> run(const Options& options) {
  const Duration wait = options.wait ? *TRY(parse_limit("--wait", *options.wait)) : 0ns;
  const std::unique_ptr<Admin> admin = TRY(options.common.connect_lightly(Role::reader));
  Nodes nodes;
  for (const std::uint32_t id : std::set(options.nodes.begin(), options.nodes.end())) {
    if (std::ranges::count(admin->cluster().nodes, NodeId{id}, &NodeEntry::id) == 0)
      return fail(ErrorCode::not_found, "{} lists no node {}", admin->cluster().path.native(), id);
    nodes.push_back(NodeId{id});
  }
  const Obstacles obstacles = TRY(await_no_obstacle(*admin, nodes, wait));
  Json listed = Json::array();
  for (const auto& [id, why] : obstacles)
    listed.push_back(
        {{"group", id == directory_group ? Json("directory") : Json(id)}, {"why", why}});
  options.common.print({{"nodes", std::vector(nodes.begin(), nodes.end())},
                        {"can_stop", obstacles.empty()},
                        {"obstacles", listed}},
                       obstacles.empty()
                           ? fmt::format("Every group and the directory would go on without {}.\n",
                                         describe_nodes(nodes))
                           : "");
  if (obstacles.empty()) return {};
  return fail(
      ErrorCode::unsafe, "do not stop {}: {}{}", describe_nodes(nodes), obstacles.begin()->second,
      obstacles.size() > 1 ? fmt::format("; --json lists {} more groups", obstacles.size() - 1)
                           : "");
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->common.add_to(app);
  app.add_option("NODE", options->nodes, "The nodes that would be down together")
      ->type_name("")
      ->required();
  app.add_option("--wait", options->wait, "Wait this long for it to become safe")->type_name("D");
  return [options] { return run(*options); };
}

const Command command(Section::operate, "can-stop",
                      "Exit 0 only if the cluster would go on without these nodes",
                      "freezeframe can-stop 4 --wait 10m", define);

}  // namespace
}  // namespace freezeframe::can_stop_command
