// What a query wants of each sensor's channels. A node knows no names or units, so the reader works
// this out from the catalogue.
#pragma once

#include <cmath>
#include <optional>
#include <utility>

#include "base/numbers.h"
#include "wire/aggregate.h"

namespace freezeframe {

struct PickedChannel {
  std::uint32_t channel = 0;          // Its place in the layout.
  AngleUnit angle = AngleUnit::none;  // For a summary.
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
  bool operator==(const Threshold&) const = default;

  bool is_met_by(double value) const {
    switch (comparison) {
      case Comparison::below:
        return value < limit;
      case Comparison::at_most:
        return value <= limit;
      case Comparison::above:
        return value > limit;
      case Comparison::at_least:
        break;
    }
    return value >= limit;
  }
};

// Applies from one sensor up to the first of the next run.
struct ChannelRun {
  SensorId first{};
  std::vector<PickedChannel> picks;  // The answer has only these, rising. With none it has all.
  // With any, a range may leave out each record after which they all stand as they stood before.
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
    if ((records.flags[row] & flag::bad_data) != 0) return;
    const ByteSpan values = records.values_of(row);
    for (std::size_t index = 0; index < met_.size(); ++index) {
      const Threshold& threshold = thresholds_[index];
      const double value = value_in(values, threshold);
      if (std::isnan(value) || met_[index] == threshold.is_met_by(value)) continue;
      changed(index, std::exchange(met_[index], threshold.is_met_by(value)), value);
    }
  }

  // Whether records with these totals, one for each channel, can change nothing.
  bool would_stand(std::span<const Aggregate> channels) const;

  // Takes each state that is not known here from `earlier`, which has the same thresholds.
  void fill_from(const ThresholdStates& earlier);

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
