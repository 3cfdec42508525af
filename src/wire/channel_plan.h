// What a query wants of each sensor's channels. A node knows no names or units, so the reader works
// this out from the catalogue.
#pragma once

#include <cmath>
#include <optional>
#include <utility>

#include "base/numbers.h"
#include "wire/aggregate.h"
#include "wire/quality.h"

namespace freezeframe {

// Counts that stand for an angle.
struct ScaledAngle {
  AngleUnit unit = AngleUnit::degrees;
  Scaling scaling;
  bool operator==(const ScaledAngle&) const = default;
};

struct PickedChannel {
  std::uint32_t channel = 0;          // Its place in the layout.
  AngleUnit angle = AngleUnit::none;  // This and the rest are for a summary.
  Quality quality;
  std::optional<ScaledAngle> scaled_angle;
  bool operator==(const PickedChannel&) const = default;
};

// A condition on one channel. A boolean is true when it is above zero.
struct Threshold {
  enum class Comparison : std::uint8_t { below, at_most, above, at_least };

  std::uint32_t channel = 0;
  std::uint32_t offset = 0;  // Of the channel's value in a record's.
  ChannelType type = ChannelType::boolean;
  Comparison comparison = Comparison::above;
  double limit = 0;
  double limit_rest = 0;    // For an int64: what `limit` lost in being rounded.
  bool is_derived = false;  // It is then NaN wherever it is bad, whatever the record's flags.
  Quality quality;
  bool operator==(const Threshold&) const = default;

  bool is_met_by(double value) const { return holds(value, limit); }

  // Rounding keeps the order of an int64 and the limit, unless it makes them equal.
  bool needs_integer(double value) const {
    return type == ChannelType::int64 && value == limit && may_be_rounded(value);
  }
  bool is_met_by_integer(std::int64_t value) const {
    return holds(static_cast<double>(static_cast<long double>(value) - limit), limit_rest);
  }

  bool holds(double left, double right) const {
    switch (comparison) {
      case Comparison::below:
        return left < right;
      case Comparison::at_most:
        return left <= right;
      case Comparison::above:
        return left > right;
      case Comparison::at_least:
        break;
    }
    return left >= right;
  }
};

static_assert(std::numeric_limits<long double>::digits >= 64, "it holds any int64");

// A query follows at most this many thresholds, counted over its sensors: 32 MB of states.
constexpr std::size_t thresholds_max = 1 << 24;

// Applies from one sensor up to the first of the next run.
struct ChannelRun {
  SensorId first{};
  std::vector<PickedChannel> picks;  // The answer has only these, rising. With none it has all.
  // With any, a range may leave out each record after which they all stand as they stood before,
  // among the group's own. A group is asked with thresholds for all of a query's sensors, or none.
  std::vector<Threshold> thresholds;
};

// By sensor. An empty one asks for whole records.
using ChannelPlan = std::vector<ChannelRun>;

// One that asks for nothing if the plan has none for the sensor.
const ChannelRun& run_for(const ChannelPlan& plan, SensorId sensor);

// Only the runs that these sensors, which are sorted, need.
ChannelPlan plan_for(const ChannelPlan& plan, std::span<const SensorId> sensors);

// The places of the channels that `run` keeps of this layout.
std::vector<PickedChannel> picks_in(const ChannelRun& run, const Layout& layout);

bool has_thresholds(const ChannelPlan& plan);

Records with_picked_channels(const Records& records, const ChannelPlan& plan);

// Follows one sensor's thresholds through its records, in order. Bad data and NaN change nothing.
class ThresholdStates {
 public:
  // The thresholds must outlive this.
  explicit ThresholdStates(std::span<const Threshold> thresholds)
      : thresholds_(thresholds), met_(thresholds.size()) {}

  // Calls `changed(index, before, value)` for each threshold whose state the record changes, or is
  // the first to tell.
  template <class Changed>
  void take(const Records& records, std::size_t row, Changed changed) {
    const std::uint32_t flags = records.flags[row];
    const ByteSpan values = records.values_of(row);
    for (std::size_t index = 0; index < met_.size(); ++index) {
      const Threshold& threshold = thresholds_[index];
      const double value = value_in(values, threshold);
      if (std::isnan(value) || !(is_good(threshold.quality, flags, values) || threshold.is_derived))
        continue;
      const bool met =
          threshold.needs_integer(value)
              ? threshold.is_met_by_integer(load<std::int64_t>(values.data() + threshold.offset))
              : threshold.is_met_by(value);
      if (met_[index] != met) changed(index, std::exchange(met_[index], met), value);
    }
  }

  // Whether records with these totals, one for each channel, can change nothing. `omits_bad` says
  // that the totals leave out whole records with bad data.
  bool would_stand(std::span<const Aggregate> channels, bool omits_bad) const;

  // Takes each state that is not known here from `earlier`, which has the same thresholds.
  void fill_from(const ThresholdStates& earlier);

  void set_state(std::size_t index, std::optional<bool> met) { met_[index] = met; }
  std::optional<bool> state(std::size_t index) const { return met_[index]; }
  bool is_met(std::size_t index) const { return met_[index].value_or(false); }
  bool all_known() const;
  std::vector<Threshold> unknown() const;
  void forget();

 private:
  static double value_in(ByteSpan values, const Threshold& threshold) {
    const bool fits = std::size_t{threshold.offset} + number_size(threshold.type) <= values.size();
    return fits ? number_at(values.data() + threshold.offset, threshold.type) : NAN;
  }

  std::span<const Threshold> thresholds_;
  std::vector<std::optional<bool>> met_;
};

}  // namespace freezeframe
