// The keys of the rows that a file adds to the late log. One follows from its row's time, so a
// rerun logs the same keys. It says nothing of how far its sensor has counted.
#pragma once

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
// 0.4.0 none did, so only a group in which every replica knows of them may be given these keys.
constexpr std::uint64_t wide_seq_min = amendment_seq_min + (std::uint64_t{1} << 61);

constexpr bool gives_way_widely(const Key& key) {
  return gives_way(key) && key.seq >= wide_seq_min;
}

// Those with this bit also give way to a record in another group (reader/given_way.h). Up to 0.6.0
// none did, so only a dataset whose every replica knows of them may be given these keys.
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

}  // namespace freezeframe
