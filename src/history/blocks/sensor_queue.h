// All of one sensor's records on their way into a block: their values end to end, and all else as a
// few straight pieces. A steady sensor has one piece, however many batches its records came in.
// Once stamps wobble, jitter or come out of order, the pieces would be too many, so the times are
// listed.
#pragma once

#include "history/blocks/prefetch.h"
#include "history/blocks/run.h"
#include "wire/streak.h"

namespace freezeframe::storage {

struct Amount {
  std::uint64_t records = 0;
  std::uint64_t bytes = 0;  // Of values.

  Amount operator+(Amount other) const { return {records + other.records, bytes + other.bytes}; }
  Amount operator-(Amount other) const { return {records - other.records, bytes - other.bytes}; }
  bool reaches(Amount limit) const { return records >= limit.records || bytes >= limit.bytes; }
};

class SensorQueue {
 public:
  // A place between two records.
  struct Mark {
    Amount before;
    Instant last = beginning_of_time;
    Instant next = end_of_time;
  };

  explicit SensorQueue(SensorId sensor) : sensor_(sensor) {}

  SensorId sensor() const { return sensor_; }

  Amount added() const { return added_; }

  // In any order. `layout` is any number for the streak's. If more room is needed, it takes
  // `growth` times as much as it needs.
  void add(const Streak& streak, std::uint32_t layout, double growth = 2);
  void add(const Record& record, std::uint32_t layout);

  // The same, at a fraction of the cost, if the streak needs no new piece and no more room.
  // Otherwise it returns false. It may read 63 bytes past the streak's values.
  bool extend(const Streak& streak, std::uint32_t layout);

  // Starts to bring what that needs into the cache.
  [[gnu::always_inline]] void prefetch_self() const {
    __builtin_prefetch(&sequel_);
    __builtin_prefetch(&sensor_);
    __builtin_prefetch(&listed_);
  }

  // Numbers the records from zero, in order of rank. Those of equal rank keep their order. All that
  // follows needs this first.
  void sort();

  std::uint32_t logical_at(std::uint64_t record) const {
    return piece_of(record)->constants.logical;
  }
  Mark mark_at(std::uint64_t record) const;
  Mark mark_after(Instant instant) const { return mark_after(instant, 0, added_.records); }
  // The same, if it is known to lie between those numbers of records.
  Mark mark_after(Instant instant, std::uint64_t least, std::uint64_t greatest) const;

  void drop_from(const Mark& mark);

  // Starts to bring those records into the cache.
  void prefetch(std::uint64_t first, std::uint64_t end) const;

  // `layouts` are by those numbers.
  Record record_at(std::uint64_t record, std::span<const Layout> layouts) const;
  // It starts at record `first`, and may stop short of `end`. It is not marked as carried.
  void get_run(std::uint64_t first, std::uint64_t end, std::span<const Layout> layouts,
               RunColumns& run) const;

 private:
  static constexpr std::size_t chunk_bytes = 64;  // Copied at once. There is as much to spare.
  static_assert(chunk_bytes >= row_slack);
  static constexpr std::size_t values_ahead = 1024;  // Those of a sheet lie end to end.
  static constexpr std::uint32_t no_layout = UINT32_MAX;

  struct Ramp {
    std::uint64_t first = 0;
    std::uint64_t step = 0;

    std::uint64_t operator[](std::uint64_t row) const { return first + row * step; }
  };
  struct Constants {
    std::uint32_t session = 0;
    std::uint32_t logical = 0;
    std::uint32_t flags = 0;
    std::uint32_t layout = 0;
    bool operator==(const Constants&) const = default;
  };
  struct Times {
    Instant stamp;
    std::uint64_t lead = 0;
    std::uint64_t seq = 0;

    auto rank(const Constants& constants) const {
      return std::tuple(stamp, constants.logical, constants.session, seq);
    }
  };
  struct Piece {
    Ramp stamps;  // These three mean nothing in a queue that lists its times.
    Ramp leads;
    Ramp seqs;
    Constants constants;
    std::uint64_t count = 0;
    std::uint64_t values_size = 0;
    Amount start;

    Instant stamp(std::uint64_t row) const {
      return Instant{Duration{static_cast<std::int64_t>(stamps[row])}};
    }
    Times times(std::uint64_t row) const { return {stamp(row), leads[row], seqs[row]}; }
    auto rank(std::uint64_t row) const { return times(row).rank(constants); }
    Amount before(std::uint64_t row) const { return start + Amount{row, row * values_size}; }
    std::uint64_t end() const { return start.records + count; }
    bool extend(const Piece& next);
  };
  // How the last piece would go on. With this, `extend` touches no other memory but the values.
  struct Sequel {
    Ramp stamps;  // If times are listed, `first` is the last stamp, and the ramps mean no more.
    Ramp times;
    Ramp seqs;
    Constants constants{.layout = no_layout};
  };

  ByteSpan values() const { return {values_.get(), added_.bytes}; }
  void count_last_piece();
  void foresee_sequel();
  bool goes_straight_on(const Streak& streak) const;
  bool suits_pieces(const Streak& streak, const Piece& piece) const;
  void add_listed(const Streak& streak, const Piece& piece);
  void list_times(const Streak& streak);
  Times times_in(const Piece& piece, std::uint64_t row) const {
    return listed_.empty() ? piece.times(row) : listed_[piece.start.records + row];
  }
  void make_room(std::size_t size, double growth);
  const Piece* piece_of(std::uint64_t record) const;
  Mark mark_in(const Piece* piece, std::uint64_t row) const;

  Sequel sequel_;
  Amount added_;
  // NOLINTNEXTLINE(*-avoid-c-arrays): a vector would clear them first.
  std::unique_ptr<std::uint8_t[]> values_;
  std::size_t room_ = 0;
  SensorId sensor_;
  bool sorted_ = true;
  std::vector<Times> listed_;  // Of all the pieces' records, or of none.
  std::vector<Piece> pieces_;  // `extend` leaves the count of the last one behind.
};

[[gnu::always_inline]] inline bool SensorQueue::goes_straight_on(const Streak& streak) const {
  // These gather the bits that differ, so that there is one branch. A single record has any step.
  std::uint64_t differs = 0;
  std::uint64_t bends = 0;
  const auto compare = [&](const Ramp& own, const Line& line) {
    differs |= (own.first ^ line.first) | reinterpret_cast<std::uintptr_t>(line.wobble);
    bends |= own.step ^ line.step;
  };
  compare(sequel_.stamps, streak.stamps);
  compare(sequel_.times, streak.times);
  compare(sequel_.seqs, streak.seqs);
  return (differs | bends * (streak.count > 1 ? 1 : 0)) == 0;
}

[[gnu::always_inline]] inline void SensorQueue::list_times(const Streak& streak) {
  for (std::size_t row = 0; row < streak.count; ++row) {
    const std::uint64_t stamp = streak.stamps[row];
    listed_.emplace_back(Instant(Duration(stamp)), streak.times[row] - stamp, streak.seqs[row]);
  }
}

[[gnu::always_inline]] inline bool SensorQueue::extend(const Streak& streak, std::uint32_t layout) {
  const Constants& own = sequel_.constants;
  const std::size_t size = streak.count * streak.values_size;
  if (((own.session ^ streak.session) | (own.logical ^ streak.logical) |
       (own.flags ^ streak.flags) | (own.layout ^ layout)) != 0 ||
      added_.bytes + size > room_) {
    return false;
  }
  if (listed_.empty()) {
    if (!goes_straight_on(streak)) return false;
    for (Ramp* const ramp : {&sequel_.stamps, &sequel_.times, &sequel_.seqs})
      ramp->first = (*ramp)[streak.count];
  } else {
    const Instant last{Duration(sequel_.stamps.first)};
    if (streak.stamp(0) == last || listed_.size() + streak.count > listed_.capacity()) return false;
    sorted_ &= streak.stamp(0) > last;
    list_times(streak);
    sequel_.stamps.first = streak.stamps[streak.count - 1];
    prefetch_bytes(listed_.data() + listed_.size(), streak.count * sizeof(Times) + chunk_bytes);
  }
  std::uint8_t* const to = values_.get() + added_.bytes;
  added_ = added_ + Amount{streak.count, size};
  for (std::size_t at = 0; at < size; at += chunk_bytes) {
    std::memcpy(to + at, streak.values + at, chunk_bytes);
    __builtin_prefetch(streak.values + at + values_ahead);
    __builtin_prefetch(to + size + at + chunk_bytes, 1);  // For the next batch.
  }
  return true;
}

}  // namespace freezeframe::storage
