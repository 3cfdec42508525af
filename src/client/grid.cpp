#include "freezeframe/grid.h"

#include "client/derived_reads.h"
#include "client/moved_sensors.h"
#include "client/picture_sequence.h"
#include "client/span_parts.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

// A day at 100 a second.
constexpr std::int64_t steps_max = 10'000'000;

// The instants of the grid in a span. If there is none, `last` lies before `first`.
struct Grid {
  Instant first;
  Instant last;
};

Instant floor_to(Instant at, Duration step) {
  const Duration past = at.time_since_epoch() % step;
  return at - (past < Duration() ? past + step : past);
}

Result<Grid> grid_in(Instant from, Instant to, Duration step) {
  TRY(reads::check_span(from, to));
  if (step <= Duration() || step > reads::for_ever)
    return fail(ErrorCode::usage, "a step must be more than zero, and at most 100 years");
  if ((to - from) / step > steps_max) {
    return fail(ErrorCode::usage, "the span has over {} steps of {}: shorten it, or lengthen them",
                steps_max, describe_duration(step));
  }
  return Grid{floor_to(from, step) + step, floor_to(to, step)};
}

// Both are of one sensor.
void extend(Summary& summary, const Summary& later) {
  const auto append = [](auto& to, const auto& more) {
    to.insert(to.end(), more.begin(), more.end());
  };
  if (!later.integers.empty()) summary.integers.resize(summary.cells.size());
  summary.sensor = later.sensor;
  summary.lacks_partly_bad |= later.lacks_partly_bad;
  append(summary.windows, later.windows);
  append(summary.cells, later.cells);
  append(summary.bad, later.bad);
  append(summary.integers, later.integers);
  if (!summary.integers.empty()) summary.integers.resize(summary.cells.size());
}

// The nodes cut a span into equal windows. So the two that are cut short are read by themselves
// first, and each sensor's are joined to its whole ones as those go by.
class GridSummary {
 public:
  using Each = std::function<Result<>(const Summary&)>;

  GridSummary(Reader& reader, ReadOptions options, reads::DatasetPtr dataset, const Each& each)
      : reader_(reader), options_(std::move(options)), dataset_(std::move(dataset)), each_(each) {}

  Result<> read(Instant from, Instant whole_from, Instant whole_to, Instant to, Duration step) {
    TRY(read_part(0, from, whole_from, 1));
    TRY(read_part(2, whole_to, to, 1));
    TRY(read_part(1, whole_from, whole_to, (whole_to - whole_from) / step));
    return give_through(SensorId{UINT32_MAX});
  }

 private:
  Result<> read_part(std::size_t part, Instant from, Instant to, std::uint32_t points) {
    if (from == to) return {};
    return reader_.summary(from, to, points, options_, [&](const Summary& summary) {
      parts_[summary.sensor][part] = summary;
      return part == 1 ? give_through(summary.sensor) : Result<>();
    });
  }

  Result<> give_through(SensorId last) {
    for (; !parts_.empty() && parts_.begin()->first <= last; parts_.erase(parts_.begin())) {
      const auto& [id, parts] = *parts_.begin();
      const Sensor* sensor = dataset_->find(id);
      if (sensor == nullptr) return reads::not_as_stored(id);
      Summary whole{.dataset = dataset_};
      for (const Summary& part : parts) {
        if (!part.dataset) continue;
        if (part.dataset->find(id)->schema->layout != sensor->schema->layout)
          return reads::not_as_stored(id);
        extend(whole, part);
      }
      TRY(each_(whole));
    }
    return {};
  }

  Reader& reader_;
  const ReadOptions options_;
  const reads::DatasetPtr dataset_;
  const Each& each_;
  std::map<SensorId, std::array<Summary, 3>> parts_;
};

}  // namespace

Result<> pictures_every(Reader& reader, Instant from, Instant to, Duration step,
                        const ReadOptions& options,
                        const std::function<Result<>(const Picture&)>& each) {
  const Grid grid = TRY(grid_in(from, to, step));
  const ReadOptions pinned = TRY(options_for_parts(reader, to, options));
  return read_picture_sequence(
      reader, (grid.last - grid.first) / step + 1,
      [&](std::int64_t nth) { return grid.first + nth * step; }, pinned,
      [&](std::int64_t, const Result<Picture>& picture) -> Result<> {
        return picture ? each(*picture) : fail(picture.error());
      });
}

Result<> summary_every(Reader& reader, Instant from, Instant to, Duration step,
                       const ReadOptions& options,
                       const std::function<Result<>(const Summary&)>& each) {
  const Grid grid = TRY(grid_in(from, to, step));
  const ReadOptions pinned = TRY(options_for_parts(reader, to, options));
  const Instant whole_from = grid.first - step == from ? from : std::min(grid.first, to);
  // Rollups may outlast every picture of the span, so the catalogue cannot go by one.
  const CatalogView view = TRY(ReaderInside::derived_of(reader).view_of(
      TRY(ReaderInside::of(reader).choose(to, pinned)), pinned));
  return GridSummary(reader, pinned, view.dataset, each)
      .read(from, whole_from, std::max(whole_from, grid.last), to, step);
}

}  // namespace freezeframe
