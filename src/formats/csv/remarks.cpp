#include "formats/csv/remarks.h"

#include <algorithm>
#include <cmath>

#include "base/fail.h"
#include "formats/c37/data.h"
#include "formats/characters.h"
#include "formats/csv/header.h"
#include "formats/csv/stat_word.h"

namespace freezeframe::formats {
namespace {

// Where the first channel of that type and such a name is, among a row's values.
std::optional<std::pair<std::size_t, std::size_t>> find_channel(
    const Recording& recording, ChannelType type, bool (*is_its_name)(std::string_view)) {
  std::size_t offset = 0;
  for (const Channel& channel : recording.sensor.channels) {
    if (channel.field.type == type && is_its_name(channel.name))
      return std::pair(offset, channel.field.size);
    offset += channel.field.size;
  }
  return std::nullopt;
}

bool names_units(std::string_view heading) {
  const std::string name = plain_name(heading);
  return name == "unit" || name == "units" || name == "uom" || name == "engunits";
}

}  // namespace

Result<> apply_unit_column(Recording& recording) {
  std::vector<Channel>& channels = recording.sensor.channels;
  const auto units = find_channel(recording, ChannelType::text, names_units);
  const auto value = std::ranges::find(channels, "value",
                                       [](const Channel& each) { return plain_name(each.name); });
  if (!units || value == channels.end() || !value->unit.empty()) return {};
  for (std::size_t row = 0; row < recording.size(); ++row) {
    std::string_view unit = as_text(recording.values_of(row).subspan(units->first, units->second));
    unit = unit.substr(0, unit.find('\0'));
    if (value->unit.empty()) value->unit = unit;
    if (unit.empty() || unit == value->unit) continue;
    return fail(ErrorCode::invalid,
                "sensor {} has values in both {} and {}: give --sensor-column for each column that "
                "names it, and for that of the units",
                quote(recording.sensor.name), quote(value->unit), quote(unit));
  }
  return {};
}

void apply_stat_column(Recording& recording, StatCounts& counts) {
  const auto stat = find_channel(recording, ChannelType::float64, names_stat);
  if (!stat) return;
  std::vector<std::size_t> bad;
  for (std::size_t row = 0; row < recording.size(); ++row) {
    const auto word = load<double>(&recording.values_of(row)[stat->first]);
    if (std::isnan(word)) continue;
    if (word < INT16_MIN || word > UINT16_MAX || word != std::trunc(word))
      return void(++counts.unread);
    if ((static_cast<std::int32_t>(word) & c37::stat::data_error) != 0) bad.push_back(row);
  }
  if (!bad.empty()) recording.flags.resize(recording.size());
  for (const std::size_t row : bad) recording.flags[row] |= flag::bad_data;
  counts.bad += bad.size();
}

}  // namespace freezeframe::formats
