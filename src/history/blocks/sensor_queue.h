// One sensor's records on their way into a block: their values end to end, and all else as a few
// straight pieces. A steady sensor has one piece, however many batches its records came in. Once
// stamps wobble or come out of order, there would be a piece for each record, so they are listed.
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
    if (!listed_.empty())
      prefetch_bytes(
          &listed_.back(),
          std::min(usual_streak_bytes, (listed_.capacity() + 1 - listed_.size()) * sizeof(Times)));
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
    Piece part(std::uint64_t first, std::uint64_t last) const;
    bool extend(const Piece& next);
  };

  void add_listed(const Streak& streak, std::uint32_t layout);
  void move_last_into_place();
  const Times* listed_at(std::uint64_t record) const {
    return listed_.data() + (record - pieces_.front().start.records);
  }
  Times times_in(const Piece& piece, std::uint64_t row) const {
    return listed_.empty() ? piece.times(row) : *listed_at(piece.start.records + row);
  }
  void make_room(std::size_t size);
  void add_values(const std::uint8_t* values, std::size_t size);
  const Piece* piece_of(std::uint64_t record) const;
  Mark mark_in(const Piece* piece, std::uint64_t row) const;
  const std::uint8_t* values_at(Amount place) const {
    return values_.data() + (place.bytes - values_start_);
  }

  std::vector<Piece> pieces_;
  std::vector<Times> listed_;  // Of all the pieces' records, or of none.
  Bytes values_;               // With room to spare at the end.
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
  const Piece piece{{stamp, stamp_step},
                    {time - stamp, time_step - stamp_step},
                    {seq, seq_step},
                    {streak.session, streak.logical, streak.flags, layout},
                    streak.count,
                    streak.values_size,
                    added_};
  Piece* const last = pieces_.empty() ? nullptr : &pieces_.back();
  // The copies let the usual streak stay in registers.
  if (stamp_wobble != nullptr || time_wobble != nullptr || seq_wobble != nullptr ||
      !listed_.empty() ||
      (last != nullptr && piece.stamp(0) <= last->stamp(last->count - 1) &&
       piece.rank(0) < last->rank(last->count - 1))) {
    return add_listed(Streak(streak), layout);
  }
  add_values(streak.values, streak.count * streak.values_size);
  added_ = piece.before(piece.count);
  if (last == nullptr || !last->extend(piece)) pieces_.push_back(Piece(piece));
}

}  // namespace freezeframe::storage
