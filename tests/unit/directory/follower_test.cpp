#include "directory/follower.h"

#include <random>

#include "catalog_rig.h"
#include "check/catalog_part.h"
#include "directory/origins.h"
#include "directory/registration.h"
#include "wire/batch.h"

namespace freezeframe::directory {
namespace {

using namespace std::chrono_literals;

TEST(SharedVector, WithGapsItIsAMapAndItsCopiesKeepWhatTheyHad) {
  std::mt19937 random(1);
  SharedVector<std::uint64_t> items;
  std::map<std::size_t, std::uint64_t> model;
  std::vector<std::pair<decltype(items), decltype(model)>> copies;
  for (std::uint64_t step = 0; step < 3000; ++step) {
    const std::size_t index = random() % 2 == 0 ? items.size() : random() % (1U << (random() % 22));
    model[index] = items.put(index, step);
    if (step % 300 == 0) copies.emplace_back(items, model);
  }
  for (const auto& [copy, had] : copies) {
    EXPECT_EQ(copy.held(), had.size());
    EXPECT_TRUE(std::ranges::equal(copy, had, {}, {}, [](auto each) { return each.second; }));
    std::set<std::uint64_t> visited;
    items.for_each_change(copy, [&](std::uint64_t item) { visited.insert(item); });
    for (const auto& [index, item] : model) {
      EXPECT_EQ(copy.find(index) != nullptr, had.contains(index));
      EXPECT_TRUE(visited.contains(item) || had.at(index) == item);
    }
  }
}

// A directory with no network, whose sensors are renamed, retagged, retired and moved at random.
class Churn {
 public:
  explicit Churn(std::uint32_t seed) : random_(seed) {
    CatalogRig rig(2, 3);
    EXPECT_TRUE(rig.change(AddGroup{"live", {NodeId{6}, NodeId{7}, NodeId{8}}, 0, "slow", 1s}));
    rig.form();
    state_.catalog = rig.catalog;
    state_.trace = {1, 1, 1 << 20};
    first_ = state_.catalog.version;
  }

  const Catalog& catalog() const { return state_.catalog; }
  const Dataset& live() const { return *catalog().find("live"); }
  std::uint32_t below(std::size_t end) { return random_() % end; }
  std::string any_name() { return fmt::format("{}/{}", char('a' + below(6)), below(12)); }
  Tag any_tag() { return {"zone", std::to_string(below(8))}; }

  void change(const Change& change) {
    now_ += 1s;
    const Result<Edits> edits = decide(catalog(), change, now_, 0, true);
    if (edits && !edits->empty()) log({.edits = *edits, .time = now_});
  }

  void step() {
    const SensorId some{below(std::max<std::size_t>(live().sensors.size(), 1))};
    SensorSpec spec = make_specs("", 1, 1 + below(2)).front();
    spec.name = any_name();
    spec.tags = {any_tag()};
    if (below(8) == 0) spec.sensor_class = below(2) == 0 ? "slow" : "default";
    switch (below(8)) {
      case 0:
        return change(RenameSensor{"live", some, any_name()});
      case 1:
        return change(RetireSensors{"live", {some}, below(2) == 0});
      case 2:
        return change(AddHold{"live", now_, now_ + 1s, "why"});
      case 3:
        for (const GroupId group : std::vector(live().groups))
          log({.edits{
              PutDataset{live(), LabelsKnown{group, live().settings_version, now_, now_}}}});
        return;
      default:
        return change(RegisterSensors{"live", {spec}});
    }
  }

  // `meanwhile` runs between a client's order and its snapshot.
  void bring_up_to_date(Follower& follower, const std::function<void()>& meanwhile = {}) {
    for (int round = 0;; ++round) {
      ASSERT_LT(round, 20);
      const Follower::Need need = follower.need(state_.trace.weight);
      if (need != Follower::Need::nothing) {
        const SnapshotOrder order =
            *deserialize<SnapshotOrder>(serialize(follower.order_for(need)));
        if (meanwhile && round == 0) meanwhile();
        SnapshotLoader loader(follower.share());
        for (const SharedBytes& piece : pieces_for(order)) ASSERT_TRUE(loader.take(piece));
        ASSERT_TRUE(loader.is_done());
        follower.take_snapshot(loader);
        ++snapshots;
      } else if (follower.catalog().version < catalog().version) {
        ASSERT_TRUE(
            follower.take(std::span(log_).subspan(follower.catalog().version - first_), true));
      } else {
        return;
      }
    }
  }

  std::vector<SharedBytes> pieces_for(const SnapshotOrder& order) const {
    std::vector<SharedBytes> pieces;
    for (SnapshotWriter writer(std::make_shared<CatalogState>(state_), order, 700);
         !writer.is_done();) {
      if (const auto piece = writer.step()) pieces.push_back(*piece);
    }
    return pieces;
  }

  int snapshots = 0;

 private:
  void log(const Entry& entry) {
    ASSERT_TRUE(apply_entry(entry, state_.catalog));
    state_.trace.add(log_.emplace_back(state_.chains.pack(entry, serialize(entry))).span());
  }

  std::mt19937 random_;
  CatalogState state_;
  std::vector<SharedBytes> log_;
  std::uint64_t first_ = 0;
  Instant now_{1'800'000'000s};
};

TEST(Follower, WhatItSelectsIsAtEveryInstantWhatTheWholeCatalogueWould) {
  for (std::uint32_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    Churn churn(seed);
    const auto wishes = std::make_shared<Wishes>(seed % 3 * 10, seed % 5 == 0);
    wishes->add("live", {.class_movers = seed % 2 == 0});
    Follower follower;
    follower.go_by(wishes);
    follower.keep(Follower::Keeps::a_copy);
    std::vector<SensorFilter> filters;
    const auto go_on = [&] {
      for (std::uint32_t left = churn.below(2) == 0 ? 1 : churn.below(20); left > 0; --left)
        churn.step();
    };
    for (int round = 0; round < 30; ++round) {
      go_on();
      if (churn.below(5) == 0) {
        const std::string name = churn.any_name();
        const std::array<SensorFilter, 4> kinds{{{{name}},
                                                 {{name + "?"}},
                                                 {{}, {churn.any_tag()}},
                                                 {{name.substr(0, 2) + "*"}, {churn.any_tag()}}}};
        wishes->add("live", wish_for(filters.emplace_back(kinds.at(churn.below(kinds.size())))));
      }
      const CatalogPtr before = follower.share();
      ASSERT_NO_FATAL_FAILURE(churn.bring_up_to_date(follower, go_on));
      ASSERT_EQ(sim::difference(follower.catalog(), churn.catalog(), filters), "");

      const Dataset& held = *follower.catalog().find("live");
      for (const Sensor& sensor : churn.live().sensors) {
        const Sensor* earlier =
            before->version > 0 ? before->find("live")->find(sensor.id) : nullptr;
        const bool has_moved = !sensor.former_groups.empty() && seed % 2 == 0;
        ASSERT_TRUE(held.find(sensor.id) != nullptr || (earlier == nullptr && !has_moved));
        ASSERT_TRUE(earlier == nullptr || earlier->schema == held.find(sensor.id)->schema);
      }
      ASSERT_TRUE(!wishes->counts() || held.in_service == churn.live().in_service);

      KeptLog copy = follower.kept();
      copy.base = std::make_shared<CatalogState>(load_snapshot(snapshot_of(copy.base)).value());
      Follower next_run;
      next_run.keep(Follower::Keeps::a_copy);
      ASSERT_TRUE(next_run.recall(copy));
      ASSERT_EQ(sim::difference(next_run.catalog(), churn.catalog(), filters), "");
    }
    EXPECT_FALSE(follower.catalog().find("live")->is_whole());
  }
}

TEST(Follower, OthersSensorsAndEditsCostItNoSnapshotAndNoMemory) {
  Churn churn(1);
  churn.change(RegisterSensors{"live", make_specs("other", 1000, 1)});
  const auto wishes = std::make_shared<Wishes>(100, false);
  wishes->add("live", wish_for({{"other-7", "own-*"}}));
  Follower follower;
  follower.go_by(wishes);
  for (int step = 0; step < 200; ++step) {
    churn.bring_up_to_date(follower);
    churn.step();
  }
  churn.change(RegisterSensors{"live", make_specs("own", 2, 1)});
  churn.bring_up_to_date(follower);
  const Dataset& held = *follower.catalog().find("live");
  EXPECT_EQ(held.select({}).size(), 3);
  EXPECT_EQ(held.sensors.size(), churn.live().sensors.size());
  EXPECT_EQ(churn.snapshots, 1);
}

TEST(Follower, ItFindsADevicesSensorsByTheirWordsAndThenTheirKin) {
  Churn churn(1);
  std::vector<SensorSpec> specs = make_specs("pmu", 6, 30);
  for (SensorSpec& spec : specs) {
    spec.tags = {{"device", "tcp://" + spec.name}, {"gateway", "south"}};
    spec.installation.station = spec.name;
  }
  specs[1].tags[1].value = "north";
  specs[1].tags.push_back({"follows_sensor", "0"});
  specs[2].tags.push_back({"also_heard_by", "east, north"});
  specs[3].tags.push_back({"beside_sensors", "2"});
  specs[4].installation.station = "pmu-3";
  churn.change(RegisterSensors{"live", specs});
  const auto wishes = std::make_shared<Wishes>(0, false);
  Follower follower;
  follower.go_by(wishes);
  Wish wish{.device_words{"north"}};
  for (const std::size_t held : {2, 4, 5, 5}) {
    wishes->add("live", wish);
    churn.bring_up_to_date(follower);
    EXPECT_EQ(follower.catalog().find("live")->sensors.held(), held);
    wish = wish_for_kin(*follower.catalog().find("live"));
  }
}

TEST(Follower, WishesThatAreTooManyBecomeTheWhole) {
  Churn churn(1);
  churn.change(RegisterSensors{"live", make_specs("point", 10, 1)});
  const auto wishes = std::make_shared<Wishes>(0, false);
  Follower follower;
  follower.go_by(wishes);
  for (int glob = 0; glob < 300; ++glob) {
    wishes->add("live", wish_for({{fmt::format("none-{}*", glob)}}));
    churn.bring_up_to_date(follower);
  }
  EXPECT_TRUE(follower.catalog().find("live")->is_whole());
  EXPECT_EQ(sim::difference(follower.catalog(), churn.catalog()), "");
}

TEST(Snapshot, ItIsRightOrRefused) {
  Churn churn(2);
  for (int step = 0; step < 30; ++step) churn.step();
  const std::vector<SharedBytes> pieces = churn.pieces_for({});
  ASSERT_GT(pieces.size(), 2);
  EXPECT_EQ(sim::difference(load_snapshot(pieces)->catalog, churn.catalog()), "");
  for (std::size_t place = 0; place < pieces.size(); ++place) {
    std::vector<SharedBytes> harmed = pieces;
    harmed.erase(harmed.begin() + static_cast<std::ptrdiff_t>(place));
    EXPECT_FALSE(load_snapshot(harmed));
    harmed = pieces;
    for (std::size_t offset = 0; offset < pieces[place].size(); offset += 3) {
      Bytes bytes(pieces[place].span().begin(), pieces[place].span().end());
      bytes[offset] ^= 1;
      harmed[place] = SharedBytes(std::move(bytes));
      const Result<CatalogState> loaded = load_snapshot(harmed);
      EXPECT_TRUE(!loaded || sim::difference(loaded->catalog, churn.catalog()).empty());
    }
  }
}

TEST(Limits, RetiredSensorsLeaveRoomForNewOnes) {
  Dataset dataset;
  const Edits one_more{AddSensors{.sensors{SensorFacts()}}};
  const auto has_room = [&](FeatureLevel level = own_level) {
    return check_room_for_sensors(dataset, one_more, level).has_value();
  };
  dataset.sensors.grow_to(4'000'000);
  dataset.in_service = {{GroupId{0}, 1'000'000}, {GroupId{1}, 3'000'000}};
  EXPECT_FALSE(has_room());
  --dataset.in_service[GroupId{0}];
  EXPECT_TRUE(has_room());
  EXPECT_FALSE(has_room(FeatureLevel::release_0_9));
  dataset.sensors.grow_to(sensors_max);
  EXPECT_FALSE(has_room());
}

}  // namespace
}  // namespace freezeframe::directory
