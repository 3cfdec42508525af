#include "devices/packet_stamps.h"

#include <gtest/gtest.h>

namespace freezeframe::devices {
namespace {

constexpr Instant drained{1'800'000'000s};

// The link is read 400 ms after it was last seen to be empty.
class StampsAfterAPause : public testing::Test {
 protected:
  StampsAfterAPause() { stamps_.arrival_of(drained, drained - 1ms, drained, 0s); }

  // Both are counted from the start of the pause.
  Duration arrival_of(Duration stamp, Duration wall_lead) {
    return stamps_.arrival_of(drained + stamp, drained, drained + 400ms, wall_lead) - drained;
  }

  PacketStamps stamps_;
};

TEST_F(StampsAfterAPause, AStampGivesTheArrival) { EXPECT_EQ(arrival_of(150ms, 0s), 150ms); }

TEST_F(StampsAfterAPause, OneFromJustBeforeThePauseIsHeldToItsStart) {
  EXPECT_EQ(arrival_of(-2ms, 0s), 0ms);
}

TEST_F(StampsAfterAPause, PacketsFromEitherSideOfAStepForwardKeepTheirArrivals) {
  EXPECT_EQ(arrival_of(150ms, 30s), 150ms);
  EXPECT_EQ(arrival_of(250ms, 30s), 250ms);
  EXPECT_EQ(arrival_of(30s + 350ms, 30s), 350ms);
}

TEST_F(StampsAfterAPause, AStepShorterThanThePauseMakesNoArrivalEarlier) {
  EXPECT_EQ(arrival_of(250ms, 200ms), 250ms);
  EXPECT_EQ(arrival_of(200ms + 350ms, 200ms), 350ms);
}

TEST_F(StampsAfterAPause, TwoStepsInOneWaitMakeNoArrivalEarlier) {
  EXPECT_EQ(arrival_of(50ms, 100ms), 50ms);
  EXPECT_EQ(arrival_of(150ms, 220ms), 150ms);
}

// Those of the second half have stamps by the clock after its step.
TEST(StampsOfAStream, KeepTheirArrivalsThroughAStepOfEitherKind) {
  for (const Duration step : {-30'000ms, -700ms, -20ms, 20ms, 700ms, 30'000ms}) {
    PacketStamps stamps;
    stamps.note_lead(0s, drained);
    stamps.note_lead(step, drained + 2s);
    for (Instant came = drained + 1ms; came < drained + 2s; came += 1ms) {
      const Instant stamp = came + (came > drained + 1s ? step : 0s);
      ASSERT_EQ(stamps.arrival_in_stream(stamp, came - 1ms, drained - 100ms, drained + 2s), came)
          << step.count();
    }
  }
}

TEST_F(StampsAfterAPause, AStepIsForgottenOnceTheLinkHasBeenEmpty) {
  arrival_of(250ms, 200ms);
  EXPECT_EQ(stamps_.arrival_of(drained + 200ms + 1100ms, drained + 1s, drained + 2s, 200ms),
            drained + 1100ms);
}

TEST_F(StampsAfterAPause, AStampThatCannotBeTrueGivesTheTimeOfTheRead) {
  EXPECT_EQ(arrival_of(-30s, 0s), 400ms);
  EXPECT_EQ(arrival_of(150ms, -30s), 400ms);
}

}  // namespace
}  // namespace freezeframe::devices
