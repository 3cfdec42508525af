// Finds the streaks among records, and encodes them as sheets.
#pragma once

#include "wire/sheet.h"

namespace freezeframe {

// A streak that may still grow. Its values and wobble are kept by its owner.
struct OpenStreak {
  using Numbers = std::array<std::uint64_t, streak_lines>;  // A seq, a stamp and a time.
  using Wobble = std::array<std::int8_t, streak_lines>;

  static Numbers numbers_of(const Record& record) {
    return {record.key.seq,
            static_cast<std::uint64_t>(record.stamp.instant.time_since_epoch().count()),
            static_cast<std::uint64_t>(record.time.time_since_epoch().count())};
  }

  SensorId sensor{};
  std::uint32_t session = 0;
  std::uint32_t logical = 0;
  std::uint32_t flags = 0;
  std::uint32_t count = 0;
  Numbers first{};
  Numbers step{};

  void begin(const Record& record) {
    sensor = record.key.sensor;
    session = record.key.session;
    logical = record.stamp.logical;
    flags = record.flags;
    count = 1;
    first = numbers_of(record);
  }

  // Takes the record if it fits. It then sets `wobble`, unless that is all zero.
  [[gnu::always_inline]] bool extend(const Record& record, std::optional<Wobble>& wobble) {
    if (record.key.sensor != sensor || record.key.session != session || record.flags != flags ||
        record.stamp.logical != logical || count - 1 >= streak_records_max - 1 ||
        record.values.empty()) {
      return false;
    }
    const auto [seq, stamp, time] = numbers_of(record);
    if (!may_share_a_streak(seq, first[0]) ||
        static_cast<std::int64_t>(stamp) <= static_cast<std::int64_t>(first[1])) {
      return false;
    }
    if (count == 1) {
      if (seq - first[0] - 1 >= Line::step_max || stamp - first[1] > Line::step_max) return false;
      step = {seq - first[0], stamp - first[1], time - first[2]};
    }
    const Numbers off{seq - first[0] - count * step[0], stamp - first[1] - count * step[1],
                      time - first[2] - count * step[2]};
    if ((off[0] | off[1] | off[2]) != 0 && !(wobble = wobble_of(off))) return false;
    ++count;
    return true;
  }

  std::optional<Wobble> wobble_of(const Numbers& off) const {
    Wobble wobble{};
    for (std::size_t line = 0; line < streak_lines; ++line) {
      wobble[line] = static_cast<std::int8_t>(off[line]);
      if (off[line] + 128 >= 256 || (off[line] != 0 && step[line] < Line::wobbly_step_min))
        return std::nullopt;
    }
    return wobble;
  }
};

// Holds working memory, so reuse one.
class SheetWriter {
 public:
  // Starts a sheet. Its records and streaks must then come in order of sensor.
  void begin(const Layout& layout);

  // Neither looks at `layout`.
  [[gnu::always_inline]] void add(const Record& record) {
    std::optional<OpenStreak::Wobble> wobble;
    if (!open_.extend(record, wobble)) {
      close_streak();
      open_.begin(record);
    }
    for (std::size_t line = 0; wobble && line < streak_lines; ++line) {
      if ((*wobble)[line] != 0) *wobble_room(line, 1) = (*wobble)[line];
    }
    copy_values(room(values_size_), record.values.data(), values_size_);
    ++records_;
  }
  void add(const Streak& streak);

  // Adds sheets with the whole table, which may be in any order. The records of one sensor and
  // layout keep theirs. Gives the rows in the order of the sheets, valid until the next call.
  std::span<const std::uint32_t> add(const Records& records);

  struct WholeSheet {
    std::size_t records = 0;
    std::size_t streaks = 0;
    std::array<std::span<const std::int8_t>, streak_lines> wobbles;  // Empty if all zero.
  };

  struct Room {
    std::array<std::uint64_t*, head::columns> heads;
    std::size_t values_at = 0;  // In the sheets, once their holes are put in.
  };

  // Adds a sheet whose streaks are known, with a hole in place of its values. The caller then fills
  // the heads, and tells `cover` the least and greatest of its stamps.
  Room add_sheet(const Layout& layout, const WholeSheet& sheet);
  void cover(Instant least, Instant greatest) {
    written_.least = std::min(written_.least, least);
    written_.greatest = std::max(written_.greatest, greatest);
  }

  struct Written {
    ByteSpan bytes;  // Valid until the next call.
    Instant least = end_of_time;
    Instant greatest = beginning_of_time;
  };

  // Gives all the sheets, and starts afresh.
  Written finish();

  // The same for those with holes. It appends them to `out`, with zeros in the holes.
  Written finish(Bytes& out, std::size_t room_after);

 private:
  std::uint8_t* room(std::size_t size) {
    if (size_ + size > bytes_.size()) [[unlikely]]
      bytes_.resize(2 * (size_ + size));
    return bytes_.data() + std::exchange(size_, size_ + size);
  }
  void put(ByteSpan bytes) { std::ranges::copy(bytes, room(bytes.size())); }

  std::int8_t* wobble_room(std::size_t line, std::size_t count) {
    std::vector<std::int8_t>& wobble = wobbles_[line];
    if (records_ + count > wobble.size()) [[unlikely]]
      wobble.resize(2 * (records_ + count));
    open_wobbles_ |= 1U << line;
    return wobble.data() + records_;
  }
  void close_streak();
  void close_sheet();
  void put_wobbles(Bytes& out);
  void order_rows(const Records& records);

  Bytes bytes_;
  std::size_t size_ = 0;  // Of those that are in use.
  Written written_;
  std::vector<std::pair<std::size_t, std::size_t>> holes_;  // Where in those, and how long.
  std::size_t hole_bytes_ = 0;

  // Of the open sheet.
  std::size_t sheet_at_ = 0;
  std::size_t counts_at_ = 0;
  std::size_t values_size_ = 0;
  std::size_t records_ = 0;
  std::size_t streaks_ = 0;
  std::size_t stepless_ = 0;  // The streaks before the first that has several records.
  std::array<std::vector<std::uint64_t>, head::columns> heads_;
  std::array<std::vector<std::int8_t>, streak_lines> wobbles_;
  OpenStreak open_;
  std::uint32_t open_wobbles_ = 0;

  Bytes scratch_;
  std::vector<std::uint32_t> order_;
  std::vector<std::uint32_t> next_order_;
};

}  // namespace freezeframe
