// The bounds of a part of the history: for each sensor, when its records lie, how far apart at
// most, and each channel's least and greatest value. Events and gaps skip a part by them.
//
// An index has as much for its children. These are for what no index covers yet: the roots, and the
// sections of the log. They are kept only in memory.
#pragma once

#include "history/blocks/index.h"

namespace freezeframe::storage {

// Of the numbers that may be good. With none, `min` is above `max`.
struct ChannelBounds {
  double min = std::numeric_limits<double>::infinity();
  double max = -std::numeric_limits<double>::infinity();
};

struct SensorBounds {
  SensorId sensor{};
  std::uint32_t layout = 0;  // Its first, by the builder's own count.
  std::uint32_t first_channel = 0;
  std::uint32_t channels = 0;        // None if it has two layouts here.
  std::optional<Coverage> coverage;  // An early index does not tell.
  bool omits_bad =
      false;  // Records that may be only partly bad are left out of the channels' bounds.
};

struct Bounds {
  std::vector<SensorBounds> sensors;  // By id. Only those that have a record.
  std::vector<ChannelBounds> channels;

  // Null if it has no record.
  const SensorBounds* find(SensorId sensor) const;

  std::span<const ChannelBounds> channels_of(const SensorBounds& own) const {
    return std::span(channels).subspan(own.first_channel, own.channels);
  }
  std::size_t bytes() const {
    return sensors.size() * sizeof(SensorBounds) + channels.size() * sizeof(ChannelBounds);
  }
};

// It takes either records or totals.
class BoundsBuilder {
 public:
  // In any order; but a sensor's longest step is exact only if its records come in order of time.
  void add(const Records& records);
  void add(const SensorTotals& totals);

  Bounds finish() { return std::move(bounds_); }

 private:
  SensorBounds& entry_of(SensorId sensor, std::uint32_t layout);

  Bounds bounds_;
  Records layouts_;  // Only its layouts.
};

// Blocks: it reads the whole of a block, or an index's totals.
Result<Bounds> read_bounds(Tree& tree, const FileRef& file);

}  // namespace freezeframe::storage
