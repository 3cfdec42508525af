#include "runtime/heap.h"

#include <gtest/gtest.h>

namespace freezeframe::runtime {
namespace {

// How often it is given back in ten looks at so many megabytes.
int times_given_back(IdleMemory& idle, std::size_t resident, std::size_t in_use) {
  int times = 0;
  for (int look = 0; look < 10; ++look)
    times += idle.is_worth_giving_back(resident << 20, in_use << 20) ? 1 : 0;
  return times;
}

TEST(IdleMemory, WhatAStallTookIsGivenBackOnceItIsOver) {
  IdleMemory idle;
  EXPECT_EQ(times_given_back(idle, 12, 10), 0);
  EXPECT_EQ(times_given_back(idle, 200, 190), 0);
  EXPECT_EQ(times_given_back(idle, 200, 10), 1);  // And not again for what would not go.
  EXPECT_EQ(times_given_back(idle, 14, 10), 0);
  EXPECT_EQ(times_given_back(idle, 100, 10), 1);
}

TEST(IdleMemory, WhatIsUsedAgainAndAgainIsKept) {
  IdleMemory idle;
  for (std::size_t look = 0; look < 20; ++look) {
    EXPECT_FALSE(idle.is_worth_giving_back(100 << 20, (look % 2 == 0 ? 10U : 95U) << 20));
  }
}

}  // namespace
}  // namespace freezeframe::runtime
