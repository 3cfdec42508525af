#include "client/matrix.h"

#include "client/latest_numbers.h"
#include "client/read_options.h"
#include "reader/schedule.h"

namespace freezeframe {
namespace {

// A day at 100 a second.
constexpr std::int64_t matrix_rows_max = 10'000'000;
constexpr std::size_t matrix_values_max = 1 << 30;

// Each part is a range of its own, so it should be many blocks long.
constexpr std::size_t values_in_a_part = 1 << 22;

bool fits_a_float32(ChannelType type) {
  using enum ChannelType;
  return type == float32 || type == int16 || type == uint16 || type == boolean;
}

// Takes each sensor's records in order, and writes each value into the rows up to the next record.
class MatrixFiller {
 public:
  MatrixFiller(Reader& reader, const reads::ReportSchedule& schedule)
      : reader_(reader), schedule_(schedule) {}

  Result<> choose(Instant to, const ReadOptions& given) {
    TRY(numbers_.choose(reader_, to, given));
    const std::vector<Track>& tracks = numbers_.tracks();
    for (const Track& track : tracks) {
      for (std::size_t column = track.first; column < track.end; ++column) {
        const Channel& channel = *numbers_.columns()[column].channel;
        matrix.columns.push_back({track.sensor->id, track.sensor->name, channel});
        if (!fits_a_float32(channel.field.type)) matrix.type = ChannelType::float64;
      }
    }
    if (matrix.columns.empty() && !tracks.empty())
      return fail(ErrorCode::usage, "a matrix needs a channel that holds numbers");
    const auto is_wide = [](const Track& track) { return track.end - track.first > 1; };
    if (std::ranges::none_of(tracks, is_wide)) return {};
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
    matrix.values.resize(rows * matrix.columns.size() * number_size(matrix.type));
    if (matrix.values.empty()) return {};
    filled_.assign(numbers_.tracks().size(), 0);
    const ReadOptions& options = numbers_.options();
    if (!reached_) TRY(add(*TRY(reader_.at(reached_.emplace(instants_[0]), options)).records));
    const auto add_page = [&](const Records& page) {
      if (on_step) on_step();
      return add(page);
    };
    TRY(reader_.range(*std::exchange(reached_, instants_.back()), instants_.back(), options,
                      add_page, RangeOrder::stored));
    for (std::size_t place = 0; place < filled_.size(); ++place) fill_before(end_of_time, place);
    return {};
  }

  Matrix matrix;

 private:
  using Track = LatestNumbers::Track;

  template <class Number>
  void fill_before(Instant stamp, std::size_t place) {
    const Track& track = numbers_.tracks()[place];
    const std::size_t rows = instants_.size();
    for (std::size_t& row = filled_[place]; row < rows && instants_[row] < stamp; ++row) {
      const bool is_fresh = track.is_fresh_at(instants_[row]);
      for (std::size_t column = track.first; column < track.end; ++column) {
        store(&matrix.values[(column * rows + row) * sizeof(Number)],
              static_cast<Number>(is_fresh ? numbers_.columns()[column].value : NAN));
      }
    }
  }

  void fill_before(Instant stamp, std::size_t place) {
    matrix.type == ChannelType::float32 ? fill_before<float>(stamp, place)
                                        : fill_before<double>(stamp, place);
  }

  Result<> add(const Records& records) {
    return numbers_.add(
        records, [this](std::size_t place, Instant stamp) { fill_before(stamp, place); },
        [](std::size_t) {});
  }

  Reader& reader_;
  const reads::ReportSchedule schedule_;
  LatestNumbers numbers_;
  std::vector<std::size_t> filled_;  // The rows of each track that have their values.
  std::vector<Instant> instants_;    // Those of the rows' pictures.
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
