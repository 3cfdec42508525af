// A sheet: a batch's streaks of one layout, in order of sensor, read where they lie.
// docs/formats.md has the bytes.
#pragma once

#include <array>
#include <utility>

#include "wire/narrow_column.h"
#include "wire/streak.h"

namespace freezeframe {

// The columns, which have an entry for each streak.
namespace head {
enum Column : std::uint8_t {
  sensor,
  end,  // How many records the sheet has, up to and with this streak.
  session,
  logical,
  flags,
  wobbles,  // A bit for each line that has one.
  seq,
  seq_step,
  stamp,
  stamp_step,
  lead,  // The time less the stamp.
  lead_step,
  columns
};
}  // namespace head

// Of seqs, stamps and times, in that order.
constexpr std::size_t streak_lines = 3;

// How a sheet has the wobble of a line, with a byte for each record.
enum class WobbleForm : std::uint8_t { none, own, as_the_last };

// Ends a sheet, so that no read of a column passes it.
constexpr std::size_t sheet_padding = 8;

class Sheet {
 public:
  // Safe on any bytes, which must outlive it. False if they are malformed. One of the two below
  // must follow, before any streak is read.
  bool get(codec::Reader& in);
  bool check_streaks();
  void trust_streaks(Instant least, Instant greatest) {
    std::tie(least_, greatest_) = std::pair(least, greatest);
  }

  const Layout& layout() const { return layout_; }
  std::size_t size() const { return streaks_; }
  std::size_t records() const { return records_; }

  // No stamp lies outside these.
  Instant least() const { return least_; }
  Instant greatest() const { return greatest_; }

  SensorId sensor(std::size_t i) const { return static_cast<SensorId>(columns_[head::sensor][i]); }

  // The first streak from `first` on whose sensor is not below this one.
  std::size_t lower_bound(SensorId sensor, std::size_t first = 0) const;

  // Inlined, so that a caller pays only for the fields that it uses.
  [[gnu::always_inline]] Streak operator[](std::size_t i) const {
    return streak_from(i == 0 ? 0 : columns_[head::end][i - 1],
                       [&](head::Column column) { return columns_[column][i]; });
  }

  // Calls `visit(streak, i)` for each in turn, at a fraction of the cost of the above.
  template <class Visit>
  void for_each(Visit visit) const {
    Heads heads;  // NOLINT(*-member-init)
    for (std::size_t first = 0, start = 0; first < streaks_; first += heads_at_once) {
      for (std::size_t i = 0, count = widen(first, heads); i < count; ++i) {
        visit(streak_from(std::exchange(start, heads[head::end][i]),
                          [&](head::Column column) { return heads[column][i]; }),
              first + i);
      }
    }
  }

  static constexpr std::size_t heads_at_once = 64;
  struct alignas(64) Heads : std::array<std::array<std::uint64_t, heads_at_once>, head::columns> {};

 private:
  friend class StreakEnds;

  // Sets the heads from `first` on, and returns how many. It must have set those before them.
  std::size_t widen(std::size_t first, Heads& heads) const;

  // Its records come after `start` others.
  template <class Entry>
  [[gnu::always_inline]] Streak streak_from(std::size_t start, Entry entry) const {
    const auto narrow = [&](head::Column column) {
      return static_cast<std::uint32_t>(entry(column));
    };
    const auto wobble = [&](std::size_t line) -> const std::int8_t* {
      const bool has = (narrow(head::wobbles) >> line & 1) != 0 && wobbles_[line] != nullptr;
      return has ? wobbles_[line] + start : nullptr;
    };
    const Line stamps{entry(head::stamp), entry(head::stamp_step), wobble(1)};
    return {static_cast<SensorId>(entry(head::sensor)),
            narrow(head::session),
            narrow(head::logical),
            narrow(head::flags),
            static_cast<std::uint32_t>(narrow(head::end) - start),
            {entry(head::seq), entry(head::seq_step), wobble(0)},
            stamps,
            {stamps.first + entry(head::lead), stamps.step + entry(head::lead_step), wobble(2)},
            &layout_,
            values_size_,
            values_ + start * values_size_};
  }

  bool get_wobbles(codec::Reader& in);

  Layout layout_;
  std::size_t values_size_ = 0;
  std::size_t records_ = 0;
  std::size_t streaks_ = 0;
  const std::uint8_t* values_ = nullptr;
  std::array<NarrowColumn, head::columns> columns_;
  std::array<const std::int8_t*, streak_lines> wobbles_{};
  Instant least_ = Instant::max();
  Instant greatest_ = Instant::min();
};

}  // namespace freezeframe
