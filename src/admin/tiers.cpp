#include "admin/tiers.h"

#include <thread>

#include "base/fail.h"
#include "runtime/clock.h"

namespace freezeframe {
namespace {

struct Replica {
  NodeId node{};
  GroupId group{};
  bool answers = false;
  std::optional<TierStatus> tier;  // Once it has had a round under its present settings.
};

std::vector<Replica> ask_once(Admin& admin, const std::map<GroupId, Nodes>& nodes,
                              const std::string& url) {
  ClusterStatus all = admin.ask_replicas(nodes, AskStatus{}, timing::answer_wait);
  std::vector<Replica> replicas;
  for (const auto& [group, roster] : nodes) {
    for (const NodeId node : roster) {
      Replica& replica = replicas.emplace_back(Replica{node, group, all[group].contains(node)});
      const ReplicaStatus& status = all[group][node];
      if (status.config && status.tier && status.tier->url == url &&
          status.tier->settings_version >= status.config->settings.version) {
        replica.tier = status.tier;
      }
    }
  }
  return replicas;
}

Result<std::vector<Replica>> await_rounds(Admin& admin, const std::string& name) {
  const CatalogPtr catalog = admin.cached();
  const Dataset& dataset = *TRY(catalog->dataset(name));
  std::map<GroupId, Nodes> nodes;
  for (const GroupId id : dataset.groups) nodes[id] = replicas_of(catalog->groups.at(id));
  const auto is_awaited = [](const Replica& each) { return each.answers && !each.tier; };
  for (const Uptime deadline = steady_now() + Admin::default_patience;;) {
    std::vector<Replica> replicas = ask_once(admin, nodes, dataset.tier);
    if (std::ranges::none_of(replicas, is_awaited) || steady_now() > deadline) return replicas;
    std::this_thread::sleep_for(timing::poll_pause);
  }
}

Result<> check_nodes_have_all(Admin& admin, const DatasetHead& dataset) {
  const std::vector<Replica> replicas = TRY(await_rounds(admin, dataset.name));
  for (const Replica& replica : replicas) {
    if (replica.tier && replica.tier->has_all_files) continue;
    const std::string remedy =
        replica.tier ? fmt::format(
                           "Run `freezeframe dataset set {} --local-retention forever`, and "
                           "try again once the nodes have fetched their files back",
                           dataset.name)
                     : "See `freezeframe status`";
    return fail(ErrorCode::unsafe,
                "the tier {} may have the only copy of a part of '{}': node {} {} {}. {}",
                dataset.tier, dataset.name, raw(replica.node),
                replica.tier ? "lacks files of" : "has not said what it has of",
                describe_group(replica.group), remedy);
  }
  return {};
}

}  // namespace

Result<> prepare_to_leave_tier(Admin& admin, const DatasetHead& dataset) {
  TRY(check_nodes_have_all(admin, dataset));
  if (!dataset.local_retention) return {};
  DatasetOptions options;
  options.local_retention.emplace();
  TRY(admin.set_options(dataset.name, options));
  Result<> checked = check_nodes_have_all(admin, dataset);
  if (!checked) TRY(stay_with_tier(admin, dataset));
  return checked;
}

Result<> stay_with_tier(Admin& admin, const DatasetHead& before) {
  DatasetOptions options;
  options.local_retention.emplace(before.local_retention);
  return admin.set_options(before.name, options);
}

Result<std::string> await_tier(Admin& admin, const std::string& dataset) {
  std::string trouble;
  const std::vector<Replica> replicas = TRY(await_rounds(admin, dataset));
  for (const Replica& replica : replicas) {
    if (!replica.tier || replica.tier->trouble.empty()) continue;
    trouble = fmt::format("node {} has trouble with {}", raw(replica.node), replica.tier->trouble);
    if (replica.tier->failing)
      return fail(ErrorCode::unavailable, "the change is saved, but {}", trouble);
  }
  return trouble;
}

}  // namespace freezeframe
