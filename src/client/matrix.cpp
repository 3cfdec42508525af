#include "client/matrix.h"

#include "client/dataset_reads.h"
#include "client/latest_numbers.h"
#include "client/moved_sensors.h"
#include "client/read_options.h"
#include "client/scan_threads.h"
#include "reader/schedule.h"
#include "reader/units.h"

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
    const Instant from = *std::exchange(reached_, instants_.back());
    TRY(takes_runs() ? read_runs(from, *reached_, add_page)
                     : reader_.range(from, *reached_, options, add_page, RangeOrder::stored));
    for (std::size_t place = 0; place < filled_.size(); ++place) fill_before(end_of_time, place);
    return {};
  }

  Matrix matrix;

 private:
  using Track = LatestNumbers::Track;

  using AddPage = std::function<Result<>(const Records&)>;

  // Decodes a window's runs straight into the rows that lie within each, on any thread. Only the
  // rows between two runs depend on another window, and those are left to the caller's thread.
  class RunsWork final : public reads::WindowWork {
   public:
    RunsWork(MatrixFiller& filler, const AddPage& add_page)
        : filler_(filler), add_page_(add_page) {}

    Result<> prepare(const reads::ScanWindow& window) override {
      pages_ = {};
      insides_.clear();
      rest_.clear();
      if (decoder_.list_runs(window))
        return decoder_.decode_runs(window, [this](const auto& run) { return take(run); });
      pages_ = TRY(decoder_.pages_of(window));
      return {};
    }

    Result<> deliver() override {
      for (const reads::RecordPage& page : pages_) TRY(add_page_(page.records));
      auto inside = insides_.begin();
      TRY(filler_.numbers_.add(
          rest_,
          [&](std::size_t place, Instant) {
            filler_.fill_before(inside->from, place);
            filler_.filled_[place] = (inside++)->end;
          },
          [](std::size_t) {}));
      return add_page_(Records());
    }

   private:
    struct Inside {
      Instant from;         // The run's first stamp.
      std::size_t end = 0;  // The first row that its last record may show in.
    };

    Result<> take(const reads::DecodedRun& run) {
      const std::size_t place = TRY(filler_.numbers_.place_of(run.columns.sensor, *run.layout));
      stamps_.resize(run.count);
      flags_.resize(run.count);
      run.put_stamps(stamps_.data());
      run.put_flags(flags_.data());
      insides_.push_back({stamps_.front(), filler_.matrix.type == ChannelType::float32
                                               ? fill_inside<float>(run, place)
                                               : fill_inside<double>(run, place)});
      const std::size_t last = run.count - 1;
      values_.clear();
      for (std::size_t channel = 0; const Field& field : *run.layout) {
        const std::uint8_t* value = run.values[channel++] + last * field.size;
        values_.insert(values_.end(), value, value + field.size);
      }
      rest_.push_back(
          {{run.columns.sensor}, {stamps_[last]}, {}, flags_[last], run.layout, values_});
      return {};
    }

    template <class Number>
    std::size_t fill_inside(const reads::DecodedRun& run, std::size_t place) {
      const std::span<const Instant> instants = filler_.instants_;
      const Track& track = filler_.numbers_.tracks()[place];
      const auto row_of = [&](Instant stamp) -> std::size_t {
        return std::ranges::lower_bound(instants, stamp) - instants.begin();
      };
      const std::size_t first = row_of(stamps_.front());
      const std::size_t end = row_of(stamps_.back());
      const Duration fresh_for = track.fresh_for;
      const Instant* const stamps = stamps_.data();
      const std::uint32_t* const flags = flags_.data();
      for (std::size_t channel = 0, column = track.first; column < track.end; ++channel) {
        const auto [type, size] = (*run.layout)[channel];
        if (is_bytes(type)) continue;
        const std::uint8_t* const values = run.values[channel];
        std::uint8_t* const to =
            &filler_.matrix.values[column++ * instants.size() * sizeof(Number)];
        for (std::size_t row = first, i = 0; row < end; ++row) {
          while (stamps[i + 1] <= instants[row]) ++i;
          const bool is_shown =
              instants[row] - stamps[i] <= fresh_for && (flags[i] & flag::bad_data) == 0;
          store(to + row * sizeof(Number),
                static_cast<Number>(is_shown ? number_at(values + i * size, type) : NAN));
        }
      }
      return end;
    }

    MatrixFiller& filler_;
    const AddPage& add_page_;
    reads::WindowDecoder decoder_;
    std::span<const reads::RecordPage> pages_;
    std::vector<Inside> insides_;  // One for each row of `rest_`.
    Records rest_;                 // The records that have yet to be put in their rows.
    std::vector<Instant> stamps_;
    std::vector<std::uint32_t> flags_;
    Bytes values_;
  };

  // Whether each value is as it is stored, and is bad just when its record is.
  bool takes_runs() const {
    const reads::DatasetPtr stored = reader_.dataset();
    return numbers_.options().derive.empty() &&
           std::ranges::none_of(numbers_.tracks(), [&](const Track& track) {
             const Schema& schema = *stored->find(track.sensor->id)->schema;
             return reads::has_counts(schema.layout) ||
                    std::ranges::any_of(qualities_of(schema), &Quality::has_value);
           });
  }

  Result<> read_runs(Instant from, Instant to, const AddPage& add_page) {
    reads::DatasetReads& reads = ReaderInside::of(reader_);
    const auto scan =
        TRY(reads.scan_range(reader_, from, to, numbers_.options(), {RangeOrder::stored}));
    return work_through(reads, *scan, to,
                        [&] { return std::make_unique<RunsWork>(*this, add_page); });
  }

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
