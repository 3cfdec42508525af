#include "site_loss.h"

#include <algorithm>

#include "base/check.h"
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

// As `recover` does, it asks each of the nodes until two are verified in a new branch.
void SiteLoss::trust(const Nodes& nodes, const std::vector<Amend::Replace>& stand_ins) {
  const Term branch = latest().recovery->term;
  const auto has_recovered = [&](NodeId node) {
    return cluster_.answering(node, GroupId{0}) &&
           cluster_.status(node, GroupId{0})->config->recovery->term != branch;
  };
  for (const Instant deadline = world_.now() + 10s; std::ranges::count_if(nodes, has_recovered) < 2;
       world_.run_for(20ms)) {
    REQUIRE(world_.now() < deadline, "stuck: waited in vain for a forced term\n{}",
            cluster_.survey());
    Process& sender = cluster_.operator_process();
    sender.post([&sender, nodes, stand_ins] {
      const Amend amend{.trust_disks = true, .stand_ins = stand_ins, .clock = sender.now().wall};
      for (const NodeId node : nodes) sender.send(peer_of(node), {GroupId{0}, amend});
    });
  }
}

void SiteLoss::choose_survivor() {
  site_ = latest().roster;
  std::swap(site_.back(), site_.at(world_.random().below(site_.size())));
  for (const NodeId node : site_) images_[node].push_back(cluster_.node(node).drive().image());
}

// It may still hear the writers, and so hold batches that a term of the others cuts off.
void SiteLoss::leave_survivor_behind() {
  Process& survivor = cluster_.node(site_.back());
  cluster_.checker(GroupId{0}).on_stale_survivor();
  world_.note("{} is cut off", survivor.name());
  std::vector<Fabric::BlockId> blocks{cluster_.fabric().block({.from = &survivor})};
  const bool hears_some = world_.random().one_in(2);
  for (Process* other : cluster_.processes()) {
    if (!hears_some || other->node() || world_.random().one_in(3))
      blocks.push_back(cluster_.fabric().block({.from = other, .to = &survivor}));
  }
  for (Process* client : cluster_.clients()) {
    if (world_.random().one_in(4))
      blocks.push_back(cluster_.fabric().block({.from = client, .to = &cluster_.node(site_[0])}));
  }
  world_.run_for(world_.random().any_scale(1ms, 800ms));
  for (const NodeId node : {site_[0], site_[1]}) cut_power_of(cluster_.node(node));
  for (const NodeId node : site_) cluster_.excuse_disk(node);
  for (const Fabric::BlockId block : blocks) cluster_.fabric().lift(block);
}

void SiteLoss::force_with_a_majority() {
  if (!world_.run_until([this] { return replicas_are_level(); }, 300ms)) return;
  Random& random = world_.random();
  choose_survivor();
  leave_survivor_behind();
  Process& second = cluster_.node(site_[1]);
  if (!random.one_in(3))
    second.drive().restore(random.one_in(2) ? Drive::Image() : images_.at(site_[1]).back());
  if (random.one_in(3)) cut_power_of(cluster_.node(site_.back()));
  world_.run_for(random.any_scale(1ms, 300ms));
  second.start();
  cluster_.node(site_.back()).start();
  world_.run_for(random.any_scale(1ms, 1s));
  trust({site_[1], site_.back()}, {});
  world_.run_for(random.any_scale(1ms, 300ms));
}

bool SiteLoss::force_a_recovery(bool may_be_stale) {
  // One that has caught up, but is no member yet, may not have accepted the config of its batches.
  const auto is_fit = [&] {
    return replicas_are_level() &&
           (may_be_stale ||
            cluster_.status(latest().roster.front(), GroupId{0})->view.members.size() == 3);
  };
  if (!world_.run_until(is_fit, 300ms)) return false;
  Random& random = world_.random();
  choose_survivor();
  if (may_be_stale) leave_survivor_behind();
  const NodeId survivor = site_.back();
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
  trust({survivor, others[0], others[1]}, {{site_[0], others[0]}, {site_[1], others[1]}});
  await_roster({others[0], others[1], survivor});
  if (random.one_in(2)) {
    cluster_.replace(GroupId{0}, survivor, others[2]);
    await_roster({others[0], others[1], others[2]});
  }
  return true;
}

bool SiteLoss::force_on_a_newcomer() {
  constexpr GroupId group{0};
  // As from the directory's writer. History comes back only from a copy that has the group's life.
  constexpr Life life{77};
  Process& writer = *cluster_.nodes().front();
  writer.post([&writer, roster = latest().roster] {
    for (const NodeId node : roster) writer.send(peer_of(node), {group, AskStatus{}, life});
  });
  world_.run_for(protocol::timing::presence);
  const auto is_fit = [&] {
    return replicas_are_level() && std::ranges::all_of(latest().roster, [&](NodeId node) {
             return cluster_.status(node, group)->life == life;
           });
  };
  if (!world_.run_until(is_fit, 300ms)) return false;
  choose_survivor();
  Nodes others;
  for (Process* node : cluster_.nodes()) {
    if (!contains(site_, *node->node())) others.push_back(*node->node());
  }
  const NodeId newcomer = others[0];
  world_.note("{} dies, and {} is to survive the other two", show(site_[2]), show(newcomer));
  cut_power_of(cluster_.node(site_[2]));
  cluster_.replace(group, site_[2], newcomer, true);
  const auto votes = [&] {
    cluster_.put_off_history(newcomer, 10s);
    return !cluster_.amending() && cluster_.answering(newcomer, group) &&
           cluster_.status(newcomer, group)->role == ReplicaStatus::Role::member;
  };
  REQUIRE(world_.run_until(votes, 10s), "stuck: waited in vain for a newcomer\n{}",
          cluster_.survey());
  if (!cluster_.has_history(newcomer, group)) RARE_PATH("sim: a recovery on a bare newcomer");
  cluster_.checker(group).on_stale_survivor();
  for (const NodeId node : site_) {
    cut_power_of(cluster_.node(node));
    cluster_.excuse_disk(node);
  }
  cluster_.excuse_disk(newcomer);
  cluster_.put_off_history(newcomer, 0ns);
  trust({newcomer, others[1], others[2]}, {{site_[0], others[1]}, {site_[1], others[2]}});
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
