#include "reader/units.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/fail.h"
#include "base/scaling.h"

namespace freezeframe::reads {
namespace {

// For the records of one schema.
struct Conversion {
  struct Step {
    Field field;
    std::optional<Scaler> scaler;
  };

  Conversion(const Schema& schema, Records& shown) {
    Layout fields;
    for (const Channel& channel : schema.channels) {
      fields.push_back(channel.is_scaled() ? field_of(ChannelType::float64) : channel.field);
      if (channel.is_scaled()) {
        steps.push_back({channel.field, Scaler(channel.scaling)});
      } else if (steps.empty() || steps.back().scaler) {
        steps.push_back({channel.field});
      } else {
        steps.back().field.size += channel.field.size;
      }
    }
    layout = shown.intern(fields);
    size = size_of(fields);
  }

  void apply(const std::uint8_t* from, std::uint8_t* to) const {
    for (const auto& [field, scaler] : steps) {
      if (scaler) {
        store(to, scaler->value_of(number_at(from, field.type)));
      } else {
        std::memcpy(to, from, field.size);
      }
      from += field.size;
      to += scaler ? sizeof(double) : field.size;
    }
  }

  std::vector<Step> steps;
  std::uint32_t layout = 0;
  std::size_t size = 0;
};

// It is not VECTORISED: a fused multiply and add would round otherwise than a picture's values do.
void scale_counts(Scaler scaler, ChannelType type, const std::uint8_t* counts,
                  std::span<double> values) {
  const auto scale = [&]<class Count>(Count) {
    for (std::size_t i = 0; i < values.size(); ++i)
      values[i] = scaler.value_of(load<Count>(counts + i * sizeof(Count)));
  };
  type == ChannelType::int16 ? scale(std::int16_t{}) : scale(std::int32_t{});
}

}  // namespace

bool has_counts(const Layout& layout) {
  return std::ranges::any_of(layout, is_counts, &Field::type);
}

bool has_counts(const Records& records) {
  return !records.empty() && std::ranges::any_of(records.layouts, [](const Layout& layout) {
    return has_counts(layout);
  });
}

Result<> RunInUnits::convert(DecodedRun& run, const Dataset& stored) {
  const Sensor* sensor = stored.find(run.columns.sensor);
  if (sensor == nullptr || sensor->schema->layout != *run.layout)
    return not_as_stored(run.columns.sensor);
  layout_ = *run.layout;
  values_.assign(run.values.begin(), run.values.end());
  scaled_.resize(std::max(scaled_.size(), layout_.size() * run.count));
  for (std::size_t place = 0; place < layout_.size(); ++place) {
    const Channel& channel = sensor->schema->channels[place];
    if (!channel.is_scaled()) continue;
    double* const to = &scaled_[place * run.count];
    scale_counts(Scaler(channel.scaling), channel.field.type, values_[place], {to, run.count});
    layout_[place] = field_of(ChannelType::float64);
    values_[place] = reinterpret_cast<const std::uint8_t*>(to);
  }
  run.layout = &layout_;
  run.values = values_;
  return {};
}

Result<Records> in_units(const Records& records, const Dataset& stored) {
  Records shown{records.sensor, records.session, records.seq,    records.stamp, records.logical,
                records.time,   records.flags,   records.layout, records.offset};
  shown.values.reserve(2 * records.values.size());
  boost::unordered_flat_map<std::pair<const Schema*, std::uint32_t>, Conversion> conversions;
  for (std::size_t row = 0; row < records.size(); ++row) {
    const Sensor* sensor = stored.find(records.sensor[row]);
    if (sensor == nullptr) return not_as_stored(records.sensor[row]);
    const Schema& schema = *sensor->schema;
    const auto [entry, fresh] =
        conversions.try_emplace({&schema, records.layout[row]}, schema, shown);
    if (fresh && schema.layout != *records[row].layout) return not_as_stored(sensor->id);
    shown.layout[row] = entry->second.layout;
    shown.offset[row] = shown.values.size();
    shown.values.resize(shown.values.size() + entry->second.size);
    entry->second.apply(records.values_of(row).data(), shown.values.data() + shown.offset[row]);
  }
  return shown;
}

}  // namespace freezeframe::reads
