// Flags that a gateway keeps with a record, in the spool too. They are in no batch and no verdict.
#pragma once

#include "base/host.h"
#include "freezeframe/offer.h"

namespace freezeframe::gateway {

// A source sets this if the record came before the machine's last boot. Its arrival is then known
// only as a reading of the clock, so it stands however this run's clock is moved.
constexpr std::uint32_t came_in_another_boot = 1U << 8;

// Once its arrival is judged, the same bit says that a tracked device's frame may have come before
// its base time. So it may be the very frame that another gateway has found to be `future`.
constexpr std::uint32_t came_before_due = came_in_another_boot;

// Whether it came early cannot be told yet, since the gateway's clock or the sensor's is still to
// be set. It is kept with the uptime at which it came, until `Sensors::base_again` judges it.
constexpr std::uint32_t unjudged = 1U << 9;

// A device's frame for an instant that another of its frames has. It is logged as a `conflict`.
constexpr std::uint32_t repeats_an_instant = 1U << 10;

// It was `future` as it came. Waiting does not make a wild time right, so nothing takes this back.
constexpr std::uint32_t came_early = 1U << 11;

constexpr std::uint32_t own_flags =
    came_in_another_boot | unjudged | repeats_an_instant | came_early;

// Set in the ticket of a device's frame that its source has kept, perhaps on disk. It is never
// shed.
constexpr std::uint64_t kept_frame_bit = std::uint64_t{1} << 61;

// The rest of a frame's ticket says where its time is from.
constexpr std::uint64_t time_mark_in(std::uint64_t ticket) { return ticket & ~kept_frame_bit; }

// The `waited` of an unjudged offer is counted back from the uptime zero, so that it stays true.
constexpr Uptime came_of(const Offer& offer) { return Uptime{} - offer.waited; }
constexpr void set_came(Offer& offer, Uptime came) { offer.waited = Uptime{} - came; }

inline void drop_own_flags(Records& records) {
  for (std::uint32_t& flags : records.flags) flags &= ~own_flags;
}

// The verdict of a record that is beneath the seal. Its time having passed does not make it true.
constexpr Verdict verdict_when_late(std::uint32_t flags) {
  if ((flags & came_early) != 0) return Verdict::future;
  return (flags & repeats_an_instant) != 0 ? Verdict::conflict : Verdict::late;
}

}  // namespace freezeframe::gateway
