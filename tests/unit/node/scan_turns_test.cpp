#include "node/scan_turns.h"

#include <gtest/gtest.h>

#include <set>

namespace freezeframe {
namespace {

using Readers = std::set<std::size_t>;

class Scans : public testing::Test {
 protected:
  // Those from `first` to before `end` ask, 100 ms after the last time. Gives who is served.
  Readers ask(std::size_t first, std::size_t end) {
    Readers served;
    now += 100ms;
    for (std::size_t nth = first; nth < end; ++nth) {
      if (turns.admits(client_peer(nth), now += 1us)) served.insert(nth);
    }
    return served;
  }

  ScanTurns turns;
  Uptime now{1h};
};

TEST_F(Scans, NobodyWaitsUnlessThereIsARush) {
  ask(0, 23);
  EXPECT_EQ(ask(0, 23).size(), 23U);
}

TEST_F(Scans, InARushTheEarliestGoFirstUntilTheyEndOrStop) {
  ask(0, 50);
  EXPECT_EQ(ask(0, 50), (Readers{0, 1}));
  turns.on_page_sent(client_peer(0), true, now);
  EXPECT_EQ(ask(1, 50), (Readers{1, 2}));
  ask(2, 50);
  ask(2, 50);
  EXPECT_EQ(ask(2, 50), (Readers{2, 3}));
}

TEST_F(Scans, EndlessOnesKeepNobodyOut) {
  ask(0, 30);
  Readers served;
  for (int round = 0; round < 400; ++round) served.merge(ask(0, 30));
  EXPECT_EQ(served.size(), 30U);
}

}  // namespace
}  // namespace freezeframe
