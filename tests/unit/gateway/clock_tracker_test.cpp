// One sensor's clock, by itself.
#include "gateway/clock/clock_tracker.h"

#include <gtest/gtest.h>

#include <random>

#include "base/host.h"

namespace freezeframe::gateway {
namespace {

using std::chrono::abs;

// The flags of a clock that says it is within 10^(code - 10) s.
constexpr std::uint32_t unlocked_with(std::uint32_t code) {
  return flag::unlocked | code << flag::clock_quality_shift;
}

// One sensor at 1,000 records a second, straight into a tracker.
class Tracked : public testing::Test {
 protected:
  // Gives the worst error of a base time against true time.
  Duration run(Duration span) {
    Duration worst{};
    for (const Instant end = now + span; now < end; now += 1ms) {
      offset += Duration{static_cast<std::int64_t>(drift * 1e6)};
      const Instant arrival =
          std::max<Instant>(now + delay + 1us * (random() % jitter_us), held_until);
      const Instant base = tracker.observe(SensorTime{now.time_since_epoch() + offset}, ++seq,
                                           ClockClaim(flags), arrival, {lateness, 100ms});
      worst = std::max(worst, abs(base - now));
      moved = std::max(moved, abs(base - now - offset));
    }
    return worst;
  }

  ClockReport report() const { return tracker.report({}).value(); }

  ClockTracker tracker{{.rate = 1000}, 0};
  std::mt19937_64 random{1};
  Instant now{1'900'000'000s};
  Instant held_until;
  std::uint64_t seq = 0;
  Duration offset{};
  Duration delay{};
  std::uint64_t jitter_us = 300;
  double drift = 0;
  Duration lateness = 2ms;
  Duration moved{};  // The greatest correction so far.
  std::uint32_t flags = flag::unlocked;
};

TEST_F(Tracked, ALockedClockIsTakenAtItsWord) {
  flags = 0;
  offset = -10ms;
  EXPECT_EQ(run(2s), 10ms);
}

TEST_F(Tracked, OffsetAndDriftAreFoundAndFollowedPastTheLimit) {
  offset = -90ms;
  drift = -200e-6;
  run(10ms);
  EXPECT_LT(run(3s), 250us);
  EXPECT_LT(run(120s), 20us);
  EXPECT_NEAR(report().drift_ppm, drift * 1e6, 5);
}

TEST_F(Tracked, ThePathDelayIsLearnedWhileLocked) {
  flags = 0;
  delay = 1500us;
  run(1s);
  flags = flag::unlocked;
  drift = 100e-6;
  EXPECT_LT(run(10s), 100us);
}

TEST_F(Tracked, AnUnknownPathDelayIsTheError) {
  delay = 1500us;
  run(1s);
  EXPECT_LT(abs(run(1s) - delay), 20us);
  EXPECT_FALSE(report().delay || report().uncertainty);
}

TEST_F(Tracked, AStepEitherWayIsTakenOutAtOnce) {
  run(1s);
  for (const Duration step : {-10ms, 25ms, -1ms, -3'600'000ms}) {
    offset += step;
    EXPECT_LT(run(1s), 20us) << step.count();
  }
}

// A device at 50 frames a second, whose numbers are made from its times.
class TrackedDevice : public Tracked {
 protected:
  TrackedDevice() {
    tracker = ClockTracker({.rate = 50}, 0);
    lateness = 200ms;
    report_for(3s);
  }

  // Gives the error of its base time.
  Duration hear(std::uint64_t number, Instant arrival) {
    const SensorTime time{static_cast<std::int64_t>(number) * period};
    const auto values = static_cast<std::uint32_t>((time - offset).time_since_epoch() / 1ms);
    const Instant base = tracker.observe(time, number, ClockClaim(flags), arrival,
                                         {lateness, correction_max}, values);
    return abs(base - Instant{time.time_since_epoch() - offset});
  }

  Duration report_for(Duration span) {
    Duration worst{};
    for (const Instant end = now + span; now < end;) {
      seq = (now.time_since_epoch() + offset) / period + 1;
      now = Instant{static_cast<std::int64_t>(seq) * period - offset};
      worst = std::max(worst, hear(seq, now + delay + 1us * (random() % jitter_us)));
    }
    return worst;
  }

  static constexpr Duration period = 20ms;
  Duration correction_max = 100ms;
};

TEST_F(TrackedDevice, AStepBackIsTakenOutOnceItsTimesAreNew) {
  for (const Duration step : {-80ms, -20ms, -47ms, -1000ms, -3'600'000ms}) {
    offset += step;
    report_for(std::max(-step - period, period) + period / 2);
    EXPECT_LT(report_for(3s), 500us) << step.count();
  }
}

TEST_F(TrackedDevice, SoIsOneWheneverAWindowEnds) {
  for (int round = 0; round < 30; ++round) {
    offset -= 80ms;
    report_for(70ms);
    ASSERT_LT(report_for(2s + round * period), 500us) << round;
  }
}

TEST_F(TrackedDevice, ASlowerPathIsNoStepThoughFramesChangePlacesOrComeAgain) {
  for (const std::uint64_t back : {0, 1, 3}) {
    now += 2 * period;
    hear(seq + 2, now + 40ms);
    hear(seq + 2 - back, now + 41ms);
    delay = 40ms;
    EXPECT_LT(report_for(1s), 1ms) << back;
    delay = 0ms;
    report_for(2s);
  }
}

TEST_F(TrackedDevice, AStepForwardIsTakenOutBeforeAnyFrameIsSavedByIt) {
  for (const Duration step : {80ms, 21ms, 47ms, 99ms}) {
    offset += step;
    EXPECT_LT(report_for(3s), 700us) << step.count();
  }
}

TEST_F(TrackedDevice, ALargerOneMakesFramesFutureButMovesNone) {
  offset += 160ms;
  for (int frames = 0; frames < 150; ++frames) {
    const Duration error = report_for(1ms);
    ASSERT_TRUE(error < 700us || (error > 100ms && frames < 60)) << frames;
  }
}

// Until it ends, a glitch is the same as a step. So no frame is saved on the strength of either.
TEST_F(TrackedDevice, AStepOfOverTwiceTheCorrectionsLimitLeavesFramesFutureUntilItIsUndone) {
  offset += 400ms;
  for (int frames = 0; frames < 500; ++frames) ASSERT_GT(report_for(1ms), 399ms) << frames;
  offset -= 400ms;
  EXPECT_LT(report_for(3s), 700us);
}

TEST_F(TrackedDevice, WithAHigherLimitItIsFollowedInAboutFourTimesItsSize) {
  correction_max = 1s;
  offset += 400ms;
  for (int frames = 0; frames < 250; ++frames) {
    const Duration error = report_for(1ms);
    ASSERT_TRUE(error < 700us || (error > 100ms && frames < 120)) << frames;
  }
}

// It may give its times again, or keep silent through them, and its first frame may be delayed.
TEST_F(TrackedDevice, AGlitchMovesNoLaterFrame) {
  const std::array<std::pair<Duration, Duration>, 6> glitches{
      {{60ms, 1ms}, {60ms, 30ms}, {80ms, 600ms}, {150ms, 30ms}, {300ms, 500ms}, {3s, 2s}}};
  for (const auto& [step, lasts] : glitches) {
    for (int round = 0; round < 12; ++round) {
      offset += step;
      report_for(lasts);
      offset -= step;
      now += round % 2 * step;
      delay = round % 3 * 8ms;
      Duration worst = report_for(1ms);
      delay = 0ms;
      worst = std::max(worst, report_for(3s + round * period));
      ASSERT_LT(worst, 700us) << step.count() << " " << lasts.count() << " " << round;
    }
  }
}

TEST_F(TrackedDevice, NorDoManyShortOnesInARow) {
  for (const Duration apart : {40ms, 200ms, 700ms}) {
    for (int round = 0; round < 60; ++round) {
      const Duration step = round % 3 == 0 ? 80ms : 50ms;
      offset += step;
      Duration worst = report_for(round % 4 * 100ms + period);
      offset -= step;
      now += round % 2 * step;
      worst = std::max(worst, report_for(apart));
      ASSERT_LT(worst, 700us) << apart.count() << " " << round;
    }
  }
}

TEST_F(TrackedDevice, OneThatWasFollowedIsTakenBackAtTheThirdFrame) {
  for (const Duration step : {30ms, 80ms, 150ms, 190ms}) {
    for (int round = 0; round < 12; ++round) {
      offset += step;
      report_for(round % 3 == 0 ? 20s : round % 3 * 1500ms);
      offset -= step;
      now += round % 2 * step;
      for (int frames = 0; frames < 2; ++frames) report_for(1ms);
      ASSERT_LT(report_for(round % 4 * 1s + 200ms), 1ms) << step.count() << " " << round;
    }
  }
}

TEST_F(TrackedDevice, CongestionThatPassesThroughTheStepIsNoReturn) {
  offset += 60ms;
  report_for(20s);
  for (int frame = 0; frame <= 200; ++frame) {
    delay = 1500us * (100 - std::abs(frame - 100));
    ASSERT_LT(report_for(1ms), 3ms) << frame;
  }
}

TEST_F(TrackedDevice, ADelayThatPassedForAReturnMovesNoPunctualFrameAndDoesSoOnlyOnce) {
  offset += 160ms;
  report_for(6s);
  for (int round = 0; round < 3; ++round) {
    delay = 160ms;
    const Duration delayed = report_for(5 * period);
    EXPECT_TRUE(round == 0 || delayed < 1ms) << round;
    delay = 0ms;
    const Instant released = now + 160ms;
    for (; now + period < released; now += period) hear(++seq, released);
    EXPECT_LT(report_for(2s), 1ms) << round;
  }
  offset -= 160ms;
  now += 160ms;
  report_for(1100ms);
  EXPECT_LT(report_for(2s), 1ms);
}

TEST_F(TrackedDevice, ASmallerStepThatADelayHidesIsNotTakenForTheLast) {
  offset += 80ms;
  report_for(3s);
  offset -= 80ms;
  now += 80ms;
  report_for(3s);
  delay = 60ms;
  report_for(200ms);
  offset += 60ms;
  report_for(200ms);
  delay = 0ms;
  report_for(1s);
  EXPECT_LT(report_for(2s), 1ms);
}

TEST_F(TrackedDevice, ABacklogAfterAStepForwardIsNoReturn) {
  offset += 80ms;
  report_for(5s);
  for (int held = 1; held < 12; ++held) {
    const Instant released = now += held * period;
    for (int frame = 0; frame < held; ++frame) EXPECT_LT(hear(++seq, released), 700us) << held;
    EXPECT_LT(report_for(500ms), 700us) << held;
  }
}

TEST_F(TrackedDevice, RepeatsAndReplaysAreNoStep) {
  for (int round = 0; round < 100; ++round) {
    for (int back = round % 7; back >= 0; --back) hear(seq - back - round % 3, now + 1ms);
    EXPECT_LT(report_for(period), 500us) << round;
  }
  now += 500ms;  // After an outage it starts a little back, at its usual pace.
  for (std::uint64_t number = seq - 2; number < seq + 3; ++number) hear(number, now += period);
  EXPECT_LT(report_for(1s), 500us);
}

TEST_F(Tracked, ASkippedNumberIsNoStepIfTheTimesKeepTheirRhythm) {
  run(1s);
  ++seq;
  delay = 1ms;
  EXPECT_LT(run(1ms), 20us);
  delay = 0ms;
  EXPECT_LT(run(1s), 20us);
}

TEST_F(Tracked, AStragglerAtTheStartDoesNotDelayTheFirstEstimate) {
  for (const int stragglers : {1, 3}) {
    tracker = ClockTracker({.rate = 1000}, 0);
    offset = -45ms;
    run(1ms * stragglers);
    offset = -5ms;
    run(20ms);
    EXPECT_LT(run(100ms), 300us) << stragglers;
  }
}

TEST_F(Tracked, AStragglerBeforeABacklogDoesNotMakeItSeemSteady) {
  tracker.observe(SensorTime{(now - 90ms).time_since_epoch()}, 0, ClockClaim(flags), now,
                  {lateness, 100ms});
  held_until = now + 90ms;
  run(110ms);
  EXPECT_LT(moved, 1ms);
}

TEST_F(Tracked, TheFirstEstimateFollowsABacklogByEightRecords) {
  offset = -5ms;
  held_until = now + 70ms;
  run(80ms);
  EXPECT_LT(run(100ms), 300us);
}

TEST_F(Tracked, ABacklogBehindStragglersIsNoFirstEstimate) {
  delay = 80ms;
  run(4ms);
  now += 50ms;
  seq += 50;
  delay = 0ms;
  held_until = now + 90ms;
  run(110ms);
  EXPECT_LT(moved, 1ms);
}

TEST_F(Tracked, APauseBetweenTheClockAndThePollMovesNothing) {
  run(2s);
  delay = -7ms;
  run(7ms);
  delay = 0ms;
  EXPECT_LT(run(3s), 20us);
}

TEST_F(Tracked, ABacklogIsNotStampedNow) {
  held_until = now + 5s;
  offset = 1ms;
  EXPECT_EQ(run(4s), offset);
  run(2s);
  held_until = now + 5s;
  EXPECT_LT(run(10s), 50us);
}

TEST_F(Tracked, ASlowerPathMovesItNoFasterThanAClockDrifts) {
  run(5s);
  delay = 20ms;
  EXPECT_LT(run(1500ms), 20us);
  EXPECT_LT(run(4s), 2500us);
}

TEST_F(Tracked, AClockDaysOffIsNotCorrected) {
  offset = -72h;
  run(3s);
  EXPECT_FALSE(tracker.corrects());
}

TEST_F(Tracked, AfterAQuietHourItIsMeasuredAgain) {
  drift = 20e-6;
  run(10s);
  now += 1h;
  offset += 90ms;  // The drift rose to 25 ppm meanwhile.
  run(10ms);
  EXPECT_LT(run(1s), 100us);
}

TEST_F(Tracked, WithNoRhythmAStepTakesAFreshEstimate) {
  tracker = ClockTracker({}, 0);
  run(1s);
  offset -= 10ms;
  run(1500ms);
  EXPECT_LT(run(1s), 20us);
  offset += 10ms;
  run(500ms);
  EXPECT_LT(run(1s), 20us);
}

TEST_F(Tracked, ALockedClocksDelayIsNotItsOffset) {
  flags = 0;
  delay = 30ms;
  run(2s);
  EXPECT_EQ(report().offset, 0ns);
  EXPECT_LT(abs(report().delay.value() - 30ms), 50us);
  EXPECT_FALSE(report().uncertainty);
}

TEST_F(Tracked, AConfiguredPathShowsALockedClocksError) {
  tracker = ClockTracker({.rate = 1000, .path_delay = 30ms}, 0);
  flags = 0;
  delay = 30ms;
  offset = -10ms;
  run(6s);
  EXPECT_LE(abs(report().offset - offset), report().uncertainty.value());
  EXPECT_LT(report().uncertainty.value(), 100us);
}

TEST_F(Tracked, ArrivalsThatNoPathExplainsAreAnOffset) {
  for (const Duration error : {50ms, -18'000ms}) {
    tracker = ClockTracker({.rate = 1000}, 0);
    flags = unlocked_with(4);
    offset = error;
    run(2s);
    EXPECT_LT(abs(report().offset - error), 1ms);
    EXPECT_FALSE(report().delay || report().uncertainty);
  }
}

TEST_F(Tracked, AnExactClockOnASlowPathIsNotMoved) {
  delay = 40ms;
  lateness = 140ms;
  for (const ClockKind kind : {ClockKind::trusted, ClockKind::tracked}) {
    for (std::uint32_t code = 1; code <= 9; ++code) {
      tracker = ClockTracker({.rate = 1000, .clock = kind}, 0);
      flags = unlocked_with(code);
      EXPECT_EQ(run(2s), 0ns) << code;
      EXPECT_EQ(report().uncertainty, ClockClaim(flags).bound());
      EXPECT_LT(abs(report().delay.value() - delay), 50us);
    }
  }
  EXPECT_EQ(ClockClaim(unlocked_with(4)).bound(), 1us);
}

TEST_F(Tracked, ItIsCorrectedUpToItsBoundAndNoFurther) {
  flags = 0;
  delay = 40ms;
  run(2s);
  flags = unlocked_with(8);
  drift = -400e-6;
  EXPECT_LT(run(20s), 400us);
  run(20s);
  EXPECT_EQ(moved, 10ms);
  EXPECT_LE(abs(report().offset - offset), report().uncertainty.value());
}

TEST_F(Tracked, AnInheritedCorrectionKeepsToTheBound) {
  for (const std::uint32_t code : {4, 8}) {
    tracker = ClockTracker({.rate = 1000}, 0);
    tracker.inherit({.line = {SensorTime{now.time_since_epoch()}, 40ms}});
    flags = unlocked_with(code);
    delay = 40ms;
    run(1s);
    EXPECT_LE(moved, ClockClaim(flags).bound());
  }
}

TEST_F(Tracked, AWrongCorrectionThatWasInheritedOrShiftedIsMeasuredAgain) {
  offset = -5ms;
  tracker.inherit({.line = {SensorTime{now.time_since_epoch()}, -45ms}, .granted = 90ms});
  run(100ms);
  EXPECT_LT(run(1s), 100us);
  for (int times = 0; times < 3; ++times) {
    tracker.shift(-60ms);
    run(1500ms);
    EXPECT_LT(run(1s), 100us);
  }
}

TEST_F(Tracked, TheUncertaintyCoversTheError) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    random.seed(seed);
    delay = 1ms * (random() % 60);
    jitter_us = 20 + random() % 5000;
    lateness = delay + 100ms;
    tracker = ClockTracker(
        {.rate = 1000, .path_delay = seed % 3 == 0 ? std::optional(delay) : std::nullopt}, seed);
    offset = 0ns;
    drift = 0;
    flags = 0;
    run(1ms * (1 + random() % 3000));
    flags = unlocked_with(seed % 2 == 0 ? 0 : 8);
    drift = (static_cast<double>(random() % 200) - 100) * 1e-6;
    for (int step = 0; step < 30; ++step) {
      run(310ms);
      ASSERT_LE(abs(report().offset - offset), report().uncertainty.value()) << seed << " " << step;
    }
  }
}

}  // namespace
}  // namespace freezeframe::gateway
