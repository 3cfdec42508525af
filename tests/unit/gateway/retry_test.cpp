// A retry never overtakes its own first attempt.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

// A script sends 300 records and is cut off, and then sends half of them again with other values.
class RetriesInACut : public testing::Test {
 protected:
  void expect_first_attempts_to_be(Verdict verdict, std::optional<Duration> age) {
    ASSERT_EQ(script.write({sensor, 1}).verdict, Verdict::saved);
    script.seat.cut_off_from = GroupId{0};
    std::vector<Reading> sent;
    std::vector<std::uint64_t> tickets;
    for (std::uint64_t seq = 2; seq < 302; ++seq) {
      sent.push_back({sensor, seq, age ? std::optional(rig.now() - *age) : std::nullopt});
      tickets.push_back(script.send(sent.back()));
    }
    for (Reading again : std::span(sent).subspan(150)) {
      rig.run_for(1ms);
      again.value = 1;
      script.send(again);
    }
    rig.run_for(1200ms);
    script.seat.cut_off_from.reset();
    rig.run_for(500ms);
    ASSERT_EQ(script.core().status().streams_opened, 2U);
    ASSERT_EQ(script.answers.size(), 451U);
    const auto has_it = [&](auto ticket) { return script.answers.at(ticket).verdict == verdict; };
    EXPECT_EQ(std::ranges::count_if(tickets, has_it), 300);
  }

  Rig rig{{}};
  SensorId sensor = rig.add_sensor(0);
  Station& script = rig.add_gateway({sensor}, {});
};

TEST_F(RetriesInACut, LeaveTheFirstAttemptsSaved) {
  expect_first_attempts_to_be(Verdict::saved, std::nullopt);
}

TEST_F(RetriesInACut, LeaveTheFirstAttemptsLate) { expect_first_attempts_to_be(Verdict::late, 5s); }

// Its stream has closed, so both wait in the backlog, where only the second is beneath the floor.
TEST(ARetryOfALateRecord, DoesNotPassItAmongUntimedOnes) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& script = rig.add_gateway({sensor}, {});
  ASSERT_EQ(script.write({sensor, 1}).verdict, Verdict::saved);
  script.seat.mute = true;
  rig.run_for(500ms);
  script.send({sensor, 2});
  Reading reading{sensor, 3, rig.now()};
  const std::uint64_t ticket = script.send(reading);
  rig.run_for(200ms);
  reading.value = 1;
  script.send(reading);
  rig.run_for(500ms);
  script.seat.mute = false;
  EXPECT_EQ(name_of(script.answer(ticket).verdict), "late");
}

void expect_no_retry_to_pass_a_flood(const GatewayOptions& options) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& writer = rig.add_gateway({sensor}, options);
  rig.run_for(100ms);
  Reading last{sensor, 0, rig.now() - 5s};
  std::uint64_t ticket = 0;
  while (++last.seq < 100'000) ticket = writer.send(last);
  rig.run_for(1ms);
  --last.seq;
  last.value = 1;
  EXPECT_EQ(name_of(writer.write(last).verdict), "conflict");
  EXPECT_EQ(name_of(writer.answer(ticket).verdict), "late");
}

TEST(ARetryOfALateRecord, DoesNotPassAFloodThatHasIt) { expect_no_retry_to_pass_a_flood({}); }

TEST(ARetryOfALateRecord, DoesNotPassAGatewaysFloodThatHasIt) {
  expect_no_retry_to_pass_a_flood({.slot = "north"});
}

// Another gateway holds the frontier beneath the first attempt, which so cannot be logged yet.
TEST(ARetryOfALateRecord, DoesNotPassOneThatWaitsForTheFrontier) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& writer = rig.add_gateway({sensor});
  Station& other = rig.add_gateway({rig.add_sensor(0)}, {.slot = "south"});
  rig.run_for(100ms);
  other.seat.paused = true;
  rig.run_for(100ms);
  Reading last{sensor, 0, rig.now() - 50ms};
  std::uint64_t ticket = 0;
  while (++last.seq < 5000) ticket = writer.send(last);
  rig.run_for(50ms);
  --last.seq;
  last.value = 1;
  const std::uint64_t retry = writer.send(last);
  rig.run_for(10ms);
  other.seat.paused = false;
  EXPECT_EQ(name_of(writer.answer(retry).verdict), "conflict");
  EXPECT_EQ(name_of(writer.answer(ticket).verdict), "late");
}

// Only the retry's parcel is wholly beneath the next stream's floor.
TEST(ARetryOfALateRecord, DoesNotPassItInAGatewaysBacklog) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& writer = rig.add_gateway({sensor});
  writer.seat.mute = writer.seat.deaf = true;
  rig.run_for(1s);
  writer.seat.deaf = false;
  rig.run_for(100ms);
  for (std::uint64_t seq = 1; seq < 400'000; ++seq) writer.send({sensor, seq});
  Reading reading{sensor, 400'000, rig.now()};
  const std::uint64_t ticket = writer.send(reading);
  rig.run_for(200ms);
  reading.value = 1;
  const std::uint64_t retry = writer.send(reading);
  rig.run_for(200ms);
  writer.seat.mute = false;
  EXPECT_EQ(name_of(writer.answer(retry).verdict), "conflict");
  EXPECT_EQ(name_of(writer.answer(ticket).verdict), "late");
}

}  // namespace
}  // namespace freezeframe::gateway
