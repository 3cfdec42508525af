// All of one sensor's records on their way into a block: where their values lie, and all else as a
// few straight pieces. A steady sensor has one piece, however many batches its records came in.
// Once stamps wobble, jitter or mostly come out of order, the pieces would be too many, so the
// times are listed.
#pragma once

#include "base/lanes.h"
#include "history/blocks/prefetch.h"
#include "history/blocks/run.h"
#include "history/blocks/value_rope.h"
#include "wire/streak.h"

namespace freezeframe::storage {

struct Amount {
  std::uint64_t records = 0;
  std::uint64_t bytes = 0;  // Of values.

  Amount operator+(Amount other) const { return {records + other.records, bytes + other.bytes}; }
  Amount operator-(Amount other) const { return {records - other.records, bytes - other.bytes}; }
  bool reaches(Amount limit) const { return records >= limit.records || bytes >= limit.bytes; }
};

// Where a streak starts and how it goes on, in a form that is compared at once.
struct alignas(64) Course {
  // No streak goes on from a sequel that has this layout, and no streak that has the other.
  static constexpr std::uint64_t no_sequel = UINT32_MAX;
  static constexpr std::uint64_t wobbly = no_sequel - 1;

  std::uint64_t stamp, lead, seq, session_and_logical;
  std::uint64_t stamp_step, lead_step, seq_step, flags_and_layout;

  static std::uint64_t pair(std::uint64_t low, std::uint64_t high) {
    return (low & UINT32_MAX) | high << 32;
  }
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
  bool is_listed() const { return is_listed_; }

  // In any order. `layout` is any number for the streak's. If more room is needed, it takes
  // `growth` times as much as it needs. The values are borrowed, with a rope's slack after them.
  void add(const Streak& streak, std::uint32_t layout, double growth = 2);

  // These do the same at a fraction of the cost, if the streak needs no new piece and no more room.
  // Otherwise they return false. The first is for a straight one, whose values end at `past`.
  bool extend(const Course& course, Amount amount, const std::uint8_t* past);
  bool extend_list(const Streak& streak, std::uint32_t layout);

  // Copies all its values there, and borrows those in their place. Returns their end.
  std::uint8_t* move_values_to(std::uint8_t* to);

  // These start to bring what those need into the cache. The second needs what the first brings.
  [[gnu::always_inline]] void prefetch_self() const {
    __builtin_prefetch(&sequel_);
    __builtin_prefetch(&added_);
  }
  [[gnu::always_inline]] void prefetch_end() const { values_.prefetch_end(); }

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

  // For the records from `first` to `end`. Before that, `prefetch_lists` saves a wait.
  ValueRope::Lookahead look_ahead(std::uint64_t first, std::uint64_t end) const;
  void prefetch_lists() const;

  // `layouts` are by those numbers.
  Record record_at(std::uint64_t record, std::span<const Layout> layouts) const;
  // It starts at record `first`, and may stop short of `end`. It is not marked as carried.
  void get_run(std::uint64_t first, std::uint64_t end, std::span<const Layout> layouts,
               RunColumns& run) const;

 private:
  static_assert(ValueRope::slack >= row_slack);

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
    Piece part(std::uint64_t first, std::uint64_t end) const;
    bool extend(const Piece& next);
  };

  void count_last_piece();
  void foresee_sequel();
  bool suits_pieces(const Streak& streak) const;
  void add_piece(const Piece& piece);
  void add_listed(const Streak& streak, const Piece& piece, double growth);
  void list_times(const Streak& streak);
  Times times_in(const Piece& piece, std::uint64_t row) const {
    return is_listed_ ? listed_[piece.start.records + row] : piece.times(row);
  }
  void sort_pieces();
  void sort_listed();
  std::uint64_t bytes_before(std::uint64_t record) const;
  const Piece* piece_of(std::uint64_t record) const;
  Mark mark_in(const Piece* piece, std::uint64_t row) const;

  // How the last piece would go on. With this, `extend` touches no other memory but the rope's end.
  // If times are listed, it has the last stamp.
  Course sequel_{.flags_and_layout = Course::pair(0, Course::no_sequel)};
  Amount added_;
  ValueRope values_;
  SensorId sensor_;
  bool sorted_ = true;
  bool is_listed_ = false;
  Constants last_constants_;
  std::vector<Times> listed_;  // Of all the pieces' records, or of none.
  std::vector<Piece> pieces_;  // `extend` leaves the count of the last one behind.
};

[[gnu::always_inline]] inline void SensorQueue::list_times(const Streak& streak) {
  for (std::size_t row = 0; row < streak.count; ++row) {
    const std::uint64_t stamp = streak.stamps[row];
    listed_.emplace_back(Instant(Duration(stamp)), streak.times[row] - stamp, streak.seqs[row]);
  }
}

[[gnu::always_inline]] inline bool SensorQueue::extend(const Course& course, Amount amount,
                                                       const std::uint8_t* past) {
  using Half = LanesOf<std::uint64_t, 4>;
  std::array<Half, 2> own;    // NOLINT(*-member-init)
  std::array<Half, 2> other;  // NOLINT(*-member-init)
  for (std::size_t i = 0; i < own.size(); ++i) {
    const std::size_t at = i * sizeof(Half);
    std::memcpy(&own[i], reinterpret_cast<const std::uint8_t*>(&sequel_) + at, sizeof(Half));
    std::memcpy(&other[i], reinterpret_cast<const std::uint8_t*>(&course) + at, sizeof(Half));
  }
  // A single record has any steps.
  constexpr std::uint64_t all = UINT64_MAX;
  static constexpr std::array counted{Half{0, 0, 0, all}, Half{all, all, all, all}};
  Half differs = (own[0] ^ other[0]) | ((own[1] ^ other[1]) & counted[amount.records > 1 ? 1 : 0]);
  differs |= __builtin_shufflevector(differs, differs, 2, 3, 0, 1);
  differs |= __builtin_shufflevector(differs, differs, 1, 0, 3, 2);
  if (differs[0] != 0 || !values_.has_room()) return false;
  own[0] += (own[1] & ~counted[0]) * amount.records;
  std::memcpy(&sequel_, own.data(), sizeof(Half));
  added_ = added_ + amount;
  values_.append(past, added_.bytes);
  return true;
}

[[gnu::always_inline]] inline bool SensorQueue::extend_list(const Streak& streak,
                                                            std::uint32_t layout) {
  const std::size_t size = streak.count * streak.values_size;
  const Amount all = added_ + Amount{streak.count, size};
  const Instant last{Duration(sequel_.stamp)};
  if (!is_listed_ ||
      last_constants_ != Constants{streak.session, streak.logical, streak.flags, layout} ||
      !values_.has_room() || streak.stamp(0) == last || all.records > listed_.capacity()) {
    return false;
  }
  sorted_ &= streak.stamp(0) > last;
  list_times(streak);
  sequel_.stamp = streak.stamps[streak.count - 1];
  prefetch_bytes(listed_.data() + listed_.size(), (streak.count + 2) * sizeof(Times));
  if (!values_.lengthen(streak.values + size, all.bytes))
    values_.append(streak.values + size, all.bytes);
  added_ = all;
  return true;
}

}  // namespace freezeframe::storage
