// A streak: consecutive records of one sensor that are evenly spaced, or nearly. Saved records
// travel and are logged as streaks, so most work is done once for a streak and not for each record.
#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace freezeframe {

constexpr std::uint32_t streak_records_max = 4096;

// Numbers that rise by a step, give or take a little for rounding or drift. They wrap around.
struct Line {
  // A wobble cannot undo such a step, and a streak of the longest cannot wrap twice.
  static constexpr std::uint64_t wobbly_step_min = 256;
  static constexpr std::uint64_t step_max = std::uint64_t{1} << 47;

  std::uint64_t first = 0;
  std::uint64_t step = 0;
  const std::int8_t* wobble = nullptr;  // Null if there is none.

  std::uint64_t operator[](std::size_t i) const {
    return first + i * step + (wobble != nullptr ? static_cast<std::uint64_t>(wobble[i]) : 0);
  }
  Line from(std::size_t i) const {
    return {first + i * step, step, wobble != nullptr ? wobble + i : nullptr};
  }
};

// Seqs and stamps rise strictly, and the seqs are all automatic or none. It borrows its bytes.
struct Streak {
  SensorId sensor{};
  std::uint32_t session = 0;
  std::uint32_t logical = 0;
  std::uint32_t flags = 0;
  std::uint32_t count = 0;
  Line seqs;
  Line stamps;
  Line times;
  const Layout* layout = nullptr;
  std::size_t values_size = 0;  // Of one record.
  const std::uint8_t* values = nullptr;

  static Streak of(const Record& record) {
    const auto line = [](auto time) {
      return Line{static_cast<std::uint64_t>(time.time_since_epoch().count())};
    };
    return {record.key.sensor,
            record.key.session,
            record.stamp.logical,
            record.flags,
            1,
            {record.key.seq},
            line(record.stamp.instant),
            line(record.time),
            record.layout,
            record.values.size(),
            record.values.data()};
  }

  Instant stamp(std::size_t i) const { return Instant{Duration(stamps[i])}; }

  Record operator[](std::size_t i) const {
    return {{sensor, session, seqs[i]},
            {stamp(i), logical},
            SensorTime{Duration(times[i])},
            flags,
            layout,
            {values + i * values_size, values_size}};
  }

  // How many are stamped at or before the instant.
  std::uint32_t count_through(Instant instant) const {
    if (count == 0 || stamp(count - 1) <= instant) return count;
    if (stamp(0) > instant) return 0;
    if (stamps.wobble == nullptr) return (instant - stamp(0)).count() / stamps.step + 1;
    std::uint32_t last = 0;
    for (std::uint32_t left = count - 1; left > 1; left -= left / 2) {
      last += stamp(last + left / 2) <= instant ? left / 2 : 0;
    }
    return last + 1;
  }

  // These may be empty.
  Streak part(std::uint32_t first, std::uint32_t end) const {
    Streak part = *this;
    part.count = end - first;
    part.seqs = seqs.from(first);
    part.stamps = stamps.from(first);
    part.times = times.from(first);
    part.values += first * values_size;
    return part;
  }
  Streak within(Instant after, Instant through) const {
    const std::uint32_t first = count_through(after);
    return part(first, std::max(first, count_through(through)));
  }
};

// Seqs that differ in these bits are in no streak together. That keeps automatic ones apart.
constexpr bool may_share_a_streak(std::uint64_t seq, std::uint64_t other) {
  return (seq ^ other) >> 60 == 0;
}

// Most records have so few bytes that a call of `memcpy` would cost more than the copy.
[[gnu::always_inline]] inline void copy_values(std::uint8_t* to, const std::uint8_t* from,
                                               std::size_t size) {
  if (size >= 16 && size <= 32) {
    std::memcpy(to, from, 16);
    std::memcpy(to + size - 16, from + size - 16, 16);
  } else if (size > 0) {
    std::memcpy(to, from, size);
  }
}

}  // namespace freezeframe
