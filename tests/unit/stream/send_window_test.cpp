#include "stream/send_window.h"

#include <gtest/gtest.h>

namespace freezeframe {
namespace {

// Five batches fill its open window.
class Sending : public testing::Test {
 protected:
  static constexpr std::size_t batch_bytes = 100'000;

  void run_for(Duration span, bool cuts, bool deaf = false) {
    for (const Uptime end = now + span; now < end; now += 1ms) {
      if (cuts) window.add(batch_bytes, now);
      while (window.next_at(deaf) <= now) window.release(now);
    }
  }

  SendWindow window{5 * batch_bytes};
  Uptime now{1h};
};

TEST_F(Sending, ThePresentWaitsForNoAckUpToTheCeiling) {
  run_for(150ms, true);
  EXPECT_EQ(window.waiting_bytes(), 0U);
  run_for(150ms, true);
  EXPECT_EQ(window.released(), 160U);
}

TEST_F(Sending, ADeafWriterHasNoCeiling) {
  run_for(300ms, true, true);
  EXPECT_EQ(window.released(), 300U);
}

TEST_F(Sending, ABacklogGoesAsItIsAckedOrALittleFasterThanItCame) {
  for (int each = 1000; each > 0; --each) window.add(batch_bytes, now - each * 3ms);
  run_for(101ms, false);
  EXPECT_EQ(window.released(), 5U + 50);
  window.on_acked(55);
  run_for(1ms, false);
  EXPECT_EQ(window.released(), 60U);
}

TEST_F(Sending, ALossLowersTheCeiling) {
  run_for(100ms, true);
  window.on_loss();
  run_for(10ms, true);
  EXPECT_EQ(window.released(), 100U);
  window.on_acked(100);
  run_for(100ms, true);
  EXPECT_LT(window.released(), 160U);
}

}  // namespace
}  // namespace freezeframe
