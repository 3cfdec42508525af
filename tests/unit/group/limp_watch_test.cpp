#include "group/limp_watch.h"

#include <gtest/gtest.h>

#include "group/timing.h"

namespace freezeframe::protocol {
namespace {

TEST(ASlowNewcomer, LagsWhileItFetchesAndLimpsOnlyIfThatGoesOnAfterwards) {
  const NodeId newcomer{3};
  LimpWatch watch;
  Now now;
  const auto status_after = [&](Duration time, bool is_fetching) {
    for (const Uptime end = now.steady + time; now.steady < end; now.steady += timing::heartbeat) {
      watch.note({newcomer}, now);
      if (is_fetching) watch.excuse(newcomer);
    }
    ReplicaStatus status;
    watch.describe(status);
    return status;
  };
  const ReplicaStatus fetching = status_after(5min, true);
  EXPECT_EQ(fetching.lagging, Nodes{newcomer});
  EXPECT_TRUE(fetching.limping.empty());
  EXPECT_TRUE(status_after(10s, false).limping.empty());
  EXPECT_EQ(status_after(30s, false).limping, Nodes{newcomer});
}

}  // namespace
}  // namespace freezeframe::protocol
