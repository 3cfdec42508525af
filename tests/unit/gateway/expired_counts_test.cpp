// On a sensor with several counts, a key is `unknown` only if one at or above it has expired.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

// The parameter says whether records expire from blocks, or straight from the log.
class SeveralCounts : public testing::TestWithParam<bool> {
 protected:
  void pass(int milliseconds) {
    rig.run_rounds(milliseconds, [&](std::uint64_t seq) { busy.send({other, seq, rig.now()}); });
  }
  std::string_view write(std::uint32_t session, std::uint64_t seq) {
    return name_of(gateway->write({.sensor = sensor, .seq = seq, .session = session}).verdict);
  }
  void restart() {
    gateway->kill();
    gateway = &rig.add_gateway({sensor});
  }

  Rig rig{{.retention = 600ms, .shape = GetParam() ? HistoryShape::tiny() : HistoryShape()}};
  SensorId sensor = rig.add_sensor(0);
  SensorId other = rig.add_sensor(0);
  Station& busy = rig.add_gateway({other}, {.slot = "south"});
  Station* gateway = &rig.add_gateway({sensor});
};

INSTANTIATE_TEST_SUITE_P(InBlocks, SeveralCounts, testing::Bool());

TEST_P(SeveralCounts, EachExpiresAsFarAsItsOwnRecords) {
  for (const std::uint32_t session : {1, 2}) ASSERT_EQ(write(session, 10), "saved");
  pass(300);
  for (const std::uint32_t session : {1, 2}) ASSERT_EQ(write(session, 20), "saved");
  ASSERT_EQ(write(3, 1), "saved");
  // These keep both counts going past the horizon.
  for (std::uint64_t seq = 30; seq < 34; ++seq) {
    pass(100);
    for (const std::uint32_t session : {1, 2}) ASSERT_EQ(write(session, seq * 10), "saved");
  }
  for (int wait = 0; write(3, 1) == "saved" && wait < 100; ++wait) pass(10);
  ASSERT_EQ(write(3, 1), "unknown");
  restart();
  // Each verdict takes 50 ms, so those that need 330 to be kept come before it expires.
  for (const std::uint32_t session : {1, 2}) {
    EXPECT_EQ(write(session, 20), "unknown") << session;
    EXPECT_EQ(write(session, 325), "out_of_order") << session;
  }
  for (const std::uint32_t session : {1, 2}) {
    for (const std::uint64_t seq : {10, 15}) EXPECT_EQ(write(session, seq), "unknown") << seq;
  }
}

TEST_P(SeveralCounts, OneThatRestsForLongerThanTheRetentionIsRemembered) {
  ASSERT_EQ(write(1, 10), "saved");
  pass(1500);
  ASSERT_EQ(write(2, 1), "saved");
  pass(1500);
  ASSERT_EQ(write(1, 20), "saved");
  pass(400);
  restart();
  EXPECT_EQ(write(1, 10), "unknown");
  EXPECT_EQ(write(1, 11), "out_of_order");
}

}  // namespace
}  // namespace freezeframe::gateway
