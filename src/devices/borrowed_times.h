// Records whose times were worked out from the gateway's clock. Until the nodes have confirmed that
// clock it may be whole seconds off. So samples wait on their routes, and then get their seconds.
#pragma once

#include "devices/arrival_clock.h"

namespace freezeframe::devices {

struct Reading;

// Flags of a `Reading`. They are stored with one that waits, and are in no offer.
namespace borrowed {
constexpr std::uint32_t second = 1U << 9;    // A sample's second is the nearest to its arrival,
constexpr std::uint32_t held_up = 1U << 10;  // or else an earlier one that follows from that.
constexpr std::uint32_t time = 1U << 11;     // It was observed at its time.
constexpr std::uint32_t any = second | held_up | time;
}  // namespace borrowed

class BorrowedTimes {
 public:
  explicit BorrowedTimes(const ArrivalClock& clock) : clock_(clock) {}

  // As `ClockedSource::on_clock`.
  void on_clock(bool is_confirmed);

  // The gateway has taken on a sensor, and so is asking its nodes for the time.
  void on_admission();

  // Call it in each turn. Samples wait no longer than a healthy cluster needs, nor for want of
  // room: the spool then takes them, and the gateway puts them in doubt if its clock proves wrong.
  void review(bool lacks_room);

  bool must_wait(std::uint32_t flags) const {
    return state_ == State::awaited && (flags & borrowed::second) != 0;
  }

  // Whether `settle` may change a reading with these.
  bool is_unsettled(std::uint32_t flags, Instant arrival) const {
    return arrival < confirmed_at_ && (flags & borrowed::second) != 0 &&
           !ArrivalClock::is_of_another_boot(arrival);
  }

  // Gives a sample that came before the clock was confirmed the second that the clock now shows.
  // One that was held up has none that is known, if `lead` shows that some clock has been moved.
  void settle(Reading& reading, Duration lead) const;

 private:
  enum class State : std::uint8_t {
    awaited,  // The clock is not confirmed, and samples wait.
    passed,   // They do not: it is confirmed, or that takes too long, or there is no gateway yet.
  };

  const ArrivalClock& clock_;
  State state_ = State::passed;
  Instant awaited_until_ = end_of_time;
  Instant confirmed_at_ = end_of_time;
};

}  // namespace freezeframe::devices
