// A device's keys follow from its times, and a device may give one time to several frames. So that
// none is lost, a frame whose key stands for another takes one that follows from all that it holds.
#pragma once

#include <array>

#include "base/bytes.h"
#include "freezeframe/records.h"
#include "wire/counts.h"

namespace freezeframe {

// The number of the report that is due nearest to `time`, counting from 1970. `data_rate` is in
// reports a second, or if it is negative, in seconds a report.
constexpr std::uint64_t report_number(SensorTime time, std::int16_t data_rate) {
  constexpr std::int64_t second = 1'000'000'000;
  const std::int64_t nanos = time.time_since_epoch().count();
  if (data_rate < 0) return (nanos / second - data_rate / 2) / -data_rate;
  return nanos / second * data_rate + (nanos % second * data_rate + second / 2) / second;
}

// Whether the time is nowhere near the point at which it would count as another report.
constexpr bool is_regular(SensorTime time, std::int16_t data_rate) {
  constexpr Duration second = std::chrono::seconds(1);
  const Duration leeway = (data_rate > 0 ? second / data_rate : second * -data_rate) * 3 / 10;
  return report_number(time - leeway, data_rate) == report_number(time + leeway, data_rate);
}

// They are automatic keys, so they promise no order. No clock makes one: they are of 2006 to 2008.
constexpr std::uint64_t content_keys = std::uint64_t{1} << 56;

constexpr bool is_content_key(const Key& key) {
  return is_automatic(key) && key.seq - automatic_seq_min < content_keys;
}

// What the device said of a frame, such as that its values are bad. No gateway changes these flags.
constexpr std::uint32_t status_of(std::uint32_t flags) { return flags >> flag::device_shift; }

// Keys are made of this, so it must never change.
inline std::uint64_t content_hash(SensorTime time, std::uint32_t flags, ByteSpan values) {
  return checksum(values, static_cast<std::uint64_t>(time.time_since_epoch().count())) +
         status_of(flags);
}

inline Key content_key(SensorId sensor, SensorTime time, std::uint32_t flags, ByteSpan values) {
  return {sensor, 0, automatic_seq_min + content_hash(time, flags, values) % content_keys};
}

// Release 0.6.0 had no content keys, and gave such a frame one of these.
constexpr std::array<Key, 2> spare_keys(SensorId sensor, SensorTime time) {
  const auto seq = static_cast<std::uint64_t>(time.time_since_epoch().count());
  return {Key{sensor, 0, seq}, Key{sensor, 0, seq + 1}};
}

// The sum of these over a run of keys shows whether two parties have the same frames under them.
inline std::uint64_t fingerprint_of(SensorTime time, std::uint32_t flags, ByteSpan values,
                                    bool is_future) {
  const std::uint64_t hash = content_hash(time, flags, values);
  return is_future ? ~hash : hash;
}

// Whether an entry of the late log is the record that its key stands for. The first release also
// logged a record that clashed with that one, under the same key.
constexpr bool stands_for_its_key(Verdict reason, const Key& key) {
  return reason != Verdict::conflict || is_content_key(key);
}

}  // namespace freezeframe
