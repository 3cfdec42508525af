// The keys of the rows that a file adds to the late log. One follows from its row's time, so a
// rerun logs the same keys. It says nothing of how far its sensor has counted.
#pragma once

#include <algorithm>
#include <cmath>

#include "freezeframe/ids.h"
#include "freezeframe/time.h"

namespace freezeframe {

// Files round a device's times, commonly to this.
constexpr Duration same_report_within = std::chrono::microseconds(1);

// A row stands for a record whose clock was corrected by less than this. A search for that record
// is so wide, and expiry keeps so much more. Revisions depend on it, so it must never change.
constexpr Duration same_report_corrected_within = std::chrono::seconds(1);

constexpr std::uint64_t amendment_seq_min = std::uint64_t{1} << 63;

constexpr bool is_amendment(const Key& key) {
  return key.session == UINT32_MAX && key.seq >= amendment_seq_min;
}

// The lower half of these keys gives way to the sensor's own record of that time. Up to 0.3.0 all
// counted from 1823, and so are in the upper half: their revisions stay as they were.
constexpr bool gives_way(const Key& key) {
  return is_amendment(key) && key.seq - amendment_seq_min < std::uint64_t{1} << 62;
}

// The upper half of those also gives way to a record whose stamp a correction has moved. Up to
// 0.4.0 none did.
constexpr std::uint64_t wide_seq_min = amendment_seq_min + (std::uint64_t{1} << 61);

constexpr bool gives_way_widely(const Key& key) {
  return gives_way(key) && key.seq >= wide_seq_min;
}

// Those with this bit also give way to a record in another group (reader/given_way.h). Up to 0.6.0
// none did.
constexpr std::uint64_t across_groups_bit = std::uint64_t{1} << 60;

constexpr bool gives_way_across_groups(const Key& key) {
  return gives_way_widely(key) && (key.seq & across_groups_bit) != 0;
}

constexpr Key across_groups(Key key) {
  if (gives_way_widely(key)) key.seq |= across_groups_bit;
  return key;
}

constexpr Key amendment_key(SensorId sensor, Instant time, bool wide = false) {
  constexpr Instant year_2020{std::chrono::seconds(1'577'836'800)};
  if (wide && time >= year_2020)
    return {sensor, UINT32_MAX,
            wide_seq_min + static_cast<std::uint64_t>((time - year_2020).count())};
  const Instant origin = time < Instant{} ? beginning_of_time : Instant{};
  return {sensor, UINT32_MAX,
          amendment_seq_min + static_cast<std::uint64_t>((time - origin).count())};
}

// A row whose wide key is N ns short of its time gives way to a record that is further from it, by
// N squared of these. Up to 0.7.0 no key was short.
constexpr Duration tolerance_unit{50};
constexpr std::int64_t key_short_max = 999;
constexpr Duration tolerance_max =
    same_report_within + key_short_max * key_short_max * tolerance_unit;

// The key must be that of its row's very time. The tolerance is rounded down.
inline Key with_tolerance(Key key, Duration tolerance) {
  if (!gives_way_widely(key) || key.seq < wide_seq_min + key_short_max) return key;
  const Duration more =
      std::clamp(tolerance, same_report_within, tolerance_max) - same_report_within;
  const std::int64_t units = more / tolerance_unit;
  key.seq -= static_cast<std::uint64_t>(std::sqrt(static_cast<double>(units)));
  return key;
}

// A row gives way to a record whose time is less than this from its own.
constexpr Duration tolerance_of(const Key& key, Instant time) {
  const std::uint64_t by =
      amendment_key(key.sensor, time, true).seq - (key.seq & ~across_groups_bit);
  if (!gives_way_widely(key) || by > key_short_max) return same_report_within;
  return same_report_within + static_cast<std::int64_t>(by * by) * tolerance_unit;
}

}  // namespace freezeframe
