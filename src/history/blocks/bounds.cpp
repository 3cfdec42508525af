#include "history/blocks/bounds.h"

#include "base/numbers.h"

namespace freezeframe::storage {
namespace {

// A comparison with NaN is false, so NaN changes nothing.
void widen(ChannelBounds& bounds, double min, double max) {
  bounds.min = min < bounds.min ? min : bounds.min;
  bounds.max = max > bounds.max ? max : bounds.max;
}

void add_floats(std::span<ChannelBounds> channels, const std::uint8_t* values) {
  for (ChannelBounds& channel : channels) {
    const double value = load<float>(std::exchange(values, values + sizeof(float)));
    widen(channel, value, value);
  }
}

void add_values(std::span<ChannelBounds> channels, const Layout& layout,
                const std::uint8_t* values) {
  for (std::size_t i = 0; i < layout.size(); values += layout[i++].size) {
    if (is_bytes(layout[i].type)) continue;
    const double value = number_at(values, layout[i].type);
    widen(channels[i], value, value);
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
  const std::size_t place = place_of(sensors, sensor, 0, &SensorBounds::sensor);
  return place < sensors.size() && sensors[place].sensor == sensor ? &sensors[place] : nullptr;
}

SensorBounds& BoundsBuilder::entry_of(SensorId sensor, std::uint32_t layout) {
  std::vector<SensorBounds>& all = bounds_.sensors;
  const std::size_t place = place_of(all, sensor, 0, &SensorBounds::sensor);
  if (place == all.size() || all[place].sensor != sensor) {
    const auto first = static_cast<std::uint32_t>(bounds_.channels.size());
    const auto channels = static_cast<std::uint32_t>(layouts_.layouts[layout].size());
    all.insert(all.begin() + static_cast<std::ptrdiff_t>(place),
               {sensor, layout, first, channels, Coverage()});
    bounds_.channels.resize(first + channels);
  }
  if (all[place].layout != layout) all[place].channels = 0;
  return all[place];
}

void BoundsBuilder::add(const Records& records) {
  std::vector<std::uint32_t> own_layouts;
  std::vector<std::uint8_t> all_floats;
  for (const Layout& layout : records.layouts) {
    own_layouts.push_back(layouts_.intern(layout));
    all_floats.push_back(
        std::ranges::count(layout, ChannelType::float32, &Field::type) == std::ssize(layout) ? 1
                                                                                             : 0);
  }
  SensorBounds* entry = nullptr;
  for (std::size_t row = 0; row < records.size(); ++row) {
    const SensorId sensor = records.sensor[row];
    const std::uint32_t layout = records.layout[row];
    // Rows come by sensor or by frame, so the entry is nearly always the last one or the next.
    if (entry != nullptr && entry->sensor != sensor && entry != &bounds_.sensors.back()) ++entry;
    if (entry == nullptr || entry->sensor != sensor || entry->layout != own_layouts[layout]) {
      entry = &entry_of(sensor, own_layouts[layout]);
    }
    cover(*entry->coverage, records.stamp[row]);
    const std::uint32_t flags = records.flags[row];
    if (entry->channels == 0 || ((flags & flag::bad_data) != 0 && !is_partly_bad(flags))) continue;
    const std::span channels(&bounds_.channels[entry->first_channel], entry->channels);
    const std::uint8_t* values = records.values.data() + records.offset[row];
    all_floats[layout] != 0 ? add_floats(channels, values)
                            : add_values(channels, records.layouts[layout], values);
  }
}

void BoundsBuilder::add(const SensorTotals& totals) {
  SensorBounds& entry = entry_of(totals.sensor, layouts_.intern(totals.layout));
  entry.omits_bad |= totals.bad > 0U;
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
