#include "formats/csv/csv.h"

#include <sys/mman.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <numeric>

#include "base/bytes.h"
#include "base/fail.h"
#include "formats/characters.h"
#include "formats/csv/angles.h"
#include "formats/csv/midnights.h"
#include "formats/csv/piece.h"
#include "formats/csv/printed.h"
#include "formats/csv/remarks.h"
#include "formats/last_line.h"
#include "formats/mixed_sources.h"
#include "formats/parallel.h"

namespace freezeframe::formats {
namespace {

constexpr std::size_t piece_size = 4 << 20;

// Each piece is cut at a line end, on the guess that this is not inside quotes. Where the piece
// before it ends elsewhere the guess was wrong, and it is parsed again.
Result<std::vector<CsvPiece>> parse_body(std::string_view text, const CsvHeader& header,
                                         const CsvColumns& columns, const TimeReader& times) {
  std::vector<const char*> cuts{header.body.begin()};
  for (std::string_view rest = header.body; !rest.empty(); cuts.push_back(rest.begin())) {
    rest.remove_prefix(std::min(rest.find('\n', piece_size), rest.size() - 1) + 1);
  }
  std::vector<CsvPiece> pieces(cuts.size() - 1);
  for_each_in_parallel(pieces.size(), [&](std::size_t i) {
    pieces[i] = parse_piece(header, columns, times, cuts[i], cuts[i + 1]);
  });
  for (std::size_t i = 0; i < pieces.size(); ++i) {
    if (i > 0 && pieces[i].start != pieces[i - 1].end) {
      pieces[i] = parse_piece(header, columns, times, pieces[i - 1].end, cuts[i + 1]);
    }
    if (const auto& error = pieces[i].error) {
      return fail(error->code, "line {}: {}", line_at(text, pieces[i].end), error->message);
    }
  }
  return pieces;
}

Result<std::vector<Channel>> choose_channels(std::string_view text, const CsvHeader& header,
                                             const CsvColumns& columns,
                                             const std::vector<CsvPiece>& pieces) {
  std::vector<Channel> channels;
  for (const auto [column, words] : columns.values) {
    CsvPiece::Column whole;
    for (const CsvPiece& piece : pieces) {
      const CsvPiece::Column& part = piece.columns[channels.size()];
      whole.kinds |= part.kinds;
      whole.word_size = std::max(whole.word_size, part.word_size);
      if (whole.not_whole == nullptr) whole.not_whole = part.not_whole;
    }
    ChannelType type = words ? ChannelType::text : ChannelType::float64;
    if (whole.kinds == CellValue::boolean) type = ChannelType::boolean;
    if ((whole.kinds & CellValue::wide_integer) != 0) type = ChannelType::int64;
    if (type == ChannelType::int64 && whole.not_whole != nullptr) {
      return fail(ErrorCode::invalid,
                  "line {0}: {1} has no whole number here, but others in it are too long for a "
                  "float64: give --text {2} or --skip {2}",
                  line_at(text, whole.not_whole), describe_column(header, column), column + 1);
    }
    // Room to spare, so that a later file of the same sensor is likely to fit.
    const std::size_t room = std::bit_ceil(std::max<std::size_t>(whole.word_size, 16));
    const auto& [name, unit] = header.headings[column];
    channels.push_back({name.empty() ? fmt::format("column {}", column + 1) : name,
                        field_of(type, room),
                        unit_of_angle(header.headings[column]).value_or(unit)});
  }
  make_names_distinct(channels);
  return channels;
}

// Writes a piece's rows in their final layout, into zeroed memory.
void pack(const CsvPiece& piece, const Layout& layout, std::uint8_t* to) {
  auto wide = piece.wide_integers.begin();
  for (std::size_t i = 0; i < piece.values.size();) {
    for (const Field field : layout) {
      const double value = piece.values[i];
      if (field.type == ChannelType::float64) {
        store(to, value);
      } else if (field.type == ChannelType::boolean) {
        *to = value != 0 ? 1 : 0;
      } else if (field.type == ChannelType::int64) {
        const bool is_wide = wide != piece.wide_integers.end() && wide->first == i;
        store(to, is_wide ? wide++->second : static_cast<std::int64_t>(value));
      } else {
        std::ranges::copy(piece.words.all()[static_cast<std::size_t>(value)], to);
      }
      to += field.size;
      ++i;
    }
  }
}

// Faults on small pages would take a third of the time that a large file does.
template <class T>
void prefer_huge_pages(std::vector<T>& items) {
  constexpr std::size_t huge_page_size = 2 << 20;
  void* start = items.data();
  std::size_t size = items.capacity() * sizeof(T);
  if (std::align(huge_page_size, huge_page_size, start, size) != nullptr)
    madvise(start, size, MADV_HUGEPAGE);
}

Recording join(std::vector<CsvPiece>& pieces, SensorSpec sensor) {
  Recording all{.sensor = std::move(sensor)};
  std::vector<std::size_t> starts{0};
  for (const CsvPiece& piece : pieces) starts.push_back(starts.back() + piece.times.size());
  const Layout layout = layout_of(all.sensor.channels);
  all.times.reserve(starts.back());
  all.values.reserve(starts.back() * size_of(layout));
  prefer_huge_pages(all.times);
  prefer_huge_pages(all.values);
  for (CsvPiece& piece : pieces) {
    for (const std::size_t row : piece.leap_rows) {
      all.flags.resize(starts.back());
      all.flags[all.size() + row] = flag::leap_second;
    }
    const std::size_t offset = all.values.size();
    all.times.insert(all.times.end(), piece.times.begin(), piece.times.end());
    all.values.resize(all.size() * size_of(layout));
    pack(piece, layout, all.values.data() + offset);
    piece.values = std::vector<double>();
  }
  return all;
}

struct SensorRows {
  std::string name;
  std::vector<std::uint32_t> rows;
};

std::vector<SensorRows> rows_by_sensor(const std::vector<CsvPiece>& pieces,
                                       std::size_t names_per_row, const std::string& prefix) {
  std::vector<SensorRows> sensors;
  std::unordered_map<std::string, std::size_t> by_name;
  std::uint32_t row = 0;
  std::string name;
  for (const CsvPiece& piece : pieces) {
    for (auto word = piece.names.begin(); word != piece.names.end(); ++row) {
      name = prefix;
      for (std::size_t i = 0; i < names_per_row; ++i) {
        name.append(name.empty() ? "" : "/").append(piece.words.all()[*word++]);
      }
      const auto [found, added] = by_name.try_emplace(name, sensors.size());
      if (added) sensors.push_back({name});
      sensors[found->second].rows.push_back(row);
    }
  }
  return sensors;
}

std::vector<Fraction> fractions_in(const std::vector<CsvPiece>& pieces) {
  std::vector<Fraction> all;
  for (const CsvPiece& piece : pieces)
    all.insert(all.end(), piece.fractions.begin(), piece.fractions.end());
  return all;
}

tl::unexpected<Error> fail_for_change_of_clocks() {
  return fail(ErrorCode::invalid,
              "its times have no dates, and reach both midnight and the hour in which the clocks "
              "change: add a column of dates, or give the file's offset with --tz");
}

// Gives whether any row is past midnight.
Result<bool> move_to_their_days(std::span<SensorTime> times, RowsOfSensors sensors,
                                const Zone& wall) {
  const std::vector<int> days = TRY(count_midnights(times, sensors));
  for (std::size_t row = 0; row < times.size(); ++row) {
    if (days[row] == 0) continue;
    const Zone::CivilInfo read =
        wall.At(absl::FromUnixNanos(times[row].time_since_epoch().count()));
    const Zone::TimeInfo meant = wall.At(read.cs + std::int64_t{days[row]} * 86'400);
    if (meant.kind != Zone::TimeInfo::UNIQUE) return fail_for_change_of_clocks();
    times[row] = SensorTime(Duration(absl::ToUnixNanos(meant.pre + read.subsecond)));
  }
  return std::ranges::max(days) > 0;
}

Result<> settle_times(std::string_view text, const std::vector<CsvPiece>& pieces,
                      RowsOfSensors rows, const std::optional<Zone>& wall, Recording& all,
                      std::vector<std::string>& notes) {
  std::vector<RepeatedTime> repeated;
  bool dateless = false;
  std::size_t first = 0;
  for (const CsvPiece& piece : pieces) {
    for (const RepeatedTime& time : piece.repeated_times) repeated.emplace_back(time).row += first;
    first += piece.times.size();
    dateless |= piece.needs.start;
  }
  if (repeated.empty() && !dateless) return {};
  if (const RepeatedTime* doubt = settle_repeated_times(all.times, rows, repeated)) {
    return fail(ErrorCode::invalid,
                "line {}: this local time occurs twice, as the clocks go back, and the order of "
                "the rows does not show which is meant: add the offset to that hour's times, or "
                "give it with --tz if it holds for the whole file",
                line_at(text, doubt->place));
  }
  const bool passed_midnight =
      dateless && TRY(move_to_their_days(all.times, rows, wall.value_or(absl::UTCTimeZone())));
  if (passed_midnight && !repeated.empty()) return fail_for_change_of_clocks();
  if (!repeated.empty())
    notes.push_back(
        fmt::format("rows in the hour that repeats, placed by their order: {}", repeated.size()));
  if (dateless && !wall)
    notes.emplace_back("its times count from --start, which is no midnight in their zone");
  if (passed_midnight)
    notes.emplace_back("its times of day pass midnight, and go on into the next day");
  return {};
}

std::vector<std::string_view> flags_used(const CsvHeader& header, const CsvColumns& columns,
                                         const TimeReader& times, TimeReader::Needs needs,
                                         const FileOptions& options) {
  std::vector<std::string_view> flags{"--separator", "--decimal", "--time",       "--sensor-column",
                                      "--text",      "--skip",    "--stat-covers"};
  if (times.reads_fractions()) flags.emplace_back("--fraction-digits");
  const bool has_clock = columns.time.size() > 1 && header.mostly(columns.time[1], [](auto cell) {
    return cell.find(':') != cell.npos;
  });
  const bool from_start = options.start && (times.reads_numbers() || needs.start);
  if (from_start) flags.insert(flags.end(), {"--tz", "--start"});
  if (needs.date_order) flags.emplace_back("--date-order");
  if (times.reads_numbers() || (has_clock && options.time_unit == TimeUnit::serial))
    flags.emplace_back("--time-unit");
  if (columns.time.size() > 1 && !has_clock) flags.emplace_back("--time-base");
  return flags;
}

std::vector<std::string> notes_on(std::string_view text, const CsvHeader& header,
                                  const CsvColumns& columns) {
  std::vector<std::string> notes;
  if (header.cells.empty()) notes.emplace_back("it has no header, so its columns are numbered");
  if (header.title_rows > 0) {
    notes.push_back(fmt::format("{} {} above the header left out", header.title_rows,
                                header.title_rows == 1 ? "line" : "lines"));
  }
  for (const char* row : header.unused_rows)
    notes.push_back(
        fmt::format("line {} is neither units nor data, and is left out", line_at(text, row)));
  for (const auto [column, words] : columns.values) {
    if (columns.stats[column] == CsvColumns::Stat::bare_hex)
      notes.push_back(describe_column(header, column) + " is read as hexadecimal");
    if (words)
      notes.push_back(describe_column(header, column) + " holds words, and is kept as text");
  }
  return notes;
}

// The time of day may be in a column that nothing marks as one, such as "0815" or "hour ending".
Result<> check_dates_suffice(const CsvHeader& header, const CsvColumns& columns,
                             const Recording& recording) {
  if (!columns.dates_alone) return {};
  std::vector<SensorTime> days = recording.times;
  std::ranges::sort(days);
  if (std::ranges::adjacent_find(days) == days.end()) return {};
  return fail(ErrorCode::invalid,
              "{} has only dates, and several rows share one: add their times of day, as in "
              "08:15:00, or give --time {} to put them all at midnight",
              describe_column(header, columns.time[0]), columns.time[0] + 1);
}

Result<> check_has_one_point(const CsvHeader& header, const CsvColumns& columns,
                             const Recording& recording, const FileOptions& options) {
  const Channel* channel = find_point_channel(recording, !options.sensor.empty());
  if (channel == nullptr) return {};
  const std::size_t column = columns.values[channel - recording.sensor.channels.data()].column;
  if (std::ranges::count(TRY(header.find_given(options.text_columns)), column) > 0) return {};
  return fail(
      ErrorCode::invalid,
      "its rows differ in {0}, so their values may be of several points: give --sensor-column {1}, "
      "beside any other columns that name a sensor; or --text {1} if they are of one",
      describe_column(header, column), column + 1);
}

}  // namespace

Result<Contents> read_csv(std::string_view bytes, const std::string& name,
                          const FileOptions& options) {
  std::string decoded;
  const std::string_view text = TRY(text_of_file(bytes, options.encoding, decoded));
  const CsvHeader header = TRY(find_header(text, options));
  if (is_printed(header)) {
    Contents printed = TRY(read_printed(text, header, options));
    TRY(check_last_line(header.body, header.separator, printed.guesses));
    return printed;
  }
  const CsvColumns columns = TRY(plan_columns(header, options));
  const auto times = TimeReader::plan(header, columns, options);
  if (!times) {
    return fail(times.error().code, "line {}: {}", line_at(text, header.body.data()),
                times.error().message);
  }
  std::vector<CsvPiece> pieces = TRY(parse_body(text, header, columns, *times));
  std::vector<Channel> channels = TRY(choose_channels(text, header, columns, pieces));
  if (const std::size_t size = size_of(layout_of(channels)); size > values_size_max) {
    return fail(ErrorCode::invalid, "a row takes {} bytes, and the limit is {}", size,
                values_size_max);
  }

  Contents contents{.notes = notes_on(text, header, columns)};
  TRY(check_last_line(header.body, header.separator, contents.guesses));
  TimeReader::Needs needs;
  for (const CsvPiece& piece : pieces) {
    needs = {needs.zone || piece.needs.zone, needs.date_order || piece.needs.date_order,
             needs.start || piece.needs.start};
  }
  contents.flags_used = flags_used(header, columns, *times, needs, options);
  const bool counts_from_start = times->reads_numbers() || (needs.start && !times->wall_of_start());
  if (needs.zone || (counts_from_start && options.start_is_local)) contents.note_zone(options.zone);
  const auto has_garbled_word = [](const CsvPiece& piece) {
    return std::ranges::any_of(piece.words.all(), is_garbled);
  };
  if (std::ranges::any_of(pieces, has_garbled_word)) contents.notes.emplace_back(garbled_note);
  Recording all = join(pieces, {name, std::move(channels)});
  if (all.size() == 0) return fail(ErrorCode::invalid, "the file has a header but no rows");
  if (all.size() > UINT32_MAX) return fail(ErrorCode::invalid, "it has more than 4 billion rows");
  const auto sensors = rows_by_sensor(pieces, columns.sensor.size(), options.sensor);
  std::vector<std::uint32_t> every_row(sensors.empty() ? all.size() : 0);
  std::iota(every_row.begin(), every_row.end(), 0);
  std::vector<std::span<const std::uint32_t>> rows_of_sensors;
  rows_of_sensors.reserve(sensors.size() + 1);
  for (const SensorRows& sensor : sensors) rows_of_sensors.emplace_back(sensor.rows);
  if (sensors.empty()) rows_of_sensors.emplace_back(every_row);
  if (times->reads_fractions() && !options.fraction_digits)
    TRY(check_fractions(fractions_in(pieces), all.times, rows_of_sensors, contents.guesses));
  TRY(settle_times(text, pieces, rows_of_sensors, times->wall_of_start(), all, contents.notes));
  for (const auto& [sensor, rows] : sensors) {
    Recording& recording = contents.recordings.emplace_back(all.select(rows));
    recording.sensor.name = sensor;
    recording.listed_as = sensor.substr(options.sensor.empty() ? 0 : options.sensor.size() + 1);
  }
  if (sensors.empty()) contents.recordings.push_back(std::move(all));
  std::vector<bool> are_stat;
  are_stat.reserve(columns.values.size());
  for (const CsvColumns::Value& value : columns.values)
    are_stat.push_back(columns.stats[value.column] != CsvColumns::Stat::none);
  for (const Recording& recording : contents.recordings) {
    if (const Channel* channel =
            options.sensor.empty() ? find_source_channel(recording) : nullptr) {
      return fail_for_mixed_sources(
          header, columns.values[channel - recording.sensor.channels.data()].column);
    }
    TRY(check_has_one_point(header, columns, recording, options));
    TRY(check_dates_suffice(header, columns, recording));
  }
  TRY(apply_remarks(contents.recordings, options, contents.notes, are_stat));
  return contents;
}

}  // namespace freezeframe::formats
