// Frames on a new route hold the seal until the gateway has looked for their sensor.
#include <gtest/gtest.h>

#include "devices/feed.h"

namespace freezeframe::devices::unseen_route_test {
namespace {

struct Nobody : Intake {
  void offer(std::span<const Offer> /*offers*/) override {}
  bool full() const override { return false; }
};

TEST(NewRoute, KeepsItsFramesFromCountingAsOfferedIfItsPmuHadASensor) {
  const auto feed = Feed::open({}, {.queued_bytes_max = 1 << 20}).value();
  const Instant came = feed->clock().now() - 1h;
  feed->visit([&](Feed::State& state) {
    const auto route_of = [&](const std::string& device) {
      return state.router.add_route({{"north", {{"v", Field{}}}}, device}, state.inherited);
    };
    state.router.admit(*route_of("known"), SensorId{0}, true);
    state.router.add(*route_of("known"), {{}, came});
    state.router.add(*route_of("new"), {{}, came - 1h});
  });
  Nobody nobody;
  const auto offered_through = [&] {
    while (feed->poll(feed->now(), nobody).backlog) {
    }
    return feed->poll(feed->now(), nobody).offered_through;
  };
  EXPECT_LT(std::chrono::abs(offered_through() - came), 1min);
  feed->visit([](Feed::State& state) { state.router.on_seen(state.router.unseen()); });
  EXPECT_GT(offered_through(), came + 30min);
}

}  // namespace
}  // namespace freezeframe::devices::unseen_route_test
