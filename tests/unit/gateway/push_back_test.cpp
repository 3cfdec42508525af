// P10 for records that a caller keeps while it is pushed back.
#include <gtest/gtest.h>

#include "support/expected_to_fail.h"
#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

// A thread that takes a reading each millisecond, and is blocked while the gateway is full. It
// hands on what it has kept at five times that pace, once it has woken.
class Caller : public CallersQueue {
 public:
  Caller(Rig& rig, SensorId sensor) : rig_(rig), sensor_(sensor), next_(rig.now()) {}

  Progress poll(Instant now, Intake& intake) override {
    const bool was_blocked = rig_.now() > std::exchange(polled_at_, rig_.now()) + 50ms;
    if (was_blocked) {
      ++times_blocked;
      offer(intake);  // It was in the inbox.
      free_at_ = rig_.now() + wakes_after;
    } else if (rig_.now() >= free_at_ && next_ <= rig_.now()) {
      offer(intake);
      free_at_ = rig_.now() + 200us;
    }
    return {.due = now + Rig::tick};
  }
  bool has_blocked_a_caller() const override { return true; }
  Duration longest_wait(Instant /*now*/, Duration /*age_max*/) const override {
    return rig_.now() - polled_at_;
  }

  Duration delay{};  // Of its readings, on their way to it.
  Duration wakes_after = 20ms;
  int times_blocked = 0;
  std::uint64_t offered = 0;

 private:
  void offer(Intake& intake) {
    const std::array<std::uint8_t, 8> value{};
    const SensorTime time((next_ - delay).time_since_epoch());
    intake.offer({{sensor_, 1, ++offered}, time, 0, value});
    next_ += 1ms;
  }

  Rig& rig_;
  SensorId sensor_;
  Instant next_;
  Instant polled_at_ = rig_.now();
  Instant free_at_ = beginning_of_time;
};

class PushedBackCaller : public testing::TestWithParam<const char*> {
 protected:
  PushedBackCaller() {
    writer.core().add_source(caller);
    rig.run_for(50ms);
    rig.pause_group(0, true);
    rig.run_until([&] { return writer.core().full(); });
    rig.run_for(1s);
    rig.pause_group(0, false);
  }
  ~PushedBackCaller() override { writer.core().remove_source(caller); }

  Rig rig{{}};
  SensorId sensor = rig.add_sensor(0);
  Station& writer = rig.add_gateway({sensor}, {.slot = GetParam(), .buffer_bytes = 64 << 10});
  Caller caller{rig, sensor};
};

TEST_P(PushedBackCaller, HasNoRecordLateThoughItTakesLongToHandThemOn) {
  rig.run_for(1s);
  ASSERT_GT(caller.times_blocked, 0);
  EXPECT_EQ(writer.core().status().rejected, 0U);
  EXPECT_GT(writer.core().status().saved, 2000U);
  EXPECT_GT(rig.frontier(), rig.now() - 20ms);
}

TEST_P(PushedBackCaller, HasNoRecordLateThoughItIsSlowToWake) {
  caller.wakes_after = 150ms;
  rig.run_for(1s);
  ASSERT_GT(caller.times_blocked, 0);
  const ExpectedToFail known("rejected");
  EXPECT_EQ(writer.core().status().rejected, 0U);
}

TEST_P(PushedBackCaller, WhoseRecordsStayOverdueDoesNotStopTheFrontier) {
  rig.run_for(100ms);
  caller.delay = 10ms;
  rig.run_for(2s);
  EXPECT_GT(writer.core().status().rejected, 0U);
  EXPECT_GT(rig.frontier(), rig.now() - 20ms);
}

INSTANTIATE_TEST_SUITE_P(Of, PushedBackCaller, testing::Values("", "north"));

// Otherwise no cause that is due later could be given up, and its effects would keep the buffer
// full.
TEST(RepeatedPushes, DoNotKeepTheHoldOfTheFirstForGood) {
  Rig rig({});
  const Caller caller(rig, rig.add_sensor(0));
  PushBack push_back(caller);
  push_back.on_turn(true, false);
  const Instant start = rig.now();
  for (Duration at{}; at < 2s; at += 30ms) {
    push_back.on_full(start + at, Uptime{at});
    const Offer recent{.time = SensorTime{(start + at + 10ms).time_since_epoch()}};
    push_back.on_offers({&recent, 1}, start + at + 20ms, 2ms);
    push_back.on_polled(false, 2ms, Uptime{at + 20ms});
    EXPECT_LE(push_back.hold(Uptime{at + 20ms}).at, start + at);
    ASSERT_GT(push_back.hold(Uptime{at + 20ms}).at, start + at - 1s);
  }
}

}  // namespace
}  // namespace freezeframe::gateway
