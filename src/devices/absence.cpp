#include "devices/absence.h"

#include <algorithm>

#include "devices/timing.h"

namespace freezeframe::devices {

// A connection that is made again at once loses no more than it would if the device were awaited.
void Absence::on_read(Instant through, bool is_disconnected, Limits limits) {
  const Instant before = std::exchange(read_through_, through);
  if (through > before) silent_for_ += std::min(through - before, timing::silence_step_max);
  if (limits.silence == Duration::max()) {
    if (is_away()) state_ = State::awaited;
  } else if (silent_for_ >= limits.lateness &&
             silent_for_ >=
                 (is_disconnected ? std::min(limits.path, limits.silence) : limits.silence)) {
    if (state_ != State::recalled || is_disconnected) state_ = State::away;
  }
}

// Each recall holds every reader up. So a device that takes connections and sends no data is
// recalled only once, until it has been out of reach.
void Absence::on_break(Break kind) {
  silent_for_ = std::max<Duration>(silent_for_, 0s);
  was_lost_ = was_lost_ || kind == Break::unreachable || (kind == Break::lost && !was_recalled_);
}

bool Absence::may_ask(Instant now, Limits limits) {
  if (is_away() && std::exchange(was_lost_, false)) {
    state_ = State::recalled;
    was_recalled_ = true;
    ask_at_ = now + limits.path;
  }
  const bool is_back = was_lost_ && !std::exchange(was_asked_, true);
  if (is_back || state_ == State::recalled) silent_for_ = -(limits.path + timing::start_delay_max);
  if (state_ != State::recalled) return true;
  if (now >= ask_at_) state_ = State::awaited;
  return now >= ask_at_;
}

}  // namespace freezeframe::devices
