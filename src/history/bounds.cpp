#include "history/bounds.h"

#include "base/numbers.h"

namespace freezeframe::storage {
namespace {

// A comparison with NaN is false, so NaN changes nothing.
void widen(ChannelBounds& bounds, double min, double max) {
  bounds.min = min < bounds.min ? min : bounds.min;
  bounds.max = max > bounds.max ? max : bounds.max;
}

void widen(ChannelBounds* channel, const Layout& layout, const std::uint8_t* values) {
  for (const Field& field : layout) {
    if (field.type == ChannelType::float32) {  // Nearly all are.
      const double value = load<float>(values);
      widen(*channel, value, value);
    } else if (!is_bytes(field.type)) {
      const double value = number_at(values, field.type);
      widen(*channel, value, value);
    }
    values += field.size;
    ++channel;
  }
}

void cover(Coverage& coverage, Instant stamp) {
  if (stamp < coverage.stamps.least && coverage.stamps.least <= coverage.stamps.greatest) {
    coverage.longest_step = std::max(coverage.longest_step, coverage.stamps.least - stamp);
  }
  coverage.extend({{stamp, stamp}});
}

}  // namespace

const SensorBounds* Bounds::find(SensorId sensor) const {
  const auto found = std::ranges::lower_bound(sensors, sensor, {}, &SensorBounds::sensor);
  return found != sensors.end() && found->sensor == sensor ? &*found : nullptr;
}

// Rows come by frame or by sensor, so the entry is nearly always the next one or the last.
inline SensorBounds& BoundsBuilder::entry_of(SensorId sensor, std::uint32_t layout) {
  std::vector<SensorBounds>& all = bounds_.sensors;
  const auto is_at = [&](std::size_t place) {
    return place < all.size() && all[place].sensor == sensor;
  };
  if (is_at(last_place_ + 1)) {
    ++last_place_;
  } else if (!is_at(last_place_)) {
    const auto place =
        std::ranges::lower_bound(all, sensor, {}, &SensorBounds::sensor) - all.begin();
    last_place_ = place;
    if (!is_at(last_place_)) {
      const auto first = static_cast<std::uint32_t>(bounds_.channels.size());
      const auto channels = static_cast<std::uint32_t>(layouts_.layouts[layout].size());
      all.insert(all.begin() + place, {sensor, first, channels, Coverage()});
      layout_of_.insert(layout_of_.begin() + place, layout);
      bounds_.channels.resize(first + channels);
    }
  }
  if (layout_of_[last_place_] != layout) all[last_place_].channels = 0;
  return all[last_place_];
}

void BoundsBuilder::add(const Records& records) {
  std::vector<std::uint32_t> own_layouts;
  own_layouts.reserve(records.layouts.size());
  for (const Layout& layout : records.layouts) own_layouts.push_back(layouts_.intern(layout));
  for (std::size_t row = 0; row < records.size(); ++row) {
    SensorBounds& entry = entry_of(records.sensor[row], own_layouts[records.layout[row]]);
    if (entry.coverage) cover(*entry.coverage, records.stamp[row]);
    if (entry.channels == 0 || (records.flags[row] & flag::bad_data) != 0) continue;
    widen(&bounds_.channels[entry.first_channel], records.layouts[records.layout[row]],
          records.values.data() + records.offset[row]);
  }
}

void BoundsBuilder::add(const SensorTotals& totals) {
  SensorBounds& entry = entry_of(totals.sensor, layouts_.intern(totals.layout));
  if (!totals.coverage) entry.coverage.reset();
  if (entry.coverage) entry.coverage->extend(*totals.coverage);
  for (std::size_t i = 0; i < entry.channels; ++i) {
    widen(bounds_.channels[entry.first_channel + i], totals.channels[i].min,
          totals.channels[i].max);
  }
}

Result<Bounds> read_bounds(Tree& tree, const FileRef& file) {
  BoundsBuilder builder;
  TRY(tree.open(file, [&](TreeFile& opened) -> Result<> {
    if (file.level > 0) {
      const std::vector<SensorTotals> all = TRY(read_totals(opened, {}));
      for (const SensorTotals& totals : all) builder.add(totals);
      return {};
    }
    TRY(Block(opened).scan(file.from, file.to, {}, [&](const Records& records) {
      builder.add(records);
      return true;
    }));
    return {};
  }));
  return builder.finish();
}

}  // namespace freezeframe::storage
