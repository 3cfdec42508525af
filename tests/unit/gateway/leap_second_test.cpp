// A leap second's frames all have one instant, so only their logical counts keep them in order.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

constexpr Instant midnight{std::chrono::sys_days{std::chrono::year{2030} / 7 / 1}};

// A device's frames, with the sessions and numbers that follow from their times, on an 80 ms path.
class LeapingDevice : public testing::Test {
 protected:
  static constexpr Duration period = 20ms;

  static std::uint32_t session_of(Instant time, std::uint32_t flags) {
    if ((flags & flag::leap_second) != 0) return 2;
    return time < midnight ? 1 : 3;
  }

  // `span` is of true time past the start of the leap second.
  void run_until(Duration span) {
    gateway.tells_waits = true;
    for (; next < midnight + span; next += period, ++sent) {
      rig.run_for(next - rig.now());
      for (Seat* seat : {&gateway.seat, &rig.node(0), &rig.node(1), &rig.node(2)})
        seat->clock_error = next >= midnight ? -1s : 0s;
      const Instant taken = next - 80ms;
      const Instant time = taken >= midnight ? taken - 1s : taken;
      const std::uint32_t flags = taken >= midnight && time < midnight ? flag::leap_second : 0;
      const auto number = static_cast<std::uint64_t>(time.time_since_epoch() / period);
      gateway.send({sensor, number, time, 0, {}, flags, session_of(time, flags)});
    }
  }

  void expect_all_saved() {
    run_until(1500ms);
    rig.run_until([&] { return gateway.answers.size() == sent; });
    EXPECT_EQ(gateway.count(Verdict::saved), sent);
    EXPECT_EQ(std::ranges::count(gateway.events, Event::Kind::stream_closed, &Event::kind), 1);
  }

  Instant next = midnight - 300ms;
  std::size_t sent = 0;
  Rig rig{{.lateness = 400ms, .start = midnight - 500ms}};
  SensorId sensor = rig.add_sensor(0, {.rate = 50, .rising = true});
  Station& gateway = rig.add_gateway(
      {sensor}, {.slot = "north", .grace = 100ms, .session_of = [](const Offer& offer, auto&&) {
                   return session_of(instant_of(offer.time), offer.flags);
                 }});
};

TEST_F(LeapingDevice, UnackedFramesStayAheadOfLaterOnesWhenTheStreamIsClosed) {
  run_until(20ms);
  gateway.seat.mute = gateway.seat.deaf = true;
  run_until(300ms);
  gateway.seat.mute = gateway.seat.deaf = false;
  gateway.seat.paused = true;
  run_until(900ms);
  gateway.seat.paused = false;
  expect_all_saved();
}

TEST_F(LeapingDevice, AGatewayThatIsPausedAsItBeginsStillFollowsIt) {
  run_until(-20ms);
  gateway.seat.paused = true;
  run_until(160ms);
  gateway.seat.paused = false;
  run_until(1500ms);
  rig.run_until([&] { return gateway.answers.size() == sent; });
  EXPECT_EQ(gateway.count(Verdict::saved), sent);
}

TEST_F(LeapingDevice, ATrackedClockThatMarksItKeepsItsCorrection) {
  next = midnight - 400ms;
  sensor = rig.add_sensor(0, {.rate = 50, .clock = ClockKind::tracked});
  gateway.core().set_catalog(rig.catalog());
  ASSERT_TRUE(gateway.core().adopt({&sensor, 1}, gateway.seat.now()));
  run_until(2500ms);
  rig.run_until([&] { return gateway.answers.size() == sent; });
  EXPECT_EQ(gateway.count(Verdict::saved), sent);
}

TEST(InheritedCorrection, IsMeasuredAfreshAfterALeapSecondButNotAfterAnyOtherSuchStep) {
  for (const Instant noted : {midnight - 1s, midnight - 1h}) {
    ClockTracker clock({.rate = 50, .clock = ClockKind::tracked}, 0);
    clock.inherit({{SensorTime{noted.time_since_epoch()}}});
    Instant arrival = noted + 2s;
    Instant base;
    for (std::uint64_t seq = 1; seq < 50; ++seq) {
      arrival += 20ms;
      base = clock.observe(SensorTime{arrival.time_since_epoch() + 1s}, seq, {}, arrival,
                           {100ms, 100ms});
    }
    EXPECT_EQ(std::chrono::round<std::chrono::seconds>(base - arrival),
              noted == midnight - 1s ? 0s : 1s);
  }
}

TEST_F(LeapingDevice, FramesThatCameInTheLeapSecondAreNotFutureOnceItIsOver) {
  run_until(40ms);
  gateway.seat.paused = true;
  run_until(1200ms);
  gateway.seat.paused = false;
  expect_all_saved();
}

}  // namespace
}  // namespace freezeframe::gateway
