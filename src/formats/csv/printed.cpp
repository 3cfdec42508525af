#include "formats/csv/printed.h"

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <cmath>
#include <map>

#include "base/bytes.h"
#include "base/fail.h"
#include "formats/characters.h"
#include "formats/csv/number.h"
#include "formats/iec61850/stream.h"
#include "text/cells.h"
#include "text/channel_columns.h"
#include "wire/quality.h"

namespace freezeframe::formats {
namespace {

// Less the apostrophe that keeps a spreadsheet from running it.
std::string unguarded(std::string text) {
  if (text.starts_with('\'') && needs_guard(text)) text.erase(0, 1);
  return text;
}

template <class Number>
bool store_number(std::string_view cell, std::uint8_t* to) {
  Number number{};
  const auto [end, error] = std::from_chars(cell.begin(), cell.end(), number);
  store(to, number);
  return error == std::errc() && end == cell.end();
}

// `to` is zeroed. False if the cell is no value of that field.
bool store_cell(std::string_view cell, Field field, NumberStyle style, std::uint8_t* to) {
  if (field.type != ChannelType::text) cell = trim(cell);
  if (field.type == ChannelType::int64) return store_number<std::int64_t>(cell, to);
  if (field.type == ChannelType::uint16) return store_number<std::uint16_t>(cell, to);
  if (field.type == ChannelType::int16) return store_number<std::int16_t>(cell, to);
  if (field.type == ChannelType::int32) return store_number<std::int32_t>(cell, to);
  if (field.type == ChannelType::text) {
    const std::string text = unguarded(text_of_cell(cell));
    std::copy_n(text.begin(), std::min<std::size_t>(text.size(), field.size), to);
    return text.size() <= field.size;
  }
  if (field.type == ChannelType::blob) {
    const bool fits =
        cell.starts_with("0x") && cell.size() == 2 + 2 * std::size_t{field.size} &&
        std::ranges::all_of(cell.substr(2), [](unsigned char c) { return std::isxdigit(c); });
    if (fits) boost::algorithm::unhex(cell.substr(2), to);
    return fits;
  }
  const CellValue value = parse_value(cell, style);
  if (field.type == ChannelType::boolean) {
    *to = value.value != 0 ? 1 : 0;
    return value.kind == CellValue::boolean;
  }
  if (value.kind == CellValue::boolean || cell.starts_with("0x")) return false;
  if (value.kind == CellValue::other) {  // A large float may be printed as a whole number.
    return field.type == ChannelType::float64 ? store_number<double>(cell, to)
                                              : store_number<float>(cell, to);
  }
  if (field.type == ChannelType::float64) {
    store(to, value.value);
    return true;
  }
  store(to, static_cast<float>(value.value));
  return is_float32(value.value);
}

// The first column of each of these names, as far as there are any.
std::vector<std::size_t> heads_in(const CsvHeader& header) {
  std::vector<std::size_t> heads;
  for (const std::string_view name : {"sensor", "stamp", "time", "flags"}) {
    const auto found =
        std::ranges::find_if(header.cells, [&](auto cell) { return boost::iequals(cell, name); });
    if (found != header.cells.end()) heads.push_back(found - header.cells.begin());
  }
  return heads;
}

bool is_spaced(std::string_view cell) { return trim(cell) != cell; }

// The program pads no cell, so a space is part of a name or of text. But an editor may have padded
// every cell since, or the end of every line.
RowReader::Spaces spaces_in(std::string_view text, const CsvHeader& header) {
  Cells names;
  Cells first;
  RowReader({header.title.end(), text.end()}, header.separator, RowReader::Spaces::kept)
      .next(names);
  RowReader(header.body, header.separator, RowReader::Spaces::kept).next(first);
  const auto is_padded = [&](std::size_t head) { return is_spaced(names[head]); };
  const bool padded = std::ranges::any_of(heads_in(header), is_padded) ||
                      (is_spaced(names.back()) && is_spaced(first.back()));
  return padded ? RowReader::Spaces::trimmed : RowReader::Spaces::kept;
}

// Whether the table has some of that sensor's words, and a channel whose own word it lacks.
bool lacks_a_word(const SensorSpec& table, const Schema& whole, bool is_known_to_be_whole) {
  const std::vector<Quality> qualities = qualities_of(whole);
  const auto has = [&](std::size_t place) {
    return std::ranges::count(table.channels, whole.channels[place].name, &Channel::name) > 0;
  };
  bool has_one = false;
  bool lacks_one = false;
  for (std::size_t place = 0; place < qualities.size(); ++place) {
    const Quality& quality = qualities[place];
    if (!quality || !has(place)) continue;
    has_one = has_one || quality->is_word;
    lacks_one = lacks_one || (quality->word ? !has(quality->word->channel)
                                            : !quality->is_word && !is_known_to_be_whole);
  }
  return has_one && lacks_one;
}

class PrintedTable {
 public:
  PrintedTable(std::string_view text, const CsvHeader& header, const FileOptions& options)
      : text_(text), header_(header), options_(options), spaces_(spaces_in(text, header)) {}

  Result<Contents> read() {
    TRY(plan());
    TRY(read_heads());
    Contents contents{.flags_used = {"--separator", "--decimal", "--time", "--skip"}};
    std::size_t inferred = 0;
    for (Rows& sensor : sensors_) {
      Recording& recording = sensor.recording;
      if (!read_as_namesake(sensor)) {
        TRY(read_values(sensor, infer(sensor)));
        ++inferred;
      }
      if (sensors_.size() > 1) recording.listed_as = recording.sensor.name;
      if (!options_.sensor.empty()) {
        recording.sensor.name =
            options_.sensor + (sensors_.size() == 1 ? "" : "/" + recording.sensor.name);
      }
      contents.recordings.push_back(std::move(recording));
    }
    if (inferred > 0) {
      contents.notes.push_back(fmt::format(
          "sensors that this cluster has none of, or several, whose numbers become float64: {}",
          inferred));
    }
    return contents;
  }

 private:
  struct Column {
    std::size_t index = 0;
    std::string name;
    std::string unit;  // If the heading gives it.
    std::optional<std::size_t> units;
  };

  struct Rows {
    Recording recording;
    std::vector<const char*> places;
    std::vector<bool> filled;  // By column of values, as are the units.
    std::vector<std::string> units;
  };

  using Sources = std::vector<std::pair<Channel, std::size_t>>;  // With the index of each.

  Result<> plan() {
    const std::vector<Heading>& headings = header_.headings;
    const auto skipped = TRY(header_.find_given(options_.skipped_columns));
    const auto times = TRY(header_.find_given(options_.time_columns));
    const auto heads = heads_in(header_);
    std::tie(sensor_, stamp_, time_, flags_) = std::tuple(heads[0], heads[1], heads[2], heads[3]);
    if (!times.empty()) stamp_ = times[0];
    // The program prints a decimal point, but a spreadsheet may have saved the file since.
    const bool has_commas = std::ranges::any_of(header_.sample, [](const Cells& row) {
      return std::ranges::any_of(row, [](std::string_view cell) {
        return parse_value(cell, {}).kind == CellValue::other &&
               parse_value(cell, {','}).kind == CellValue::number;
      });
    });
    style_.decimal_mark =
        options_.decimal_mark.value_or(has_commas && header_.separator != ',' ? ',' : '.');
    std::map<std::string, std::size_t> units;
    plan_long_table();
    const Cells& names = row_at(header_.title.end());
    for (std::size_t index = 0; index < headings.size(); ++index) {
      const std::string heading =
          is_spaced(names[index]) ? text_of_cell(names[index]) : headings[index].name;
      if (std::ranges::count(heads, index) > 0 || heading == "at" || heading == "state" ||
          heading == "reason" || index == channel_)
        continue;
      const std::string name = unguarded(heading);
      if (channel_ && boost::iequals(name, "unit")) {
        units["value"] = index;
      } else if (name.starts_with("units.")) {
        units[name.substr(6)] = index;
      } else if (std::ranges::count(skipped, index) == 0) {
        columns_.push_back({index, name});
      }
    }
    // A name that has several units is printed with each, as "V [kV]" and "V [V]".
    std::map<std::string, std::size_t> stems;
    const auto stem_of = [](const std::string& name) {
      return name.ends_with(']') ? name.substr(0, name.rfind(" [")) : name;
    };
    for (const Column& column : columns_)
      stems[stem_of(column.name)] += units.contains(column.name) ? 0 : 1;
    for (Column& column : columns_) {
      const std::string stem = stem_of(column.name);
      if (const auto found = units.find(column.name); found != units.end()) {
        column.units = found->second;
      } else if (stem != column.name && stems[stem] > 1) {
        column.unit = column.name.substr(stem.size() + 2, column.name.size() - stem.size() - 3);
        column.name = stem;
      }
      if (column.name.starts_with("values.")) column.name.erase(0, 7);
    }
    return {};
  }

  // Each of its rows has one channel's value, so each channel becomes a sensor.
  void plan_long_table() {
    const auto channels = header_.find_named({"channel"});
    if (channels.empty() || header_.find_named({"value", "valuetext", "valueint64"}).empty())
      return;
    const auto has_one_so_named = [](const Sensor& known) {
      return std::ranges::count(known.schema->channels, "channel", &Channel::name) > 0;
    };
    const Cells& first = row_at(header_.body.begin());
    if (options_.namesakes && sensor_ < first.size() &&
        std::ranges::any_of(options_.namesakes(name_in(first[sensor_])), has_one_so_named))
      return;
    channel_ = channels[0];
  }

  static std::string name_in(std::string_view cell) { return unguarded(text_of_cell(cell)); }

  tl::unexpected<Error> refuse(const char* place, std::string_view why) const {
    return fail(ErrorCode::invalid, "line {}: {}", line_at(text_, place), why);
  }

  const Cells& row_at(const char* place) {
    RowReader({place, text_.end()}, header_.separator, spaces_).next(row_);
    return row_;
  }

  // All of each row but its values.
  Result<> read_heads() {
    std::map<std::pair<std::string_view, std::string_view>, std::size_t> by_name;
    for (RowReader rows(header_.body, header_.separator, spaces_); !rows.done();) {
      const char* place = rows.position();
      if (!rows.next(row_)) return refuse(place, "a quote is not closed at the end of its cell");
      if (std::ranges::all_of(row_, &std::string_view::empty, trim) ||
          std::ranges::equal(row_, header_.cells, {}, trim))
        continue;
      if (row_.size() != header_.headings.size()) {
        return refuse(place, fmt::format("the row has {} cells, but the header has {}", row_.size(),
                                         header_.headings.size()));
      }
      const auto [found, added] =
          by_name.try_emplace({row_[sensor_], channel_ ? row_[*channel_] : ""}, sensors_.size());
      if (added) {
        sensors_.push_back({.recording = {{name_in(row_[sensor_]) +
                                           (channel_ ? "/" + name_in(row_[*channel_]) : "")}},
                            .filled = std::vector<bool>(columns_.size())});
        for (const Column& column : columns_) sensors_.back().units.push_back(unit_in_row(column));
      }
      Rows& sensor = sensors_[found->second];
      if (const Result<> head = add_head(sensor.recording); !head)
        return refuse(place, head.error().message);
      sensor.places.push_back(place);
      for (std::size_t i = 0; i < columns_.size(); ++i) {
        if (trim(row_[columns_[i].index]).empty()) continue;
        sensor.filled[i] = true;
        if (!columns_[i].units || unit_in_row(columns_[i]) == sensor.units[i]) continue;
        return refuse(place, fmt::format("channel {} is in {} here, and in {} above: import those "
                                         "rows from another file, with --sensor",
                                         quote(columns_[i].name), quote(unit_in_row(columns_[i])),
                                         quote(sensor.units[i])));
      }
    }
    return {};
  }

  Result<> add_head(Recording& recording) const {
    const Instant stamp = TRY(parse_instant(trim(row_[stamp_])));
    const std::string_view time = trim(row_[time_]);
    recording.stamps.push_back(stamp);
    recording.times.emplace_back(
        (time == row_[stamp_] ? stamp : TRY(parse_instant(time))).time_since_epoch());
    recording.flags.push_back(TRY(parse_flags(row_[flags_])));
    return {};
  }

  std::string unit_in_row(const Column& column) const {
    return column.units ? unguarded(text_of_cell(row_[*column.units])) : column.unit;
  }

  // Its channels that the table has, if those are all that the sensor's rows fill.
  std::optional<Sources> sources_in(const Rows& sensor, const Schema& schema) {
    Sources sources;
    std::size_t filled = 0;
    std::multimap<std::string_view, const Channel*> by_name;
    for (const Channel& channel : schema.channels) by_name.emplace(channel.name, &channel);
    std::vector<std::pair<const Channel*, std::size_t>> found;
    for (std::size_t i = 0; i < columns_.size(); ++i) {
      const auto match = by_name.find(columns_[i].name);
      if (match == by_name.end()) continue;
      const std::string& unit = sensor.units[i];
      if (!unit.empty() && unit != unit_label(match->second->in_units())) continue;
      if (!sensor.filled[i] && match->second->field.type != ChannelType::text) continue;
      found.emplace_back(match->second, columns_[i].index);
      filled += sensor.filled[i] ? 1 : 0;
    }
    if (std::cmp_not_equal(filled, std::ranges::count(sensor.filled, true))) return std::nullopt;
    std::ranges::sort(found);
    for (const auto& [channel, index] : found) sources.emplace_back(channel->in_units(), index);
    return sources;
  }

  bool read_as_namesake(Rows& sensor) {
    SensorSpec& spec = sensor.recording.sensor;
    const std::vector<Sensor> namesakes =
        options_.namesakes ? options_.namesakes(spec.name) : std::vector<Sensor>();
    for (const Sensor& known : namesakes) {
      const std::optional<Sources> sources = sources_in(sensor, *known.schema);
      if (!sources || !read_values(sensor, *sources)) continue;
      take_facts(spec, known);
      widen_bad_data(sensor.recording, namesakes);
      return true;
    }
    return false;
  }

  Sources infer(const Rows& sensor) {
    std::vector<std::uint8_t> kinds(columns_.size());
    std::vector<std::size_t> sizes(columns_.size());
    std::vector<std::size_t> spaced_sizes(columns_.size());
    std::vector<bool> blobs(columns_.size(), true);
    std::vector<bool> whole(columns_.size(), true);
    for (const char* place : sensor.places) {
      const Cells& row = row_at(place);
      for (std::size_t i = 0; i < columns_.size(); ++i) {
        const std::string_view cell = trim(row[columns_[i].index]);
        std::array<std::uint8_t, 8> ignored;
        CellValue::Kind kind = parse_value(cell, style_).kind;
        if (kind == CellValue::other && store_number<double>(cell, ignored.data()))
          kind = CellValue::number;
        kinds[i] |= kind;
        sizes[i] = std::max(sizes[i], cell.size());
        spaced_sizes[i] = std::max(spaced_sizes[i], row[columns_[i].index].size());
        blobs[i] = blobs[i] && cell.starts_with("0x");
        whole[i] = whole[i] && store_number<std::int64_t>(cell, ignored.data());
      }
    }
    Sources sources;
    for (std::size_t i = 0; i < columns_.size(); ++i) {
      if (!sensor.filled[i]) continue;
      Field field = field_of(ChannelType::float64);
      if (blobs[i]) {
        field = field_of(ChannelType::blob, sizes[i] / 2 - 1);
      } else if (kinds[i] == CellValue::boolean) {
        field = field_of(ChannelType::boolean);
      } else if ((kinds[i] & (CellValue::other | CellValue::boolean)) != 0 &&
                 (kinds[i] & CellValue::number) == 0) {
        field =
            field_of(ChannelType::text, std::bit_ceil(std::max<std::size_t>(spaced_sizes[i], 16)));
      } else if (whole[i] && (kinds[i] & CellValue::wide_integer) != 0) {
        field = field_of(ChannelType::int64);
      }
      sources.emplace_back(Channel{columns_[i].name, field, sensor.units[i]}, columns_[i].index);
    }
    return sources;
  }

  Result<> read_values(Rows& sensor, const Sources& sources) {
    Recording& recording = sensor.recording;
    recording.sensor.channels.clear();
    for (const auto& [channel, index] : sources) recording.sensor.channels.push_back(channel);
    if (recording.row_size() > values_size_max)
      return refuse(sensor.places[0], "the row is too long");
    recording.values.assign(recording.size() * recording.row_size(), 0);
    std::uint8_t* to = recording.values.data();
    for (const char* place : sensor.places) {
      const Cells& row = row_at(place);
      for (const auto& [channel, index] : sources) {
        if (!store_cell(row[index], channel.field, style_,
                        std::exchange(to, to + channel.field.size))) {
          return refuse(place, fmt::format("channel {} has {}, which is not a {}: correct it, or "
                                           "give --decimal or --skip {}",
                                           quote(channel.name), quote(row[index]),
                                           name_of(channel.field.type), index + 1));
        }
      }
    }
    return {};
  }

  std::string_view text_;
  const CsvHeader& header_;
  const FileOptions& options_;
  RowReader::Spaces spaces_;
  std::size_t sensor_ = 0;
  std::size_t stamp_ = 0;
  std::size_t time_ = 0;
  std::size_t flags_ = 0;
  std::optional<std::size_t> channel_;  // Only a long table has it.
  NumberStyle style_;
  std::vector<Column> columns_;
  std::vector<Rows> sensors_;
  Cells row_;
};

}  // namespace

void widen_bad_data(Recording& recording, std::span<const Sensor> namesakes) {
  const SensorSpec& table = recording.sensor;
  const auto shows_it = [&](const Sensor& each) { return lacks_a_word(table, *each.schema, true); };
  if (namesakes.empty() ? !lacks_a_word(table, {table.channels, layout_of(table.channels)}, false)
                        : std::ranges::none_of(namesakes, shows_it))
    return;
  for (std::uint32_t& flags : recording.flags) {
    if (is_partly_bad(flags)) flags &= ~iec61850::status::qualities;
  }
}

Result<std::uint32_t> parse_flags(std::string_view cell) {
  std::uint32_t flags = 0;
  for (std::string_view rest = trim(cell); !rest.empty();) {
    const std::string_view name = rest.substr(0, rest.find(' '));
    const std::optional<std::uint32_t> bits = flag_named(name);
    if (!bits) return fail(ErrorCode::invalid, "there is no flag {}", quote(name));
    flags |= *bits;
    rest = trim(rest.substr(name.size()));
  }
  return flags;
}

bool is_printed(const CsvHeader& header) {
  const std::vector<std::size_t> heads = heads_in(header);
  return heads.size() == 4 && header.mostly(heads[1], [](std::string_view cell) {
    return parse_instant(cell).has_value();
  }) && !header.mostly(heads[3], [](std::string_view cell) { return is_digit(cell[0]); });
}

Result<Contents> read_printed(std::string_view text, const CsvHeader& header,
                              const FileOptions& options) {
  return PrintedTable(text, header, options).read();
}

}  // namespace freezeframe::formats
