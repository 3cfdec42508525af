// A group with a gateway in each of a dozen substations.
#include <gtest/gtest.h>

#include "gateway/live/index_list.h"
#include "support/expected_to_fail.h"
#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

constexpr Duration period = 20ms;
constexpr Timing pmu{.rate = 50, .rising = true};

class ManyWriters : public testing::Test {
 protected:
  // The last of them is `station`, and writes `sensor`.
  void start(bool fixed_rates = true) {
    rig.on_demand = true;
    for (int nth = 0; nth < 12; ++nth) {
      sensor = rig.add_sensor(0, pmu);
      station = &rig.add_gateway(
          {sensor},
          {.slot = std::to_string(nth), .evenly_spaced = true, .fixed_rates = fixed_rates});
      fleet.emplace_back(station, sensor);
    }
    due = rig.now();
    report(40);
  }

  // It ends a millisecond after the last of them.
  void report(int times, const Station* but = nullptr) {
    for (; times > 0; --times, due += period) {
      rig.run_for(due - rig.now());
      ++seq;
      for (const auto& [each, id] : fleet) {
        if (each != but) each->send({id, seq, due});
      }
      rig.run_for(1ms);
    }
  }

  void expect_all_saved() {
    rig.run_for(2 * period);
    for (const auto& [each, id] : fleet) EXPECT_EQ(each->count(Verdict::saved), seq);
  }

  std::uint64_t batches() const { return station->core().status().batches; }

  template <class Kind>
  void overhear(Station& by, std::function<void(const Kind&)> hear) {
    by.seat.hears = [hear](Message& message) {
      if (const auto* body = std::get_if<Kind>(std::get_if<GroupMessage>(&message.body)))
        hear(*body);
    };
  }

  Rig rig{{}};
  std::vector<std::pair<Station*, SensorId>> fleet;
  Station* station = nullptr;
  SensorId sensor{};
  std::uint64_t seq = 0;
  Instant due;
};

TEST_F(ManyWriters, EachReportCostsOneBatchAndTwoShareTheirShortAcks) {
  start();
  std::size_t entries = 0;
  overhear<RowUpdate>(*station, [&](const RowUpdate& ack) { entries += ack.row.entries.size(); });
  const std::uint64_t before = batches();
  report(10);
  EXPECT_EQ(batches() - before, 10U);
  EXPECT_EQ(entries, 15U);
  expect_all_saved();
}

TEST_F(ManyWriters, ALostBatchIsSentAgainWithTheNextThoughItsAckCouldWait) {
  start();
  for (int phase = 0; phase < 4; ++phase) {
    station->seat.mute = true;
    report(1);
    station->seat.mute = false;
    const Instant next = due;
    report(1);
    EXPECT_TRUE(rig.run_until([&] { return rig.frontier() >= next; }, 8ms)) << phase;
    report(5 + phase);
  }
  expect_all_saved();
}

TEST_F(ManyWriters, TheFrontierStaysBehindTheClockSoANewWriterIsOnTime) {
  start();
  EXPECT_FALSE(rig.run_until([&] { return rig.frontier() > rig.now(); }, 5ms));
  const SensorId added = rig.add_sensor(0);
  Station& script = rig.add_gateway({added}, {});
  ASSERT_LT(rig.now(), due - 1ms);
  EXPECT_EQ(script.write({added, 1, rig.now()}).verdict, Verdict::saved);
}

TEST_F(ManyWriters, TheFrontierStaysBehindTheClockWhenTheOldestWritersWereScripts) {
  std::vector<Station*> scripts;
  for (int nth = 0; nth < 2; ++nth) {
    const SensorId result = rig.add_sensor(0);
    scripts.push_back(&rig.add_gateway({result}, {}));
    fleet.emplace_back(scripts.back(), result);
  }
  start();
  fleet.erase(fleet.begin(), fleet.begin() + 2);
  for (Station* script : scripts) script->kill();
  for (int nth = 0; nth < 100; ++nth) {
    report(1);
    ASSERT_FALSE(rig.run_until([&] { return rig.frontier() > rig.now(); }, period / 2));
  }
  EXPECT_GT(rig.frontier(), rig.now() - 2 * period);
}

TEST_F(ManyWriters, ASensorThatIsAdoptedIsReadyOnlyAboveTheSeal) {
  start();
  const SensorId added = rig.add_sensor(0);
  station->core().set_catalog(rig.catalog());
  ASSERT_TRUE(station->core().adopt(std::vector{added}, station->seat.now()));
  station->seat.due = long_ago;
  ASSERT_TRUE(rig.run_until([&] { return station->core().status().groups_writing == 1; }));
  rig.run_for(Rig::tick);
  EXPECT_EQ(station->write({added, 1, rig.now()}).verdict, Verdict::saved);
}

TEST_F(ManyWriters, WithoutThePromiseARecordMayComeBeforeItsPeriodIsUp) {
  start(false);
  rig.run_for(11ms);
  EXPECT_EQ(station->write({sensor, seq + 1, rig.now()}).verdict, Verdict::saved);
}

TEST_F(ManyWriters, APromptRecordIsSavedThoughItBreaksThePromise) {
  start();
  rig.run_for(11ms);
  const Answer answer = station->write({sensor, seq + 1, rig.now()});
  const ExpectedToFail known("answer.verdict");
  EXPECT_EQ(name_of(answer.verdict), "saved");
}

TEST_F(ManyWriters, ASensorWhoseTimesWanderIsNotSealedAhead) {
  start();
  due += 100us;
  report(40);
  due -= 3ms;
  report(1);
  expect_all_saved();
}

TEST_F(ManyWriters, AMissingReportHoldsTheSealOnlyForTheLateness) {
  start();
  const std::uint64_t before = batches();
  report(1, station);
  EXPECT_EQ(batches(), before);
  rig.run_for(1ms + 2 * Rig::tick);
  EXPECT_EQ(batches(), before + 1);
  report(3, station);
  EXPECT_GT(rig.frontier(), rig.now() - 2 * period);
}

TEST_F(ManyWriters, AcksGoOnWithoutAPausedReplicaButNotWithoutTwo) {
  start();
  rig.node(2).paused = true;
  report(5);
  EXPECT_GE(station->count(Verdict::saved), seq - 1);
  rig.node(1).paused = true;
  report(4);
  EXPECT_LE(station->count(Verdict::saved), seq - 4);
  rig.node(1).paused = rig.node(2).paused = false;
  report(5);
  expect_all_saved();
}

TEST_F(ManyWriters, CountsGiveNoAckUnlessTheirEpochIsSaidToBeInForce) {
  start();
  station->seat.hears = [](Message& message) {
    if (auto* update = std::get_if<RowUpdate>(std::get_if<GroupMessage>(&message.body)))
      update->in_force = false;
  };
  report(4);
  EXPECT_LE(station->count(Verdict::saved), seq - 4);
  station->seat.hears = {};
  report(1);
  expect_all_saved();
}

TEST_F(ManyWriters, BystandersLearnOfATermWithinAQuarterOfTheirGrace) {
  start();
  std::size_t streams = 0;
  overhear<Committed>(*station,
                      [&](const Committed& told) { streams = told.config.streams.size(); });
  rig.add_gateway({rig.add_sensor(0)}, {.slot = "new"});
  report(8);
  EXPECT_EQ(streams, 2 * (fleet.size() + 1));
  expect_all_saved();
}

TEST(IndexList, HasEachIndexOnceHoweverItIsTakenOut) {
  IndexList list;
  const auto all = [&] { return std::vector(list.all().begin(), list.all().end()); };
  for (const std::uint32_t index : {5, 1, 5, 9, 3, 7}) list.add(index);
  for (const std::uint32_t index : {1, 1, 100}) list.remove(index);
  EXPECT_EQ(all(), (std::vector<std::uint32_t>{5, 7, 9, 3}));
  list.remove_if([](std::uint32_t index) { return index == 7; });
  list.remove(3);
  list.add(7);
  list.remove(5);
  EXPECT_EQ(all(), (std::vector<std::uint32_t>{7, 9}));
}

}  // namespace
}  // namespace freezeframe::gateway
