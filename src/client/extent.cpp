#include "freezeframe/extent.h"

#include "base/fail.h"
#include "base/host.h"

namespace freezeframe {
namespace {

using Found = std::optional<Instant>;

// Retention may move on while its edge is being sought.
constexpr int attempts = 3;

template <class T>
bool has_expired(const Result<T>& result) {
  return !result && result.error().code == ErrorCode::expired;
}

class FirstRecordSearch {
 public:
  FirstRecordSearch(Reader& reader, Duration wait, Instant stable)
      : reader_(reader), options_{.wait = wait}, stable_(stable) {}

  Result<Found> run(Found known) {
    // Nothing is ever added before a stable record, so it is the first until it expires.
    Result<Found> first =
        known ? first_in(*known - 1ns, *known) : first_in(beginning_of_time, stable_);
    for (int attempt = 0; attempt < attempts && has_expired(first); ++attempt) first = first_kept();
    return first;
  }

 private:
  Result<Found> first_in(Instant from, Instant to) {
    Found first;
    const Result<> read = reader_.range(from, to, options_, [&](const Records& page) -> Result<> {
      if (page.empty()) return {};
      first = page.stamp.front();
      return fail(ErrorCode::failed, "one record is enough");
    });
    if (!first && !read) return fail(read.error());
    return first;
  }

  // What can be read is the holds, and everything from some horizon on.
  Result<Found> first_kept() {
    std::vector<EventHold> holds = reader_.fetch_dataset()->holds;
    std::ranges::sort(holds, {}, &EventHold::from);
    const Instant horizon = TRY(find_horizon(holds));
    for (const EventHold& hold : holds) {
      if (hold.from >= horizon) break;
      Result<Found> first = first_in(hold.from, std::min(hold.to, stable_));
      if (first ? first->has_value() : !has_expired(first)) return first;
    }
    return first_in(horizon, stable_);
  }

  Result<Instant> find_horizon(const std::vector<EventHold>& holds) {
    Instant gone = beginning_of_time;
    Instant kept = stable_;
    while (kept - gone > 1ns) {
      const Instant middle = gone + (kept - gone) / 2;
      Instant probe = middle;
      for (const EventHold& hold : holds) {
        if (hold.from <= probe && probe <= hold.to) probe = std::min(hold.to + 1ns, stable_);
      }
      const Result<Found> read = first_in(probe, probe);
      if (!read && !has_expired(read)) return fail(read.error());
      (read ? kept : gone) = middle;
    }
    return kept;
  }

  Reader& reader_;
  ReadOptions options_;
  Instant stable_;
};

// A picture of all sensors leaves out those that were retired long enough ago.
Result<Found> last_record(Reader& reader, Instant stable, Duration wait) {
  Found last;
  const auto take = [&](const ReadOptions& options) -> Result<> {
    const Picture picture = TRY(reader.at(stable, options));
    if (!picture.records->empty())
      last = std::max(last, Found(std::ranges::max(picture.records->stamp)));
    return {};
  };
  TRY(take({.wait = wait}));
  std::vector<SensorId> left_out;
  const auto dataset = reader.dataset();
  for (const Sensor& sensor : dataset->sensors) {
    if (sensor.pictured_until) left_out.push_back(sensor.id);
  }
  if (!left_out.empty()) TRY(take({.sensors = std::move(left_out), .wait = wait}));
  return last;
}

}  // namespace

Result<Extent> find_extent(Reader& reader, const Extent& earlier, Duration wait) {
  const ReadOptions options{.wait = wait};
  Extent extent;
  extent.stable = std::min(TRY(reader.stable(options)), end_of_time - 1ns);
  extent.last = TRY(last_record(reader, extent.stable, wait));
  if (!extent.last) return extent;
  extent.first = TRY(FirstRecordSearch(reader, wait, extent.stable).run(earlier.first));
  return extent;
}

}  // namespace freezeframe
