// P11. Logs the frames that the gateway has heard and given up, wherever they waited. A count in
// memory would die with the process, and `status` cannot show it while the directory is down.
#pragma once

#include "devices/feed.h"

namespace freezeframe::devices {

class LossLog {
 public:
  explicit LossLog(Instant now) : waiting_from_(now) {}

  // Call it every few milliseconds. Gives the arrival that a marker must not vouch for, since the
  // log has yet to tell of it; or `end_of_time`.
  Instant look(const Feed::State& state);

  void flush(const Feed::State& state);

 private:
  std::uint64_t counted_ = 0;
  std::uint64_t logged_ = 0;
  Instant waiting_from_;  // No frame that came before this was left to lose at the last look.
  Instant unlogged_from_ = end_of_time;
  Instant unlogged_to_ = beginning_of_time;
  Instant full_from_ = end_of_time;
  Uptime log_at_ = long_ago;
};

}  // namespace freezeframe::devices
