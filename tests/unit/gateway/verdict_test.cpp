// Stamps, retries and causes.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

TEST(Stamp, IsLiftedByTheLeastAmountButNeverToFit) {
  Rig rig({.lateness = 10ms});
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor});
  const Instant ahead = rig.now() + 80ms;
  EXPECT_EQ(gateway.write({sensor, 1, ahead}).flags, 0U);
  const Answer lifted = gateway.write({sensor, 2, rig.now()});
  EXPECT_EQ(lifted.stamp, (Stamp{ahead, 1}));
  EXPECT_EQ(lifted.flags, flag::lifted);
  EXPECT_EQ(gateway.write({sensor, 3, rig.now() - 1s}).verdict, Verdict::late);
}

TEST(Stamp, AStragglerMustFitBetweenItsNeighbours) {
  Rig rig({.lateness = 1s});
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor}, {});  // A script waits only its grace for a gap.
  const Instant t = rig.now();
  gateway.write({sensor, 1, t});
  gateway.write({sensor, 5, t + 5ms});
  EXPECT_EQ(gateway.write({sensor, 3, t + 3ms}).stamp, Stamp{t + 3ms});
  EXPECT_EQ(gateway.write({sensor, 2, t + 4ms}).verdict, Verdict::out_of_order);
  EXPECT_EQ(gateway.write({sensor, 4, t + 1ms}).stamp, (Stamp{t + 3ms, 1}));
}

// Whatever the order, repeats and restarts: one verdict for each key, and stamps that rise with it.
TEST(Stamp, RisesWithSequenceNumbersWhateverHappensOnTheWay) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    std::mt19937_64 random(seed);
    Rig rig({.lateness = 6ms});
    const SensorId sensor = rig.add_sensor(0, {.rate = 1000, .rising = seed % 2 == 0});
    std::vector<Station*> gateways{&rig.add_gateway({sensor})};
    std::multimap<Instant, Reading> flying;
    std::vector<std::tuple<Station*, std::uint64_t, std::uint64_t>> sent;
    rig.run_rounds(200, [&](std::uint64_t seq) {
      const Reading reading{sensor, seq, rig.now() + (random() % 16 == 0 ? 3ms : 0ms)};
      for (auto copies = random() % 4; copies > 0; --copies) {
        flying.emplace(rig.now() + 1ms * (random() % (random() % 4 == 0 ? 30 : 5)), reading);
      }
      if (seq % 50 == 0) {
        gateways.back()->kill();
        gateways.push_back(&rig.add_gateway({sensor}, {.slot = "north"}, false));
      }
      for (; !flying.empty() && flying.begin()->first <= rig.now(); flying.erase(flying.begin())) {
        const Reading& arrived = flying.begin()->second;
        sent.emplace_back(gateways.back(), gateways.back()->send(arrived), arrived.seq);
      }
    });
    rig.run_for(50ms);
    const Records stored = rig.stored();
    ASSERT_GT(stored.size(), 100U);
    EXPECT_EQ(std::ranges::adjacent_find(stored.seq, std::greater_equal()), stored.seq.end());
    std::map<std::uint64_t, std::pair<Verdict, Stamp>> verdicts;
    for (const auto& [gateway, ticket, seq] : sent) {
      if (!gateway->answers.contains(ticket)) continue;
      const Answer& answer = gateway->answers.at(ticket);
      const std::pair verdict(answer.verdict, answer.stamp);
      EXPECT_EQ(verdicts.try_emplace(seq, verdict).first->second, verdict) << seed << " " << seq;
      EXPECT_EQ(std::ranges::count(stored.seq, seq), answer.verdict == Verdict::saved ? 1 : 0);
    }
  }
}

TEST(Retry, GetsTheFirstVerdictFromThisGatewayOrTheNext) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station* gateway = &rig.add_gateway({sensor});
  const Reading saved{sensor, 1, rig.now(), 1.5};
  const Reading future{sensor, 2, rig.now() + 150ms};
  gateway->send(saved);
  const std::uint64_t at_once = gateway->send(saved);
  gateway->send(future);
  gateway->write({sensor, 4});
  EXPECT_TRUE(gateway->answer(at_once).repeat);
  EXPECT_EQ(rig.lookups(), 0U);
  rig.run_for(60ms);
  for (int run = 0; run < 2; ++run) {
    EXPECT_EQ(gateway->write(saved).stamp, Stamp{*saved.time});
    EXPECT_EQ(gateway->write(future).verdict, Verdict::future);
    EXPECT_EQ(gateway->write({sensor, 1, saved.time, 2.5}).verdict, Verdict::conflict);
    EXPECT_EQ(gateway->write({sensor, 1, rig.now(), 1.5}).verdict, Verdict::conflict);
    gateway->kill();
    gateway = &rig.add_gateway({sensor});
  }
  // "Below the last, so saved" would be wrong.
  EXPECT_EQ(gateway->write({sensor, 3}).verdict, Verdict::out_of_order);
  EXPECT_EQ(rig.stored().seq, (std::vector<std::uint64_t>{1, 4}));
}

TEST(Retry, ALowerSessionIsLookedUpAndThenTakenAsNew) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor});
  gateway.write({.sensor = sensor, .seq = 9, .session = 5});
  for (const std::uint64_t seq : {1, 2, 1})
    gateway.send({.sensor = sensor, .seq = seq, .session = 3});
  gateway.write({.sensor = sensor, .seq = 9, .session = 5});
  rig.run_for(20ms);
  EXPECT_EQ(rig.stored().seq, (std::vector<std::uint64_t>{9, 1, 2}));
  EXPECT_EQ(gateway.answers.size(), 5U);
}

class Cause : public testing::Test {
 protected:
  Rig rig{{.groups = 2}};
  SensorId relay = rig.add_sensor(0);
  SensorId breaker = rig.add_sensor(1);
  SensorId bystander = rig.add_sensor(1);
  Station& north = rig.add_gateway({relay}, {.slot = "north"});
  Station& south = rig.add_gateway({breaker, bystander}, {.slot = "south"});
};

TEST_F(Cause, AnEffectWaitsForItsCauseAndIsStampedAfterIt) {
  const Reading trip{relay, 1, rig.now() + 20ms};
  const Instant opened = rig.now();
  const std::uint64_t effect = south.send({breaker, 1, opened, 0, {rig.token(trip)}});
  const std::uint64_t later = south.send({breaker, 2, opened + 1ms});
  EXPECT_EQ(south.write({bystander, 1, opened}).stamp, Stamp{opened});
  rig.run_for(500us);
  EXPECT_FALSE(south.answers.contains(later));
  EXPECT_LT(rig.frontier(1), opened);
  north.send(trip);
  EXPECT_EQ(south.answer(effect).stamp, (Stamp{*trip.time, 1}));
  EXPECT_EQ(south.answer(later).stamp, (Stamp{*trip.time, 2}));
}

TEST_F(Cause, ARejectedOrInventedCauseRejectsTheEffectAndNothingElse) {
  const Reading late{relay, 1, rig.now() - 1s};
  north.send(late);
  EXPECT_EQ(south.write({breaker, 1, rig.now(), 0, {rig.token(late)}}).verdict,
            Verdict::cause_rejected);
  std::uint64_t seq = 1;
  for (const Token& invented :
       {rig.token({relay, 99}), rig.token({bystander, 99}), Token::of_read(rig.now() + 1h),
        Token::of_record({SensorId{500}, 1, 1}, GroupId{40})}) {
    const std::uint64_t effect = south.send({breaker, ++seq, rig.now(), 0, {invented}});
    const std::uint64_t next = south.send({breaker, ++seq, rig.now() + 1us});
    EXPECT_EQ(south.answer(effect).verdict, Verdict::cause_rejected);
    EXPECT_EQ(south.answer(next).verdict, Verdict::saved);
  }
}

TEST_F(Cause, AStorageFaultDoesNotCountAgainstTheBound) {
  rig.pause_group(0, true);
  const Reading trip{relay, 1, rig.now()};
  north.send(trip);
  const std::uint64_t effect = south.send({breaker, 1, rig.now(), 0, {rig.token(trip)}});
  rig.run_for(2s);
  rig.pause_group(0, false);
  EXPECT_EQ(south.answer(effect).verdict, Verdict::saved);
}

TEST_F(Cause, OneLostWithItsGatewayRejectsTheEffect) {
  north.seat.mute = true;
  const Reading trip{relay, 1, rig.now()};
  north.send(trip);
  rig.run_for(2ms);
  north.kill();
  EXPECT_EQ(south.write({breaker, 1, rig.now(), 0, {rig.token(trip)}}).verdict,
            Verdict::cause_rejected);
}

TEST_F(Cause, AFreshOneCostsOneQuestionToItsWriterAndNoSearch) {
  const Reading trip{relay, 1, rig.now()};
  north.send(trip);
  EXPECT_EQ(south.write({breaker, 1, rig.now(), 0, {rig.token(trip)}}).verdict, Verdict::saved);
  EXPECT_EQ(rig.carried<AskWriter>(), 4);  // To each replica, and on from one.
  EXPECT_EQ(rig.carried<AwaitCauses>(), 0);
}

TEST_F(Cause, APausedReplicaDelaysOneEffectAndIsThenPassedOver) {
  std::uint64_t seq = 0;
  const auto link = [&] {
    const Instant began = rig.now();
    const Reading trip{relay, ++seq, began};
    north.send(trip);
    EXPECT_EQ(south.write({breaker, seq, began, 0, {rig.token(trip)}}).verdict, Verdict::saved);
    return rig.now() - began;
  };
  for (std::uint32_t node = 0; node < 3; ++node) {
    rig.node(node).paused = true;
    EXPECT_LT(link(), 9ms) << node;
    EXPECT_LT(link(), 3500us) << node;
    rig.node(node).paused = false;
    rig.run_for(200ms);
  }
}

TEST_F(Cause, ItsWriterTellsOfItOnlyOnceItIsAcked) {
  const Reading trip{relay, 1, rig.now()};
  north.send(trip);
  const std::uint64_t effect = south.send({breaker, 1, rig.now(), 0, {rig.token(trip)}});
  for (std::uint32_t node = 0; node < 3; ++node) rig.node(node).stalled = true;
  rig.run_for(15ms);
  EXPECT_GE(rig.carried<AskWriter>(), 2);
  EXPECT_FALSE(south.answers.contains(effect));
  for (std::uint32_t node = 0; node < 3; ++node) rig.node(node).stalled = false;
  EXPECT_EQ(south.answer(effect).verdict, Verdict::saved);
}

TEST_F(Cause, NodesThatDoNotKnowHowToAskAWriterOnlySlowIt) {
  rig.loses = [](const KeyMessage& message) { return std::holds_alternative<AskWriter>(message); };
  const Reading trip{relay, 1, rig.now() + 5ms};
  north.send(trip);
  EXPECT_EQ(south.write({breaker, 1, rig.now(), 0, {rig.token(trip)}}).stamp,
            (Stamp{*trip.time, 1}));
}

TEST_F(Cause, OneThatItsSensorHasGoneOnWithoutIsWaitedForOnlyWhileItCouldBeOnTime) {
  const Instant began = rig.now();
  const Reading lost{relay, 2, began - 200us};
  const Reading overtaken{relay, 3, began - 100us};
  north.send({relay, 1, began - 300us});
  north.send({relay, 4, began});
  const std::uint64_t in_vain = south.send({breaker, 1, began, 0, {rig.token(lost)}});
  const std::uint64_t effect = south.send({bystander, 1, began, 0, {rig.token(overtaken)}});
  rig.run_for(500us);
  north.send(overtaken);
  EXPECT_EQ(south.answer(effect).verdict, Verdict::saved);
  EXPECT_EQ(south.answer(in_vain).verdict, Verdict::cause_rejected);
  EXPECT_LT(rig.now() - began, 10ms);
}

TEST_F(Cause, OneLostWithItsGatewayIsGivenUpOnceTheNextHasGoneOn) {
  north.write({relay, 1, rig.now()});
  north.kill();
  const std::uint64_t effect = south.send({breaker, 1, rig.now(), 0, {rig.token({relay, 2})}});
  rig.run_for(100ms);
  rig.add_gateway({relay}, {.slot = "north"}).write({relay, 3, rig.now()});
  const Instant gone_on = rig.now();
  EXPECT_EQ(south.answer(effect).verdict, Verdict::cause_rejected);
  EXPECT_LT(rig.now() - gone_on, 30ms);
}

TEST_F(Cause, AGroupThatMayBeNewIsNotRuledOutWhileTheDirectoryIsAway) {
  south.hears_catalog = false;
  const Token token = Token::of_record({SensorId{500}, 1, 1}, GroupId{2});
  const std::uint64_t effect = south.send({breaker, 1, {}, 0, {token}});
  rig.run_for(2s);
  EXPECT_FALSE(south.answers.contains(effect));
  south.hears_catalog = true;
  EXPECT_EQ(south.answer(effect).verdict, Verdict::cause_rejected);
}

TEST_F(Cause, AReplicaThatIsCutOffCannotSayThatASensorHasNoWriter) {
  rig.node(0).paused = rig.node(1).paused = true;
  const Token token = Token::of_record({SensorId{500}, 1, 1}, GroupId{0});
  const std::uint64_t effect = south.send({breaker, 1, {}, 0, {token}});
  rig.run_for(1500ms);
  EXPECT_FALSE(south.answers.contains(effect));
  rig.node(0).paused = rig.node(1).paused = false;
  EXPECT_EQ(south.answer(effect).verdict, Verdict::cause_rejected);
}

TEST_F(Cause, OneWithNoWriterRunsOutThoughItsEffectHoldsTheSameGroupOrTheGroupIsIdle) {
  const auto verdict_after = [&](std::uint64_t seq, GroupId group) {
    const Token token = Token::of_record({SensorId{500}, 1, seq}, group);
    return south.write({breaker, seq, rig.now(), 0, {token}}).verdict;
  };
  EXPECT_EQ(verdict_after(1, GroupId{1}), Verdict::cause_rejected);
  north.kill();
  rig.run_for(1s);
  EXPECT_EQ(verdict_after(2, GroupId{0}), Verdict::cause_rejected);
}

TEST_F(Cause, OneFromLongAgoIsFound) {
  const Reading trip{relay, 1};
  north.write(trip);
  rig.run_rounds(400, [&](std::uint64_t round) { north.send({relay, round + 1}); });
  EXPECT_EQ(south.write({breaker, 1, rig.now(), 0, {rig.token(trip)}}).verdict, Verdict::saved);
}

TEST_F(Cause, OneThatItsEffectOvertookIsNotParkedBehindIt) {
  const Reading cause{breaker, 1, rig.now()};
  const std::uint64_t effect = south.send({breaker, 2, rig.now() + 1ms, 0, {rig.token(cause)}});
  rig.run_for(1ms);
  south.send(cause);
  EXPECT_EQ(south.answer(effect).verdict, Verdict::saved);
}

TEST_F(Cause, OneThatIsItselfParkedIsWaitedForLonger) {
  const Reading first{relay, 1, rig.now(), 0, {rig.token({bystander, 99})}};
  const Reading second{relay, 2, rig.now() + 1ms};
  const std::uint64_t effect = south.send({breaker, 1, {}, 0, {rig.token(second)}});
  rig.run_for(1ms);
  north.send(first);
  north.send(second);
  EXPECT_EQ(south.answer(effect).verdict, Verdict::saved);
}

TEST_F(Cause, AReadLiftsToTheNextNanosecond) {
  const Instant read = rig.now() + 1ms;
  EXPECT_EQ(south.write({breaker, 1, rig.now(), 0, {Token::of_read(read)}}).stamp,
            Stamp{read + 1ns});
}

TEST_F(Cause, AChainWithinOneStreamGoesInOneBatch) {
  const Instant start = rig.now();
  Reading cause{bystander, 1, start};
  std::uint64_t ticket = south.send(cause);
  for (std::uint64_t seq = 1; seq <= 100; ++seq) {
    cause = {seq % 2 == 0 ? bystander : breaker, seq / 2 + 1, start, 0, {rig.token(cause)}};
    ticket = south.send(cause);
  }
  EXPECT_EQ(south.answer(ticket).stamp, (Stamp{start, 100}));
  EXPECT_LT(rig.now() - start, 2ms);
}

TEST(Token, SurvivesTextAndShowsASlip) {
  for (const Token& token :
       {Token::of_read(Instant{-5ns}), Token::of_record({SensorId{7}, 3, ~0ULL}, GroupId{2})}) {
    const std::string text = format_token(token);
    EXPECT_EQ(parse_token(text).value(), token);
    for (std::size_t at = 0; at < text.size(); ++at) {
      std::string changed = text;
      changed[at] = text[at] == '1' ? '2' : '1';
      EXPECT_FALSE(parse_token(changed)) << changed;
      EXPECT_FALSE(parse_token(text.substr(0, at)));
    }
  }
}

}  // namespace
}  // namespace freezeframe::gateway
