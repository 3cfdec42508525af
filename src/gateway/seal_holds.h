// Whatever keeps a stream's seal back takes a hold, and the seal is the least of them. A hold
// stands for a whole queue or parcel, never for one record. docs/time.md lists the reasons.
#pragma once

#include <array>
#include <bit>

#include "wire/lag_report.h"

namespace freezeframe::gateway {

// Batches carry these numbers, for `status --why`.
enum class HoldReason : std::uint8_t {
  // These stand until they are released, or until their deadlines.
  unconfirmed_clock,
  earlier_spool,
  handover,
  backfill,
  move,
  guard,
  // These are taken afresh in each turn.
  leftovers,
  registration,
  rival,
  claim,
  look_up,
  gap,
  cause,
  full_buffer,
  unread,
  kept_by_source,
  pushed_back,
  doubted,
  backlog,
  lateness,
  not_rising,
  last_report,
  clock,
};

// It follows the name of the hold's sensor, or else of the gateway.
std::string_view describe(HoldReason reason);

struct SealHold {
  HoldReason reason = HoldReason::clock;
  Instant at = beginning_of_time;  // The seal goes no further. By default it stays where it is.
  Uptime deadline = never;
  SensorId sensor = no_sensor;
};

class SealHolds {
 public:
  // Each reason keeps its least instant and its latest word on the deadline.
  void take(const SealHold& hold) {
    if (hold.at == end_of_time) return;
    SealHold& own = holds_[raw(hold.reason)];
    if (!find(hold.reason) || hold.at < own.at) own = hold;
    own.deadline = hold.deadline;
    taken_ |= bit(hold.reason);
  }
  void release(HoldReason reason) { taken_ &= ~bit(reason); }
  void begin_turn() { taken_ &= bit(HoldReason::leftovers) - 1; }

  // Null unless it is taken. It may be past its deadline.
  const SealHold* find(HoldReason reason) const {
    return (taken_ & bit(reason)) != 0 ? &holds_[raw(reason)] : nullptr;
  }

  // Of `other` and those that are not past their deadlines.
  SealHold least(Uptime now, const SealHold& other) const {
    const SealHold* least = &other;
    for (std::uint32_t rest = taken_; rest != 0; rest &= rest - 1) {
      const SealHold& hold = holds_[std::countr_zero(rest)];
      if (hold.at < least->at && now < hold.deadline) least = &hold;
    }
    return *least;
  }

 private:
  static constexpr std::uint32_t bit(HoldReason reason) { return 1U << raw(reason); }

  std::uint32_t taken_ = 0;
  std::array<SealHold, raw(HoldReason::clock) + 1> holds_;
};

}  // namespace freezeframe::gateway
