// One sensor's records on their way into a block: their values end to end, and all else as a few
// straight pieces. A steady sensor has one piece, however many batches its records came in.
#pragma once

#include "history/prefetch.h"
#include "history/run.h"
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
    Amount before;  // All that has been through the queue up to here.
    Instant last = beginning_of_time;
    Instant next = end_of_time;
  };

  explicit SensorQueue(SensorId sensor) : sensor_(sensor) {}

  SensorId sensor() const { return sensor_; }

  // Records are numbered from zero, in order of rank once `sort` has been called. Those before
  // `taken` are gone, but for the last.
  Amount taken() const { return taken_; }
  Amount added() const { return added_; }

  // In any order, but after all that have been taken. `layout` is any number for the streak's.
  void add(const Streak& streak, std::uint32_t layout);
  void add(const Record& record, std::uint32_t layout);

  // Those of equal rank keep their order. All that follows needs this first.
  void sort();

  std::uint32_t logical_at(std::uint64_t record) const {
    return piece_of(record)->constants.logical;
  }
  Mark mark_at(std::uint64_t record) const;
  Mark mark_after(Instant instant) const;  // Not before `taken`.

  void take_to(const Mark& mark);
  void drop_from(const Mark& mark);

  // Starts to bring the first records that wait into the cache.
  void prefetch() const;
  // The same for what the next `add` will change.
  [[gnu::always_inline]] void prefetch_end() const {
    if (!pieces_.empty()) prefetch_bytes(&pieces_.back(), sizeof(Piece));
    const std::size_t used = added_.bytes - values_start_;
    if (used + usual_streak_bytes < values_.size())
      prefetch_bytes(&values_[used], usual_streak_bytes);
  }

  // Each starts at record `first`, and may stop short of `end`. `layouts` are by those numbers.
  Streak streak_at(std::uint64_t first, std::uint64_t end, std::span<const Layout> layouts) const;
  void get_run(std::uint64_t first, std::uint64_t end, std::span<const Layout> layouts,
               RunColumns& run) const;

 private:
  static constexpr std::size_t usual_streak_bytes = 192;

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
  struct Piece {
    Ramp stamps;
    Ramp leads;
    Ramp seqs;
    Constants constants;
    std::uint64_t count = 0;
    std::uint64_t values_size = 0;
    Amount start;

    Instant stamp(std::uint64_t row) const {
      return Instant{Duration{static_cast<std::int64_t>(stamps[row])}};
    }
    auto rank(std::uint64_t row) const {
      return std::tuple(stamp(row), constants.logical, constants.session, seqs[row]);
    }
    Amount before(std::uint64_t row) const { return start + Amount{row, row * values_size}; }
    std::uint64_t end() const { return start.records + count; }
    Piece part(std::uint64_t first, std::uint64_t last) const;
    bool extend(const Piece& next);
  };

  void add_wobbly(const Streak& streak, std::uint32_t layout);
  void make_room(std::size_t size);
  void add_piece(const Piece& piece);
  void add_values(const std::uint8_t* values, std::size_t size);
  const Piece* piece_of(std::uint64_t record) const;
  Mark mark_in(const Piece* piece, std::uint64_t row) const;
  const std::uint8_t* values_at(Amount place) const {
    return values_.data() + (place.bytes - values_start_);
  }

  std::vector<Piece> pieces_;
  Bytes values_;  // With room to spare at the end.
  std::uint64_t values_start_ = 0;
  Amount added_;
  Amount taken_;
  SensorId sensor_;
  bool sorted_ = true;
};

// Takes in the next piece if that goes straight on. A single record lies on any line.
[[gnu::always_inline]] inline bool SensorQueue::Piece::extend(const Piece& next) {
  const auto goes_on = [&](Ramp& own, const Ramp& other) {
    if (count == 1) own.step = other.first - own.first;
    return own[count] == other.first && ((next.count == 1) | (other.step == own.step)) != 0;
  };
  if (constants != next.constants || !goes_on(stamps, next.stamps) || !goes_on(leads, next.leads) ||
      !goes_on(seqs, next.seqs)) {
    return false;
  }
  count += next.count;
  return true;
}

[[gnu::always_inline]] inline void SensorQueue::add_piece(const Piece& piece) {
  const Amount start = added_;
  added_ = added_ + Amount{piece.count, piece.count * piece.values_size};
  if (!pieces_.empty()) {
    Piece& last = pieces_.back();
    if (piece.stamp(0) <= last.stamp(last.count - 1) && piece.rank(0) < last.rank(last.count - 1)) {
      sorted_ = false;
    } else if (last.extend(piece)) {
      return;
    }
  }
  pieces_.push_back({piece.stamps, piece.leads, piece.seqs, piece.constants, piece.count,
                     piece.values_size, start});
}

// They are those of the pieces that are added next.
[[gnu::always_inline]] inline void SensorQueue::add_values(const std::uint8_t* values,
                                                           std::size_t size) {
  const std::size_t used = added_.bytes - values_start_;
  if (used + size + row_slack > values_.size()) make_room(used + size);
  copy_values(values_.data() + used, values, size);
}

[[gnu::always_inline]] inline void SensorQueue::add(const Streak& streak, std::uint32_t layout) {
  const auto& [stamp, stamp_step, stamp_wobble] = streak.stamps;
  const auto& [time, time_step, time_wobble] = streak.times;
  const auto& [seq, seq_step, seq_wobble] = streak.seqs;
  // The copy lets a straight one stay in registers.
  if (stamp_wobble != nullptr || time_wobble != nullptr || seq_wobble != nullptr)
    return add_wobbly(Streak(streak), layout);
  add_values(streak.values, streak.count * streak.values_size);
  add_piece({{stamp, stamp_step},
             {time - stamp, time_step - stamp_step},
             {seq, seq_step},
             {streak.session, streak.logical, streak.flags, layout},
             streak.count,
             streak.values_size});
}

}  // namespace freezeframe::storage
