// Seals, batches, streams and back-pressure.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

constexpr Timing rising{.rate = 1000, .rising = true};

TEST(Seal, ARecordIsLateOnlyOnceItsInstantIsSealed) {
  Rig rig({.lateness = 5ms});
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor});
  rig.run_for(20ms);
  const Instant on_time = rig.now() - 4900us;
  EXPECT_EQ(gateway.write({sensor, 1, on_time}).stamp, Stamp{on_time});
  EXPECT_EQ(gateway.write({sensor, 2, rig.frontier()}).verdict, Verdict::late);
  EXPECT_EQ(gateway.write({sensor, 3, rig.now() + 101ms}).verdict, Verdict::future);
  EXPECT_EQ(gateway.write({sensor, 4, rig.now() + 99ms}).verdict, Verdict::saved);
  EXPECT_EQ(rig.stored().seq, (std::vector<std::uint64_t>{1, 4}));
}

TEST(Seal, RisingSensorsGetOneBatchARoundWithNoWaitForLateness) {
  Rig rig({.lateness = 50ms});
  const std::vector sensors{rig.add_sensor(0, rising), rig.add_sensor(0, rising)};
  Station& gateway = rig.add_gateway(sensors);
  const auto round = [&](std::uint64_t seq) {
    for (const SensorId sensor : sensors) gateway.send({sensor, seq, rig.now()});
  };
  rig.run_rounds(100, round);
  const std::uint64_t before = gateway.core().status().batches;
  rig.run_rounds(100, round);
  EXPECT_EQ(gateway.core().status().batches - before, 100U);
  EXPECT_EQ(gateway.answers.size(), 400U);
  EXPECT_GE(rig.frontier(), rig.now() - 2ms);
}

TEST(Seal, OnlyEvenlySpacedSensorsAreSealedPastTheirLatestRecord) {
  for (const bool spaced : {false, true}) {
    Rig rig({.lateness = 200ms});
    const SensorId sensor = rig.add_sensor(0, {.rate = 50, .rising = true});
    Station& gateway = rig.add_gateway({sensor}, {.slot = "north", .evenly_spaced = spaced});
    rig.run_for(300ms);
    Instant time;
    for (std::uint64_t seq = 1; seq <= 30; ++seq) {
      gateway.send({sensor, seq, time = rig.now() - 80ms});
      rig.run_for(20ms);
    }
    EXPECT_EQ(gateway.count(Verdict::saved), 30U);
    EXPECT_EQ(rig.frontier(), time + (spaced ? 10ms : 0ms));
  }
}

TEST(Seal, BatchesAreFewerWhileNobodyWaits) {
  Rig rig({});
  rig.on_demand = true;
  const SensorId sensor = rig.add_sensor(0, rising);
  Station& gateway = rig.add_gateway({sensor});
  rig.run_rounds(400, [&](std::uint64_t seq) { gateway.send({sensor, seq, rig.now()}); });
  EXPECT_NEAR(static_cast<double>(gateway.core().status().batches), 115, 15);
  EXPECT_GE(gateway.count(Verdict::saved), 395U);
}

TEST(Seal, BatchesAreFewerStillWhileAcksAreSlow) {
  for (const bool standby : {false, true}) {
    Rig rig({});
    rig.on_demand = true;
    const SensorId sensor = rig.add_sensor(0, rising);
    Station& gateway = rig.add_gateway({sensor}, {.slot = "north", .standby = standby});
    const auto batches_in_400_ms = [&](std::uint64_t nodes_run_every_ms) {
      const std::uint64_t before = gateway.core().status().batches;
      rig.run_rounds(400, [&](std::uint64_t seq) {
        rig.pause_group(0, seq % nodes_run_every_ms != 0);
        gateway.send({sensor, seq, rig.now()});
      });
      return static_cast<double>(gateway.core().status().batches - before);
    };
    EXPECT_NEAR(batches_in_400_ms(5), 62, 15);
    EXPECT_NEAR(batches_in_400_ms(1), 115, 15);
  }
}

TEST(Seal, BatchesAreFewerAmongManyGateways) {
  Rig rig({});
  rig.on_demand = true;
  Station& first = rig.add_gateway({rig.add_sensor(0, rising)});
  for (int other = 0; other < 23; ++other)
    rig.add_gateway({rig.add_sensor(0, rising)}, {.slot = std::to_string(other)});
  const std::uint64_t before = first.core().status().batches;
  rig.run_for(400ms);
  EXPECT_NEAR(static_cast<double>(first.core().status().batches - before), 31, 3);
}

// Each of its records has come by the next tick.
struct BusySource final : Source {
  Progress poll(Instant now, Intake& intake) override {
    ++polls;
    const std::array<std::uint8_t, 8> values{};
    for (next = next.value_or(now - 1us); *next <= now; *next += Rig::tick) {
      intake.offer({.key = {sensor, 1, ++seq},
                    .time = SensorTime{next->time_since_epoch()},
                    .flags = flags,
                    .values = values,
                    .waited = now - *next});
    }
    return {.due = *next, .prompt = prompt};
  }

  SensorId sensor{};
  std::optional<Instant> next;
  std::uint64_t seq = 0;
  int polls = 0;
  bool prompt = false;
  std::uint32_t flags = 0;
};

TEST(Seal, ASourceThatTellsItsWaitsIsSeldomPolledAndHasNothingLate) {
  Rig rig({.lateness = 500us});
  rig.on_demand = true;
  BusySource source;
  source.sensor = rig.add_sensor(0, {.rising = true});
  Station& gateway = rig.add_gateway({source.sensor});
  gateway.core().add_source(source);
  rig.run_for(200ms);
  EXPECT_LT(source.polls, 300);
  EXPECT_GT(gateway.core().status().saved, 3600U);
  EXPECT_EQ(gateway.core().status().rejected, 0U);
}

TEST(Seal, NothingGathersForAScriptOrAPromptSourceOrWithNoTimes) {
  for (const std::string_view kind : {"script", "prompt", "untimed"}) {
    Rig rig({});
    rig.on_demand = true;
    BusySource source;
    source.sensor = rig.add_sensor(0);
    source.prompt = kind == "prompt";
    source.flags = kind == "untimed" ? flag::untimed : 0;
    Station& gateway = rig.add_gateway({source.sensor}, {.slot = kind == "script" ? "" : "north"});
    gateway.core().add_source(source);
    rig.run_for(20ms);
    EXPECT_GT(source.polls, 390) << kind;
    EXPECT_FALSE(gateway.core().lets_gather(source)) << kind;
  }
}

// Runs for 600 ms, in which the gateway hears nothing while it lets acks gather.
struct GatheringAcks {
  GatheringAcks(Duration lateness, bool prompt, bool pictures) : rig({.lateness = lateness}) {
    rig.on_demand = true;
    source.sensor = rig.add_sensor(0);
    source.prompt = prompt;
    Station& gateway = rig.add_gateway({source.sensor});
    gateway.core().add_source(source);
    const Peer reader = rig.add_seat().peer;
    Uptime unread_until = long_ago;
    for (std::uint64_t tick = 0; tick < 12'000; ++tick) {
      const Read read{ReadId(tick), PictureQuery{rig.now() + 3ms}, 1s, true, true};
      for (std::uint32_t node = 0; pictures && tick % 200 == 0 && node < 3; ++node)
        rig.carry(reader, peer_of(NodeId{node}), {GroupId{}, ReadMessage(read)});
      const Uptime now = gateway.seat.now().steady;
      gateway.seat.paused = now < unread_until;
      rig.run_for(Rig::tick);
      if (const std::optional<Uptime> until = gateway.core().let_acks_gather(gateway.seat.due)) {
        ++count;
        longest = std::max(longest, *until - now);
        gateway.seat.due = unread_until = *until;
      }
    }
    status = gateway.core().status();
  }

  BusySource source;
  Rig rig;
  std::uint64_t count = 0;
  Duration longest{};
  GatewayStatus status;
};

TEST(Seal, MostAcksGatherButForLessThanAnInstantTakesToSeal) {
  const GatheringAcks run(2ms, false, true);
  EXPECT_GT(run.count, run.status.batches / 4);
  EXPECT_LT(run.count, run.status.batches * 9 / 10);
  EXPECT_GT(run.longest, 1ms);
  EXPECT_LT(run.longest, 2ms);
  EXPECT_GT(run.status.saved, 11'000U);
  EXPECT_EQ(run.status.rejected, 0U);
}

TEST(Seal, NoAckGathersBesideAPromptSourceOrQuickSealsOrBeforeAnyPicture) {
  EXPECT_EQ(GatheringAcks(2ms, true, true).count, 0U);
  EXPECT_EQ(GatheringAcks(200us, false, true).count, 0U);
  EXPECT_EQ(GatheringAcks(2ms, false, false).count, 0U);
}

// Devices at 60 frames a second, on a path of 80 ms, under 50 pictures a second.
TEST(Seal, GatheringEndsBeforeTheSoonestOfSealsThatVary) {
  Rig rig({});
  Context context(rig.node(0), {}, rig.catalog());
  Pacer pacer(context);
  for (int picture = 0; picture < 100; ++picture) {
    const Instant awaited = context.clock = rig.now() + picture * 1s;
    const Pacer::State state{.seal = awaited - 80ms, .awaited = awaited, .lateness = 200ms};
    const Duration takes = 72ms + picture % 5 * 3333us;
    context.records_awaited_at = never;
    pacer.next(state);
    EXPECT_LE(context.records_awaited_at, context.now.steady + takes);
    EXPECT_GE(context.records_awaited_at, context.now.steady + (picture < 40 ? 0ms : 70ms));
    context.clock += takes;
    pacer.is_due(state, awaited);
  }
}

TEST(Seal, AGapHoldsTheSealUntilItIsFilledOrLatenessHasPassed) {
  Rig rig({.lateness = 20ms});
  const SensorId sensor = rig.add_sensor(0, rising);
  Station& gateway = rig.add_gateway({sensor});
  std::vector<Reading> skipped;
  rig.run_rounds(60, [&](std::uint64_t seq) {
    const Reading reading{sensor, seq, rig.now()};
    if (seq == 45 || seq == 50) return skipped.push_back(reading);
    gateway.send(reading);
  });
  EXPECT_LT(rig.frontier(), *skipped[0].time);
  EXPECT_EQ(gateway.write(skipped[0]).stamp, Stamp{*skipped[0].time});
  rig.run_for(3ms);
  EXPECT_EQ(rig.frontier(), *skipped[1].time - 1ms);
  rig.run_for(20ms);
  EXPECT_EQ(gateway.write(skipped[1]).verdict, Verdict::late);
  EXPECT_EQ(rig.lookups(), 0U);
}

TEST(Seal, ASensorWhoseTimesFallStopsAdvancingIt) {
  Rig rig({.lateness = 5ms});
  const SensorId sensor = rig.add_sensor(0, rising);
  Station& gateway = rig.add_gateway({sensor});
  rig.run_rounds(200, [&](std::uint64_t seq) {
    gateway.send({sensor, seq, rig.now() - (seq % 20 == 0 ? 3ms : 0ms)});
  });
  rig.run_for(5ms);
  EXPECT_EQ(gateway.count(Verdict::late), 1U);
  EXPECT_EQ(gateway.count(Verdict::saved), 199U);
}

TEST(Seal, NeitherAPauseNorAStorageFaultMakesARecordLate) {
  Rig rig({});
  const std::vector sensors{rig.add_sensor(0, rising), rig.add_sensor(0)};
  Station& gateway = rig.add_gateway(sensors, {.slot = "north", .buffer_bytes = 8 << 10});
  std::size_t most_buffered = 0;
  rig.run_rounds(1500, [&](std::uint64_t seq) {
    gateway.seat.paused = seq > 100 && seq < 400;
    rig.pause_group(0, seq > 500 && seq < 1400);
    for (const SensorId sensor : sensors) gateway.send({sensor, seq, rig.now()});
    most_buffered = std::max(most_buffered, gateway.core().status().buffered_bytes);
  });
  rig.run_for(100ms);
  EXPECT_EQ(gateway.count(Verdict::saved), 3000U);
  EXPECT_LT(most_buffered, 12U << 10);
}

TEST(Seal, RecordsPushedIntoAFullBufferAreOverloaded) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor}, {.slot = "north", .buffer_bytes = 1 << 10});
  const Bytes values(8);
  for (std::uint64_t seq = 1; seq <= 100; ++seq) {
    const Offer offer{{sensor, 1, seq}, {}, flag::untimed, values, {}, seq};
    gateway.core().offer({&offer, 1}, gateway.seat.now());
  }
  rig.run_for(10ms);
  EXPECT_GT(gateway.count(Verdict::overloaded), 70U);
  EXPECT_EQ(gateway.count(Verdict::overloaded) + rig.stored().size(), 100U);
}

TEST(Stream, WhatAClosedStreamDidNotDeliverIsJudgedAgain) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor}, {.slot = "north", .grace = 50ms});
  gateway.seat.mute = true;
  const Instant sent_at = rig.now();
  const std::uint64_t timed = gateway.send({sensor, 1, sent_at});
  const std::uint64_t untimed = gateway.send({sensor, 2});
  rig.run_for(300ms);
  gateway.seat.mute = false;
  EXPECT_EQ(gateway.answer(timed).verdict, Verdict::late);
  EXPECT_GT(gateway.answer(untimed).stamp.instant, sent_at + 300ms);
  EXPECT_EQ(rig.stored().seq, std::vector<std::uint64_t>{2});
}

TEST(Stream, ARestartTakesOverAndTheFormerSelfStops) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& former = rig.add_gateway({sensor});
  const Stamp first = former.write({sensor, 1, rig.now() + 50ms}).stamp;
  Station& latter = rig.add_gateway({sensor});
  EXPECT_EQ(latter.write({sensor, 2, rig.now()}).stamp, successor_of(first));
  EXPECT_NE(former.write({sensor, 3}).why.find("gateway 2 has taken"), std::string::npos);
  EXPECT_TRUE(former.core().status().stopped);
  EXPECT_EQ(latter.write({sensor, 3}).verdict, Verdict::saved);
}

TEST(Stream, ASecondWriterIsToldOfTheFirstAndKeepsItsOtherSensors) {
  Rig rig({});
  const SensorId shared = rig.add_sensor(0);
  const SensorId own = rig.add_sensor(0);
  Station& first = rig.add_gateway({shared});
  Station& second = rig.add_gateway({shared, own}, {}, false);
  const Answer refused = second.write({shared, 1});
  EXPECT_EQ(refused.verdict, Verdict::unknown);
  EXPECT_NE(refused.why.find("gateway 1"), std::string::npos);
  EXPECT_EQ(second.write({own, 1}).verdict, Verdict::saved);
  first.core().finish();
  rig.run_for(1100ms);
  EXPECT_TRUE(first.core().finished());
  EXPECT_EQ(second.write({shared, 1}).verdict, Verdict::saved);
}

TEST(Stream, ADeadWriterIsNoRivalHoweverLongItsGroupIsDown) {
  for (const Duration outage_starts : {0ms, 1ms, 5ms, 50ms}) {
    Rig rig({});
    const SensorId sensor = rig.add_sensor(0);
    Station& first = rig.add_gateway({sensor}, {});
    EXPECT_EQ(first.write({sensor, 1}).verdict, Verdict::saved);
    first.kill();
    Station& second = rig.add_gateway({sensor}, {}, false);
    const std::uint64_t ticket = second.send({sensor, 2});
    rig.run_for(outage_starts);
    rig.pause_group(0, true);
    rig.run_for(2s);
    rig.pause_group(0, false);
    EXPECT_EQ(second.answer(ticket).verdict, Verdict::saved);
  }
}

TEST(Stream, ARivalForOneSensorDelaysNoOther) {
  Rig rig({});
  const SensorId shared = rig.add_sensor(0);
  const SensorId own = rig.add_sensor(0);
  rig.add_gateway({shared});
  Station& second = rig.add_gateway({shared, own}, {.slot = "south"}, false);
  const Instant start = rig.now();
  EXPECT_EQ(second.write({own, 1}).verdict, Verdict::saved);
  EXPECT_LT(rig.now() - start, 50ms);
}

TEST(Stream, AnIdleScriptLetsGoAndComesBack) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& script = rig.add_gateway({sensor}, {});
  EXPECT_EQ(script.write({sensor, 1}).verdict, Verdict::saved);
  rig.run_for(1100ms);
  Station& other = rig.add_gateway({sensor}, {});
  EXPECT_EQ(other.write({sensor, 2, {}, 7}).verdict, Verdict::saved);
  other.kill();
  EXPECT_EQ(script.write({sensor, 2, {}, 8}).verdict, Verdict::conflict);
  EXPECT_EQ(script.write({sensor, 3}).verdict, Verdict::saved);
}

TEST(Stream, AnArchiveKeepsTimesAsGivenInAnyOrder) {
  Rig rig({.archive = true});
  const SensorId sensor = rig.add_sensor(0);
  Station& import = rig.add_gateway({sensor});
  const std::vector<Instant> times{Instant{5s}, Instant{-3s}, Instant{-3s}, rig.now() + 1h};
  for (std::uint64_t seq = 0; seq < times.size(); ++seq) {
    EXPECT_EQ(import.write({sensor, seq, times[seq], 0, {}, flag::unlocked}).stamp,
              Stamp{times[seq]});
  }
  EXPECT_EQ(rig.frontier(), beginning_of_time);
}

TEST(Stream, BadOffersAreInvalid) {
  Rig rig({});
  const SensorId narrow = rig.add_sensor(0, {}, {field_of(ChannelType::float32)});
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({narrow, sensor});
  EXPECT_EQ(gateway.write({narrow, 1}).verdict, Verdict::invalid);
  EXPECT_EQ(gateway.write({SensorId{77}, 1}).verdict, Verdict::invalid);
  EXPECT_EQ(gateway.write({sensor, 1, Instant::max()}).verdict, Verdict::invalid);
  EXPECT_EQ(gateway.write({sensor, 1, Instant::min()}).verdict, Verdict::invalid);
  EXPECT_EQ(gateway.core().status().pending, 0U);
}

TEST(Backlog, TheSealFollowsASourceThatIsCatchingUp) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor});
  gateway.per_poll = 1;
  gateway.seat.paused = true;
  const Instant paused_at = rig.now();
  rig.run_rounds(400, [&](std::uint64_t seq) { gateway.send({sensor, seq, rig.now() - 1ms}); });
  gateway.seat.paused = false;
  rig.run_for(10ms);
  EXPECT_LT(gateway.core().status().offered, 300U);
  EXPECT_GT(rig.frontier(), paused_at + 100ms);
  rig.run_for(30ms);
  EXPECT_EQ(gateway.count(Verdict::saved), 400U);
}

// A reporting sensor and its gateway, whose replicas are `hop` away.
struct Paced {
  explicit Paced(Duration hop) {
    rig.on_demand = true;
    rig.hop = hop;
    gateway = &rig.add_gateway({sensor});
  }

  // Gives how many batches were cut.
  std::uint64_t run(int rounds, const std::function<void(std::uint64_t)>& also = {}) {
    const std::uint64_t before = gateway->core().status().batches;
    rig.run_rounds(rounds, [&](std::uint64_t seq) {
      gateway->send({sensor, seq, rig.now()});
      if (also) also(seq);
    });
    return gateway->core().status().batches - before;
  }

  void ask(Instant at) {
    const Read read{ReadId(++reads), PictureQuery{at}, 1s, true, true};
    rig.carry(client_peer(99), peer_of(NodeId{0}), {GroupId{}, ReadMessage(read)});
  }

  Rig rig{{}};
  SensorId sensor = rig.add_sensor(0, {.rate = 1000, .rising = true});
  Station* gateway = nullptr;
  std::uint64_t reads = 0;
};

TEST(Pace, BatchesComeSoonerForReadersOnlyIfWordOfThemIsSlow) {
  for (const Duration hop : {0us, 700us}) {
    Paced paced(hop);
    const auto read = [&](std::uint64_t seq) {
      if (seq % 10 == 0) paced.ask(paced.rig.now());
    };
    paced.run(100, read);
    const std::uint64_t while_read = paced.run(1000, read);
    EXPECT_EQ(while_read >= 500, hop > 0us) << while_read;
    paced.run(1100);
    EXPECT_LT(paced.run(1000), 350U);
  }
}

TEST(Pace, TwoInstantsWithinARoundTripAreEachSealedAsTheyCome) {
  Paced paced(1ms);
  paced.run(100);
  const Instant first = paced.rig.now() + 10ms;
  paced.ask(first);
  paced.ask(first + 1ms);
  paced.run(10);
  EXPECT_EQ(paced.run(1), 1U);
  EXPECT_EQ(paced.run(1), 1U);
}

TEST(Pace, AStreamWithLongPeriodsNeverSeemsSilent) {
  Rig rig({});
  rig.on_demand = true;
  Station& gateway = rig.add_gateway({rig.add_sensor(0)},
                                     {.slot = "north", .grace = 30ms, .unawaited_period = 60ms});
  rig.run_for(500ms);
  EXPECT_EQ(gateway.core().status().streams_opened, 1U);
}

}  // namespace
}  // namespace freezeframe::gateway
