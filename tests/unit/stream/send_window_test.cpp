#include "stream/send_window.h"

#include <gtest/gtest.h>

namespace freezeframe {
namespace {

// Five batches fill its longest queue.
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
  for (int each = 200; each > 0; --each) window.add(batch_bytes, now - each * 5ms);
  run_for(101ms, false);
  EXPECT_EQ(window.released(), 1U + (100 + 20) / 4);  // The pace has 20 ms of slack.
  window.on_acked(31, now);
  run_for(1ms, false);
  EXPECT_EQ(window.released(), 31U + 5 + 2);  // The longest queue, and two round trips.
}

TEST_F(Sending, ALossLowersTheCeiling) {
  run_for(100ms, true);
  window.on_loss();
  run_for(10ms, true);
  EXPECT_EQ(window.released(), 100U);
  window.on_acked(100, now);
  run_for(100ms, true);
  EXPECT_LT(window.released(), 160U);
}

// A stream that cuts a batch every 4 ms, on a way that has a width and a delay.
class Way {
 public:
  explicit Way(std::size_t batch_bytes) : batch_bytes_(batch_bytes) {}

  // While the way is `down`, nothing crosses it.
  void run_for(Duration span, bool down = false) {
    longest_queue = worst_lag = {};
    for (const Uptime end = now_ + span; now_ < end; now_ += 500us) {
      if (cut_at_.empty() || now_ >= cut_at_.back() + period) {
        window_.add(batch_bytes_, now_);
        cut_at_.push_back(now_);
      }
      while (!down && acked_ < acked_at_.size() && acked_at_[acked_] <= now_) ++acked_;
      window_.on_acked(acked_, now_);
      while (window_.next_at(down) <= now_) window_.release(now_);
      while (!down && acked_at_.size() < window_.released()) {
        free_at_ = std::max(free_at_, now_) + std::chrono::round<Duration>(period / width);
        acked_at_.push_back(free_at_ + round_trip);
      }
      longest_queue = std::max(longest_queue, free_at_ - now_);
      if (acked_ < cut_at_.size()) worst_lag = std::max(worst_lag, now_ - cut_at_[acked_]);
    }
  }

  static constexpr Duration period = 4ms;
  double width = 1;
  Duration round_trip = 1ms;
  Duration longest_queue{};  // These are of the last `run_for`.
  Duration worst_lag{};

 private:
  std::size_t batch_bytes_;
  SendWindow window_{SendWindow::usual_bytes};
  Uptime now_{1h};
  Uptime free_at_ = long_ago;
  std::vector<Uptime> cut_at_;
  std::vector<Uptime> acked_at_;
  std::size_t acked_ = 0;
};

Duration allowed_after(Duration outage, double width) {
  return std::chrono::round<Duration>(2 * outage / (width - 1)) + 1s;
}

TEST(ABacklog, IsCaughtUpWithHalfOfWhatTheWayHasToSpare) {
  for (const std::size_t batch_bytes : {400, 40'000}) {
    for (const double width : {1.1, 1.5, 3.0, 10.0}) {
      for (const Duration round_trip : {1ms, 20ms, 100ms}) {
        for (const Duration outage : {300ms, 3000ms, 10'000ms}) {
          Way way(batch_bytes);
          way.width = width;
          way.round_trip = round_trip;
          way.run_for(1s);
          way.run_for(outage, true);
          way.run_for(allowed_after(outage, width));
          way.run_for(1s);
          EXPECT_LE(way.worst_lag, round_trip + Way::period)
              << batch_bytes << " bytes, width " << width << ", round trip " << round_trip / 1ms
              << " ms, outage " << outage / 1ms << " ms";
        }
      }
    }
  }
}

TEST(ABacklog, KeepsTheQueueShortOnceWhatWasSentInTheOutageHasGone) {
  Way way(10'000);
  way.width = 1.3;
  way.run_for(1s);
  way.run_for(10s, true);
  way.run_for(8s);
  way.run_for(10s);
  EXPECT_GT(way.worst_lag, 5s);
  EXPECT_LE(way.longest_queue, 100ms);
}

TEST(ABacklog, FillsAWayThatHasBecomeLong) {
  Way way(40'000);
  way.width = 3;
  way.run_for(1s);
  way.round_trip = 4s;  // The ceiling lasts for less.
  way.run_for(10s);
  way.round_trip = 300ms;
  way.run_for(allowed_after(10s, way.width));
  way.run_for(1s);
  EXPECT_LE(way.worst_lag, way.round_trip + Way::period);
}

// A link of 2 MB/s, of which a live stream takes three quarters.
TEST(ALateBacklog, TakesWhatALiveStreamLeavesAndHardlyDelaysIt) {
  struct Flow {
    SendWindow window;
    std::vector<Uptime> acked_at;
    std::size_t acked = 0;
  };
  Flow live{SendWindow(SendWindow::usual_bytes)};
  Flow late{SendWindow(SendWindow::usual_bytes, SendWindow::Traffic::late)};
  constexpr std::size_t live_bytes = 6'000;
  constexpr std::size_t late_bytes = 16'000;
  constexpr Duration per_byte = 500ns;
  const Uptime start{1h};
  Uptime free_at = start;
  Duration worst_lag{};
  for (int each = 0; each < 1000; ++each) late.window.add(late_bytes, start);
  for (Uptime now = start; now < start + 20s; now += 1ms) {
    if ((now - start) % 4ms == 0ns) live.window.add(live_bytes, now);
    for (auto [flow, bytes] : {std::pair(&live, live_bytes), std::pair(&late, late_bytes)}) {
      while (flow->acked < flow->acked_at.size() && flow->acked_at[flow->acked] <= now)
        ++flow->acked;
      flow->window.on_acked(flow->acked, now);
      while (flow->window.next_at(false) <= now) {
        flow->window.release(now);
        free_at = std::max(free_at, now) + static_cast<std::int64_t>(bytes) * per_byte;
        flow->acked_at.push_back(free_at + 1ms);
      }
    }
    worst_lag = std::max(worst_lag, now - (start + static_cast<std::int64_t>(live.acked) * 4ms));
  }
  EXPECT_LE(worst_lag, 80ms);
  EXPECT_GE(late.acked * late_bytes, 5'000'000U);  // Half of what was to spare.
}

TEST(AWayThatTurnsSlow, AddsOnlyItsOwnDelay) {
  Way way(40'000);
  way.width = 10;
  way.run_for(5s);
  way.round_trip = 900ms;
  way.run_for(10s);
  EXPECT_LE(way.worst_lag, way.round_trip + Way::period);
}

}  // namespace
}  // namespace freezeframe
