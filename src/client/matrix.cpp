#include "client/matrix.h"

#include <bit>

#include "client/dataset_reads.h"
#include "client/derived_reads.h"
#include "client/latest_numbers.h"
#include "client/matrix_timing.h"
#include "client/moved_sensors.h"
#include "client/read_options.h"
#include "client/scan_threads.h"
#include "client/span_parts.h"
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

// The reports of a span.
struct MatrixRows {
  reads::ReportSchedule schedule;
  std::int64_t first = 0;
  std::int64_t end = 0;
};

// Takes each sensor's records in order, and writes each value into the rows up to the next record.
class MatrixFiller {
 public:
  MatrixFiller(Reader& reader, const MatrixRows& reports) : reader_(reader), reports_(reports) {}

  Result<> choose(Instant from, Instant to, const ReadOptions& given) {
    TRY(numbers_.choose(reader_, to, given));
    TRY(numbers_.find_silences(reader_, from, to));
    to_ = to;
    horizon_ = std::max(to, reach_of(reports_.schedule.time_of(reports_.end - 1)));
    bool is_wide = false;
    for (const Track& track : numbers_.tracks()) {
      timings_.emplace_back(reports_.schedule, *track.sensor);
      for (std::size_t column = track.first; column < track.end; ++column) {
        const Channel& channel = *numbers_.columns()[column].channel;
        if (!fits_a_float32(channel.field.type)) matrix.type = ChannelType::float64;
        matrix.columns.push_back({track.sensor->id, track.sensor->name, channel});
      }
      is_wide |= track.end - track.first > 1;
    }
    if (matrix.columns.empty() && !timings_.empty())
      return fail(ErrorCode::usage, "a matrix needs a channel that holds numbers");
    if (!is_wide) return {};
    for (Matrix::Column& column : matrix.columns) column.name += '/' + column.channel.name;
    return {};
  }

  // Makes `matrix` the rows of so many reports.
  Result<> fill(std::int64_t first, std::size_t rows, const std::function<void()>& on_step) {
    matrix.times.resize(rows);
    for (std::size_t row = 0; row < rows; ++row)
      matrix.times[row] = reports_.schedule.time_of(first + static_cast<std::int64_t>(row));
    matrix.values.resize(rows * matrix.columns.size() * number_size(matrix.type));
    if (matrix.values.empty()) return {};
    Result<> filled = fill_rows(on_step);
    // The span may end with what a restore has left, or with a hold that keeps nothing past itself.
    if (!reads::is_gone(filled) || std::exchange(horizon_, to_) == to_) return filled;
    return fill_rows(on_step);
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
      lasts_.clear();
      if (decoder_.list_runs(window))
        return decoder_.decode_runs(window, [this](const auto& run) { return take(run); });
      pages_ = TRY(decoder_.pages_of(window));
      return {};
    }

    Result<> deliver() override {
      for (const reads::RecordPage& page : pages_) TRY(add_page_(page.records));
      auto inside = insides_.begin();
      TRY(filler_.numbers_.add(
          lasts_,
          [&](std::size_t place, auto...) {
            filler_.fill_before(place, inside->stamp, inside->flags);
            filler_.filled_[place] = std::max(filler_.filled_[place], (inside++)->end);
          },
          [](std::size_t) {}));
      return add_page_(Records());
    }

   private:
    struct Inside {
      Instant stamp;  // Of the run's first record.
      std::uint32_t flags = 0;
      std::size_t end = 0;  // The first row that its last record may show in.
    };

    static constexpr std::size_t no_record = SIZE_MAX;

    Result<> take(const reads::DecodedRun& run) {
      const std::size_t place = TRY(filler_.numbers_.place_of(run.columns.sensor, *run.layout));
      stamps_.resize(run.count);
      flags_.resize(run.count);
      run.put_stamps(stamps_.data());
      run.put_flags(flags_.data());
      const std::size_t first = find_shown(filler_.timings_[place]);
      insides_.push_back({stamps_.front(), flags_.front(), first + shown_.size()});
      filler_.matrix.type == ChannelType::float32 ? fill_inside<float>(run, place, first)
                                                  : fill_inside<double>(run, place, first);
      values_.clear();
      for (std::size_t channel = 0; const Field& field : *run.layout) {
        const std::uint8_t* value = run.values[channel++] + (run.count - 1) * field.size;
        values_.insert(values_.end(), value, value + field.size);
      }
      lasts_.push_back(
          {{run.columns.sensor}, {stamps_.back()}, {}, flags_.back(), run.layout, values_});
      return {};
    }

    // Sets `shown_`, and gives the row that it starts at.
    std::size_t find_shown(const MatrixTiming& timing) {
      const std::span<const Instant> times = filler_.matrix.times;
      const std::size_t first =
          std::ranges::lower_bound(times, timing.shown_from(stamps_[0], flags_[0])) - times.begin();
      shown_.clear();
      for (std::size_t row = first, i = 0; i + 1 < stamps_.size() && row < times.size(); ++i) {
        const Instant next = timing.shown_from(stamps_[i + 1], flags_[i + 1]);
        if (times[row] >= next) continue;
        const Instant end = (flags_[i] & flag::bad_data) != 0
                                ? beginning_of_time
                                : timing.end_before(stamps_[i + 1], stamps_[i], flags_[i]);
        for (; row < times.size() && times[row] < next; ++row)
          shown_.push_back(times[row] < end ? i : no_record);
      }
      return first;
    }

    template <class Number>
    void fill_inside(const reads::DecodedRun& run, std::size_t place, std::size_t first) {
      const Track& track = filler_.numbers_.tracks()[place];
      const std::size_t rows = filler_.matrix.times.size();
      for (std::size_t channel = 0, column = track.first; column < track.end; ++channel) {
        const auto [type, size] = (*run.layout)[channel];
        if (is_bytes(type)) continue;
        const std::uint8_t* const values = run.values[channel];
        std::uint8_t* to =
            filler_.matrix.values.data() + (column++ * rows + first) * sizeof(Number);
        for (const std::size_t i : shown_) {
          store(to, static_cast<Number>(i != no_record ? number_at(values + i * size, type) : NAN));
          to += sizeof(Number);
        }
      }
    }

    MatrixFiller& filler_;
    const AddPage& add_page_;
    reads::WindowDecoder decoder_;
    std::span<const reads::RecordPage> pages_;
    std::vector<Inside> insides_;  // One for each run,
    Records lasts_;                // and its last record, which has yet to be put in its rows.
    std::vector<Instant> stamps_;
    std::vector<std::uint32_t> flags_;
    std::vector<std::size_t> shown_;  // For each row inside the run, the record that it shows.
    Bytes values_;
  };

  static Instant reach_of(Instant time) {
    return std::min(time + MatrixTiming::reach, reads::last_instant);
  }

  Result<> fill_rows(const std::function<void()>& on_step) {
    filled_.assign(timings_.size(), 0);
    Instant from = matrix.times.front();
    const Instant to = std::min(reach_of(matrix.times.back()), horizon_);
    for (const Hold& loss : losses_passed(*reader_.dataset(), from, to, numbers_.options())) {
      if (from <= loss.from) TRY(read(from, loss.from, on_step));
      leave_out(loss);
      if (from = loss.to; from > to) return {};
    }
    TRY(read(from, to, on_step));
    return fill_last_rows(to);
  }

  Result<> read(Instant from, Instant to, const std::function<void()>& on_step) {
    const ReadOptions& options = numbers_.options();
    numbers_.forget_values();
    TRY(add(*TRY(reader_.at(from, options)).records));
    const auto add_page = [&](const Records& page) {
      if (on_step) on_step();
      return add(page);
    };
    return takes_runs() ? read_runs(from, to, add_page)
                        : reader_.range(from, to, options, add_page, RangeOrder::stored);
  }

  // Nothing is known of any sensor in a lost span, so its rows are NaN.
  void leave_out(const Hold& loss) {
    for (std::size_t place = 0; place < timings_.size(); ++place) {
      const Track& track = numbers_.tracks()[place];
      const Instant end = track.has_record()
                              ? timings_[place].end_of_last(loss.from, track.stamp, track.flags)
                              : beginning_of_time;
      fill_until(place, loss.to, std::min(end, loss.from + 1ns));
    }
  }

  // Whether each value is as it is stored, and is missing just when its record is bad or missed.
  bool takes_runs() const {
    const reads::DatasetPtr stored = reader_.dataset();
    return numbers_.options().derive.empty() &&
           std::ranges::none_of(numbers_.tracks(), [&](const Track& track) {
             const Schema& schema = *stored->find(track.sensor->id)->schema;
             return !track.silences.empty() || reads::has_counts(schema.layout) ||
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

  // Those that show each sensor's last record up to `reached`, unless a gap follows it.
  Result<> fill_last_rows(Instant reached) {
    const std::vector<Track>& tracks = numbers_.tracks();
    std::vector<std::size_t> in_doubt;
    for (std::size_t place = 0; place < tracks.size(); ++place) {
      const Track& track = tracks[place];
      if (track.has_record() &&
          timings_[place].end_before_gap(track.stamp, track.flags) <= matrix.times.back()) {
        in_doubt.push_back(place);
      } else {
        fill_until(place, end_of_time, end_of_time);
      }
    }
    if (in_doubt.empty()) return {};
    const std::map<SensorId, Instant> next = TRY(find_next_stamps(in_doubt, reached));
    const Instant last =
        reader_.dataset()->archive
            ? TRY(ReaderInside::of(reader_).end_of_archive(numbers_.options()).get())
            : end_of_time;
    for (const std::size_t place : in_doubt) {
      const Track& track = tracks[place];
      const MatrixTiming& timing = timings_[place];
      const auto found = next.find(track.sensor->id);
      fill_until(place, end_of_time,
                 found != next.end() ? timing.end_before(found->second, track.stamp, track.flags)
                 : last <= horizon_  ? timing.end_in_archive(last, track.stamp, track.flags)
                                     : timing.end_of_last(horizon_, track.stamp, track.flags));
    }
    return {};
  }

  // Of the records that come soon enough to leave no gap. Sensors of like rates are read together,
  // so that each gives only a few records.
  Result<std::map<SensorId, Instant>> find_next_stamps(std::span<const std::size_t> places,
                                                       Instant reached) {
    std::map<int, std::pair<std::vector<SensorId>, Instant>> by_rate;
    for (const std::size_t place : places) {
      const Track& track = numbers_.tracks()[place];
      const Duration step_max = timings_[place].step_max(track.stamp);
      const Instant until = std::min(track.stamp + step_max, horizon_);
      if (until <= reached) continue;
      const int digits = std::countl_zero(static_cast<std::uint64_t>(step_max.count()));
      auto& [sensors, to] =
          by_rate.try_emplace(digits, std::vector<SensorId>(), until).first->second;
      sensors.push_back(track.sensor->id);
      to = std::max(to, until);
    }
    std::map<SensorId, Instant> next;
    const auto note = [&](const Records& page) -> Result<> {
      for (std::size_t row = 0; row < page.size(); ++row)
        next.try_emplace(page.sensor[row], page.stamp[row]);
      return {};
    };
    for (const auto& [digits, read] : by_rate) {
      TRY(reader_.range(reached, read.second,
                        reads::whole_records_of(read.first, numbers_.options()), note));
    }
    return next;
  }

  // Fills the track's rows before `until`. Those from `end` on are NaN.
  template <class Number>
  void fill_until(std::size_t place, Instant until, Instant end) {
    const Track& track = numbers_.tracks()[place];
    const std::span<const Instant> times = matrix.times;
    for (std::size_t& row = filled_[place]; row < times.size() && times[row] < until; ++row) {
      const bool is_shown = times[row] < end && !track.is_silent_at(times[row]);
      for (std::size_t column = track.first; column < track.end; ++column) {
        store(&matrix.values[(column * times.size() + row) * sizeof(Number)],
              static_cast<Number>(is_shown ? numbers_.columns()[column].value : NAN));
      }
    }
  }

  void fill_until(std::size_t place, Instant until, Instant end) {
    matrix.type == ChannelType::float32 ? fill_until<float>(place, until, end)
                                        : fill_until<double>(place, until, end);
  }

  // Fills the track's rows before those of its next record.
  void fill_before(std::size_t place, Instant stamp, std::uint32_t flags) {
    const Track& track = numbers_.tracks()[place];
    const MatrixTiming& timing = timings_[place];
    fill_until(place, timing.shown_from(stamp, flags),
               track.has_record() ? timing.end_before(stamp, track.stamp, track.flags)
                                  : beginning_of_time);
  }

  Result<> add(const Records& records) {
    return numbers_.add(records, std::bind_front(&MatrixFiller::fill_before, this),
                        [](std::size_t) {});
  }

  Reader& reader_;
  const MatrixRows reports_;
  Instant to_;       // The span's end.
  Instant horizon_;  // No later record bears on the matrix, so that a hold can keep all that does.
  LatestNumbers numbers_;
  std::vector<MatrixTiming> timings_;  // For each track.
  std::vector<std::size_t> filled_;    // The rows of each track that have their values.
};

Result<MatrixRows> reports_in(Instant from, Instant to, double rate) {
  TRY(reads::check_span(from, to));
  const reads::ReportSchedule schedule = TRY(reads::ReportSchedule::of(rate));
  const MatrixRows reports{schedule, schedule.first_after(from), schedule.first_after(to)};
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
  const MatrixRows reports = TRY(reports_in(from, to, rate));
  const auto& [schedule, first, end] = reports;
  MatrixFiller filler(reader, reports);
  TRY(filler.choose(from, to, options));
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
  const MatrixRows reports = TRY(reports_in(from, to, rate));
  auto [schedule, first, end] = reports;
  MatrixFiller filler(reader, reports);
  TRY(filler.choose(from, to, options));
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
