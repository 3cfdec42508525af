// The first and last record of each streak of a sheet, which is all that a replica needs of a batch
// on its live path. They are worked out a column at a time, in vector registers.
#pragma once

#include "wire/sheet.h"

namespace freezeframe {

// A cursor over a sheet, which stands on up to 64 streaks at once. Its `i` counts from their first.
class StreakEnds {
 public:
  // Each streak is taken to end with its last record that is stamped at or before `through`.
  // NOLINTNEXTLINE(*-member-init): `next` sets the columns.
  explicit StreakEnds(const Sheet& sheet, Instant through = Instant::max())
      : sheet_(sheet), through_(through) {}

  // Moves on to the next streaks. False past the last.
  bool next();

  // The same for a sheet that may be malformed. It is false too if any of those streaks is.
  bool next_checked();
  bool has_passed_all() const { return first_ == sheet_.size() && records_ == sheet_.records(); }

  std::size_t size() const { return size_; }
  std::size_t number(std::size_t i) const { return first_ + i; }  // In the sheet.

  SensorId sensor(std::size_t i) const { return static_cast<SensorId>(heads_[head::sensor][i]); }
  std::uint64_t first_seq(std::size_t i) const { return first_seq_[i]; }
  Instant first_stamp(std::size_t i) const { return Instant{Duration(first_stamp_[i])}; }

  // Whatever `through` is.
  const Sheet::Heads& heads() const { return heads_; }
  [[gnu::always_inline]] Streak streak(std::size_t i) const {
    return sheet_.streak_from(start_[i], [&](head::Column column) { return heads_[column][i]; });
  }

  // These mean nothing for a streak that begins past `through`.
  std::uint64_t count(std::size_t i) const { return last_[i] + 1; }
  Instant last_stamp(std::size_t i) const { return Instant{Duration(last_stamp_[i])}; }
  const std::uint8_t* last_values(std::size_t i) const {
    return sheet_.values_ + (start_[i] + last_[i]) * sheet_.values_size_;
  }
  [[gnu::always_inline]] Record last(std::size_t i) const {
    const auto narrow = [&](head::Column column) {
      return static_cast<std::uint32_t>(heads_[column][i]);
    };
    return {{sensor(i), narrow(head::session), last_seq_[i]},
            {last_stamp(i), narrow(head::logical)},
            SensorTime{Duration(last_time_[i])},
            narrow(head::flags),
            &sheet_.layout_,
            {last_values(i), sheet_.values_size_}};
  }

  // Of all the streaks that have been checked.
  Instant least() const { return least_; }
  Instant greatest() const { return greatest_; }

 private:
  using Column = std::array<std::uint64_t, Sheet::heads_at_once>;

  bool step(bool checks);
  bool widen();
  void find_extents();
  bool extents_are_sound() const;
  void cut();
  void find_ends();
  void add_wobble(std::size_t line, Column* first, Column& last) const;
  bool lines_are_sound();

  const Sheet& sheet_;
  const Instant through_;
  std::size_t first_ = 0;
  std::size_t size_ = 0;
  std::uint64_t records_ = 0;  // Of these streaks and all before them.
  SensorId sensor_before_{};
  Instant least_ = Instant::max();
  Instant greatest_ = Instant::min();

  Sheet::Heads heads_;
  Column start_;  // How many records the sheet has before the streak.
  Column last_;   // The place in the streak of its last record.
  Column first_seq_;
  Column first_stamp_;
  Column last_seq_;
  Column last_stamp_;
  Column last_time_;
};

}  // namespace freezeframe
