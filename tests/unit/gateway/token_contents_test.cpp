// P5. A token stands for one record, and not for whichever has its key.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

// As `Gateway::append` gives it, after a journey as text.
Token token_of_appended(const Rig& rig, const Reading& reading) {
  Token token = rig.token(reading);
  std::array<std::uint8_t, sizeof(double)> values{};
  store(values.data(), reading.value);
  token.content = Token::content_of(SensorTime{reading.time.value_or(Instant{}).time_since_epoch()},
                                    reading.time ? 0 : flag::untimed, values);
  EXPECT_EQ(parse_token(format_token(token)).value(), token);
  return token;
}

TEST(Causes, AnEffectOfAConflictIsRejected) {
  Rig rig({});
  const SensorId relay = rig.add_sensor(0);
  const SensorId breaker = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({relay, breaker});
  EXPECT_EQ(gateway.write({relay, 1, {}, 0}).verdict, Verdict::saved);
  const std::uint64_t trip = gateway.send({relay, 1, {}, 1});
  const Verdict effect =
      gateway.write({breaker, 1, {}, 1, {token_of_appended(rig, {relay, 1, {}, 1})}}).verdict;
  EXPECT_EQ(gateway.answer(trip).verdict, Verdict::conflict);
  EXPECT_EQ(effect, Verdict::cause_rejected);
}

// The effect's group, whether it has a gateway of its own, and the age of the key's first record.
class ReusedKey : public testing::TestWithParam<std::tuple<std::uint32_t, bool, int>> {
 protected:
  Verdict effect_of(const Reading& cause) {
    return effects->write({breaker, ++effect_count, {}, 0, {token_of_appended(rig, cause)}})
        .verdict;
  }

  void let_it_age() {
    rig.run_rounds(std::get<2>(GetParam()), [&](std::uint64_t) {
      causes.send({relay, ++last, rig.now()});
    });
  }

  void SetUp() override {
    if (std::get<1>(GetParam())) effects = &rig.add_gateway({}, {.slot = "south"}, false);
    ASSERT_TRUE(effects->core().adopt({&breaker, 1}, effects->seat.now()));
  }

  Rig rig{{.groups = 2}};
  SensorId relay = rig.add_sensor(0);
  SensorId breaker = rig.add_sensor(std::get<0>(GetParam()));
  Station& causes = rig.add_gateway({relay});
  Station* effects = &causes;
  std::uint64_t last = 0;
  std::uint64_t effect_count = 0;
};

TEST_P(ReusedKey, OnlyTheEffectsOfTheRecordThatStandsAreSaved) {
  for (const bool differs_in_time : {false, true, false}) {
    const Reading first{relay, ++last, rig.now(), 1};
    causes.send(first);
    let_it_age();
    Reading second = first;
    if (differs_in_time) {
      second.time = rig.now() + 1us;
    } else {
      second.value = 2;
    }
    const std::uint64_t ticket = causes.send(second);
    EXPECT_EQ(effects->write({breaker, ++effect_count, {}, 0, {rig.token(first)}}).verdict,
              Verdict::saved);
    EXPECT_EQ(effect_of(second), Verdict::cause_rejected);
    EXPECT_EQ(causes.answer(ticket).verdict, Verdict::conflict);
    EXPECT_EQ(effect_of(first), Verdict::saved);
    const Reading retry_with_no_time{relay, first.seq, {}, first.value};
    rig.run_for(500ms);
    EXPECT_EQ(effect_of(retry_with_no_time), Verdict::saved);
  }
}

// From the second round on, the cause's writer remembers verdicts.
TEST_P(ReusedKey, TheEffectsOfARejectedRecordAreRejected) {
  for (const Duration wrong_by : {-1s, -1s, 1s}) {
    const Reading cause{relay, ++last, rig.now() + wrong_by, 1};
    EXPECT_NE(causes.write(cause).verdict, Verdict::saved);
    let_it_age();
    EXPECT_EQ(effect_of(cause), Verdict::cause_rejected);
  }
}

INSTANTIATE_TEST_SUITE_P(Places, ReusedKey,
                         testing::Combine(testing::Values(0U, 1U), testing::Bool(),
                                          testing::Values(0, 5, 300)));

// After a stall, a search of the log for each would keep their effects behind for good.
TEST(AppendedCauses, TheirWriterVouchesForOldOnes) {
  Rig rig({.groups = 2});
  const SensorId relay = rig.add_sensor(0);
  const SensorId breaker = rig.add_sensor(1);
  Station& causes = rig.add_gateway({relay});
  Station& effects = rig.add_gateway({breaker}, {.slot = "south"});
  std::vector<Token> tokens;
  const auto append = [&](std::uint64_t seq) {
    const Reading reading{relay, seq, rig.now(), static_cast<double>(seq)};
    causes.send(reading);
    tokens.push_back(token_of_appended(rig, reading));
  };
  rig.run_rounds(1, append);
  effects.write({breaker, 1, {}, 0, std::exchange(tokens, {})});
  rig.run_rounds(1000, append);
  const std::size_t searches = rig.carried<AwaitCauses>();
  EXPECT_EQ(effects.write({breaker, 2, {}, 0, tokens}).verdict, Verdict::saved);
  EXPECT_EQ(rig.carried<AwaitCauses>(), searches);
}

TEST(AppendedCauses, OneThatOnlyAStandbyHasIsAwaited) {
  Rig rig({.groups = 2});
  const SensorId relay = rig.add_sensor(0);
  const SensorId breaker = rig.add_sensor(1);
  const GatewayOptions paired{.slot = "north", .standby = true};
  Station& writer = rig.add_gateway({relay, breaker}, paired);
  const Reading trip{relay, 1};
  rig.add_gateway({relay, breaker}, paired).send(trip);
  EXPECT_EQ(writer.write({breaker, 1, {}, 0, {token_of_appended(rig, trip)}}).verdict,
            Verdict::saved);
}

TEST(SavedCause, ItsEffectFollowsItExactlyThoughItsGroupIsDown) {
  Rig rig({.groups = 2, .lateness = 1min});
  const SensorId relay = rig.add_sensor(0);
  const SensorId breaker = rig.add_sensor(1);
  Station& effects = rig.add_gateway({breaker});
  Token token = rig.token({relay, 1});
  token.instant = rig.now();
  token.logical = 3;
  token.life = 0x8001;
  Token parsed = parse_token(format_token(token)).value();
  EXPECT_EQ(parsed, token);
  EXPECT_EQ(effects.write({breaker, 1, {}, 0, {parsed}}).verdict, Verdict::cause_rejected);
  parsed.life = Token::mark_of(rig.catalog()->find("live")->life);
  rig.run_for(1s);
  rig.pause_group(0, true);
  const Answer answer = effects.write({breaker, 2, token.instant, 0, {parsed}});
  EXPECT_EQ(answer.verdict, Verdict::saved);
  EXPECT_EQ(answer.stamp, (Stamp{token.instant, 4}));
}

}  // namespace
}  // namespace freezeframe::gateway
