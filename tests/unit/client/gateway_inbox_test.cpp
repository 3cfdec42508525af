// How far an inbox that cannot be emptied lets its gateway seal.
#include "client/gateway_inbox.h"

#include <gtest/gtest.h>

#include "runtime/clock.h"

namespace freezeframe::gateway {
namespace {

// It has room for one span in each turn.
struct SlowIntake final : Intake {
  void offer(std::span<const Offer> /*offers*/) override { has_room = false; }
  bool full() const override { return !has_room; }

  bool has_room = true;
};

class AnInboxThatIsNeverEmpty : public testing::Test {
 protected:
  static Instant instant_at(Uptime time) { return Instant{time.time_since_epoch()}; }

  void put() { ASSERT_TRUE(inbox.put(std::vector<Offer>(2000), 0s)); }

  Source::Progress turn() {
    const Uptime now = steady_now();
    inbox.begin_turn(now);
    SlowIntake intake;
    return inbox.poll(instant_at(now), intake);
  }

  Inbox inbox;
};

TEST_F(AnInboxThatIsNeverEmpty, BehindLateRecordsHoldsTheSealOnlyForWhatItHas) {
  inbox.set_held_up_by_late_records(true);
  put();
  turn();
  for (int round = 0; round < 10; ++round) {
    const Instant before = instant_at(steady_now());
    const std::uint64_t earlier = inbox.put_count();
    put();
    const Instant after = instant_at(steady_now());
    Source::Progress progress;
    while (inbox.taken_count() <= earlier) progress = turn();
    ASSERT_TRUE(progress.backlog);
    EXPECT_GE(progress.offered_through, before - 1ns);
    EXPECT_LT(progress.offered_through, after);
  }
}

TEST_F(AnInboxThatIsNeverEmpty, BehindAnOutageHoldsTheSealForWhatItsCallerHasToo) {
  put();
  const Source::Progress progress = turn();
  EXPECT_TRUE(progress.backlog);
  EXPECT_EQ(progress.offered_through, beginning_of_time);
}

}  // namespace
}  // namespace freezeframe::gateway
