#include "runtime/network/inflow_meter.h"

#include <gtest/gtest.h>

namespace freezeframe::runtime::inflow_meter_test {
namespace {

constexpr Uptime start{1h};

TEST(InflowMeter, ShowsAFrameThatComesSlowly) {
  InflowMeter meter;
  for (int read = 0; read <= 100; ++read) meter.on_read(1000, false, 500'000, start + read * 10ms);
  EXPECT_EQ(meter.inflow().arriving_at(), start + 1s);
  EXPECT_EQ(meter.inflow().size, 500'000);
  EXPECT_NEAR(meter.inflow().bytes_per_second, 100'000, 2000);

  Inflow another;
  meter.add_as_other(another, start + 1min);
  EXPECT_EQ(another.others_bytes_per_second, 0);
  meter.add_as_other(another, start + 2s);
  EXPECT_EQ(another.others_at, start + 1s);
}

// Otherwise a gateway that had given up one group would seem alive to it, for writing to another.
TEST(InflowMeter, ShowsNothingArrivingWhileFramesComePromptly) {
  InflowMeter meter;
  for (int read = 0; read < 1000; ++read) {
    meter.on_read(100'000, read % 2 == 1, 200'000, start + read * 1ms);
    ASSERT_EQ(meter.inflow().arriving_at(), long_ago);
  }
}

}  // namespace
}  // namespace freezeframe::runtime::inflow_meter_test
