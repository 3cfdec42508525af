#include "client/matrix.h"

#include <cmath>

#include "base/numbers.h"
#include "client/read_options.h"
#include "client/span_parts.h"
#include "reader/schedule.h"
#include "text/record_printer.h"
#include "wire/quality.h"

namespace freezeframe {
namespace {

// A day at 100 a second.
constexpr std::int64_t matrix_rows_max = 10'000'000;
constexpr std::size_t matrix_values_max = 1 << 30;

// Each part is a range of its own, so it should be many blocks long.
constexpr std::size_t values_in_a_part = 1 << 22;

// The longest after its stamp that a record of the sensor is not stale.
Duration time_fresh(const Sensor& sensor) {
  Duration fresh{};
  for (Duration stale = end_of_time - beginning_of_time; stale - fresh > 1ns;) {
    const Duration middle = fresh + (stale - fresh) / 2;
    (is_stale(sensor, beginning_of_time, beginning_of_time + middle) ? stale : fresh) = middle;
  }
  return fresh;
}

bool fits_a_float32(ChannelType type) {
  using enum ChannelType;
  return type == float32 || type == int16 || type == uint16 || type == boolean;
}

std::uint32_t offset_in(const Layout& layout, std::size_t channel) {
  std::uint32_t offset = 0;
  for (const Field& field : std::span(layout).first(channel)) offset += field.size;
  return offset;
}

// Takes each sensor's records in order, and writes each value into the rows up to the next record.
class MatrixFiller {
 public:
  MatrixFiller(Reader& reader, const reads::ReportSchedule& schedule)
      : reader_(reader), schedule_(schedule) {}

  Result<> choose(Instant to, const ReadOptions& given) {
    options_ = TRY(options_for_parts(reader_, to, given));
    const CatalogView chosen = TRY(reader_.catalog_at(to, options_));
    options_.sensors = chosen.sensors;
    const reads::DatasetPtr stored = reader_.dataset();
    // A channel may be judged by a quality word that was not selected.
    const auto has_words = [&](SensorId id) {
      return std::ranges::any_of(qualities_of(*stored->find(id)->schema), &Quality::has_value);
    };
    const bool reads_whole =
        !options_.derive.empty() || std::ranges::any_of(chosen.sensors, has_words);
    if (reads_whole) options_.channels.clear();
    read_ = reads_whole ? TRY(reader_.catalog_at(to, options_)).dataset : chosen.dataset;
    for (const SensorId id : chosen.sensors)
      TRY(add_sensor(*chosen.dataset->find(id), reads_whole ? stored->find(id) : nullptr));
    if (sources_.empty() && !chosen.sensors.empty())
      return fail(ErrorCode::usage, "a matrix needs a channel that holds numbers");
    const auto is_wide = [](const Track& track) { return track.end - track.first > 1; };
    if (std::ranges::none_of(tracks_, is_wide)) return {};
    for (Matrix::Column& column : matrix.columns) column.name += '/' + column.channel.name;
    return {};
  }

  // Makes `matrix` the rows of so many reports. They follow those of the last call.
  Result<> fill(std::int64_t first, std::size_t rows, const std::function<void()>& on_step) {
    matrix.times.resize(rows);
    instants_.resize(rows);
    for (std::size_t row = 0; row < rows; ++row) {
      matrix.times[row] = schedule_.time_of(first + static_cast<std::int64_t>(row));
      instants_[row] = schedule_.instant_of(first + static_cast<std::int64_t>(row));
    }
    matrix.values.resize(rows * sources_.size() * number_size(matrix.type));
    if (matrix.values.empty()) return {};
    for (Track& track : tracks_) track.filled = 0;
    if (!reached_) TRY(add(*TRY(reader_.at(reached_.emplace(instants_[0]), options_)).records));
    const auto add_page = [&](const Records& page) {
      if (on_step) on_step();
      return add(page);
    };
    TRY(reader_.range(*std::exchange(reached_, instants_.back()), instants_.back(), options_,
                      add_page, RangeOrder::stored));
    for (Track& track : tracks_) fill_before(end_of_time, track);
    return {};
  }

  Matrix matrix;

 private:
  // Where one column's values come from.
  struct Source {
    std::uint32_t offset = 0;
    ChannelType type = ChannelType::float32;
    Quality quality;
    bool is_derived = false;  // It is then NaN wherever it is bad, whatever the record's flags.
    double value = NAN;       // That of the latest record.
  };

  struct Track {
    const Layout* layout = nullptr;
    std::size_t first = 0;  // Its columns.
    std::size_t end = 0;
    Duration fresh_for{};
    Instant stamp;  // Of the latest record.
    std::size_t filled = 0;
  };

  // `stored` is given if the records that are read have all its channels, and then the derived.
  Result<> add_sensor(const Sensor& sensor, const Sensor* stored) {
    const Schema& schema = *read_->find(sensor.id)->schema;
    const std::vector<Quality> qualities =
        stored != nullptr ? qualities_of(*stored->schema) : std::vector<Quality>();
    Track track{&schema.layout, sources_.size(), sources_.size(), time_fresh(sensor)};
    auto found = schema.channels.begin();
    for (const Channel& channel : sensor.schema->channels) {
      if (is_bytes(channel.field.type)) continue;
      found = std::ranges::find(found, schema.channels.end(), channel.name, &Channel::name);
      if (found == schema.channels.end()) return reads::not_as_stored(sensor.id);
      const std::size_t place = found - schema.channels.begin();
      Source source{offset_in(schema.layout, place), channel.field.type};
      source.is_derived = stored != nullptr && place >= qualities.size();
      if (place < qualities.size()) source.quality = qualities[place];
      if (source.quality && source.quality->word)
        source.quality->word->offset = offset_in(schema.layout, source.quality->word->channel);
      sources_.push_back(source);
      matrix.columns.push_back({sensor.id, sensor.name, channel});
      if (!fits_a_float32(source.type)) matrix.type = ChannelType::float64;
    }
    track.end = sources_.size();
    tracks_.push_back(track);
    return {};
  }

  template <class Number>
  void fill_before(Instant stamp, Track& track) {
    const std::size_t rows = instants_.size();
    for (std::size_t& row = track.filled; row < rows && instants_[row] < stamp; ++row) {
      const bool is_fresh = instants_[row] - track.stamp <= track.fresh_for;
      for (std::size_t column = track.first; column < track.end; ++column) {
        store(&matrix.values[(column * rows + row) * sizeof(Number)],
              static_cast<Number>(is_fresh ? sources_[column].value : NAN));
      }
    }
  }

  void fill_before(Instant stamp, Track& track) {
    matrix.type == ChannelType::float32 ? fill_before<float>(stamp, track)
                                        : fill_before<double>(stamp, track);
  }

  Result<> add(const Records& records) {
    const std::vector<SensorId>& sensors = *options_.sensors;
    Track* track = nullptr;
    for (std::size_t row = 0; row < records.size(); ++row) {
      const SensorId sensor = records.sensor[row];
      if (row == 0 || sensor != records.sensor[row - 1] ||
          records.layout[row] != records.layout[row - 1]) {
        const auto found = std::ranges::lower_bound(sensors, sensor);
        if (found == sensors.end() || *found != sensor) return reads::not_as_stored(sensor);
        track = &tracks_[found - sensors.begin()];
        if (*track->layout != *records[row].layout) return reads::not_as_stored(sensor);
      }
      fill_before(records.stamp[row], *track);
      track->stamp = records.stamp[row];
      const ByteSpan values = records.values_of(row);
      for (Source& source : std::span(sources_).first(track->end).subspan(track->first)) {
        const bool is_shown =
            source.is_derived || is_good(source.quality, records.flags[row], values);
        source.value = is_shown ? number_at(values.data() + source.offset, source.type) : NAN;
      }
    }
    return {};
  }

  Reader& reader_;
  const reads::ReportSchedule schedule_;
  ReadOptions options_;
  reads::DatasetPtr read_;  // It describes the records that are read.
  std::vector<Source> sources_;
  std::vector<Track> tracks_;      // One for each of the options' sensors.
  std::vector<Instant> instants_;  // Those of the rows' pictures.
  std::optional<Instant> reached_;
};

// The reports of a span.
struct Reports {
  reads::ReportSchedule schedule;
  std::int64_t first = 0;
  std::int64_t end = 0;
};

Result<Reports> reports_in(Instant from, Instant to, double rate) {
  TRY(reads::check_span(from, to));
  const reads::ReportSchedule schedule = TRY(reads::ReportSchedule::of(rate));
  const Reports reports{schedule, schedule.first_after(from), schedule.first_after(to)};
  if (reports.end - reports.first <= matrix_rows_max) return reports;
  return fail(ErrorCode::usage, "the matrix would have over {} rows: shorten the span",
              matrix_rows_max);
}

}  // namespace

double Matrix::value(std::size_t row, std::size_t column) const {
  return number_at(&values.at((column * times.size() + row) * number_size(type)), type);
}

Result<Matrix> read_matrix(Reader& reader, Instant from, Instant to, double rate,
                           const ReadOptions& options, const std::function<void()>& on_step) {
  const auto [schedule, first, end] = TRY(reports_in(from, to, rate));
  MatrixFiller filler(reader, schedule);
  TRY(filler.choose(to, options));
  const auto rows = static_cast<std::size_t>(end - first);
  if (rows * filler.matrix.columns.size() > matrix_values_max) {
    return fail(ErrorCode::usage, "the matrix would have over {} values: read it in parts",
                matrix_values_max);
  }
  TRY(filler.fill(first, rows, on_step));
  return std::move(filler.matrix);
}

Result<Matrix> read_matrix(Reader& reader, Instant from, Instant to, double rate,
                           const ReadOptions& options) {
  return read_matrix(reader, from, to, rate, options, {});
}

Result<> stream_matrix(Reader& reader, Instant from, Instant to, double rate,
                       const ReadOptions& options, const std::function<Result<>(Matrix&)>& each) {
  auto [schedule, first, end] = TRY(reports_in(from, to, rate));
  MatrixFiller filler(reader, schedule);
  TRY(filler.choose(to, options));
  const auto rows_max =
      static_cast<std::int64_t>(values_in_a_part / (filler.matrix.columns.size() + 4) + 1);
  do {
    const std::int64_t rows = std::min(end - first, rows_max);
    TRY(filler.fill(std::exchange(first, first + rows), rows, {}));
    TRY(each(filler.matrix));
  } while (first < end);
  return {};
}

}  // namespace freezeframe
