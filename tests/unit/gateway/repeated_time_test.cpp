// A device gives one time to several frames, and each of them is kept once.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"
#include "wire/frame_keys.h"

namespace freezeframe::gateway {
namespace {

Key content_key_of(const Reading& frame) {
  return content_key(frame.sensor, SensorTime{frame.time->time_since_epoch()}, 0,
                     {reinterpret_cast<const std::uint8_t*>(&frame.value), sizeof frame.value});
}

// A tracked clock is a little too far ahead for a moment, and then gives those times again.
class NearFalseTime : public testing::Test {
 protected:
  static constexpr Duration period = 10ms;

  Station& add_gateway(bool standby, bool wait = true) {
    const GatewayOptions options{
        .slot = "north", .standby = standby, .session_of = [](auto&&...) { return 1U; }};
    return rig.add_gateway({sensor}, options, wait);
  }

  void report(int frames, const std::vector<Station*>& gateways, Duration ahead = {}) {
    for (; frames > 0; --frames) {
      const Instant time = rig.now() + ahead;
      const auto number = static_cast<std::uint64_t>(time.time_since_epoch() / period);
      const double value = values_vary ? static_cast<double>(sent.size()) : 0;
      sent.push_back({{sensor, number, time, value, {}, flags}, ahead});
      for (Station* each : gateways) each->send(sent.back().first);
      rig.run_for(period);
    }
  }

  // Each frame has one entry, under whichever key, and no gateway has lost one.
  void expect_all_kept(const std::vector<Station*>& gateways, std::size_t late = 0) {
    rig.run_for(2s);
    std::map<Verdict, std::size_t> entries;
    std::set<Key> keys;
    for (const auto& [frame, ahead] : sent) {
      keys.insert({{sensor, 1, frame.seq}, {sensor, 0, frame.seq}, content_key_of(frame)});
    }
    for (const Key& key : keys) {
      if (const auto verdict = rig.verdict_in_group(key)) ++entries[*verdict];
    }
    const std::size_t sound = std::ranges::count(sent, 0ns, &Sent::second);
    EXPECT_EQ(entries[Verdict::future], sent.size() - sound);
    EXPECT_EQ(entries[Verdict::late], late);
    EXPECT_EQ(entries[Verdict::saved], sound - late);
    for (Station* each : gateways) {
      EXPECT_EQ(each->core().status().lost, 0U);
      EXPECT_EQ(each->core().status().pending, 0U);
    }
    const Records stored = rig.stored();
    for (std::size_t row = 0; row < stored.size(); ++row) {
      EXPECT_LT(std::chrono::abs(stored[row].stamp.instant - instant_of(stored[row].time)), 1ms);
    }
  }

  using Sent = std::pair<Reading, Duration>;

  Rig rig{{.lateness = 200ms}};
  SensorId sensor = rig.add_sensor(0, {.rate = 100, .clock = ClockKind::tracked, .rising = true});
  std::uint32_t flags = 0;
  bool values_vary = true;
  std::vector<Sent> sent;
};

TEST_F(NearFalseTime, CostsAPairNoTrueFrame) {
  const std::vector pair{&add_gateway(true), &add_gateway(true, false)};
  report(100, pair);
  report(4, pair, 150ms);
  report(100, pair);
  expect_all_kept(pair);
}

TEST_F(NearFalseTime, CostsNoneWhileTheClockIsBeingMeasured) {
  const std::vector lone{&add_gateway(false)};
  report(2, lone, 150ms);
  report(100, lone);
  expect_all_kept(lone);
}

TEST_F(NearFalseTime, CostsNoneThatOnlyTheStandbyHears) {
  const std::vector pair{&add_gateway(true), &add_gateway(true, false)};
  report(100, pair);
  report(4, pair, 150ms);
  report(11, pair);
  report(4, {pair[1]});
  report(100, pair);
  expect_all_kept(pair, 4);
}

TEST_F(NearFalseTime, CostsNoneThatHasItsVeryValues) {
  values_vary = false;
  const std::vector pair{&add_gateway(true), &add_gateway(true, false)};
  report(100, pair);
  report(4, pair, 150ms);
  report(13, pair);
  report(2, {pair[1]});
  report(100, pair);
  expect_all_kept(pair, 2);
}

TEST_F(NearFalseTime, NorWhileTheClockIsBeingMeasured) {
  values_vary = false;
  const std::vector lone{&add_gateway(false)};
  report(2, lone, 150ms);
  report(100, lone);
  expect_all_kept(lone);
}

TEST_F(NearFalseTime, NorIfItsSuccessorHasNotHeardIt) {
  values_vary = false;
  const std::vector pair{&add_gateway(true), &add_gateway(true, false)};
  report(100, pair);
  report(4, {pair[0]}, 150ms);
  report(5, pair);
  pair[0]->kill();
  report(100, {pair[1]});
  expect_all_kept({pair[1]});
}

TEST_F(NearFalseTime, ThatComesTwiceIsLoggedOnce) {
  const std::vector pair{&add_gateway(true), &add_gateway(true, false)};
  report(100, pair);
  report(1, pair, 150ms);
  for (int copies = 0; copies < 3; ++copies, rig.run_for(period)) {
    for (Station* each : pair) each->send(sent.back().first);
  }
  rig.run_for(20 * period);
  report(50, pair);
  expect_all_kept(pair);
}

// To the one that hears it only when it is due, it is just like a true frame with those values.
TEST_F(NearFalseTime, IsAlsoKeptAsATrueFrameIfOneOfAPairHearsItOnlyWhenItIsDue) {
  const std::vector pair{&add_gateway(true), &add_gateway(true, false)};
  report(100, pair);
  report(10, {pair[1]}, 400ms);
  rig.run_for(400ms);
  for (const auto& [frame, ahead] : std::span(sent).last(10)) pair[0]->send(frame);
  report(50, pair);
  rig.run_for(1s);
  EXPECT_EQ(rig.verdict_in_group({sensor, 1, sent[105].first.seq}), Verdict::future);
  EXPECT_EQ(rig.stored().size(), sent.size());
  for (const auto& [frame, ahead] : sent) {
    ASSERT_TRUE(rig.verdict_in_group({sensor, 1, frame.seq}));
    const bool is_future = rig.verdict_in_group({sensor, 1, frame.seq}) == Verdict::future;
    EXPECT_TRUE(ahead > 0ms || !is_future);
    EXPECT_EQ(rig.verdict_in_group(content_key_of(frame)),
              is_future ? std::optional(Verdict::saved) : std::nullopt);
  }
}

TEST_F(NearFalseTime, IsLoggedThoughOnlyTheStandbyHearsIt) {
  const std::vector pair{&add_gateway(true), &add_gateway(true, false)};
  report(100, pair);
  report(4, {pair[1]}, 150ms);
  report(100, pair);
  expect_all_kept(pair);
}

TEST_F(NearFalseTime, CostsNoneAcrossATakeover) {
  const std::vector pair{&add_gateway(true), &add_gateway(true, false)};
  report(100, pair);
  report(4, pair, 150ms);
  report(5, pair);
  pair[0]->kill();
  report(100, {pair[1]});
  expect_all_kept({pair[1]});
}

TEST_F(NearFalseTime, CostsNoneAfterAnOutage) {
  const std::vector pair{&add_gateway(true), &add_gateway(true, false)};
  report(100, pair);
  rig.pause_group(0, true);
  report(4, pair, 150ms);
  report(30, pair);
  rig.pause_group(0, false);
  report(100, pair);
  expect_all_kept(pair);
}

// Frames that wait together share one arrival, which is that of the last.
class DisputedInAnOutage : public NearFalseTime {
 protected:
  void begin_outage(const std::vector<Station*>& hearing, Duration ahead) {
    report(100, hearing, ahead);
    rig.pause_group(0, true);
  }

  // The standby is slow to read the frame, though it knows when that came.
  void expect_one_entry(Duration usual, Duration ahead) {
    pair[1]->seat.paused = pair[1]->tells_waits = true;
    report(1, pair, ahead);
    const Reading frame = sent.back().first;
    report(15, pair, usual);
    pair[1]->seat.paused = false;
    report(50, pair, usual);
    rig.pause_group(0, false);
    report(100, pair, usual);
    rig.run_for(2s);
    EXPECT_EQ(rig.verdict_in_group({sensor, 1, frame.seq}), Verdict::future);
    EXPECT_EQ(rig.verdict_in_group(content_key_of(frame)), std::nullopt);
    EXPECT_EQ(pair[1]->core().status().pending, 0U);
  }

  const std::vector<Station*> pair{&add_gateway(true), &add_gateway(true, false)};
};

TEST_F(DisputedInAnOutage, AFrameHasOneEntryThoughOneOfAPairHadNotMeasuredItsClock) {
  begin_outage({pair[0]}, -90ms);
  expect_one_entry(-90ms, 15ms);
}

// The writer finds it just short of `future`, and stamps it in a batch that is lost.
TEST_F(DisputedInAnOutage, OrThoughOneHadStampedIt) {
  report(100, pair, -90ms);
  pair[0]->seat.mute = pair[0]->seat.deaf = true;
  report(1, {pair[1]}, 20ms + Rig::tick / 2);
  const Reading frame = sent.back().first;
  pair[0]->send(frame);
  report(50, pair, -90ms);
  pair[0]->seat.mute = pair[0]->seat.deaf = false;
  report(100, pair, -90ms);
  rig.run_for(2s);
  EXPECT_EQ(rig.verdict_in_group({sensor, 1, frame.seq}), Verdict::future);
  EXPECT_EQ(rig.verdict_in_group(content_key_of(frame)), std::nullopt);
}

TEST_F(NearFalseTime, ThatIsTakenForAStepCostsNoneEither) {
  const std::vector pair{&add_gateway(true), &add_gateway(true, false)};
  report(100, pair);
  report(10, pair, 60ms);
  report(100, pair);
  rig.run_for(2s);
  const Records stored = rig.stored();
  ASSERT_EQ(stored.size(), sent.size());
  for (std::size_t row = 0; row < stored.size(); ++row) {
    const auto& [frame, ahead] = sent.at(std::lround(load<double>(stored[row].values.data())));
    EXPECT_LT(std::chrono::abs(stored[row].stamp.instant + ahead - *frame.time), 1ms) << row;
  }
}

TEST_F(NearFalseTime, OfAnUnlockedClockHasOneKeyThoughAPairDiffersOnIt) {
  sensor = rig.add_sensor(0, {.rate = 100, .rising = true});
  const std::vector pair{&add_gateway(true), &add_gateway(true, false)};
  report(50, pair);
  flags = flag::unlocked;
  report(50, pair);
  report(10, {pair[0]}, 150ms);
  report(100, pair, 150ms);
  rig.run_for(2s);
  for (const auto& [frame, ahead] : sent) {
    ASSERT_NE(rig.verdict_in_group({sensor, 0, frame.seq}).has_value(),
              rig.verdict_in_group({sensor, 1, frame.seq}).has_value());
  }
}

// A trusted clock steps back by five reports, and gives their times again with other values.
class SteppedBack : public testing::Test {
 protected:
  Station& add_gateway(bool standby) {
    return rig.add_gateway(
        {sensor},
        {.slot = "north", .standby = standby, .session_of = [](auto&&...) { return 1U; }});
  }
  Reading frame(int seq, double value) const {
    return {sensor, static_cast<std::uint64_t>(seq), start + (seq - 1) * 2ms, value};
  }
  void report(int from, int to, double value, const std::vector<Station*>& gateways) {
    if (from == 1) start = rig.now();
    for (int seq = from; seq <= to; ++seq, rig.run_for(2ms)) {
      for (Station* each : gateways) each->send(frame(seq, value));
    }
  }

  // Reports 96 to 100 were saved with one value, and logged with each other.
  void expect_all_kept(const std::vector<Station*>& gateways, double saved,
                       const std::vector<double>& logged) {
    rig.run_for(2s);
    const Records stored = rig.stored();
    ASSERT_EQ(stored.size(), 150U);
    for (int seq = 96; seq <= 100; ++seq) {
      EXPECT_EQ(load<double>(stored[seq - 1].values.data()), saved) << seq;
      EXPECT_FALSE(rig.verdict_in_group(content_key_of(frame(seq, saved)))) << seq;
      for (const double value : logged)
        EXPECT_EQ(rig.verdict_in_group(content_key_of(frame(seq, value))), Verdict::conflict)
            << seq;
    }
    for (Station* each : gateways) {
      EXPECT_EQ(each->core().status().lost, 0U);
      EXPECT_EQ(each->core().status().pending, 0U);
    }
  }

  Rig rig{{.lateness = 50ms}};
  SensorId sensor = rig.add_sensor(0, {.rate = 500});
  Instant start;
};

TEST_F(SteppedBack, TwiceAndWithRepeatsCostsALoneGatewayNoFrame) {
  const std::vector lone{&add_gateway(false)};
  report(1, 100, 0, lone);
  for (const double value : {1, 2, 1}) report(96, 100, value, lone);
  report(101, 150, 0, lone);
  expect_all_kept(lone, 0, {1, 2});
  EXPECT_EQ(lone[0]->core().status().rejected, 10U);
}

TEST_F(SteppedBack, CostsNoneThatBothOfAPairHear) {
  const std::vector pair{&add_gateway(true), &add_gateway(true)};
  report(1, 100, 0, pair);
  report(96, 100, 1, pair);
  report(101, 150, 0, pair);
  expect_all_kept(pair, 0, {1});
}

TEST_F(SteppedBack, CostsNoneThatOnlyTheStandbyHears) {
  const std::vector pair{&add_gateway(true), &add_gateway(true)};
  report(1, 100, 0, pair);
  report(96, 100, 1, {pair[1]});
  report(101, 150, 0, pair);
  expect_all_kept(pair, 0, {1});
}

TEST_F(SteppedBack, NorIfTheWriterIsKilledJustThen) {
  const std::vector pair{&add_gateway(true), &add_gateway(true)};
  report(1, 97, 0, pair);
  pair[0]->kill();
  report(98, 100, 0, {pair[1]});
  report(96, 100, 1, {pair[1]});
  report(101, 150, 0, {pair[1]});
  expect_all_kept({pair[1]}, 0, {1});
}

// Then neither sees a key fall.
class EachOfAPairHearsOneFrameOfATime : public SteppedBack,
                                        public testing::WithParamInterface<int> {};

TEST_P(EachOfAPairHearsOneFrameOfATime, AndBothAreKept) {
  const std::vector pair{&add_gateway(true), &add_gateway(true)};
  const int writers = GetParam();
  report(1, 95, 0, pair);
  for (const int value : {0, 1}) report(96, 100, value, {pair[value == writers ? 0 : 1]});
  report(101, 150, 1, pair);
  expect_all_kept(pair, writers, {1.0 - writers});
}

INSTANTIATE_TEST_SUITE_P(TheWriters, EachOfAPairHearsOneFrameOfATime, testing::Values(0, 1));

}  // namespace
}  // namespace freezeframe::gateway
