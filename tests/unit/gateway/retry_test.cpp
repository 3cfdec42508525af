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

TEST(ARetryOfALateRecord, DoesNotPassAFloodThatHasIt) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& script = rig.add_gateway({sensor}, {});
  Reading last{sensor, 0, rig.now() - 5s};
  std::uint64_t ticket = 0;
  while (++last.seq < 100'000) ticket = script.send(last);
  rig.run_for(1ms);
  --last.seq;
  last.value = 1;
  EXPECT_EQ(name_of(script.write(last).verdict), "conflict");
  EXPECT_EQ(name_of(script.answer(ticket).verdict), "late");
}

}  // namespace
}  // namespace freezeframe::gateway
