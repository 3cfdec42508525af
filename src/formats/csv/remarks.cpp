#include "formats/csv/remarks.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "base/fail.h"
#include "base/numbers.h"
#include "formats/c37/data.h"
#include "formats/characters.h"
#include "formats/csv/angles.h"
#include "formats/csv/header.h"
#include "formats/csv/printed.h"
#include "formats/csv/stat_word.h"

namespace freezeframe::formats {
namespace {

// Where the first channel of text with such a name is among a row's values.
std::optional<std::pair<std::size_t, Field>> find_text(const Recording& recording,
                                                       bool (*is_its_name)(std::string_view)) {
  std::size_t offset = 0;
  for (const Channel& channel : recording.sensor.channels) {
    if (channel.field.type == ChannelType::text && is_its_name(channel.name))
      return std::pair(offset, channel.field);
    offset += channel.field.size;
  }
  return std::nullopt;
}

// None unless the field is text.
Cells cells_of(const Recording& recording, std::size_t offset, Field field) {
  Cells cells;
  for (std::size_t row = 0; row < recording.size() && field.type == ChannelType::text; ++row) {
    const std::string_view cell = as_text(recording.values_of(row).subspan(offset, field.size));
    cells.push_back(cell.substr(0, cell.find('\0')));
  }
  return cells;
}

// NaN where a row has none. A table that was never text may have kept hexadecimal ones as text.
std::vector<double> stat_words_of(const Recording& recording, std::size_t offset, Field field) {
  std::vector<double> words;
  if (!is_bytes(field.type)) {
    for (std::size_t row = 0; row < recording.size(); ++row)
      words.push_back(number_at(&recording.values_of(row)[offset], field.type));
  } else {
    const Cells cells = cells_of(recording, offset, field);
    for (const bool in_bare_hex = is_in_bare_hex(cells); const std::string_view cell : cells) {
      const CellValue word = parse_stat(cell, {}, in_bare_hex);
      words.push_back(word.kind == CellValue::number ? word.value : NAN);
    }
  }
  return words;
}

bool is_no_stat_word(double word) {
  return !std::isnan(word) && (word < INT16_MIN || word > UINT16_MAX || word != std::trunc(word));
}

bool has_channel(const std::vector<Channel>& channels, std::string_view name) {
  return std::ranges::count(channels, name, &Channel::name) > 0;
}

// Another program's numbers under that heading may mean anything.
bool is_an_answer(const SensorSpec& table, const Namesakes& namesakes) {
  if (has_channel(table.channels, "stamp") || has_channel(table.channels, "time")) return true;
  const auto gave_it = [&](const Sensor& known) {
    const std::vector<Channel>& its = known.schema->channels;
    return !has_channel(its, "flags") && std::ranges::any_of(its, [&](const Channel& each) {
      return has_channel(table.channels, each.name);
    });
  };
  return namesakes && std::ranges::any_of(namesakes(table.name), gave_it);
}

// None unless every row has the store's flags, by name or as a number.
std::vector<std::uint32_t> flags_in(const Recording& recording, std::size_t offset, Field field) {
  std::vector<std::uint32_t> all;
  for (const std::string_view cell : cells_of(recording, offset, field)) {
    const Result<std::uint32_t> flags = parse_flags(cell);
    if (!flags) return {};
    all.push_back(*flags);
  }
  for (std::size_t row = 0; row < recording.size() && !is_bytes(field.type); ++row) {
    const double number = number_at(&recording.values_of(row)[offset], field.type);
    if (const bool fits = number >= 0 && number <= UINT32_MAX; !fits) return {};
    all.push_back(static_cast<std::uint32_t>(number));
  }
  return all;
}

bool names_units(std::string_view heading) {
  const std::string name = plain_name(heading);
  return name == "unit" || name == "units" || name == "uom" || name == "engunits";
}

}  // namespace

Result<> apply_unit_column(Recording& recording) {
  std::vector<Channel>& channels = recording.sensor.channels;
  const auto units = find_text(recording, names_units);
  const auto value = std::ranges::find(channels, "value",
                                       [](const Channel& each) { return plain_name(each.name); });
  if (!units || value == channels.end() || !value->unit.empty()) return {};
  for (std::size_t row = 0; row < recording.size(); ++row) {
    std::string_view unit =
        as_text(recording.values_of(row).subspan(units->first, units->second.size));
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

void apply_stat_column(Recording& recording, StatCounts& counts, const std::vector<bool>& known) {
  std::vector<Heading> headings;
  headings.reserve(recording.sensor.channels.size());
  for (const Channel& channel : recording.sensor.channels) headings.push_back({channel.name});
  std::vector<std::size_t> bad;
  bool has_unread = false;
  for (std::size_t end = 0; const Channel& channel : recording.sensor.channels) {
    const std::size_t offset = std::exchange(end, end + channel.field.size);
    const std::size_t place = &channel - recording.sensor.channels.data();
    const auto cells = [&] { return cells_of(recording, offset, channel.field); };
    if ((known.empty() || !known[place]) && !holds_stat_words(headings, place, cells)) continue;
    const std::vector<double> words = stat_words_of(recording, offset, channel.field);
    if (std::ranges::any_of(words, is_no_stat_word)) {
      has_unread = true;
      continue;
    }
    for (std::size_t row = 0; row < words.size(); ++row) {
      if (!std::isnan(words[row]) &&
          (static_cast<std::int32_t>(words[row]) & c37::stat::data_error) != 0)
        bad.push_back(row);
    }
  }
  std::ranges::sort(bad);
  bad.erase(std::unique(bad.begin(), bad.end()), bad.end());
  if (has_unread) ++counts.unread;
  if (!bad.empty()) recording.flags.resize(recording.size());
  for (const std::size_t row : bad) recording.flags[row] |= flag::bad_data;
  counts.bad += bad.size();
}

void apply_flags_column(Recording& recording, const Namesakes& namesakes, StatCounts& counts) {
  const auto is_bad = [](std::uint32_t flags) { return (flags & flag::bad_data) != 0; };
  for (std::size_t end = 0; const Channel& channel : recording.sensor.channels) {
    const std::size_t offset = std::exchange(end, end + channel.field.size);
    if (channel.name != "flags") continue;
    const std::vector<std::uint32_t> flags = flags_in(recording, offset, channel.field);
    if (std::ranges::none_of(flags, is_bad) ||
        (!is_bytes(channel.field.type) && !is_an_answer(recording.sensor, namesakes)))
      return;
    recording.flags.resize(recording.size());
    for (std::size_t row = 0; row < flags.size(); ++row)
      recording.flags[row] |= flags[row] & flag::bad_data;
    counts.flagged += std::ranges::count_if(flags, is_bad);
  }
}

void note_stat(const StatCounts& stat, std::vector<std::string>& notes) {
  if (stat.flagged > 0)
    notes.push_back(
        fmt::format("rows whose column 'flags' has bad_data, flagged so: {}", stat.flagged));
  if (stat.bad > 0)
    notes.push_back(
        fmt::format("rows whose STAT says not to use them, flagged bad_data: {}", stat.bad));
  if (stat.unread > 0)
    notes.push_back(fmt::format("sensors whose STAT is no word of 16 bits, and flags nothing: {}",
                                stat.unread));
}

Result<> apply_headings(std::span<Recording> recordings, const Namesakes& namesakes,
                        std::vector<std::string>& notes) {
  StatCounts stat;
  std::set<std::string> noted;
  for (Recording& recording : recordings) {
    if (!recording.stamps.empty()) continue;
    Cells names;
    for (const Channel& channel : recording.sensor.channels) names.push_back(channel.name);
    std::vector<Heading> headings = headings_of(names);
    for (auto next = headings.begin(); Channel & channel : recording.sensor.channels) {
      const Heading& heading = *next++;
      if (!channel.unit.empty()) continue;
      channel.unit = unit_of_angle(heading).value_or(heading.unit);
      if (!is_bytes(channel.field.type) && is_an_unknown_angle(heading) &&
          noted.insert(channel.name).second)
        notes.push_back("column " + quote(channel.name) + about_unknown_angle(heading));
    }
    TRY(apply_unit_column(recording));
    apply_stat_column(recording, stat);
    apply_flags_column(recording, namesakes, stat);
  }
  note_stat(stat, notes);
  return {};
}

}  // namespace freezeframe::formats
