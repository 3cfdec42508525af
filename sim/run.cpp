#include "run.h"

#include <algorithm>

#include "actors/analyst.h"
#include "actors/batch_writer.h"
#include "actors/catalog_changes.h"
#include "actors/grid.h"
#include "base/check.h"
#include "node/ceiling_file.h"
#include "node/hosted_group.h"
#include "site_loss.h"
#include "world/describe.h"

namespace freezeframe::sim {
namespace {

// Far more than any timeout or backoff in the protocol. Reaching it means being stuck.
constexpr Duration patience = 10s;

// As in docs/promises.md.
constexpr Duration lone_fault_stall_max = 300ms;

bool forces_a_recovery(Theme theme) {
  return theme == Theme::lost_site || theme == Theme::lost_history;
}

Cluster::Plan draw_plan(Random& random, Faults::Reach reach, Theme theme) {
  const bool may_be_archive = theme != Theme::many_writers && !forces_a_recovery(theme);
  Cluster::Plan plan;
  plan.nodes = random.pick({3, 4, 4, 5});
  plan.groups = random.one_in(4) ? random.pick({2, 2, 3}) : 1;
  if (forces_a_recovery(theme)) {
    plan.nodes = random.pick({6, 7});
    plan.groups = 1;
  }
  // A reader asks two groups directly.
  if (plan.groups > 2) plan.collectors = random.pick({1, 2, 3});
  if (!random.one_in(3)) plan.shape = HistoryShape::tiny();
  plan.settings.lateness = random.pick<Duration>({2ms, 2ms, 8ms, 30ms});
  if (may_be_archive && reach >= Faults::Reach::within_model && random.one_in(8)) {
    plan.directory = true;
    plan.groups = 1;
    plan.collectors = 0;
    plan.settings.kind = DatasetKind::archive;
  } else if (may_be_archive && random.one_in(8)) {
    plan.settings.kind = DatasetKind::archive;
  } else if (random.one_in(3)) {
    plan.settings.retention = random.any_scale(40ms, 1s);
    if (random.one_in(3)) plan.settings.rollup = random.pick<Duration>({50us, 250us});
    if (plan.settings.rollup && random.one_in(2))
      plan.settings.rollup_retention = random.any_scale(200ms, 2s);
    if (random.one_in(2)) plan.settings.holds = {{start_of_run + 40ms, start_of_run + 90ms}};
  }
  plan.settings.majority_frontier = plan.settings.kind == DatasetKind::live && random.one_in(5);
  if (plan.settings.kind == DatasetKind::live && !forces_a_recovery(theme) &&
      (theme == Theme::tier || random.one_in(5))) {
    plan.shape = HistoryShape::tiny();
    plan.settings.tier = {
        std::string(TierChecker::url), random.any_scale(1ms, 200ms), {}, TierChecker::life};
  }
  if (plan.settings.kind == DatasetKind::live && plan.groups > 1 && random.one_in(2))
    plan.class_lateness = random.pick<Duration>({2ms, 30ms, 80ms});
  plan.settings.trusts_disks = !plan.directory && reach != Faults::Reach::beyond_model &&
                               !forces_a_recovery(theme) && random.one_in(8);
  return plan;
}

class Run {
 public:
  Run(World& world, Faults::Reach reach, Theme theme)
      : world_(world),
        cluster_(world, draw_plan(world.random(), reach, theme)),
        faults_(cluster_, reach) {
    if (cluster_.has_directory()) {
      workload_ = std::make_unique<CatalogChanges>(cluster_);
    } else if (theme == Theme::many_writers || reach < Faults::Reach::within_model ||
               world.random().one_in(3)) {
      workload_ = std::make_unique<Grid>(cluster_, faults_, reach, theme == Theme::many_writers);
    } else {
      workload_ = std::make_unique<BatchWriters>(cluster_);
    }
    if (faults_.strikes_one_node() && is_live(cluster_.checker(GroupId{0}))) {
      lone_stall_max_ = *workload_->stall_max() + lone_fault_stall_max;
    }
    for (int readers = has_reader_ ? 1 + (cluster_.collectors().empty() ? 0 : 1) : 0; readers > 0;
         --readers) {
      const auto program = [this, period = world.random().any_scale(2ms, 30ms)](Process& self) {
        return std::make_unique<Analyst>(cluster_, self, *workload_, period, answers_,
                                         lone_stall_max_);
      };
      cluster_.add_client(fmt::format("reader{}", readers), program).start();
    }
  }

  void suffer() {
    faults_.begin();
    watch_for_stalls();
    const Duration time = world_.random().any_scale(100ms, 1500ms);
    world_.run_for(time);
    // C3: two clocks are followed through a jump that they outlast ten times over.
    if (!may_have_started_wrong())
      check_no_future_is_sealed(faults_.had_several_wild_clocks() ? time / 10 : 0ns);
    faults_.heal();
  }

  // A group that starts cold has only clocks to go by. If they were behind, it takes the right time
  // for a jump, and the operator does as `status` says.
  void restart_groups_that_are_behind() {
    if (!may_have_started_wrong()) return;
    world_.run_for(600ms);
    if (std::ranges::none_of(cluster_.checkers(), [this](const auto& each) {
          return std::ranges::any_of(each.second.latest().roster, [&](NodeId node) {
            const auto status = cluster_.status(node, each.first);
            return status && (status->clock_jump > 0ns || status->time_kept);
          });
        })) {
      return;
    }
    world_.note("the operator stops all the nodes, and starts them without their ceilings");
    for (Process* node : cluster_.nodes()) {
      node->kill();
      for (const auto& [group, checker] : cluster_.checkers())
        std::ignore = node->drive().remove(fmt::format("{}/{}", folder_of(group), ceiling_name));
    }
    for (Process* node : cluster_.nodes()) node->start();
  }

  // If they were ahead, what it has sealed cannot be taken back.
  bool waits_for_the_time() {
    return may_have_started_wrong() &&
           std::ranges::any_of(cluster_.checkers(), [this](const auto& each) {
             return is_live(each.second) && each.second.reach() > world_.now() + patience / 2;
           });
  }

  // C2: with no client, a group that has ever had the time outlasts its outage ten times over.
  void demand_frontiers_unprompted() {
    const Instant now = world_.now();
    const auto is_awaited = [now](const GroupChecker& checker) {
      return is_live(checker) && checker.stable() >= start_of_run && checker.stable() < now;
    };
    // Its outage lasts until it has a term again.
    demand("a term with no operator", [&] {
      return std::ranges::none_of(cluster_.checkers(), [&](const auto& each) {
        const auto answers = [&](NodeId node) { return !!cluster_.answering(node, each.first); };
        return is_awaited(each.second) &&
               std::ranges::none_of(each.second.latest().roster, answers);
      });
    });
    const Instant back = world_.now();
    for (const auto& [group, checker] : cluster_.checkers()) {
      if (!is_awaited(checker)) continue;
      REQUIRE(world_.run_until([&, &checker = checker] { return checker.stable() >= now; },
                               patience - (back - now) + 10 * (back - checker.stable())),
              "stuck: waited in vain for a frontier with no operator\n{}", cluster_.survey());
    }
  }

  void recover() {
    bear_witness(world_.now());
    demand_the_operators_changes();
    demand_progress("after the faults");
    workload_->review();
    demand_whole_replicas();
    if (!cluster_.has_tier()) return;
    demand("a cut in the tier",
           [this, now = world_.now()] { return cluster_.tier_checker().last_cut() >= now; });
  }

  // P8 and the request's first failure: one replica that stops holds nothing up for long.
  void outlive_one_node() {
    // Damage that has yet to be found, or was found just now, would be a second fault.
    std::vector<Process*>& nodes = cluster_.nodes();
    demand_every_replica();
    const auto damaged =
        std::ranges::find_if(nodes, [](Process* node) { return node->drive().damaged(); });
    lone_stall_max_.reset();
    Process& victim = damaged != nodes.end() ? **damaged : *world_.random().pick(nodes);
    world_.note("{} stops for good", victim.name());
    victim.pause();
    demand_progress("without " + victim.name());
    victim.resume();
  }

  // R1, E7. One node dies for good. As soon as a newcomer votes in its place, another is reset,
  // with its own disk, an old one or none. That needs no operator, and loses nothing.
  void outlive_two_faults() {
    constexpr GroupId group{0};
    const GroupChecker& checker = cluster_.checker(group);
    if (cluster_.checkers().size() > 1 || !is_live(checker) || cluster_.nodes().size() < 4) return;
    world_.run_for(protocol::timing::request_lifetime);  // An earlier cancellation may still stand.
    demand_every_replica();
    Nodes roster = checker.latest().roster;
    const auto is_damaged = [](Process* node) { return node->drive().damaged(); };
    if (std::ranges::any_of(cluster_.nodes(), is_damaged)) return;
    lone_stall_max_.reset();
    Random& random = world_.random();
    std::swap(roster.front(), roster.at(random.below(roster.size())));
    const NodeId newcomer = *(*std::ranges::find_if(cluster_.nodes(), [&](Process* node) {
                               return !contains(roster, *node->node());
                             }))->node();
    Process& dead = cluster_.node(std::exchange(roster.front(), newcomer));
    Process& second = cluster_.node(random.pick(roster));
    const Drive::Image old = second.drive().image();
    world_.note("{} dies for good", dead.name());
    dead.kill();
    cluster_.replace(group, *dead.node(), newcomer, true);
    demand("three voters", [&] {
      // A stray copy of an earlier cancellation may come later still. The operator then asks again.
      if (!cluster_.amending() && !contains(checker.latest().roster, newcomer) &&
          cluster_.take_cancellation(newcomer)) {
        world_.run_for(protocol::timing::request_lifetime);
        cluster_.replace(group, *dead.node(), newcomer, true);
      }
      return !cluster_.amending() && std::ranges::all_of(roster, [&](NodeId node) {
        return cluster_.answering(node, group).has_value();
      });
    });
    if (!cluster_.has_history(newcomer, group)) RARE_PATH("sim: a second fault during the copy");

    world_.note("{} is reset", second.name());
    second.kill();
    second.drive().lose_power();
    if (!random.one_in(3)) {
      cluster_.excuse_disk(*second.node());
      second.drive().restore(cluster_.trusts_disks() || random.one_in(2) ? Drive::Image() : old);
    }
    demand_progress("beside a dead node and a reset one");
    second.start();
    bear_witness(world_.now());
    demand_progress("after two faults");
    demand_whole_replicas();
    dead.start();
  }

  // S6. Every machine loses power, and one stays dead.
  void outlive_a_blackout() {
    demand_every_replica();
    std::vector<Process*>& nodes = cluster_.nodes();
    if (std::ranges::any_of(nodes, [](Process* node) { return node->drive().damaged(); })) return;
    lone_stall_max_.reset();
    Process* const dead = world_.random().pick(nodes);
    world_.note("all lose power, and {} stays dead", dead->name());
    for (Process* node : nodes) {
      node->kill();
      node->drive().lose_power();
    }
    for (Process* node : nodes) {
      if (node != dead) node->start();
    }
    bear_witness(world_.now());
    demand_progress("after a blackout");
    dead->start();
  }

  bool trusts_disks() const { return cluster_.trusts_disks(); }

  void demand_every_replica() {
    demand("every replica", [this] {
      return std::ranges::all_of(
          cluster_.nodes(), [this](Process* node) { return cluster_.caught_up(*node->node()); });
    });
  }

  void lose_a_site(bool on_a_newcomer) {
    lone_stall_max_.reset();
    SiteLoss loss(cluster_);
    world_.run_for(world_.random().any_scale(1ms, 300ms));
    // The checks of gateways' verdicts take a saved record to be saved for good.
    const bool may_lose_records = dynamic_cast<BatchWriters*>(workload_.get()) != nullptr;
    if (on_a_newcomer) {
      if (!may_lose_records || !loss.force_on_a_newcomer()) return;
    } else if (may_lose_records && world_.random().one_in(3)) {
      loss.force_with_a_majority();
    } else {
      if (!loss.force_a_recovery(may_lose_records && !world_.random().one_in(3))) return;
      demand_progress("after a forced recovery");
      loss.bring_the_site_back();
    }
    loss.heal();
    bear_witness(world_.now());
    demand_progress("after the site's return");
    demand_whole_replicas();
  }

  void finish_archive() {
    for (const auto& [group, checker] : cluster_.checkers()) {
      if (is_live(checker) || group == directory_group) return;
      cluster_.amend(group, {.finish = true}, &Config::finished);
      demand("the archive's end", [&checker = checker] { return checker.stable() == end_of_time; });
    }
    demand_whole_replicas();
  }

  void demand_the_operators_changes() {
    demand("the operator's changes", [this] { return !cluster_.amending(); });
  }

  void demand_whole_replicas() {
    for (const auto& [group, checker] : cluster_.checkers()) {
      for (const NodeId node : Nodes(checker.latest().roster)) {
        demand(show(node) + "'s whole history", cluster_.audit(node, group));
      }
    }
  }

 private:
  static bool is_live(const GroupChecker& checker) {
    return checker.latest().settings.kind == DatasetKind::live;
  }

  // C2: a group takes no time that no client bears out, and the directory may yet make one.
  void bear_witness(Instant since) {
    for (const auto& [group, checker] : cluster_.checkers()) {
      if (is_live(checker) && checker.stable() < since) cluster_.ask_status(group);
    }
    world_.after(100ms, [this, since] { bear_witness(since); });
  }

  void demand(const std::string& what, const std::function<bool()>& done) {
    REQUIRE(world_.run_until(done, patience), "stuck: waited in vain for {}\n{}", what,
            cluster_.survey());
  }

  bool may_have_started_wrong() const {
    return faults_.had_several_wild_clocks() && cluster_.most_wrong_clocks_at_a_start() > 0;
  }

  // The request's first failure: one replica, whatever ails it, holds no frontier for long.
  void watch_for_stalls() {
    if (!lone_stall_max_) return;
    world_.after(1ms, [this] { watch_for_stalls(); });
    for (const auto& [group, checker] : cluster_.checkers()) {
      // The clock stream steps seldom while nobody reads, so a first writer's floor may be old.
      Instant& excused_until = no_writer_at_.try_emplace(group, start_of_run).first->second;
      if (checker.sealed() == end_of_time) excused_until = world_.now();
      REQUIRE(std::max(checker.stable(), excused_until) >= world_.now() - *lone_stall_max_,
              "stalled by one node: at {}, group {} is stable only to {}\n{}", show(world_.now()),
              raw(group), show(checker.stable()), cluster_.survey());
    }
  }

  void check_no_future_is_sealed(Duration followed) {
    for (const auto& [group, checker] : cluster_.checkers()) {
      const Instant limit =
          world_.now() + checker.latest().settings.max_skew + Faults::skew_max + followed;
      REQUIRE(checker.stable() <= (is_live(checker) ? limit : beginning_of_time),
              "group {} is stable at {}, at {}", raw(group), show(checker.stable()),
              show(world_.now()));
    }
  }

  void demand_progress(const std::string& when) {
    const Instant now = world_.now();
    const auto awaited = workload_->expect_progress();
    REQUIRE(world_.run_until([&] { return awaited().empty(); }, patience),
            "stuck: waited in vain for {} {}\n{}", awaited(), when, cluster_.survey());
    for (const auto& [group, checker] : cluster_.checkers()) {
      if (checker.latest().term == Term()) continue;  // The directory is still making it.
      demand("the frontier " + when,
             [&, &checker = checker] { return !is_live(checker) || checker.stable() >= now; });
    }
    if (has_reader_ && is_live(cluster_.checker(GroupId{0}))) {
      demand("answers " + when, [this, before = answers_] { return answers_ >= before + 2; });
    }
  }

  World& world_;
  Cluster cluster_;
  Faults faults_;
  std::unique_ptr<Workload> workload_;
  bool has_reader_ = !cluster_.has_directory() && !world_.random().one_in(3);
  std::uint64_t answers_ = 0;
  std::optional<Duration> lone_stall_max_;  // While only one node has failed.
  std::map<GroupId, Instant> no_writer_at_;
};

}  // namespace

void run(World& world, Faults::Reach reach, Operator kind, Theme theme) {
  using enum Faults::Reach;
  if (reach == within_model && !forces_a_recovery(theme)) {
    reach = world.random().pick({storage_only, gateways_only, both, reach, reach, reach});
  }
  Run run(world, reach, theme);
  // Sensors must bear out their rates before a gateway seals ahead.
  if (theme == Theme::many_writers && !world.random().one_in(4)) world.run_for(300ms);
  run.suffer();
  if (reach == beyond_model) {
    world.run_for(600ms);  // It may well stay stuck. It must not answer wrongly.
    return;
  }
  run.restart_groups_that_are_behind();
  if (run.waits_for_the_time()) {
    run.demand_the_operators_changes();
    run.demand_whole_replicas();
    return;
  }
  if (kind == Operator::absent) run.demand_frontiers_unprompted();
  run.recover();
  if (forces_a_recovery(theme)) run.lose_a_site(theme == Theme::lost_history);
  if (world.random().one_in(2)) run.outlive_one_node();
  if (theme != Theme::many_writers && world.random().one_in(2)) run.outlive_two_faults();
  if (run.trusts_disks()) run.outlive_a_blackout();
  run.finish_archive();
}

}  // namespace freezeframe::sim
