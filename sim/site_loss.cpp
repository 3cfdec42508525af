#include "site_loss.h"

#include <algorithm>

#include "world/describe.h"

namespace freezeframe::sim {
namespace {

void cut_power_of(Process& node) {
  node.kill();
  node.drive().lose_power();
}

}  // namespace

SiteLoss::SiteLoss(Cluster& cluster) : cluster_(cluster), world_(cluster.world()) {
  for (Process* node : cluster.nodes()) images_[*node->node()].push_back(node->drive().image());
}

// Then any one of them has all that was delivered, and every check still applies afterwards.
bool SiteLoss::replicas_are_level() {
  const auto held = [](const ReplicaStatus::Progress& each) { return each.held.count; };
  const auto first = cluster_.status(latest().roster.front(), GroupId{0});
  return latest().next_roster.empty() && std::ranges::all_of(latest().roster, [&](NodeId node) {
           if (!cluster_.caught_up(node) || cluster_.node(node).drive().damaged()) return false;
           const auto status = cluster_.status(node, GroupId{0});
           return status->config->term == latest().term &&
                  std::ranges::equal(status->streams, first->streams, {}, held, held);
         });
}

void SiteLoss::await_roster(const Nodes& roster) {
  const auto demand = [this](const std::function<bool()>& done) {
    REQUIRE(world_.run_until(done, 10s), "stuck: waited in vain for a new roster\n{}",
            cluster_.survey());
  };
  demand([&] {
    return latest().next_roster.empty() && std::ranges::is_permutation(latest().roster, roster);
  });
  for (const NodeId node : roster) demand(cluster_.audit(node, GroupId{0}));
}

bool SiteLoss::force_a_recovery() {
  if (!world_.run_until([this] { return replicas_are_level(); }, 300ms)) return false;
  Random& random = world_.random();
  site_ = latest().roster;
  std::swap(site_.back(), site_.at(random.below(site_.size())));
  const NodeId survivor = site_.back();
  images_[survivor].push_back(cluster_.node(survivor).drive().image());
  Nodes others;
  for (Process* node : cluster_.nodes()) {
    if (!contains(site_, *node->node())) others.push_back(*node->node());
  }

  world_.note("the site of {} and {} is lost", show(site_[0]), show(site_[1]));
  const bool has_power = random.one_in(2);
  for (const NodeId node : {site_[0], site_[1]})
    has_power ? cluster_.node(node).kill() : cut_power_of(cluster_.node(node));
  if (random.one_in(3)) {
    cluster_.node(survivor).kill();
    cluster_.node(survivor).start();
  }
  cluster_.amend(GroupId{0},
                 {.trust_disks = true, .stand_ins = {{site_[0], others[0]}, {site_[1], others[1]}}},
                 [others](const Config& config) { return contains(config.roster, others[0]); });
  await_roster({others[0], others[1], survivor});
  if (random.one_in(2)) {
    cluster_.replace(GroupId{0}, survivor, others[2]);
    await_roster({others[0], others[1], others[2]});
  }
  return true;
}

void SiteLoss::bring_the_site_back() {
  Random& random = world_.random();
  Process& survivor = cluster_.node(site_.back());
  random.one_in(2) ? survivor.kill() : cut_power_of(survivor);
  cluster_.excuse_disk(site_.back());
  const bool is_wiped = random.one_in(3);
  world_.note("{}'s disk {}", survivor.name(), is_wiped ? "is wiped" : "goes back to an old copy");
  survivor.drive().restore(is_wiped ? Drive::Image() : random.pick(images_.at(site_.back())));
  const std::uint64_t odds_of_down = random.pick({1, 2, 8});
  for (Process* node : cluster_.nodes()) {
    if (!contains(site_, *node->node()) && random.one_in(odds_of_down)) cut_power_of(*node);
  }
  for (const NodeId node : site_) {
    cluster_.node(node).start();
    world_.run_for(random.any_scale(1ms, 200ms));
  }
  world_.run_for(random.any_scale(200ms, 1s));
}

void SiteLoss::heal() {
  for (Process* node : cluster_.nodes()) {
    node->start();
    world_.run_for(world_.random().any_scale(1ms, 300ms));
  }
}

}  // namespace freezeframe::sim
