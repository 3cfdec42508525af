#include "wire/streak_ends.h"

#include "base/vectorised.h"

namespace freezeframe {

bool StreakEnds::widen() {
  if (size_ > 0) sensor_before_ = sensor(size_ - 1);
  first_ += size_;
  size_ = first_ < sheet_.size() ? sheet_.widen(first_, heads_) : 0;
  return size_ > 0;
}

void StreakEnds::find_extents() {
  const std::size_t size = size_;
  start_[0] = std::exchange(records_, heads_[head::end][size - 1]);
  for (std::size_t i = 1; i < size; ++i) start_[i] = heads_[head::end][i - 1];
  for (std::size_t i = 0; i < size; ++i) last_[i] = heads_[head::end][i] - start_[i] - 1;
}

// Each check is a sum of faults and no early exit, so that it needs no branch.
bool StreakEnds::extents_are_sound() const {
  const std::size_t size = size_;
  const std::uint64_t records = sheet_.records();
  std::uint64_t faults = sensor(0) < sensor_before_ ? 1 : 0;
  for (std::size_t i = 1; i < size; ++i) faults += sensor(i) < sensor(i - 1) ? 1 : 0;
  for (std::size_t i = 0; i < size; ++i)
    faults += (heads_[head::end][i] > records ? 1 : 0) | (last_[i] >= streak_records_max ? 1 : 0);
  return faults == 0;
}

void StreakEnds::cut() {
  for (std::size_t i = 0, size = size_; i < size; ++i) {
    const Streak streak =
        sheet_.streak_from(start_[i], [&](head::Column column) { return heads_[column][i]; });
    last_[i] = std::max(streak.count_through(through_), 1U) - 1;
  }
}

void StreakEnds::add_wobble(std::size_t line, Column* first, Column& last) const {
  const std::int8_t* const wobble = sheet_.wobbles_[line];
  if (wobble == nullptr) return;
  for (std::size_t i = 0, size = size_; i < size; ++i) {
    const auto has = static_cast<std::int64_t>(heads_[head::wobbles][i] >> line & 1);
    if (first != nullptr) (*first)[i] += has * wobble[start_[i]];
    last[i] += has * wobble[start_[i] + last_[i]];
  }
}

void StreakEnds::find_ends() {
  for (std::size_t i = 0, size = size_; i < size; ++i) {
    first_seq_[i] = heads_[head::seq][i];
    first_stamp_[i] = heads_[head::stamp][i];
    last_seq_[i] = first_seq_[i] + last_[i] * heads_[head::seq_step][i];
    last_stamp_[i] = first_stamp_[i] + last_[i] * heads_[head::stamp_step][i];
    last_time_[i] = last_stamp_[i] + heads_[head::lead][i] + last_[i] * heads_[head::lead_step][i];
  }
  add_wobble(0, &first_seq_, last_seq_);
  add_wobble(1, &first_stamp_, last_stamp_);
  add_wobble(2, nullptr, last_time_);
}

bool StreakEnds::lines_are_sound() {
  const std::uint64_t wobbly =
      (sheet_.wobbles_[0] != nullptr ? 1 : 0) | (sheet_.wobbles_[1] != nullptr ? 2 : 0);
  const auto fault = [](bool is_one) -> std::uint64_t { return is_one ? 1 : 0; };
  std::uint64_t faults = 0;
  std::int64_t least = least_.time_since_epoch().count();
  std::int64_t greatest = greatest_.time_since_epoch().count();
  for (std::size_t i = 0, size = size_; i < size; ++i) {
    const auto fails_to_rise = [&](head::Column column, std::uint64_t bit) {
      const std::uint64_t step = heads_[column][i];
      const bool wobbles = (heads_[head::wobbles][i] & wobbly & bit) != 0;
      return fault(step < (wobbles ? Line::wobbly_step_min : 1)) | fault(step > Line::step_max);
    };
    const auto first = static_cast<std::int64_t>(first_stamp_[i]);
    const auto last = static_cast<std::int64_t>(last_stamp_[i]);
    faults += fault(last_[i] > 0) &
              (fails_to_rise(head::seq_step, 1) | fails_to_rise(head::stamp_step, 2) |
               fault(last < first) | fault(!may_share_a_streak(first_seq_[i], last_seq_[i])));
    least = std::min(least, first);
    greatest = std::max(greatest, last);
  }
  least_ = Instant{Duration(least)};
  greatest_ = Instant{Duration(greatest)};
  return faults == 0;
}

VECTORISED bool StreakEnds::step(bool checks) {
  if (!widen()) return false;
  find_extents();
  if (checks && !extents_are_sound()) return false;
  if (!checks && through_ < sheet_.greatest()) cut();
  find_ends();
  return !checks || lines_are_sound();
}

bool StreakEnds::next() { return step(false); }
bool StreakEnds::next_checked() { return step(true); }

}  // namespace freezeframe
