#include "client/gateway_inbox.h"

#include <gtest/gtest.h>

namespace freezeframe::gateway {
namespace {

class GatewayInbox : public testing::Test, private Intake {
 protected:
  bool wakes(Duration after, const Offer& offer = {}) {
    return inbox.put({&offer, 1}, 0s, now_ += after).value();
  }
  bool polls_again() { return inbox.poll(Instant{}, *this).due != end_of_time; }

  Inbox inbox;
  const Token cause{};
  const Offer effect{.causes = {&cause, 1}};
  const Offer untimed{.flags = flag::untimed};

 private:
  void offer(std::span<const Offer> /*offers*/) override {}
  bool full() const override { return false; }

  Uptime now_;
};

TEST_F(GatewayInbox, AFloodWakesNobodyUntilItEnds) {
  EXPECT_TRUE(wakes(1ms));
  EXPECT_FALSE(polls_again());
  EXPECT_TRUE(wakes(5us));
  EXPECT_TRUE(polls_again());
  EXPECT_FALSE(wakes(5us, untimed));
  EXPECT_TRUE(wakes(5us, effect));
  EXPECT_TRUE(polls_again());
  EXPECT_FALSE(polls_again());
  EXPECT_TRUE(wakes(5us));
}

TEST_F(GatewayInbox, OnlyRecordsThatMayBeOnTimeCountAsWaiting) {
  const auto longest_wait_at = [&](Duration now) {
    inbox.begin_turn(Uptime{} + now);
    return std::chrono::floor<std::chrono::milliseconds>(inbox.longest_wait(Instant{now}, 1s));
  };
  wakes(1ms, {.time = SensorTime{-1h}});
  EXPECT_EQ(longest_wait_at(5ms), 0ms);
  wakes(0ms, {.time = SensorTime{1ms}});
  EXPECT_EQ(longest_wait_at(9001ms), 9s);
  polls_again();
  EXPECT_EQ(longest_wait_at(9002ms), 0ms);
}

TEST_F(GatewayInbox, ACallerCountsAsBlockedUntilItIsEmpty) {
  while (!inbox.has_blocked_a_caller()) {
    const bool had_room = inbox.put({&untimed, 1}, 0s, Uptime{}).has_value();
    ASSERT_EQ(inbox.has_blocked_a_caller(), !had_room);
  }
  polls_again();
  EXPECT_TRUE(inbox.has_blocked_a_caller());
  polls_again();
  EXPECT_FALSE(inbox.has_blocked_a_caller());
}

TEST_F(GatewayInbox, OnlyTimedRecordsWithNoCausesGather) {
  EXPECT_TRUE(inbox.let_gather(true));
  for (const Offer& urgent : {untimed, effect}) {
    EXPECT_FALSE(wakes(1ms));
    EXPECT_TRUE(wakes(1ms, urgent));
    EXPECT_FALSE(polls_again());
  }
  EXPECT_EQ(inbox.taken_count(), 4U);
}

TEST_F(GatewayInbox, ARecordThatCameJustAsGatheringEndedGetsATurn) {
  EXPECT_TRUE(inbox.let_gather(true));
  EXPECT_FALSE(wakes(1ms));
  EXPECT_FALSE(inbox.let_gather(false));
}

}  // namespace
}  // namespace freezeframe::gateway
