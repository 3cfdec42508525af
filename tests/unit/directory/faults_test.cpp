// The directory under seeded faults. FREEZEFRAME_SEEDS=N runs more seeds than the usual few.
#include <gmock/gmock.h>

#include "catalog_rig.h"
#include "simulated_directory.h"

namespace freezeframe::directory {
namespace {

using testing::ElementsAre;

std::uint64_t seed_count() {
  const char* text = std::getenv("FREEZEFRAME_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  return text == nullptr ? 20 : std::stoull(text);
}

// Asks for one change after another, and remembers what it was told. A hold is the change that
// would show if it were made twice.
class Customer {
 public:
  Customer(SimulatedDirectory& directory, std::string name)
      : process_(directory.add_client()), name_(std::move(name)) {
    process_.after_turn = [this] { step(); };
    process_.post([] {});
  }

  bool done() const { return asked_ == requests_max && !waiting_; }

  void check(const Dataset& final) const {
    for (const auto& [name, told] : sensors_) {
      const Sensor* sensor = final.find(name);
      ASSERT_NE(sensor, nullptr) << name << " was saved, and is gone";
      EXPECT_EQ(std::pair(sensor->id, sensor->group), told) << name;
    }
    for (std::size_t i = 1; i < asked_; i += 2) {
      EXPECT_EQ(std::ranges::count(final.holds, label(i), &EventHold::why), 1) << label(i);
    }
  }

 private:
  std::string label(std::size_t request) const { return fmt::format("{}/{}", name_, request); }

  void step() {
    DirectoryClient& client = SimulatedDirectory::client_in(process_);
    if (client.busy()) return;
    if (std::exchange(waiting_, false)) take_answer(client);
    if (asked_ == requests_max) return;
    const Change change = asked_ % 2 == 0
                              ? Change(RegisterSensors{"live", make_specs(label(asked_), 3, 50)})
                              : Change(AddHold{"live", {}, {}, label(asked_)});
    ++asked_;
    waiting_ = true;
    client.ask(AskChange{change}, process_.now());
    process_.post([] {});
  }

  void take_answer(const DirectoryClient& client) {
    EXPECT_FALSE(std::get<Changed>(*client.answer()).error);
    const Dataset& live = *client.catalog().find("live");
    if (asked_ % 2 == 1) {
      EXPECT_TRUE(live.find(label(asked_ - 1) + "-2")) << "its own change is missing";
    }
    for (std::size_t id = sensors_.size(); id < live.sensors.size(); ++id) {
      sensors_[live.sensors[id].name] = {live.sensors[id].id, live.sensors[id].group};
    }
  }

  static constexpr std::size_t requests_max = 20;

  sim::Process& process_;
  std::string name_;
  std::size_t asked_ = 0;
  bool waiting_ = false;
  std::map<std::string, std::pair<SensorId, GroupId>> sensors_;
};

bool all_caught_up(SimulatedDirectory& directory) {
  return std::ranges::all_of(std::array{0U, 1U, 2U}, [&](std::uint32_t node) {
    return is_verified(directory.status(NodeId{node}, directory_group)) &&
           is_verified(directory.status(NodeId{node}, GroupId{0}));
  });
}

// One fault of the directory's nodes, undone at the end.
void strike(SimulatedDirectory& directory) {
  sim::Random& random = directory.world().random();
  sim::Process& victim = directory.node(static_cast<std::uint32_t>(random.below(3)));
  const std::uint64_t kind = random.below(6);
  if (kind == 0) victim.pause();
  if (kind == 1) directory.fabric().block({.from = &victim});
  if (kind == 2) directory.fabric().block({.to = &victim});
  if (kind == 3) victim.kill();
  if (kind == 4) {
    victim.kill();
    victim.drive().restore({});
  }
  for (std::uint32_t node = 0; kind == 5 && node < 3; ++node) {
    directory.node(node).kill();
    directory.node(node).drive().lose_power();
  }
  directory.world().run_for(random.any_scale(1ms, 3s));
  directory.fabric().lift_all();
  victim.resume();
  for (std::uint32_t node = 0; node < 3; ++node) directory.node(node).start();
  ASSERT_TRUE(directory.world().run_until([&] { return all_caught_up(directory); }, 60s));
}

void run_faults(std::uint64_t seed) {
  SimulatedDirectory directory(seed, 2, 0);
  sim::World& world = directory.world();
  if (seed % 2 == 1) {
    directory.fabric().weather = {
        .in_order = false, .loss_odds = 100, .repeat_odds = 30, .stray_odds = 200};
  }
  std::deque<Customer> customers;
  for (int fault = 0; fault < 6 && !testing::Test::HasFailure(); ++fault) {
    for (int i = 0; i < 2; ++i)
      customers.emplace_back(directory, fmt::format("c{}", customers.size()));
    world.run_for(world.random().any_scale(100us, 10ms));
    strike(directory);
  }
  directory.fabric().weather = {};
  ASSERT_TRUE(
      world.run_until([&] { return std::ranges::all_of(customers, &Customer::done); }, 60s));
  const CatalogPtr final = directory.fetch();
  const Dataset& live = *final->find("live");
  for (const Customer& customer : customers) customer.check(live);
  for (const Sensor& sensor : live.sensors) EXPECT_EQ(live.find(sensor.name), &sensor);
  const auto groups_know = [&] {
    const ReplicaStatus status = directory.status(NodeId{4}, GroupId{1});
    return status.config && status.config->settings.holds.size() == live.holds.size();
  };
  EXPECT_TRUE(world.run_until(groups_know, 20s));
}

TEST(Faults, EveryAnsweredChangeIsKeptExactlyOnce) {
  for (std::uint64_t seed = 0; seed < seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    run_faults(seed);
  }
}

TEST(Faults, ANodeThatCannotStoreTheLogKeepsNoWriterOut) {
  for (std::uint32_t full = 0; full < 3; ++full) {
    SimulatedDirectory directory(full, 2, 0);
    directory.node(full).drive().set_full(true);
    ASSERT_TRUE(directory.change(RegisterSensors{"live", make_specs("before", 3, 50)}));
    for (std::uint32_t stalled = 0; stalled < 3; ++stalled) {
      if (stalled == full) continue;
      directory.node(stalled).pause();
      directory.world().run_for(1s);
      directory.node(stalled).resume();
      directory.world().run_for(1s);
    }
    EXPECT_TRUE(directory.change(RegisterSensors{"live", make_specs("after", 3, 50)})) << full;
  }
}

TEST(Faults, OneReplicaAloneStillGivesANewClientTheCatalogue) {
  SimulatedDirectory directory(1, 2, 0);
  ASSERT_TRUE(directory.change(RegisterSensors{"live", make_specs("a", 30'000, 50)}));
  directory.world().run_for(1s);
  directory.node(0).kill();
  directory.node(1).pause();
  EXPECT_EQ(directory.fetch(100ms)->find("live")->sensors.size(), 30'000U);
}

TEST(Faults, NobodySeesAChangeThatOnlyACutOffWriterHeld) {
  SimulatedDirectory directory(1, 1, 0);
  for (const std::uint32_t peer : {1, 2}) {
    directory.fabric().block({.from = &directory.node(0), .to = &directory.node(peer)});
  }
  sim::Process& client = directory.add_client();
  SimulatedDirectory::client_in(client).ask(
      AskChange{RegisterSensors{"live", make_specs("ghost", 1, 50)}}, client.now());
  client.post([] {});
  directory.world().run_for(100ms);
  client.kill();
  ASSERT_GT(directory.status(NodeId{0}, directory_group).streams.at(0).held,
            directory.status(NodeId{1}, directory_group).streams.at(0).held);
  EXPECT_TRUE(directory.fetch(50ms)->find("live")->sensors.empty());

  directory.node(0).pause();
  ASSERT_TRUE(directory.change(RegisterSensors{"live", make_specs("real", 1, 50)}));
  directory.fabric().lift_all();
  directory.node(0).resume();
  directory.world().run_for(2s);
  for (const std::uint32_t peer : {1, 2}) directory.node(peer).kill();
  EXPECT_EQ(directory.fetch(100ms)->find("live")->sensors.at(0).name, "real-0");
}

bool has_roster(const Catalog& catalog, GroupId id, const std::vector<std::uint32_t>& nodes) {
  const Group& group = *catalog.find(id);
  return !group.replacement && std::ranges::equal(group.roster, nodes, {}, raw<NodeId>);
}

TEST(Reconciler, ReplacesEachOfTheDirectorysOwnNodesFromItsRack) {
  for (std::uint64_t seed = 0; seed < seed_count() / 4 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    SimulatedDirectory directory(seed, 1, 3);
    ASSERT_TRUE(directory.change(SetReplaceAfter{1s}));
    ASSERT_TRUE(directory.change(RegisterSensors{"live", make_specs("a", 5, 50)}));
    std::vector<std::uint32_t> roster{0, 1, 2};
    for (std::uint32_t turn = 0; turn < 3; ++turn) {
      const auto dead = static_cast<std::uint32_t>((seed + turn) % 3);
      directory.node(dead).kill();
      roster[dead] += 3;
      ASSERT_TRUE(directory.run_until_catalog([&](const Catalog& catalog) {
        return has_roster(catalog, GroupId{0}, roster) &&
               has_roster(catalog, directory_group, roster);
      })) << directory.describe();
    }
    EXPECT_EQ(directory.fetch()->find("live")->sensors.size(), 5U);
  }
}

TEST(Reconciler, ReplacesADeadReplicaWhileItsSettingsKeepChanging) {
  SimulatedDirectory directory(1, 2, 1);
  ASSERT_TRUE(directory.change(SetReplaceAfter{1s}));
  directory.node(4).kill();
  for (int hold = 0; hold < 30; ++hold) {
    ASSERT_TRUE(directory.change(AddHold{"live", {}, {}, fmt::format("hold-{}", hold)}));
    directory.world().run_for(100ms);
  }
  EXPECT_TRUE(has_roster(*directory.fetch(), GroupId{1}, {3, 6, 5})) << directory.describe();
}

TEST(Reconciler, ANewGroupOutlivesALostDiskThoughOneReplicaWasHardToReach) {
  SimulatedDirectory directory(1, 1, 3);
  for (const char* kind : {"Create", "Install", "Committed"}) {
    directory.fabric().block({.to = &directory.node(5), .kind = kind});
  }
  ASSERT_TRUE(directory.change(AddGroup{"live", {NodeId{3}, NodeId{4}, NodeId{5}}}));
  directory.world().run_for(1s);
  directory.node(3).kill();
  directory.node(3).drive().restore({});
  directory.node(5).kill();
  directory.fabric().lift_all();
  for (const std::uint32_t node : {3, 5}) directory.node(node).start();
  EXPECT_TRUE(directory.world().run_until(
      [&] { return is_verified(directory.status(NodeId{5}, GroupId{1})); }, 10s))
      << directory.describe();
}

TEST(Reconciler, LeavesAReplicaThatOnlyItCannotReach) {
  SimulatedDirectory directory(1, 2, 1);
  directory.show_clock_to(GroupId{1});
  ASSERT_TRUE(directory.change(SetReplaceAfter{1s}));
  for (std::uint32_t node = 0; node < 3; ++node) {
    directory.fabric().block({.from = &directory.node(4), .to = &directory.node(node)});
  }
  directory.world().run_for(10s);
  EXPECT_TRUE(has_roster(*directory.fetch(), GroupId{1}, {3, 4, 5}));
}

TEST(Reconciler, TakesAnotherSpareWhenTheNewcomerDies) {
  SimulatedDirectory directory(1, 2, 2);
  ASSERT_TRUE(directory.change(SetReplaceAfter{1s}));
  directory.node(3).kill();
  directory.node(6).kill();
  ASSERT_TRUE(directory.change(ReplaceReplica{GroupId{1}, NodeId{3}, NodeId{6}}));
  EXPECT_TRUE(directory.run_until_catalog([](const Catalog& catalog) {
    return has_roster(catalog, GroupId{1}, {7, 4, 5});
  }));
}

TEST(Reconciler, ReplacesAReplicaThatDiesWhileAnotherIsLeaving) {
  for (const bool unasked : {true, false}) {
    SimulatedDirectory directory(1, 2, 1);
    ASSERT_TRUE(
        directory.change(SetReplaceAfter{unasked ? std::optional<Duration>(1s) : std::nullopt}));
    directory.node(5).kill();
    ASSERT_TRUE(directory.change(ReplaceReplica{GroupId{1}, NodeId{4}, NodeId{6}}));
    directory.world().run_for(500ms);
    if (!unasked) {
      ASSERT_TRUE(directory.change(ReplaceReplica{GroupId{1}, NodeId{5}, NodeId{6}}));
    }
    EXPECT_TRUE(directory.run_until_catalog([](const Catalog& catalog) {
      return has_roster(catalog, GroupId{1}, {3, 4, 6});
    })) << directory.describe();
  }
}

TEST(Reconciler, NeverMakesAGroupAgainThatHasLostEveryDisk) {
  SimulatedDirectory directory(1, 2, 1);
  ASSERT_TRUE(directory.change(SetReplaceAfter{1s}));
  for (const std::uint32_t node : {3, 4, 5}) directory.node(node).kill();
  for (const std::uint32_t node : {3, 4, 5}) {
    directory.node(node).drive().restore({});
    directory.node(node).start();
  }
  directory.node(0).kill();  // So that a writer starts which has never seen the group.
  directory.world().run_for(10s);
  EXPECT_EQ(directory.status(NodeId{3}, GroupId{1}).role, ReplicaStatus::Role::absent);
}

TEST(Reconciler, ANewGroupTakesNoSensorUntilTheAnchorListsItAndItHasPassedThatBound) {
  SimulatedDirectory directory(1, 1, 3);
  for (const std::uint32_t node : {3, 4, 5}) directory.node(node).clock_error = -3s;
  const Instant asked_at = directory.world().now() + 1s;
  directory.show_clock_to(GroupId{0});
  directory.world().run_for(1200ms);
  ASSERT_TRUE(directory.change(AddGroup{"live", {NodeId{3}, NodeId{4}, NodeId{5}}}));
  ASSERT_TRUE(directory.run_until_catalog([&](const Catalog& catalog) {
    directory.show_clock_to(GroupId{1});
    return catalog.find(GroupId{1})->state == Group::State::ready;
  }));
  EXPECT_THAT(directory.status(NodeId{0}, GroupId{0}).config->settings.groups,
              ElementsAre(GroupId{0}, GroupId{1}));
  EXPECT_GT(directory.status(NodeId{3}, GroupId{1}).frontier, asked_at);
}

TEST(Reconciler, TheNextWriterCompletesAFinish) {
  SimulatedDirectory directory(1, 2, 0);
  ASSERT_TRUE(
      directory.change(CreateDataset{"event", true, {}, {{NodeId{3}, NodeId{4}, NodeId{5}}}}));
  const auto is = [](Dataset::State state) {
    return [state](const Catalog& catalog) { return catalog.find("event")->state == state; };
  };
  ASSERT_TRUE(directory.run_until_catalog(is(Dataset::State::open)));
  directory.fabric().block({.kind = "Amend"});
  ASSERT_TRUE(directory.change(FinishDataset{"event"}));
  directory.node(0).kill();
  directory.fabric().lift_all();
  ASSERT_TRUE(directory.run_until_catalog(is(Dataset::State::finished)));
  directory.world().run_for(1s);
  EXPECT_EQ(directory.status(NodeId{5}, GroupId{2}).frontier, end_of_time);
}

}  // namespace
}  // namespace freezeframe::directory
