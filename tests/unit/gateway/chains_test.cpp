// What a link of a chain costs, and what waits in memory for it, must not grow with a backlog.
#include <gtest/gtest.h>

#include <random>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

// Each group has a gateway of its own, whose sensors report in every round.
class Chains : public testing::Test {
 protected:
  static constexpr std::uint32_t groups = 3;

  void start(std::size_t sensors_each, GatewayOptions options = {}) {
    for (std::uint32_t group = 0; group < groups; ++group) {
      for (std::size_t each = 0; each < sensors_each; ++each)
        sensors[group].push_back(rig.add_sensor(group, {.rate = 1000, .rising = true}));
    }
    for (std::uint32_t group = 0; group < groups; ++group) {
      options.slot = fmt::format("site-{}", group);
      gateways[group] = &rig.add_gateway(sensors[group], options);
    }
  }

  // `causes` gives those of a group's nth sensor in this round.
  using CausesOf = std::function<std::vector<Token>(std::uint32_t group, std::size_t nth)>;
  void run(int rounds, const CausesOf& causes = {}) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) {
      last = seq;
      for (std::uint32_t group = 0; group < groups; ++group) {
        for (std::size_t nth = 0; nth < sensors[group].size(); ++nth) {
          gateways[group]->send({sensors[group][nth], seq, rig.now(), 0,
                                 causes ? causes(group, nth) : std::vector<Token>()});
        }
      }
    });
  }

  Token latest_of(std::uint32_t group, std::size_t nth = 0, std::int64_t ahead = -1) const {
    return rig.token({sensors[group][nth], last + ahead});
  }

  void expect_all_saved() {
    for (std::uint32_t group = 0; group < groups; ++group) {
      Station& gateway = *gateways[group];
      const std::size_t sent = last * sensors[group].size();
      EXPECT_TRUE(rig.run_until([&] { return gateway.answers.size() == sent; }));
      EXPECT_EQ(gateway.count(Verdict::saved), sent);
    }
  }

  Rig rig{{.groups = groups}};
  std::array<std::vector<SensorId>, groups> sensors;
  std::array<Station*, groups> gateways{};
  std::uint64_t last = 0;
};

TEST_F(Chains, ABacklogsCausesAreNotSoughtInTheLog) {
  rig.hop = 300us;
  start(10);
  std::mt19937 random(1);  // NOLINT(cert-*)
  const CausesOf some = [&](std::uint32_t group, std::size_t) {
    // The last group has no effects, so it is soon far ahead.
    if (group == groups - 1 || random() % 20 != 0) return std::vector<Token>();
    return std::vector{latest_of((group + 1 + random() % 2) % groups, random() % 10)};
  };
  std::set<Key> sought;
  rig.loses = [&](const KeyMessage& message) {
    if (const auto* search = std::get_if<AwaitCauses>(&message)) {
      for (const AwaitCauses::Cause& cause : search->causes) sought.insert(cause.key);
    }
    return false;
  };
  run(10);
  run(50, some);
  for (std::uint32_t group = 0; group < groups; ++group) rig.pause_group(group, true);
  run(6000, some);
  for (std::uint32_t group = 0; group < groups; ++group) rig.pause_group(group, false);
  run(40, some);
  EXPECT_LT(rig.frontier(0), rig.now() - 500ms) << "there must be a backlog left to count in";
  const std::size_t sought_in_the_outage = sought.size();
  run(2000, some);
  EXPECT_GT(rig.frontier(0), rig.now() - 20ms);
  EXPECT_EQ(sought.size(), sought_in_the_outage);
  expect_all_saved();
}

// In each cycle, every record names the one after the next gateway's, and so only one gives way.
TEST_F(Chains, ABacklogWithCyclesDrains) {
  rig.hop = 300us;
  start(2);
  std::size_t cycles = 0;
  const CausesOf some = [&](std::uint32_t group, std::size_t nth) {
    if (nth != 0 || last % 50 != 0) return std::vector<Token>();
    cycles += group == 0 ? 1 : 0;
    return std::vector{latest_of((group + 1) % groups, 0, 1)};
  };
  run(10);
  for (std::uint32_t group = 0; group < groups; ++group) rig.pause_group(group, true);
  run(3000, some);
  for (std::uint32_t group = 0; group < groups; ++group) rig.pause_group(group, false);
  run(2000, some);
  const Duration lag = rig.now() - rig.frontier(0);
  EXPECT_LT(lag / 1ms, 100);
  run(100);
  std::size_t rejected = 0;
  for (Station* gateway : gateways) {
    ASSERT_TRUE(rig.run_until([&] { return gateway->answers.size() == 2 * last; }));
    rejected += 2 * last - gateway->count(Verdict::saved);
  }
  EXPECT_EQ(rejected, cycles);
}

TEST_F(Chains, AnEffectThatIsAheadDoesNotFillAnotherGatewaysBuffer) {
  constexpr std::size_t buffer = 256 << 10;
  start(10, {.buffer_bytes = buffer});
  run(10);
  rig.pause_group(0, true);
  run(1, [&](std::uint32_t group, std::size_t) {
    return group == 1 ? std::vector{latest_of(0, 0, 0)} : std::vector<Token>();
  });
  run(1000);
  run(1, [&](std::uint32_t group, std::size_t) {
    return group == 2 ? std::vector{latest_of(1), latest_of(0)} : std::vector<Token>();
  });
  run(100);
  for (Station* gateway : gateways) EXPECT_LT(gateway->core().status().buffered_bytes, 2 * buffer);
  rig.pause_group(0, false);
  expect_all_saved();
}

// A successor would have to look up every record that was saved above the seal.
TEST_F(Chains, ABacklogIsNotReplayedFarPastAnEffectThatHoldsItsSeal) {
  start(2);
  run(10);
  rig.pause_group(0, true);
  rig.pause_group(1, true);
  run(5000);
  const std::uint64_t effect_at = last + 1;
  run(1, [&](std::uint32_t group, std::size_t nth) {
    return group == 1 && nth == 0 ? std::vector{latest_of(0, 0, 0)} : std::vector<Token>();
  });
  run(3000);
  rig.pause_group(1, false);
  run(1500);
  EXPECT_TRUE(gateways[1]->by_key.contains({sensors[1][1], 1, effect_at}));
  EXPECT_FALSE(gateways[1]->by_key.contains({sensors[1][1], 1, effect_at + 2500}));
  rig.pause_group(0, false);
  expect_all_saved();
}

// Each waits for a record that the next has no room to read.
TEST_F(Chains, FullGatewaysDoNotWaitForEachOther) {
  start(20, {.buffer_bytes = 2 << 10});
  run(10);
  run(1, [&](std::uint32_t group, std::size_t nth) {
    return nth < 19 ? std::vector{latest_of((group + 1) % groups, 19, 1)} : std::vector<Token>();
  });
  run(50);
  expect_all_saved();
}

TEST_F(Chains, AMissingCauseDoesNotDriveTheOtherWritersOfItsGroup) {
  const SensorId absent = rig.add_sensor(0, {});
  Station& silent = rig.add_gateway({absent}, {.slot = "silent"});
  rig.on_demand = true;
  const SensorId busy = rig.add_sensor(1, {.rising = true});
  const SensorId gone = rig.add_sensor(1, {});
  Station& other = rig.add_gateway({busy}, {.slot = "other"});
  const std::uint64_t before = other.core().status().batches;
  rig.run_rounds(300, [&](std::uint64_t seq) {
    silent.send({absent, seq, rig.now(), 0, {rig.token({gone, seq})}});
    other.send({busy, seq, rig.now()});
  });
  EXPECT_GT(silent.count(Verdict::cause_rejected), 250U);
  EXPECT_LT(other.core().status().batches - before, 150U);
}

TEST_F(Chains, AWriterThatIsSlowToAnswerAfterAnOutageIsNotDoubted) {
  start(1);
  run(10);
  rig.pause_group(0, true);
  run(1, [&](std::uint32_t group, std::size_t) {
    return group == 1 ? std::vector{latest_of(0, 0, 0)} : std::vector<Token>();
  });
  run(1, [&](std::uint32_t group, std::size_t) {
    return group == 2 ? std::vector{latest_of(1)} : std::vector<Token>();
  });
  run(1000);
  std::size_t searches = 0;
  rig.loses = [&](const KeyMessage& message) {
    const auto* search = std::get_if<AwaitCauses>(&message);
    if (search != nullptr && search->causes.front().key.sensor == sensors[1][0]) ++searches;
    return false;
  };
  gateways[1]->seat.paused = true;
  run(100);
  EXPECT_EQ(searches, 0U);
  gateways[1]->seat.paused = false;
  rig.pause_group(0, false);
  expect_all_saved();
}

// The other's effect is the older, and this one's whole backlog is behind a younger.
TEST_F(Chains, ACauseThatNeverComesDoesNotTakeAWholeBacklogIntoMemory) {
  start(2, {.buffer_bytes = 1 << 20});
  run(10);
  const Instant then = rig.now();
  const SensorId flood = sensors[0][0];
  const SensorId effect = sensors[1][0];
  gateways[0]->per_poll = 1000;
  gateways[0]->send({flood, last + 1, then + 1us, 0, {rig.token({effect, last + 2})}});
  constexpr std::uint64_t count = 300'000;
  for (std::uint64_t nth = 2; nth <= count; ++nth)
    gateways[0]->send({flood, last + nth, then + 1us + Duration(nth)});
  const Token never_sent = rig.token({sensors[0][1], last + 1});
  const std::uint64_t ticket = gateways[1]->send({effect, last + 1, then, 0, {never_sent}});
  gateways[1]->send({effect, last + 2, then + 1ns});
  std::size_t most = 0;
  EXPECT_TRUE(rig.run_until([&] {
    most = std::max(most, gateways[0]->core().status().buffered_bytes);
    return gateways[0]->answers.size() == 2 * last + count;
  }));
  EXPECT_LT(most, 40U << 20);
  EXPECT_EQ(gateways[1]->answer(ticket).verdict, Verdict::cause_rejected);
  EXPECT_EQ(gateways[0]->count(Verdict::saved), 2 * last + count);
}

// Until it returns, this is the same as a gateway that is dead, for which no frontier may wait.
TEST(ReturningGateway, MaySaveACauseWhoseEffectWasRejectedAndLoggedMeanwhile) {
  Rig rig({.lateness = 25ms});
  const SensorId cause = rig.add_sensor(0);
  const SensorId effect = rig.add_sensor(0);
  Station& away = rig.add_gateway({cause}, {.slot = "north", .grace = 100ms});
  Station& other = rig.add_gateway({effect}, {.slot = "south"});
  away.seat.paused = true;
  rig.run_for(200ms);
  // The cause's clock is fast, so it is still above the floor when its gateway is back.
  const std::uint64_t first = away.send({cause, 1, rig.now() + 20ms});
  const std::uint64_t second = other.send({effect, 1, rig.now(), 0, {rig.token({cause, 1})}});
  rig.run_for(38ms);
  away.seat.paused = false;
  ASSERT_EQ(away.answer(first).verdict, Verdict::saved);
  EXPECT_EQ(other.answer(second).verdict, Verdict::cause_rejected);
  EXPECT_EQ(rig.verdict_in_group({effect, 1, 1}), Verdict::cause_rejected);
  const Reading again{effect, 2, {}, 0, {rig.token({cause, 1})}};
  EXPECT_GT(other.write(again).stamp, away.answer(first).stamp);
  EXPECT_EQ(other.count(Verdict::saved), 1U);
}

TEST(ExpiredCause, ItsEffectDoesNotWaitForItsWritersBacklog) {
  Rig rig({.groups = 2, .retention = 100ms, .shape = HistoryShape::tiny()});
  const SensorId cause = rig.add_sensor(0);
  const SensorId effect = rig.add_sensor(1);
  Station& first = rig.add_gateway({cause});
  Station& second = rig.add_gateway({effect}, {.slot = "south"});
  std::uint64_t last = 0;
  rig.run_rounds(2000, [&](std::uint64_t seq) { first.send({cause, last = seq, rig.now()}); });
  first.per_poll = 0;
  first.send({cause, last + 1, rig.now()});
  const std::uint64_t ticket = second.send({effect, 1, rig.now(), 0, {rig.token({cause, 1})}});
  EXPECT_EQ(second.answer(ticket).verdict, Verdict::cause_rejected);
}

TEST(ManyCauses, AreAskedAboutAFewThousandAtATime) {
  constexpr std::uint64_t count = 20'000;
  Rig rig({.groups = 2});
  const SensorId cause = rig.add_sensor(0);
  const SensorId effect = rig.add_sensor(1);
  Station& first = rig.add_gateway({cause});
  Station& second = rig.add_gateway({effect}, {.slot = "south"});
  std::size_t most = 0;
  rig.loses = [&](const KeyMessage& message) {
    if (const auto* ask = std::get_if<AskWriter>(&message)) most = std::max(most, ask->keys.size());
    return false;
  };
  std::vector<Token> causes;
  std::uint64_t ticket = 0;
  for (std::uint64_t seq = 1; seq <= count; ++seq) {
    ticket = first.send({cause, seq});
    causes.push_back(rig.token({cause, seq}));
  }
  const Answer saved = second.write({effect, 1, {}, 0, causes});
  EXPECT_EQ(saved.verdict, Verdict::saved);
  EXPECT_GT(saved.stamp, first.answer(ticket).stamp);
  for (Token& token : causes) token.key->seq += count;
  EXPECT_EQ(second.write({effect, 2, {}, 0, causes}).verdict, Verdict::cause_rejected);
  EXPECT_LT(most, 3000U);
  causes.resize(causes_max + 1, causes.front());
  const Answer refused = second.write({effect, 3, {}, 0, causes});
  EXPECT_EQ(refused.verdict, Verdict::invalid);
  EXPECT_EQ(refused.why, "it names 65537 causes, and the most is 65536");
}

// Whatever their spacing, order and verdicts.
TEST(OldCauses, TheirWriterGivesTheirVerdictsAndExactStamps) {
  Rig rig({.groups = 2, .lateness = 5ms});
  const SensorId cause = rig.add_sensor(0);
  const SensorId effect = rig.add_sensor(1);
  Station& first = rig.add_gateway({cause});
  Station& second = rig.add_gateway({effect}, {.slot = "south"});
  first.send({cause, 1, rig.now()});
  second.write({effect, 1, rig.now(), 0, {rig.token({cause, 1})}});
  std::mt19937 random(2);  // NOLINT(cert-*)
  std::uint64_t last = 1;
  rig.run_rounds(300, [&](std::uint64_t round) {
    const auto time = [&] {
      if (round < 100) return rig.now();  // The second of each round is lifted.
      return rig.now() - (random() % 10 == 0 ? 50ms : Duration(random() % 1000));
    };
    const std::uint64_t swapped = random() % 4 == 0 ? 1 : 0;
    first.send({cause, last + 1 + swapped, time()});
    if (round < 50) return void(first.send({cause, (last += 2) - swapped, time() + 500us}));
    first.send({cause, (last += 2) - swapped, time()});
  });
  rig.run_for(100ms);
  std::map<Key, CauseNews::Delivered> told;
  second.seat.hears = [&](Message& message) {
    const auto* news = std::get_if<WriterNews>(std::get_if<KeyMessage>(&message.body));
    if (news == nullptr) return;
    for (const CauseNews::Delivered& each : news->acked) told[each.key] = each;
  };
  for (std::uint64_t seq = 2; seq <= last; ++seq)
    second.send({effect, seq, {}, 0, {rig.token({cause, seq})}});
  rig.run_for(20ms);
  ASSERT_EQ(told.size(), last - 1);
  for (const auto& [key, each] : told) {
    EXPECT_EQ(first.by_key.at(key).front(), std::pair(each.verdict, each.stamp)) << key.seq;
  }
}

}  // namespace
}  // namespace freezeframe::gateway
