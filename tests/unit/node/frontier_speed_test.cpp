#include "node/frontier_speed.h"

#include <gtest/gtest.h>

namespace freezeframe {
namespace {

TEST(FrontierSpeed, FollowsAStallAndTheCatchingUp) {
  FrontierSpeed speed;
  Instant frontier{1000h};
  Uptime now{1h};
  EXPECT_FALSE(speed.at(frontier, now));
  for (const int pace : {1, 0, 3}) {
    for (int step = 0; step < 200; ++step) speed.on_turn(frontier += pace * 10ms, now += 10ms);
    EXPECT_NEAR(speed.at(frontier, now).value(), pace, 0.01);
  }
}

}  // namespace
}  // namespace freezeframe
