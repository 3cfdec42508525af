#include "bench/report/recovery.h"

#include <gtest/gtest.h>

namespace freezeframe::bench {
namespace {

// Ten seconds of reads, which are slow from 1 s to 3 s, and are refused from 5 s to 6 s.
Recovery two_stalls() {
  Recovery recovery;
  for (Elapsed at = 10s; at > 0s; at -= 10ms) {
    const Duration lag = at > 1s && at <= 3s ? 50ms : 49ms;
    recovery.add(at, at > 5s && at <= 6s ? std::nullopt : std::optional(lag));
  }
  return recovery;
}

TEST(Recovery, LastsThroughASecondStall) { EXPECT_EQ(two_stalls().after(2s, forever), 4050ms); }

TEST(Recovery, LeavesAStallToTheFaultThatItFollows) {
  EXPECT_EQ(two_stalls().after(2s, 5s), 1050ms);
}

TEST(Recovery, IsNotEndedByTheNextFault) { EXPECT_EQ(two_stalls().after(2s, 2500ms), 1050ms); }

TEST(Recovery, IsZeroIfNoLaterReadIsSlow) { EXPECT_EQ(two_stalls().after(7s, forever), 0s); }

}  // namespace
}  // namespace freezeframe::bench
