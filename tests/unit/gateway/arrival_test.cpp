// A record is judged by when it came, however long it has waited since.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class Waited : public testing::Test {
 protected:
  // Each came 1.5 s ahead of its time, and has waited in its source until that time.
  void offer(std::vector<SensorId> sensors, std::uint64_t seq, Duration waited) {
    const double value = 0;
    std::vector<Offer> offers;
    offers.reserve(sensors.size());
    for (const SensorId sensor : sensors) {
      offers.push_back({.key = {sensor, 1, seq},
                        .time = SensorTime{rig.now().time_since_epoch()},
                        .values = {reinterpret_cast<const std::uint8_t*>(&value), sizeof value},
                        .ticket = 1,
                        .waited = waited});
    }
    gateway.shares_tickets = true;
    gateway.core().offer(offers, gateway.seat.now());
    rig.run_for(1ms);
  }
  Verdict verdict(SensorId sensor, std::uint64_t seq) {
    rig.run_for(50ms);
    return gateway.by_key.at({sensor, 1, seq}).at(0).first;
  }

  Rig rig{{}};
  SensorId one = rig.add_sensor(0);
  SensorId two = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({one, two});
};

TEST_F(Waited, AsItsSensorsFirstRecord) {
  offer({one}, 1, 1500ms);
  EXPECT_EQ(verdict(one, 1), Verdict::future);
}

TEST_F(Waited, AsAPlainRecord) {
  offer({one}, 1, 0ms);
  offer({one}, 2, 1500ms);
  EXPECT_EQ(verdict(one, 2), Verdict::future);
}

TEST_F(Waited, InAFrame) {
  offer({one, two}, 1, 0ms);
  offer({one, two}, 2, 1500ms);
  EXPECT_EQ(verdict(two, 2), Verdict::future);
}

TEST_F(Waited, AfterAGap) {
  offer({one}, 1, 0ms);
  offer({one}, 75, 1500ms);
  EXPECT_EQ(verdict(one, 75), Verdict::future);
}

// A wait is by the monotonic clock, so a move of the gateway's does not change it.
TEST(WaitedAcrossAMoveOfTheClock, IsJudgedByTheClockAsItIsSetRight) {
  for (const Duration error : {Duration{-1s}, Duration{30s}}) {
    Rig rig({});
    const SensorId sensor = rig.add_sensor(0);
    rig.gateway_clock_error = error;
    Station& gateway = rig.add_gateway({sensor});
    ASSERT_TRUE(
        rig.run_until([&] { return std::chrono::abs(gateway.core().clock() - rig.now()) < 10ms; }));
    const double value = 0;
    for (const std::uint64_t seq : {1, 2}) {
      const Offer offer{.key = {sensor, 1, seq},
                        .time = SensorTime{rig.now().time_since_epoch()},
                        .values = {reinterpret_cast<const std::uint8_t*>(&value), sizeof value},
                        .ticket = seq,
                        .waited = seq == 1 ? 50ms : 1s};
      gateway.core().offer({&offer, 1}, gateway.seat.now());
      EXPECT_EQ(gateway.answer(seq).verdict, seq == 1 ? Verdict::saved : Verdict::future);
    }
  }
}

// `flush` returns once `oldest_pending` is later than the turn in which the record was offered.
TEST(Flush, WaitsForAnEarlyRecordWithNoStream) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& script = rig.add_gateway({sensor}, {});
  rig.run_for(1500ms);  // It lets go of its stream.
  const std::uint64_t ticket = script.send({sensor, 1, rig.now() + 1s});
  const Uptime offered_at = script.seat.now().steady;
  ASSERT_TRUE(rig.run_until([&] { return script.core().status().offered == 1; }));
  ASSERT_TRUE(rig.run_until([&] { return script.core().oldest_pending() > offered_at; }));
  EXPECT_TRUE(script.answers.contains(ticket));
}

TEST(FutureThatIsLateToo, IsLoggedAsFuture) {
  for (const int rounds : {1, 2000}) {  // In a live batch, and by the side stream.
    Rig rig({});
    const SensorId sensor = rig.add_sensor(0);
    Station& gateway = rig.add_gateway({sensor});
    gateway.seat.cut_off_from = GroupId{0};
    rig.run_for(1s);
    rig.run_rounds(rounds, [&](std::uint64_t seq) {
      gateway.send({sensor, seq, rig.now() + 200ms});
    });
    rig.run_for(1s);
    gateway.seat.cut_off_from.reset();
    rig.run_for(1s);
    EXPECT_EQ(gateway.count(Verdict::future), rounds);
  }
}

// ---- The gateway's clock ----

TEST(WrongClockAtTheStart, StampsNothingAndRejectsNothingSound) {
  for (const Duration error : {Duration{24h}, Duration{700ms}, Duration{-700ms}, Duration{-24h}}) {
    Rig rig({.groups = 2, .lateness = 200ms});
    const SensorId untimed = rig.add_sensor(0);
    const SensorId timed = rig.add_sensor(0);
    const SensorId far = rig.add_sensor(1);
    rig.gateway_clock_error = error;
    rig.pause_group(1, true);  // So its guard keeps the seal low.
    Station& gateway = rig.add_gateway({untimed, timed, far}, {.slot = "north"}, false);
    const std::uint64_t sound = gateway.send({timed, 1, rig.now()});
    const std::uint64_t wild = gateway.send({timed, 2, rig.now() + 110ms});
    const Answer answer = gateway.write({untimed, 1});
    EXPECT_LT(std::chrono::abs(answer.stamp.instant - rig.now()), 5ms) << error.count();
    EXPECT_EQ(name_of(gateway.answer(sound).verdict), "saved") << error.count();
    EXPECT_EQ(name_of(gateway.answer(wild).verdict), "future") << error.count();
  }
}

TEST(WrongClockAtTheStart, IsNotVouchedForByAScriptsOwnTimes) {
  Rig rig({.lateness = 2h});
  const SensorId sensor = rig.add_sensor(0);
  rig.gateway_clock_error = 1h;
  Station& script = rig.add_gateway({sensor}, {}, false);
  rig.run_rounds(200, [&](std::uint64_t seq) { script.send({sensor, seq, rig.now() + 1h}); });
  rig.run_for(100ms);
  EXPECT_EQ(script.count(Verdict::future), 200U);
}

TEST(WrongClockAtTheStart, MakesNoSpooledRecordFutureOnceItIsSetRight) {
  Rig rig({});
  MemoryDisk spool;
  rig.spool = &spool;
  const SensorId sensor = rig.add_sensor(0);
  Station& earlier = rig.add_gateway({sensor});
  rig.pause_group(0, true);
  earlier.kill();
  rig.gateway_clock_error = -30s;
  Station& behind = rig.add_gateway({sensor}, {.slot = "north"}, false);
  behind.seat.mute = true;
  rig.run_rounds(200, [&](std::uint64_t seq) { behind.send({sensor, seq, rig.now()}); });
  behind.stop();
  rig.gateway_clock_error = 0s;
  rig.pause_group(0, false);
  Station& right = rig.add_gateway({sensor});
  rig.run_for(200ms);
  ASSERT_EQ(right.recovered.size(), 200U);
  for (const auto& [key, verdict] : right.recovered)
    ASSERT_EQ(name_of(verdict), "saved") << key.seq;
}

TEST(WrongClockAtTheStart, IsNotConfirmedByAnswersThatWaitedOutAnOutage) {
  for (const Duration error : {Duration{1s}, Duration{30s}}) {
    Rig rig({});
    const SensorId sensor = rig.add_sensor(0);
    rig.pause_group(0, true);
    rig.gateway_clock_error = error;
    Station& script = rig.add_gateway({sensor}, {}, false);
    const std::uint64_t ticket = script.send({sensor, 1});
    rig.run_for(2s);
    rig.loses = [until = rig.now() + 20ms, &rig](const KeyMessage& message) {
      return std::holds_alternative<Frontier>(message) && rig.now() < until;
    };
    rig.pause_group(0, false);
    const Answer answer = script.answer(ticket);
    EXPECT_LT(std::chrono::abs(answer.stamp.instant - rig.now()), 50ms) << error.count();
  }
}

TEST(NodesThatJumpBack, MakeNoRecordOfARunningScriptFuture) {
  Rig rig({.lateness = 10s});
  const SensorId sensor = rig.add_sensor(0);
  Station& script = rig.add_gateway({sensor}, {});
  rig.run_rounds(3000, [&](std::uint64_t round) {
    for (const std::uint32_t node : {0, 1})
      rig.node(node).clock_error = round / 1000 == 1 ? -30s : 0s;
    if (round % 300 == 0) script.send({sensor, round / 300, rig.now()});
  });
  rig.run_for(2s);
  EXPECT_EQ(script.count(Verdict::saved), 10U);
}

TEST(SlowLink, DoesNotKeepTheClockFromBeingConfirmed) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor}, {.slot = "north"}, false);
  gateway.seat.hears = [](Message& message) {
    auto* frontier = std::get_if<Frontier>(std::get_if<KeyMessage>(&message.body));
    if (frontier != nullptr)
      frontier->reading = {frontier->reading->asked_at - 160ms, frontier->reading->clock - 80ms};
    auto* update = std::get_if<RowUpdate>(std::get_if<GroupMessage>(&message.body));
    if (update != nullptr) update->row.clock = beginning_of_time;
  };
  EXPECT_EQ(gateway.write({sensor, 1}).verdict, Verdict::saved);
  EXPECT_EQ(gateway.core().wall_clock_error(), 0ns);
}

TEST(FramesInFlightAtALeapSecond, AreSaved) {
  constexpr Instant midnight{std::chrono::sys_days{std::chrono::year{2030} / 7 / 1}};
  Rig rig({.lateness = 200ms, .start = midnight - 500ms});
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor});
  rig.run_rounds(1000, [&](std::uint64_t seq) {
    for (Seat* seat : {&gateway.seat, &rig.node(0), &rig.node(1), &rig.node(2)}) {
      seat->clock_error = rig.now() >= midnight ? -1s : 0s;
    }
    const Instant taken = rig.now() - 80ms;
    const bool inside = taken >= midnight;
    if (seq > 100)
      gateway.send(
          {sensor, seq, taken - (inside ? 1s : 0s), 0, {}, inside ? flag::leap_second : 0});
  });
  EXPECT_GT(gateway.count(Verdict::saved), 850U) << "acks must go on through the leap second";
  rig.run_for(1s);
  EXPECT_EQ(gateway.count(Verdict::saved), 900U);
}

// ---- Keys that follow from times ----

class KeyedByTime : public testing::Test {
 protected:
  static GatewayOptions options(bool standby = false) {
    return {.slot = "north", .standby = standby, .session_of = [](auto&&...) { return 1U; }};
  }
  Reading frame(Duration ahead = {}) {
    const Instant time = rig.now() + ahead;
    return {sensor, static_cast<std::uint64_t>(time.time_since_epoch() / 1ms), time, ++value};
  }

  Rig rig{{.lateness = 200ms}};
  SensorId sensor = rig.add_sensor(0);
  double value = 0;
};

TEST_F(KeyedByTime, AFalseTimeLeavesItsKeyToTheTrueFrame) {
  Station& gateway = rig.add_gateway({sensor}, options());
  rig.run_rounds(600,
                 [&](std::uint64_t round) { gateway.send(frame(round / 50 == 1 ? 150ms : 0ms)); });
  rig.run_for(100ms);
  EXPECT_EQ(gateway.count(Verdict::future), 50U);
  EXPECT_EQ(gateway.count(Verdict::saved), 550U);
}

TEST_F(KeyedByTime, SoDoesAFalseTimeOfATrackedClock) {
  sensor = rig.add_sensor(0, {.rate = 1000, .clock = ClockKind::tracked});
  Station& gateway = rig.add_gateway({sensor}, options());
  rig.run_rounds(900,
                 [&](std::uint64_t round) { gateway.send(frame(round / 50 == 8 ? 150ms : 0ms)); });
  rig.run_for(300ms);
  EXPECT_EQ(gateway.count(Verdict::future), 50U);
  EXPECT_EQ(gateway.count(Verdict::saved), 850U);
}

TEST_F(KeyedByTime, APairThatDiffersOnATrackedClockGivesEachFrameOneKey) {
  sensor = rig.add_sensor(0, {.rate = 1000, .clock = ClockKind::tracked});
  Station& writer = rig.add_gateway({sensor}, options(true));
  Station& standby = rig.add_gateway({sensor}, options(true), false);
  std::vector<std::uint64_t> numbers;
  rig.run_rounds(3000, [&](std::uint64_t round) {
    const Reading heard = frame(round < 600 ? 0ms : 160ms);
    numbers.push_back(heard.seq);
    writer.send(heard);
    if (round < 600 || round > 1000) standby.send(heard);
  });
  rig.run_for(1s);
  EXPECT_GT(writer.count(Verdict::future), 0U);
  EXPECT_EQ(std::ranges::count_if(numbers,
                                  [&](std::uint64_t seq) {
                                    return rig.verdict_in_group({sensor, 0, seq}).has_value() ==
                                           rig.verdict_in_group({sensor, 1, seq}).has_value();
                                  }),
            0);
}

// A frame that is off its rate's grid has its time for a number, in session 0.
TEST_F(KeyedByTime, NoOrderOfArrivalMovesAFrameWhicheverAreOffTheGrid) {
  Station& gateway = rig.add_gateway({sensor}, options());
  for (unsigned uneven = 0; uneven < 16; ++uneven) {
    std::array<unsigned, 4> order{0, 1, 2, 3};
    do {
      rig.run_for(4ms);
      for (const unsigned place : order) {
        Reading reading = frame(1ms * place - 4ms);
        if ((uneven >> place & 1) != 0) {
          reading.session = 0;
          reading.seq = reading.time->time_since_epoch().count();
        }
        gateway.send(reading);
      }
    } while (std::ranges::next_permutation(order).found);
  }
  rig.run_for(500ms);
  const Records stored = rig.stored();
  EXPECT_EQ(stored.size(), 16U * 24 * 4);
  EXPECT_EQ(
      std::ranges::count_if(stored.flags, [](auto each) { return (each & flag::lifted) != 0; }), 0);
}

TEST_F(KeyedByTime, AStandbyWhoseClockIsBehindLogsNothingThatIsSaved) {
  Station& writer = rig.add_gateway({sensor}, options(true));
  rig.gateway_clock_error = -30s;
  Station& standby = rig.add_gateway({sensor}, options(true), false);
  standby.seat.cut_off_from = GroupId{0};
  rig.run_rounds(1000, [&](std::uint64_t round) {
    if (round == 300) standby.seat.cut_off_from.reset();
    const Reading heard = frame();
    for (Station* each : {&writer, &standby}) each->send(heard);
  });
  rig.run_for(1s);
  EXPECT_EQ(writer.count(Verdict::saved), 1000U);
  EXPECT_EQ(standby.answers.size(), 0U);
  EXPECT_EQ(standby.core().status().pending, 0U);
}

}  // namespace
}  // namespace freezeframe::gateway
