// A link of a chain takes two messages: the cause's batch, and the replicas' reports of it (K2).
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

using State = Causes::Outcome::State;

// Each group has one sensor and a gateway of its own.
class QuickCauses : public testing::Test {
 protected:
  static constexpr std::uint32_t groups = 5;

  QuickCauses() {
    for (std::uint32_t group = 0; group < groups; ++group) sensors.push_back(rig.add_sensor(group));
    for (const SensorId sensor : sensors)
      gateways.push_back(&rig.add_gateway({sensor}, {.slot = fmt::format("site-{}", raw(sensor))}));
  }

  // Gives the last record's ticket.
  std::uint64_t send_chain(std::size_t links) {
    std::uint64_t ticket = gateways[0]->send({sensors[0], ++seq, rig.now()});
    for (std::size_t nth = 1; nth <= links; ++nth) {
      const Token cause = rig.token({sensors[nth - 1], seq});
      ticket = gateways[nth]->send({sensors[nth], seq, rig.now(), 0, {cause}});
    }
    return ticket;
  }

  Duration time_of_chain(std::size_t links) {
    rig.run_for(100ms);
    const Instant began = rig.now();
    EXPECT_EQ(gateways[links]->answer(send_chain(links)).verdict, Verdict::saved);
    return rig.now() - began;
  }

  Rig rig{{.groups = groups}};
  std::vector<SensorId> sensors;
  std::vector<Station*> gateways;
  std::uint64_t seq = 0;
};

TEST_F(QuickCauses, EachFurtherLinkTakesTwoHops) {
  rig.hop = 1ms;
  const Duration of_four = time_of_chain(4);
  EXPECT_LT((of_four - time_of_chain(1)) / 3, 2 * rig.hop + 600us);
}

TEST_F(QuickCauses, NeitherAnAckNorAThirdReplicaIsNeeded) {
  gateways[0]->seat.deaf = true;
  rig.node(2).paused = true;
  const Instant began = rig.now();
  EXPECT_EQ(gateways[1]->answer(send_chain(1)).verdict, Verdict::saved);
  EXPECT_LT(rig.now() - began, 4ms);
  EXPECT_EQ(rig.carried<WriterNews>() + rig.carried<AwaitCauses>(), 0U);
}

TEST_F(QuickCauses, OneThatWasReportedOutlivesItsGatewayAndAReplica) {
  gateways[0]->seat.deaf = rig.node(2).deaf = true;
  ASSERT_EQ(gateways[1]->answer(send_chain(1)).verdict, Verdict::saved);
  gateways[0]->kill();
  rig.node(0).paused = true;
  rig.node(2).deaf = false;
  rig.run_for(2s);
  rig.node(0).paused = false;
  rig.run_for(500ms);
  EXPECT_EQ(rig.verdict_in_group({sensors[0], 1, 1}), Verdict::saved);
}

TEST_F(QuickCauses, OneThatALoneReplicaSyncedIsLostAndTakesItsEffectsWithIt) {
  std::size_t reports = 0;
  rig.loses = [&](const KeyMessage& message) {
    if (const auto* news = std::get_if<CauseNews>(&message)) reports += news->synced.size();
    return false;
  };
  rig.node(1).deaf = rig.node(2).deaf = true;
  const std::uint64_t last = send_chain(2);
  ASSERT_TRUE(rig.run_until([&] { return reports == 1; }));
  gateways[0]->kill();
  rig.node(0).paused = true;
  rig.run_for(1ms);
  rig.node(1).deaf = rig.node(2).deaf = false;
  EXPECT_EQ(gateways[2]->answer(last).verdict, Verdict::cause_rejected);
  EXPECT_EQ(gateways[1]->count(Verdict::cause_rejected), 1U);
}

TEST_F(QuickCauses, ADeadGatewayStallsChainsForItsGraceAndLittleMore) {
  rig.hop = 1ms;
  time_of_chain(4);
  gateways[0]->kill();
  const Instant died_at = rig.now();
  const auto lag = [&] {
    Instant least = end_of_time;
    for (std::uint32_t group = 0; group < groups; ++group)
      least = std::min(least, rig.frontier(group));
    return rig.now() - least;
  };
  while (rig.now() < died_at + 100ms || (lag() > 100ms && rig.now() < died_at + 2s)) {
    send_chain(2);
    rig.run_for(2ms);
  }
  EXPECT_LE(rig.now() - died_at, 500ms + 2ms + 30ms);
}

TEST(FrequentChains, DoNotWaitForTheirQuestionsOnceTheLinksAreSlow) {
  Rig rig({.groups = 2});
  rig.on_demand = true;
  const SensorId relay = rig.add_sensor(0);
  const SensorId breaker = rig.add_sensor(1);
  Station& north = rig.add_gateway({relay});
  Station& south = rig.add_gateway({breaker}, {.slot = "south"});
  rig.hop = 1ms;
  Duration took{};
  for (std::uint64_t seq = 1; seq <= 200; ++seq, rig.run_for(7300us)) {
    const Instant began = rig.now();
    north.send({relay, seq, began});
    south.send({breaker, seq, began, 0, {rig.token({relay, seq})}});
    ASSERT_TRUE(rig.run_until([&] { return rig.carried<CauseNews>() >= 3 * seq; }));
    if (seq > 150) took += rig.now() - began;
  }
  EXPECT_LT(took / 50, 2 * rig.hop + 200us);

  rig.run_for(1s);
  const std::uint64_t batches = north.core().status().batches;
  rig.run_for(1s);
  EXPECT_LT(north.core().status().batches - batches, 300U);
}

TEST(FrequentChains, HurryNoBatchForASensorThatReportsMoreOftenThanAnyCause) {
  Rig rig({.groups = 2});
  rig.on_demand = true;
  const SensorId relay = rig.add_sensor(0, {.rate = 0.2});
  const SensorId pmu = rig.add_sensor(0, {.rate = 1000});
  const SensorId breaker = rig.add_sensor(1);
  Station& north = rig.add_gateway({relay, pmu});
  Station& south = rig.add_gateway({breaker}, {.slot = "south"});
  rig.hop = 1ms;
  std::uint64_t chains = 0;
  const auto send = [&](std::uint64_t seq) {
    north.send({pmu, seq, rig.now()});
    if (seq % 31 != 0) return;
    north.send({relay, ++chains, rig.now()});
    south.send({breaker, chains, rig.now(), 0, {rig.token({relay, chains})}});
  };
  rig.run_rounds(31 * 40, send);
  const std::uint64_t batches = north.core().status().batches;
  for (int chain = 0; chain < 32; ++chain) {
    rig.run_rounds(31, send);  // The last of them begins a chain.
    rig.run_rounds(1, send);
    EXPECT_EQ(rig.carried<CauseNews>(), 3 * chains);
    rig.run_rounds(30, send);
  }
  EXPECT_LT(north.core().status().batches - batches, 2 * 400U);
}

// A relay trips twice a second, between two of its stream's regular batches.
class RareChains : public testing::Test {
 protected:
  RareChains() {
    rig.on_demand = true;
    relay = rig.add_sensor(0);
    breaker = rig.add_sensor(1);
    north = &rig.add_gateway({relay});
    south = &rig.add_gateway({breaker}, {.slot = "south"});
  }

  // Until all three replicas have reported the cause.
  Duration longest_link() {
    Duration longest{};
    for (int chain = 0; chain < 12; ++chain, rig.run_for(500'300us)) {
      const Instant began = rig.now();
      const std::size_t reports = rig.carried<CauseNews>();
      north->send({relay, ++seq, began});
      south->send({breaker, seq, began, 0, {rig.token({relay, seq})}});
      EXPECT_TRUE(rig.run_until([&] { return rig.carried<CauseNews>() >= reports + 3; }));
      if (chain > 1) longest = std::max(longest, rig.now() - began);
    }
    return longest;
  }

  std::uint64_t batches_in_a_second_of_records() {
    const std::uint64_t before = north->core().status().batches;
    for (int record = 0; record < 1000; ++record, rig.run_for(1ms))
      north->send({relay, ++seq, rig.now()});
    return north->core().status().batches - before;
  }

  Rig rig{{.groups = 2}};
  SensorId relay{};
  SensorId breaker{};
  Station* north = nullptr;
  Station* south = nullptr;
  std::uint64_t seq = 0;
};

TEST_F(RareChains, DoNotWaitForTheirQuestionsEither) {
  rig.hop = 1500us;
  EXPECT_LT(longest_link(), 2 * rig.hop + 1200us);
}

TEST_F(RareChains, HurryFewBatchesHoweverOftenTheirSensorsReport) {
  rig.hop = 1500us;
  const std::uint64_t usual = batches_in_a_second_of_records();
  longest_link();
  EXPECT_LT(batches_in_a_second_of_records(), usual + 50);
}

TEST(ReportsOfACause, CountOnlyFromTwoReplicasThatHoldOneBatchInOneTerm) {
  Rig rig({});
  const Token token = rig.token({rig.add_sensor(0), 1});
  const CauseNews::Synced said{*token.key, {rig.now()}, Term{3}, {StreamId{1}, 7}, RunningSum{9}};
  const auto state_after = [&](std::uint32_t node, auto change) {
    Context context(rig.node(0), {.options = {.dataset = "live"}}, rig.catalog());
    Causes causes(context);
    causes.outcome_of(token, {});
    CauseNews news{.synced = {said}};
    causes.on_news(NodeId{0}, GroupId{0}, news);
    change(news.synced.front());
    causes.on_news(NodeId{node}, GroupId{0}, news);
    return causes.outcome_of(token, {}).state;
  };
  EXPECT_EQ(state_after(1, [](auto&) {}), State::delivered);
  EXPECT_EQ(state_after(0, [](auto&) {}), State::waiting);
  EXPECT_EQ(state_after(1, [](auto& other) { other.term = Term{4}; }), State::waiting);
  EXPECT_EQ(state_after(1, [](auto& other) { other.batch.stream = StreamId{2}; }), State::waiting);
  EXPECT_EQ(state_after(1, [](auto& other) { other.sum = RunningSum{11}; }), State::waiting);
}

}  // namespace
}  // namespace freezeframe::gateway
