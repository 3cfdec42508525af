#include "formats/csv/remarks.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/fail.h"
#include "base/numbers.h"
#include "formats/angle_channels.h"
#include "formats/c37/data.h"
#include "formats/characters.h"
#include "formats/csv/angles.h"
#include "formats/csv/header.h"
#include "formats/csv/pmu_columns.h"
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

// In a long table, a column "unit" gives that of the one value. Fails if a sensor's changes.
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

struct Counts {
  std::size_t bad = 0;
  std::size_t unread = 0;   // Sensors with a STAT that is no word of 16 bits, signed or not.
  std::size_t flagged = 0;  // Rows, by the store's own flags.
};

bool is_bad(std::uint32_t flags) { return (flags & flag::bad_data) != 0; }

std::vector<StatColumn> find_stat_columns(const Recording& recording,
                                          const std::vector<bool>& known, Counts& counts) {
  std::vector<Heading> headings;
  headings.reserve(recording.sensor.channels.size());
  for (const Channel& channel : recording.sensor.channels) headings.push_back({channel.name});
  std::vector<StatColumn> stats;
  bool has_unread = false;
  for (std::size_t end = 0; const Channel& channel : recording.sensor.channels) {
    const std::size_t offset = std::exchange(end, end + channel.field.size);
    const std::size_t place = &channel - recording.sensor.channels.data();
    const auto cells = [&] { return cells_of(recording, offset, channel.field); };
    if ((known.empty() || !known[place]) && !holds_stat_words(headings, place, cells)) continue;
    const std::vector<double> words = stat_words_of(recording, offset, channel.field);
    // It still shows that its PMU's columns are no other STAT's.
    StatColumn& stat = stats.emplace_back(StatColumn{place});
    if (std::ranges::any_of(words, is_no_stat_word)) {
      has_unread = true;
      continue;
    }
    for (std::size_t row = 0; row < words.size(); ++row) {
      if (!std::isnan(words[row]) &&
          (static_cast<std::int32_t>(words[row]) & c37::stat::data_error) != 0)
        stat.bad_rows.push_back(row);
    }
  }
  if (has_unread) ++counts.unread;
  return stats;
}

// An answer that another program has saved may no longer have the form in which it was given. Its
// column "flags" still says which rows are bad. Empty if none is.
std::vector<std::uint32_t> flags_of_an_answer(const Recording& recording,
                                              const Namesakes& namesakes) {
  for (std::size_t end = 0; const Channel& channel : recording.sensor.channels) {
    const std::size_t offset = std::exchange(end, end + channel.field.size);
    if (channel.name != "flags") continue;
    std::vector<std::uint32_t> flags = flags_in(recording, offset, channel.field);
    if (std::ranges::any_of(flags, is_bad) &&
        (is_bytes(channel.field.type) || is_an_answer(recording.sensor, namesakes)))
      return flags;
  }
  return {};
}

// Every sensor of a table has the same columns, so the first that was split speaks for all.
void note_split(std::span<const Recording> recordings, std::vector<std::string>& notes) {
  const auto is_split = [](const Recording& each) { return !each.split_from.empty(); };
  const auto first = std::ranges::find_if(recordings, is_split);
  if (first == recordings.end()) return;
  notes.emplace_back(
      "each PMU is a sensor of its own, so that its STAT marks only its own values "
      "(--stat-covers row keeps one sensor)");
  const auto rest = std::ranges::find(recordings, first->split_from,
                                      [](const Recording& each) { return each.sensor.name; });
  if (rest == recordings.end()) return;
  std::vector<std::string> names;
  for (const Channel& channel : rest->sensor.channels) names.push_back(quote(channel.name));
  notes.push_back(fmt::format("columns that no STAT covers, since they bear the name of none: {}",
                              fmt::join(names, ", ")));
}

void note_counts(const Counts& counts, std::vector<std::string>& notes) {
  if (counts.flagged > 0)
    notes.push_back(
        fmt::format("rows whose column 'flags' has bad_data, flagged so: {}", counts.flagged));
  if (counts.bad > 0)
    notes.push_back(
        fmt::format("rows whose STAT says not to use them, flagged bad_data: {}", counts.bad));
  if (counts.unread > 0)
    notes.push_back(fmt::format("sensors whose STAT is no word of 16 bits, and flags nothing: {}",
                                counts.unread));
}

}  // namespace

Result<> apply_remarks(std::vector<Recording>& recordings, const FileOptions& options,
                       std::vector<std::string>& notes, const std::vector<bool>& known) {
  Counts counts;
  std::vector<Recording> all;
  for (Recording& table : recordings) {
    if (!table.stamps.empty()) {
      all.push_back(std::move(table));
      continue;
    }
    TRY(apply_unit_column(table));
    const std::vector<StatColumn> stats = find_stat_columns(table, known, counts);
    const std::vector<std::uint32_t> flagged = flags_of_an_answer(table, options.namesakes);
    counts.flagged += std::ranges::count_if(flagged, is_bad);
    for (Recording& part : TRY(flag_by_pmu(std::move(table), stats, options.stat_covers))) {
      if (!stats.empty()) counts.bad += std::ranges::count_if(part.flags, is_bad);
      if (!flagged.empty()) part.flags.resize(part.size());
      for (std::size_t row = 0; row < flagged.size(); ++row)
        part.flags[row] |= flagged[row] & flag::bad_data;
      all.push_back(std::move(part));
    }
  }
  recordings = std::move(all);
  note_split(recordings, notes);
  note_counts(counts, notes);
  return {};
}

Result<> apply_headings(std::vector<Recording>& recordings, const FileOptions& options,
                        std::vector<std::string>& notes) {
  for (Recording& recording : recordings) {
    if (!recording.stamps.empty()) continue;
    Cells names;
    for (const Channel& channel : recording.sensor.channels) names.push_back(channel.name);
    std::vector<Heading> headings = headings_of(names);
    for (auto next = headings.begin(); Channel & channel : recording.sensor.channels) {
      const Heading& heading = *next++;
      if (channel.unit.empty()) channel.unit = unit_of_angle(heading).value_or(heading.unit);
    }
  }
  TRY(apply_remarks(recordings, options, notes));
  settle_angles(recordings, options.angles, notes);
  return {};
}

}  // namespace freezeframe::formats
