// From a PMU's records to offers, and the files that keep those which wait.
#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>
#include <cmath>
#include <fstream>
#include <random>
#include <set>

#include "base/bytes.h"
#include "devices/waiting_files.h"
#include "gateway/records/own_flags.h"
#include "runtime/files/whole_file.h"
#include "wire/frame_keys.h"

namespace freezeframe::devices {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Instant start{1'900'000'000s};
constexpr std::uint64_t first_report = 1'900'000'000ULL * 50;

PmuFacts facts() { return {{"North", {{"n", field_of(ChannelType::uint16)}}}, "tcp://a:4712", 50}; }

struct Taken : Intake {
  void offer(std::span<const Offer> offers) override {
    for (const Offer& each : offers) {
      waits.push_back(each.waited);
      flags.push_back(each.flags);
      values.push_back(load<std::uint16_t>(each.values.data()));
      keys.push_back(each.key);
    }
  }
  bool full() const override { return false; }

  std::vector<std::uint16_t> values;
  std::vector<Key> keys;
  std::vector<Duration> waits;
  std::vector<std::uint32_t> flags;
};

void hear(Router& router, Route& route, std::uint16_t report, Duration off = {}) {
  const Instant time = start + 20ms * report + off;
  if (std::uint8_t* values = router.add(route, {SensorTime{time.time_since_epoch()}, time}))
    store(values, report);
  router.flush();
}

void turn(Router& router, Taken& taken, Instant now) {
  router.begin(&taken, now);
  router.drain();
  router.flush();
}

class Routes : public testing::Test {
 protected:
  RouteLosses losses;
  ArrivalClock clock;
  Router router{clock, 3 * (Reading::stored_size + 2)};
  RoutePtr route = router.add_route(facts(), losses);
  Taken taken;
};

TEST_F(Routes, RecordsWaitForTheirSensorAndKeepTheirOrder) {
  turn(router, taken, start + 1s);
  hear(router, *route, 0);
  router.admit(*route, SensorId{7}, true);
  hear(router, *route, 1);
  EXPECT_THAT(taken.values, IsEmpty());
  turn(router, taken, start + 1s);
  hear(router, *route, 2);
  EXPECT_THAT(taken.values, ElementsAre(0, 1, 2));
  EXPECT_EQ(taken.keys.back().seq, first_report + 2);
  EXPECT_EQ(router.queued_bytes(), 0U);
}

TEST_F(Routes, WaitingRecordsCountFromJustBeforeTheirSensorIsTakenOn) {
  hear(router, *route, 0);
  EXPECT_EQ(router.waiting_from(), end_of_time);
  router.expect({route});
  EXPECT_EQ(router.waiting_from(), start);
  router.admit(*route, SensorId{7}, true);
  router.expect({});
  EXPECT_EQ(router.waiting_from(), start);
  turn(router, taken, start + 1s);
  EXPECT_EQ(router.waiting_from(), end_of_time);
}

TEST_F(Routes, WhatArrivesDuringAPauseWaitsForTheNextReadingOfTheClock) {
  router.admit(*route, SensorId{7}, true);
  turn(router, taken, start);
  hear(router, *route, 0);
  hear(router, *route, 10);
  EXPECT_THAT(taken.values, ElementsAre(0));
  EXPECT_FALSE(router.drained());
  turn(router, taken, start + 200ms);
  EXPECT_THAT(taken.values, ElementsAre(0, 10));
}

TEST_F(Routes, AnUnevenTimeIsNeverKeyedByItsCount) {
  router.admit(*route, SensorId{7}, true);
  turn(router, taken, start + 1min);
  for (std::uint16_t report = 0; report < 200; ++report) {
    for (const Duration off : {0ms, 7ms, 9ms, 11ms}) hear(router, *route, report, off);
  }
  ASSERT_EQ(taken.keys.size(), 800U);
  EXPECT_EQ(std::set(taken.keys.begin(), taken.keys.end()).size(), 800U);
  EXPECT_EQ(taken.keys[796].seq, first_report + 199);
}

TEST_F(Routes, AKeyDoesNotDependOnTheFramesBeforeIt) {
  router.admit(*route, SensorId{7}, true);
  turn(router, taken, start + 1s);
  for (const auto& [report, off] : {std::pair(1, 0ms), {1, 2ms}, {2, 0ms}, {1, 2ms}})
    hear(router, *route, report, off);
  EXPECT_EQ(taken.keys.at(1), taken.keys.at(3));
}

TEST_F(Routes, BothOfAPairGiveAFrameOneKeyWhateverElseEachHasHeard) {
  Router other{clock, 1 << 20};
  const RoutePtr its_route = other.add_route(facts(), losses);
  Taken its_taken;
  router.admit(*route, SensorId{7}, true);
  turn(router, taken, start + 1s);
  turn(other, its_taken, start + 1s);
  hear(other, *its_route, 0, 8ms);
  other.admit(*its_route, SensorId{7}, true);
  turn(other, its_taken, start + 1s);
  for (const auto& [report, off] : {std::pair(1, 0ms), {2, 8ms}, {3, 1ms}}) {
    hear(router, *route, report, off);
    hear(other, *its_route, report, off);
  }
  ASSERT_EQ(its_taken.keys.size(), 4U);
  EXPECT_EQ(taken.keys, std::vector(its_taken.keys.begin() + 1, its_taken.keys.end()));
}

TEST_F(Routes, AKeyDoesNotDependOnTheGatewaysClock) {
  router.admit(*route, SensorId{7}, true);
  turn(router, taken, start + 1s);
  for (const Duration behind : {0s, 30s}) {
    router.add(*route, {SensorTime{start.time_since_epoch()}, start - behind});
  }
  router.flush();
  EXPECT_EQ(taken.keys.at(0), taken.keys.at(1));
}

TEST_F(Routes, AWaitIsTheSameHoweverTheGatewaysClockIsMoved) {
  router.admit(*route, SensorId{7}, true);
  for (const Duration moved : {Duration{-30s}, Duration{24h}}) {
    router.begin(nullptr, {});
    router.add(*route, {SensorTime{start.time_since_epoch()}, clock.now() - 1h});
    const Instant reading = clock.now() + moved;
    EXPECT_FALSE(clock.follow(reading));
    turn(router, taken, reading);
    EXPECT_LT(std::chrono::abs(taken.waits.back() - 1h), 10s);
  }
}

TEST_F(Routes, AnEarlierRunsArrivalGoesByTheMonotonicClockOrElseByWhatItsOwnShowed) {
  router.admit(*route, SensorId{7}, true);
  const Instant reading = clock.now() - 30s;
  clock.follow(reading);
  ArrivalClock::Setting earlier{clock.setting().boot, clock.setting().less_uptime + 24h, 5s};
  const Instant arrival = ArrivalClock(earlier).now() - 1h;
  for (const BootId boot : {earlier.boot, BootId{2}}) {
    earlier.boot = boot;
    router.begin(nullptr, {});
    router.add(*route, {SensorTime{start.time_since_epoch()},
                        clock.take_over(arrival, ArrivalClock(earlier))});
    turn(router, taken, reading);
  }
  EXPECT_THAT(taken.flags, ElementsAre(0, gateway::came_in_another_boot));
  EXPECT_LT(std::chrono::abs(taken.waits.at(0) - 1h), 10s);
  EXPECT_EQ(reading - taken.waits.at(1), arrival + 5s);
}

TEST_F(Routes, WhatFindsNoRoomOrIsRefusedIsCounted) {
  for (std::uint16_t report = 0; report < 5; ++report) hear(router, *route, report);
  EXPECT_EQ(losses.lost, 2U);
  router.shut(*route, Route::State::refused);
  hear(router, *route, 5);
  EXPECT_EQ(losses.lost, 6U);
}

class Waiting : public testing::Test {
 protected:
  ~Waiting() override { std::filesystem::remove_all(folder); }

  static std::unique_ptr<Feed> new_feed() {
    return Feed::open({}, {.queued_bytes_max = 1 << 20}).value();
  }

  // What a run that started now would offer.
  std::vector<std::uint16_t> inherited() const {
    const auto feed = new_feed();
    const WaitingFiles files({folder}, *feed);
    Taken taken;
    feed->visit([&](Feed::State& state) {
      for (const RoutePtr& route : state.router.routes()) state.router.admit(*route, {}, true);
      turn(state.router, taken, start);
    });
    return taken.values;
  }

  // One entry for each of two records.
  Bytes file_of_a_run() {
    const auto feed = new_feed();
    WaitingFiles files({folder}, *feed);
    const RoutePtr route = feed->visit(
        [](Feed::State& state) { return state.router.add_route(facts(), state.inherited); });
    for (const std::uint16_t report : {1, 2}) {
      feed->visit([&](Feed::State& state) { hear(state.router, *route, report); });
      files.store(0s).value();
    }
    files.close();
    EXPECT_THAT(inherited(), IsEmpty()) << "it is still in use";
    for (const auto& entry : std::filesystem::directory_iterator(folder)) {
      if (entry.path().extension() == ".waiting") path = entry;
    }
    const std::string text = read_whole_file(path).value();
    return {text.begin(), text.end()};
  }

  void put(ByteSpan bytes) const {
    std::ofstream(path, std::ios::binary) << std::string(bytes.begin(), bytes.end());
  }

  std::filesystem::path folder =
      std::filesystem::path(testing::TempDir()) / fmt::format("waiting-{}", getpid());
  std::filesystem::path path = folder / "1-1.waiting";
};

TEST_F(Waiting, DamageAnywhereCostsOnlyTheEntriesFromThereOn) {
  const Bytes whole = file_of_a_run();
  EXPECT_THAT(inherited(), ElementsAre(1, 2));
  const std::size_t second = 12 + load<std::uint32_t>(&whole[8]);
  for (std::size_t at = 0; at < whole.size(); ++at) {
    const std::vector<std::uint16_t> expected(at < second ? 0 : 1, 1);
    put(ByteSpan(whole).first(at));
    ASSERT_EQ(inherited(), expected) << at;
    Bytes damaged = whole;
    damaged[at] ^= 0x10;
    put(damaged);
    ASSERT_EQ(inherited(), expected) << at;
  }
}

TEST_F(Waiting, AFileOfTheFirstFormatIsRead) {
  constexpr std::string_view hex =
      "2406a1ec6d0678d89d0000009900000000000000017600000060000000050000004e6f7274680100000024000000"
      "010000006e05000000030200000000000000000000000000000000000000000000000000000000000b0000000000"
      "0000000000000000001000000000000000000000000000000000000000000000000c0000007463703a2f2f613a34"
      "373132320016000000002d6ff2ee275e1a002d6ff2ee275e1a000000000100e84de53360c0bd58230000001f0000"
      "00000000000016000000005aa0f3ee275e1a005aa0f3ee275e1a000000000200";
  std::filesystem::create_directories(folder);
  Bytes bytes;
  boost::algorithm::unhex(hex, std::back_inserter(bytes));
  put(bytes);
  EXPECT_THAT(inherited(), ElementsAre(1, 2));
}

std::uint64_t missing_among(std::initializer_list<std::uint64_t> reports,
                            Duration step_at_last = {}) {
  MissingFrames missing;
  for (const std::uint64_t& report : reports)
    missing.add(report, &report == reports.end() - 1 ? -step_at_last : 0s, 20ms);
  missing.settle();
  return missing.count();
}

TEST(MissingFrames, GapsCountButRepeatsReorderingAndJumpsOfTheClockDoNot) {
  EXPECT_EQ(missing_among({1001, 1003, 1002, 1002, 1004}), 0U);
  EXPECT_EQ(missing_among({1001, 1004, 1005, 1060, 1070}), 65U);
  EXPECT_EQ(missing_among({1001, 1003, 9000}), 7997U);
  EXPECT_EQ(missing_among({1001, 9000}, 160s), 0U);
  EXPECT_EQ(missing_among({9000, 1001, 1003}), 1U);
}

// Mostly the next report, anywhere within its period, and now and then a jump either way.
TEST(ReportNumbers, AreWhatEachTimeAloneWouldGive) {
  std::mt19937_64 random(1);
  for (const std::int16_t rate : {-5, 1, 60, 4800, 14'400, INT16_MAX}) {
    ReportNumbers numbers(rate);
    const double period = rate > 0 ? 1e9 / rate : 1e9 * -rate;
    std::int64_t report = 0;
    for (int frame = 0; frame < 200'000; ++frame) {
      const bool is_odd = random() % 2000 == 0;
      report += is_odd ? static_cast<int>(random() % 9) - 4 : 1;
      const double off = (static_cast<double>(random() % 1001) / 1000 - 0.5) * (is_odd ? 1 : 0.24);
      const SensorTime time(1'800'000'000s + Duration(std::llround((report + off) * period)));
      ASSERT_EQ(numbers.of(time),
                is_regular(time, rate) ? std::optional(report_number(time, rate)) : std::nullopt);
    }
  }
}

}  // namespace
}  // namespace freezeframe::devices
