// What a replica notes of who held its frontier back.
#include <gmock/gmock.h>

#include "node/hosted_group.h"
#include "unit/gateway/rig.h"

namespace freezeframe::gateway::lag_log_test {
namespace {

struct LagLogs : testing::Test {
  LagLogs() { report_for(2s, 0ms); }

  // The second sensor's records come `delay` after their times.
  void report_for(Duration span, Duration delay) {
    rig.run_rounds(static_cast<int>(span / 1ms), [&](std::uint64_t) {
      gateway.send({first, ++first_seq, rig.now()});
      if (rig.now() - delay <= second_time) return;
      gateway.send({second, ++second_seq, second_time = rig.now() - delay});
    });
  }

  LagReport report(Duration span) {
    Seat& seat = rig.node(0);
    return static_cast<Node&>(*seat.machine)
        .find(GroupId{0})
        ->lag()
        .report(span, seat.now().steady);
  }

  // For how long, in milliseconds.
  double held(Duration span, const std::function<bool(const Holder&)>& is_it) {
    const LagReport all = report(span);
    std::uint64_t samples = 0;
    for (const auto& [holder, sum] : all.shares) samples += is_it(holder) ? sum.samples : 0;
    return static_cast<double>(samples) * (all.step / 1.0ms);
  }
  double held_by_any(Duration span) {
    return held(span, [](const Holder&) { return true; });
  }

  Rig rig{{.lateness = 200ms}};
  SensorId first = rig.add_sensor(0, {.rate = 1000, .rising = true});
  SensorId second = rig.add_sensor(0, {.rate = 1000, .rising = true});
  Station& gateway = rig.add_gateway({first, second}, {.slot = "north", .grace = 5s});
  std::uint64_t first_seq = 0;
  std::uint64_t second_seq = 0;
  Instant second_time = beginning_of_time;
};

TEST_F(LagLogs, NameNobodyWhileTheFrontierKeepsUp) {
  report_for(1s, 0ms);
  EXPECT_EQ(held_by_any(1s), 0);
  EXPECT_LE(report(1s).lags.all.greatest, unheld_lag_max);
}

TEST_F(LagLogs, NameASlowSensorForAsLongAsItWasSlowAndForgetItOutsideTheSpan) {
  report_for(2s, 50ms);
  report_for(3s, 0ms);
  const auto is_it = [&](const Holder& holder) { return holder.seal.sensor == second; };
  EXPECT_NEAR(held(6s, is_it), 2000, 50);
  EXPECT_NEAR(held(10min, is_it), 2000, 50);
  EXPECT_EQ(held_by_any(2s), 0);
  const LagReport all = report(6s);
  const std::size_t bucket = std::ranges::find(lag_bounds, 75ms) - lag_bounds.begin();
  EXPECT_NEAR(static_cast<double>(all.lags.count(bucket)) * (all.step / 1.0ms), 1960, 60);
}

TEST_F(LagLogs, NameAGatewayThatSendsNothing) {
  gateway.seat.paused = true;
  rig.run_for(500ms);
  EXPECT_NEAR(
      held(2s, [](const Holder& each) { return each.kind == Holder::Kind::silent_gateway; }), 430,
      40);
}

TEST_F(LagLogs, NameAReplicaThatTheGroupCannotDoWithout) {
  rig.node(1).paused = rig.node(2).paused = true;
  report_for(1s, 0ms);
  const auto is_a_peer = [](const Holder& holder) {
    return holder.kind == Holder::Kind::replica && holder.node != NodeId{0};
  };
  EXPECT_NEAR(held(2s, is_a_peer), 970, 40);
}

}  // namespace
}  // namespace freezeframe::gateway::lag_log_test
