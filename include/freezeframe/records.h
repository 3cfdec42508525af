// A table of records in columns: the contents of a batch, a picture or a page of a range.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <tuple>
#include <vector>

#include "freezeframe/ids.h"
#include "freezeframe/time.h"

namespace freezeframe {

using Bytes = std::vector<std::uint8_t>;
using ByteSpan = std::span<const std::uint8_t>;

// The numbers are stored, so new types go at the end.
enum class ChannelType : std::uint8_t {
  float32,
  float64,
  int64,
  uint16,
  boolean,
  blob,
  text,
  int16,
  int32
};

constexpr bool is_known(ChannelType type) { return type <= ChannelType::int32; }

// Such a channel holds a device's counts, and the catalogue may give it a scale and an offset.
constexpr bool is_counts(ChannelType type) {
  return type == ChannelType::int16 || type == ChannelType::int32;
}

// A blob is any bytes, and text is UTF-8 padded with zeros. Each such channel has a size of its
// own.
constexpr bool is_bytes(ChannelType type) {
  return type == ChannelType::blob || type == ChannelType::text;
}

std::string_view name_of(ChannelType type);

// How one channel's value is stored: little-endian, in `size` bytes.
struct Field {
  ChannelType type = ChannelType::float64;
  std::uint32_t size = 8;
  auto operator<=>(const Field&) const = default;
};

// `blob_size` counts only for a blob or text; the other types have one size each.
Field field_of(ChannelType type, std::uint32_t blob_size = 0);

// A record's values are its channels' bytes, in order, with no padding.
using Layout = std::vector<Field>;

std::size_t size_of(const Layout& layout);

// The largest `size_of` a layout, and the most fields in one.
constexpr std::size_t values_size_max = 1 << 20;
constexpr std::size_t fields_max = 1 << 14;

// Bits of a record's flags. The upper half holds the device's own quality word, unchanged.
namespace flag {
constexpr std::uint32_t corrected = 1U << 0;    // The stamp includes a correction of the clock.
constexpr std::uint32_t lifted = 1U << 1;       // The stamp was raised above a cause or a record.
constexpr std::uint32_t unlocked = 1U << 2;     // The sensor said that its clock is not locked.
constexpr std::uint32_t leap_second = 1U << 3;  // Taken during an inserted leap second.
constexpr std::uint32_t bad_data = 1U << 4;     // The sensor said not to trust the values.
constexpr std::uint32_t trigger = 1U << 5;      // The sensor saw an event.
constexpr std::uint32_t untimed = 1U << 6;      // It came with no time and took the gateway's.
// Four bits hold the clock's quality as the sensor states it: 0 locked or not stated, n from 1 to
// 11 within 10^(n-10) s, 15 failed. IEEE C37.118 and C37.111 share that code.
constexpr unsigned clock_quality_shift = 12;
constexpr std::uint32_t clock_quality_mask = 0xFU << clock_quality_shift;
constexpr std::uint32_t late = 1U << 7;  // From the late log, so in no final answer.
constexpr unsigned device_shift = 16;
}  // namespace flag

// What became of a record. The numbers are stored, so new verdicts go at the end.
enum class Verdict : std::uint8_t {
  saved,
  late,
  future,
  out_of_order,
  cause_rejected,
  conflict,
  overloaded,
  invalid,
  unknown,  // Nothing was stored now, but the key may have been saved before.
};

std::string_view name_of(Verdict verdict);

// One record, borrowing its values.
struct Record {
  Key key;
  Stamp stamp;
  SensorTime time;
  std::uint32_t flags = 0;
  const Layout* layout = nullptr;
  ByteSpan values;
};

// Every column has one entry for each record. Hot loops may read and fill the columns directly.
// Not thread-safe.
struct Records {
  std::vector<SensorId> sensor;
  std::vector<std::uint32_t> session;
  std::vector<std::uint64_t> seq;
  std::vector<Instant> stamp;
  std::vector<std::uint32_t> logical;
  std::vector<SensorTime> time;
  std::vector<std::uint32_t> flags;
  std::vector<std::uint32_t> layout;  // An index into `layouts`.
  std::vector<std::size_t> offset;    // Where the record's bytes start in `values`.
  Bytes values;                       // In record order, with no gaps.
  std::vector<Layout> layouts;        // Distinct. Some may be unused.

  std::size_t size() const { return sensor.size(); }
  bool empty() const { return sensor.empty(); }

  ByteSpan values_of(std::size_t row) const {
    const std::size_t end = row + 1 < size() ? offset[row + 1] : values.size();
    return {values.data() + offset[row], end - offset[row]};
  }

  // Valid until this table changes.
  Record operator[](std::size_t row) const {
    return {{sensor[row], session[row], seq[row]},
            {stamp[row], logical[row]},
            time[row],
            flags[row],
            &layouts[layout[row]],
            values_of(row)};
  }

  // Orders the records of one sensor: the greatest is its latest.
  auto rank(std::size_t row) const {
    return std::tuple(stamp[row], logical[row], session[row], seq[row]);
  }

  // The index of `wanted` in `layouts`, where it is added if need be.
  std::uint32_t intern(const Layout& wanted);

  void push_back(const Record& record);

  // Copy from another table, a column at a time: rows [first, last), or the rows listed.
  void append(const Records& from, std::size_t first, std::size_t last);
  void append(const Records& from, std::span<const std::uint32_t> rows);

  // Keeps the memory, and `layouts`, for reuse.
  void clear();
};

}  // namespace freezeframe
