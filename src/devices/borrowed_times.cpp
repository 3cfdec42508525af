#include "devices/borrowed_times.h"

#include <algorithm>

#include "devices/route.h"

namespace freezeframe::devices {
namespace {

// A wrong clock is set right within half a second.
constexpr Duration confirmation_awaited = 2s;

// A stream keeps to its choice of second until it is this far off.
constexpr Duration delay_max = 600ms;

constexpr Duration harmless_move_max = 50ms;

}  // namespace

void BorrowedTimes::on_clock(bool is_confirmed) {
  state_ = is_confirmed ? State::passed : State::awaited;
  awaited_until_ = end_of_time;
  confirmed_at_ = is_confirmed ? clock_.now() : end_of_time;
}

void BorrowedTimes::on_admission() {
  awaited_until_ = std::min(awaited_until_, clock_.now() + confirmation_awaited);
}

void BorrowedTimes::review(bool lacks_room) {
  if (state_ == State::awaited && (lacks_room || clock_.now() >= awaited_until_))
    state_ = State::passed;
}

void BorrowedTimes::settle(Reading& reading, Duration lead) const {
  if (!is_unsettled(reading.flags, reading.arrival)) return;
  if ((reading.flags & borrowed::held_up) != 0) {
    if (std::chrono::abs(lead) > harmless_move_max) reading.flags |= flag::bad_data;
    return;
  }
  const Duration delay =
      clock_.retimed(reading.arrival).time_since_epoch() - reading.time.time_since_epoch();
  if (std::chrono::abs(delay) > delay_max)
    reading.time += std::chrono::round<std::chrono::seconds>(delay);
}

}  // namespace freezeframe::devices
