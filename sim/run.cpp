#include "run.h"

#include "actors/analyst.h"
#include "actors/batch_writer.h"
#include "world/describe.h"

namespace freezeframe::sim {
namespace {

// Far more than any timeout or backoff in the protocol. Reaching it means being stuck.
constexpr Duration patience = 10s;

Cluster::Plan draw_plan(Random& random) {
  Cluster::Plan plan;
  plan.nodes = random.pick({3, 4, 4, 5});
  plan.groups = random.one_in(5) ? 2 : 1;
  if (!random.one_in(3)) plan.shape = HistoryShape::tiny();
  if (random.one_in(8)) {
    plan.settings.kind = DatasetKind::archive;
  } else if (random.one_in(3)) {
    plan.settings.retention = random.any_scale(40ms, 1s);
    if (random.one_in(2)) plan.settings.holds = {{start_of_run + 40ms, start_of_run + 90ms}};
  }
  return plan;
}

void add_batch_writers(Cluster& cluster, GroupId group) {
  Random& random = cluster.world().random();
  const std::uint32_t slots = random.pick({0, 1, 1, 1, 1, 2, 2, 3});
  for (std::uint32_t slot = 1; slot <= slots; ++slot) {
    const std::uint32_t first = 12 * raw(group) + 3 * slot;
    BatchWriter::Habits habits{
        .group = group,
        .slot = Slot{slot},
        .sensors = {SensorId{first}, SensorId{first + 1}, SensorId{first + 2}},
        .grace = random.any_scale(20ms, 500ms),
        .period = random.any_scale(1ms, 8ms) * slots,
        .finish_odds = random.pick<std::uint64_t>({0, 0, 10, 60}),
        .blob_size = random.pick<std::size_t>({3, 40, 700})};
    for (int copies = random.pick({1, 1, 2}); copies > 0; --copies) {
      const auto program = [&cluster, habits](Process& self) {
        return std::make_unique<BatchWriter>(cluster.world(), self, cluster.ledger(habits.group),
                                             habits);
      };
      cluster.add_client(fmt::format("w{}", cluster.clients().size()), program).start();
      if (random.one_in(2)) habits.standby = random.any_scale(10ms, 100ms);
    }
  }
}

class Run {
 public:
  Run(World& world, Faults::Reach reach)
      : world_(world), cluster_(world, draw_plan(world.random())), faults_(cluster_, reach) {
    for (const auto& [group, ledger] : cluster_.ledgers()) {
      const std::size_t before = cluster_.clients().size();
      add_batch_writers(cluster_, group);
      if (cluster_.clients().size() > before) written_.push_back(group);
    }
    if (has_reader_) {
      const auto program = [this, period = world.random().any_scale(2ms, 30ms)](Process& self) {
        return std::make_unique<Analyst>(cluster_, self, period, answers_);
      };
      cluster_.add_client("reader", program).start();
    }
  }

  void suffer() {
    faults_.begin();
    world_.run_for(world_.random().any_scale(100ms, 1500ms));
    check_no_future_is_sealed();
    faults_.heal();
  }

  void recover() {
    demand("the operator's changes", [this] { return !cluster_.amending(); });
    demand_progress("after the faults");
    demand_whole_replicas();
  }

  // P8 and the request's first failure: one replica that stops holds nothing up for long.
  void outlive_one_node() {
    Process& victim = *world_.random().pick(cluster_.nodes());
    world_.note("{} stops for good", victim.name());
    victim.pause();
    demand_progress("without " + victim.name());
    victim.resume();
  }

  void finish_archive() {
    for (const auto& [group, ledger] : cluster_.ledgers()) {
      if (is_live(ledger)) return;
      cluster_.amend(group, {.finish = true}, &Config::finished);
      demand("the archive's end", [&ledger = ledger] { return ledger.stable() == end_of_time; });
    }
    demand_whole_replicas();
  }

 private:
  static bool is_live(const Ledger& ledger) {
    return ledger.latest().settings.kind == DatasetKind::live;
  }

  void demand(const std::string& what, const std::function<bool()>& done) {
    REQUIRE(world_.run_until(done, patience), "stuck: waited in vain for {}\n{}", what,
            cluster_.survey());
  }

  void check_no_future_is_sealed() {
    for (const auto& [group, ledger] : cluster_.ledgers()) {
      const Instant limit = world_.now() + ledger.latest().settings.max_skew + Faults::skew_max;
      REQUIRE(ledger.stable() <= (is_live(ledger) ? limit : beginning_of_time),
              "group {} is stable at {}, at {}", raw(group), show(ledger.stable()),
              show(world_.now()));
    }
  }

  void demand_progress(const std::string& when) {
    const Instant now = world_.now();
    for (const auto& [group, ledger] : cluster_.ledgers()) {
      const std::uint64_t acks = ledger.acks() + (std::ranges::count(written_, group) > 0 ? 3 : 0);
      demand("acks " + when, [&, &ledger = ledger] { return ledger.acks() >= acks; });
      demand("the frontier " + when,
             [&, &ledger = ledger] { return !is_live(ledger) || ledger.stable() >= now; });
    }
    if (has_reader_ && is_live(cluster_.ledger(GroupId{0}))) {
      demand("answers " + when, [this, before = answers_] { return answers_ >= before + 2; });
    }
  }

  void demand_whole_replicas() {
    for (const auto& [group, ledger] : cluster_.ledgers()) {
      for (const NodeId node : Nodes(ledger.latest().roster)) {
        demand(show(node) + "'s whole history", cluster_.audit(node, group));
      }
    }
  }

  World& world_;
  Cluster cluster_;
  Faults faults_;
  std::vector<GroupId> written_;
  bool has_reader_ = !world_.random().one_in(3);
  std::uint64_t answers_ = 0;
};

}  // namespace

void run(World& world, Faults::Reach reach) {
  Run run(world, reach);
  run.suffer();
  if (reach == Faults::Reach::beyond_model) {
    world.run_for(600ms);  // It may well stay stuck. It must not answer wrongly.
    return;
  }
  run.recover();
  if (world.random().one_in(2)) run.outlive_one_node();
  run.finish_archive();
}

}  // namespace freezeframe::sim
