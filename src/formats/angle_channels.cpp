#include "formats/angle_channels.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "formats/characters.h"
#include "formats/csv/angles.h"
#include "wire/direction.h"

namespace freezeframe::formats {
namespace {

// Follows one channel's values in order of time, for signs that they wrap in one unit.
class WrapSigns {
 public:
  explicit WrapSigns(AngleUnit unit) : turn_(full_turn(unit)) {}

  void add(double value) {
    if (!std::isfinite(value)) return;
    if (value < -turn_ * slack || value > turn_ * slack) {
      ++outside_;
      last_ = last_step_ = NAN;
      return;
    }
    ++inside_;
    has_fraction_ = has_fraction_ || value != std::trunc(value);
    const double step = value - std::exchange(last_, value);
    if (std::abs(step) > turn_ / 2 && std::abs(step) <= turn_ * slack) {
      // Round the circle, a wrap is a short step, or the same step as the one before it.
      const double around = step - std::copysign(turn_, step);
      has_wrap_ |= std::abs(around) <= turn_ / 6 || std::abs(around - last_step_) <= turn_ / 72;
    }
    last_step_ = step;
  }

  // A few values may be outside, as a recorder's -9999 for "missing" is.
  bool wraps() const { return has_wrap_ && outside_ <= inside_; }
  bool has_fraction() const { return has_fraction_; }

 private:
  static constexpr double slack = 1.01;  // For rounding, as in 6.29.

  double turn_;
  double last_ = NAN;
  double last_step_ = NAN;
  std::size_t inside_ = 0;
  std::size_t outside_ = 0;
  bool has_wrap_ = false;
  bool has_fraction_ = false;
};

struct Suspect {
  const Channel* channel = nullptr;
  std::size_t offset = 0;
  WrapSigns degrees{AngleUnit::degrees};
  WrapSigns radians{AngleUnit::radians};

  // Whole numbers from 0 to 6 are states, and no radians.
  bool wraps() const { return degrees.wraps() || (radians.wraps() && radians.has_fraction()); }
};

void follow_values(const Recording& recording, std::span<Suspect> suspects) {
  if (suspects.empty()) return;
  std::vector<std::uint32_t> rows(recording.size());
  std::iota(rows.begin(), rows.end(), 0);
  if (!std::ranges::is_sorted(recording.times))
    std::ranges::stable_sort(rows, {}, [&](std::uint32_t row) { return recording.times[row]; });
  for (const std::uint32_t row : rows) {
    const ByteSpan values = recording.values_of(row);
    for (Suspect& suspect : suspects) {
      const Scaling& scaling = suspect.channel->scaling;
      const double value =
          number_at(&values[suspect.offset], suspect.channel->field.type) * scaling.scale +
          scaling.offset;
      suspect.degrees.add(value);
      suspect.radians.add(value);
    }
  }
}

// Channels' names, each once, in the order of the file.
class NameList {
 public:
  void add(const std::string& name) {
    if (seen_.insert(name).second) quoted_.push_back(quote(name));
  }

  void note(std::string_view what, std::vector<std::string>& notes) const {
    if (!quoted_.empty()) notes.push_back(fmt::format("{}: {}", what, fmt::join(quoted_, ", ")));
  }

 private:
  std::set<std::string> seen_;
  std::vector<std::string> quoted_;
};

}  // namespace

void settle_angles(std::span<Recording> recordings, std::span<const AngleSetting> settings,
                   std::vector<std::string>& notes) {
  NameList angles;
  NameList headed;
  NameList wrapping;
  std::set<const AngleSetting*> used;
  for (Recording& recording : recordings) {
    if (recording.capture.is_captured) continue;
    const bool is_an_answer = !recording.stamps.empty();  // Its units are the store's own.
    std::vector<Suspect> suspects;
    for (std::size_t end = 0; Channel & channel : recording.sensor.channels) {
      const std::size_t offset = std::exchange(end, end + channel.field.size);
      if (!may_be_an_angle(channel)) continue;
      if (const AngleSetting* setting = setting_for(channel, settings)) {
        used.insert(setting);
        set_angle_unit(channel, setting->unit);
        std::erase_if(recording.as_counts,
                      [&](const Channel& counts) { return counts.name == channel.name; });
      } else if (channel.in_units().angle_unit() != AngleUnit::none) {
        if (!is_an_answer) angles.add(channel.name);
      } else if (!is_an_answer && unit_of_angle({channel.name, channel.unit})) {
        headed.add(channel.name);
      } else if (!is_a_common_unit(channel.unit) || channel.unit == "A") {  // That may be a phase.
        suspects.push_back({&channel, offset});
      }
    }
    follow_values(recording, suspects);
    for (const Suspect& suspect : suspects) {
      if (suspect.wraps()) wrapping.add(suspect.channel->name);
    }
  }
  angles.note("taken for angles, whose means go round the circle (--angle NAME=none if not)",
              notes);
  constexpr std::string_view remedy = "so their means are plain (--angle NAME=deg, rad or none)";
  headed.note(fmt::format("headed as angles, but in no known unit of angles, {}", remedy), notes);
  wrapping.note(fmt::format("wrap as angles do, but have no known unit of angles, {}", remedy),
                notes);
  for (const AngleSetting& setting : settings) {
    if (used.contains(&setting)) continue;
    notes.push_back(fmt::format("--angle {} is not applied, since it settles no column of numbers",
                                quote(setting.channel)));
  }
}

}  // namespace freezeframe::formats
