// A path that reorders deeply, loses and repeats, so that its sensor's line is never empty.
#include <gtest/gtest.h>

#include <random>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

// The parameter is how many records the sensor has in a millisecond.
class RoughPath : public testing::TestWithParam<int> {
 protected:
  static constexpr int rounds = 400;

  bool one_in(unsigned odds) { return random() % odds == 0; }

  // Each arrives within 12 ms. A few name an earlier record of the other sensor as their cause.
  void take_reading() {
    const Duration period = Duration{1ms} / GetParam();
    const auto seq = ++taken;
    Reading reading{far, seq, start + period * static_cast<int>(seq), static_cast<double>(seq)};
    if (seq > 50 && one_in(40)) reading.causes = {rig.token({near, 1})};
    if (seq > 1 && one_in(60)) return;
    times[seq] = *reading.time;
    for (int copies = one_in(20) ? 2 : 1; copies > 0; --copies)
      path.emplace(*reading.time + (seq > 1 ? 1us * static_cast<int>(random() % 12'000) : 0us),
                   reading);
  }

  void run() {
    ASSERT_EQ(gateway.write({near, 1, rig.now()}).verdict, Verdict::saved);
    start = rig.now();
    while (taken < std::uint64_t{rounds} * GetParam()) take_reading();
    rig.run_rounds(rounds + 100, [&](std::uint64_t /*round*/) {
      for (; !path.empty() && path.begin()->first <= rig.now(); path.erase(path.begin()))
        sent[gateway.send(path.begin()->second)] = path.begin()->second.seq;
    });
  }

  std::mt19937_64 random{7};
  Rig rig{{.lateness = 30ms}};
  SensorId far = rig.add_sensor(0, {.rate = 1000.0 * GetParam(), .rising = true});
  SensorId near = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({far, near});
  Instant start;
  std::uint64_t taken = 0;
  std::multimap<Instant, Reading> path;
  std::map<std::uint64_t, Instant> times;       // By number.
  std::map<std::uint64_t, std::uint64_t> sent;  // Numbers, by ticket.
};

TEST_P(RoughPath, HasEachRecordSavedOnceAtItsTimeWithNoLookUp) {
  run();
  std::size_t repeats = 0;
  for (const auto& [ticket, seq] : sent) {
    ASSERT_TRUE(gateway.answers.contains(ticket)) << seq;
    const Answer& answer = gateway.answers.at(ticket);
    ASSERT_EQ(name_of(answer.verdict), "saved") << seq;
    ASSERT_EQ(answer.stamp, Stamp{times.at(seq)}) << seq;
    repeats += answer.repeat ? 1 : 0;
  }
  EXPECT_EQ(repeats, sent.size() - times.size());
  EXPECT_EQ(rig.stored().size(), times.size() + 1);
  EXPECT_EQ(rig.lookups(), 0U);
  EXPECT_EQ(gateway.core().status().buffered_bytes, 0U);
}

INSTANTIATE_TEST_SUITE_P(Rates, RoughPath, testing::Values(1, 15));

TEST(SlowEchoes, NeedNoLookUpOnceSomeHaveBeenSeenAndOneThatDiffersIsAConflict) {
  Rig rig{{.lateness = 10ms}};
  rig.on_demand = true;
  const SensorId sensor = rig.add_sensor(0, {.rate = 1000, .rising = true});
  Station& gateway = rig.add_gateway({sensor}, {.slot = "north"});
  std::deque<Reading> recent;
  std::map<std::uint64_t, bool> differs;  // By ticket.
  const auto send = [&](std::uint64_t seq) {
    gateway.send(recent.emplace_back(Reading{sensor, seq, rig.now(), 1.0}));
    if (recent.size() <= 100) return;
    Reading echo = recent.front();
    recent.pop_front();
    if (seq % 20 == 0) echo.value = 2;
    if (seq % 10 == 0) differs[gateway.send(echo)] = seq % 20 == 0;
  };
  rig.run_rounds(400, send);
  const auto while_learning = rig.lookups();
  rig.run_rounds(600, send);
  rig.run_for(50ms);
  EXPECT_EQ(rig.lookups(), while_learning);
  for (const auto& [ticket, is_other] : differs)
    EXPECT_EQ(name_of(gateway.answers.at(ticket).verdict), is_other ? "conflict" : "saved");
}

}  // namespace
}  // namespace freezeframe::gateway
