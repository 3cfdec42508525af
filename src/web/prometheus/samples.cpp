#include "web/prometheus/samples.h"

#include <set>

#include "base/glob.h"
#include "client/latest_numbers.h"
#include "client/picture_sequence.h"
#include "freezeframe/extent.h"
#include "runtime/clock.h"

namespace freezeframe::web::prometheus {
namespace {

using std::chrono::milliseconds;

// Prometheus allows a query 11,000 steps, and a subquery may have more.
constexpr std::int64_t pictures_max = 100'000;

// Past so many names, it is quicker to read every channel.
constexpr std::size_t named_channels_max = 100;

// The retention moves on while a span's oldest records are read. Each further try leaves it more.
constexpr std::array<Duration, 4> leads_on_retention{
    Duration(), std::chrono::seconds(1), std::chrono::seconds(8), std::chrono::seconds(64)};

constexpr Millis never = INT64_MAX;

Instant instant_at(Millis at) { return Instant(milliseconds(at)); }
Millis floor_ms(Instant at) {
  return std::chrono::floor<milliseconds>(at.time_since_epoch()).count();
}
Millis ceil_ms(Instant at) {
  return std::chrono::ceil<milliseconds>(at.time_since_epoch()).count();
}

template <class T>
bool fails_as(ErrorCode code, const Result<T>& result) {
  return !result && result.error().code == code;
}

void narrow_to(const std::vector<MatchedChannel>& matched, ReadOptions& options) {
  std::vector<SensorId> sensors;
  std::set<std::string> names;
  for (const MatchedChannel& each : matched) {
    if (sensors.empty() || sensors.back() != each.sensor) sensors.push_back(each.sensor);
    names.insert(each.channel);
  }
  options.sensors = std::move(sensors);
  options.filter = {};
  if (names.size() <= named_channels_max && std::ranges::none_of(names, is_pattern))
    options.channels.assign(names.begin(), names.end());
}

// A panel's span ends at the present, which is final a moment later.
Result<Instant> await_frontier(Reader& reader, const ReadOptions& options, Instant end) {
  const Instant stable = std::min(TRY(reader.stable(options)), end_of_time - Duration(1));
  const Instant wanted = std::min(end, wall_now());
  if (stable >= wanted) return stable;
  const Result<Picture> picture = reader.at(wanted, options);
  if (picture) return wanted;
  return fails_as(ErrorCode::unstable, picture) ? reader.stable(options) : fail(picture.error());
}

class Sampler {
 public:
  Sampler(Reader& reader, const OnSamples& on_samples) : reader_(reader), on_samples_(on_samples) {}

  Result<> choose(Instant stable, const ReadOptions& options, std::vector<MatchedChannel> matched) {
    TRY(numbers_.choose(reader_, stable, options));
    series_.resize(numbers_.columns().size());
    for (const LatestNumbers::Track& track : numbers_.tracks()) {
      std::map<std::string_view, MatchedChannel*> by_name;
      for (MatchedChannel& each :
           std::ranges::equal_range(matched, track.sensor->id, {}, &MatchedChannel::sensor))
        by_name[each.channel] = &each;
      for (std::size_t column = track.first; column < track.end; ++column) {
        const auto found = by_name.find(numbers_.columns()[column].channel->name);
        if (found != by_name.end()) series_[column].labels = std::move(found->second->labels);
      }
    }
    return {};
  }

  bool has_sensors() const { return !numbers_.tracks().empty(); }

  Result<> read_pictures(const Steps& steps, Millis last) {
    const std::int64_t count = steps.count_through(last);
    if (count > pictures_max)
      return fail(ErrorCode::usage, "a query may have {} steps: lengthen them", pictures_max / 2);
    return read_picture_sequence(
        reader_, count, [&](std::int64_t nth) { return instant_at(steps.instant(nth)); },
        numbers_.options(),
        [&](std::int64_t nth, const Result<Picture>& picture) {
          return add_picture(steps.instant(nth), picture);
        });
  }

  // Prometheus asks for some minutes before a panel's start, so part of the span may have expired.
  Result<> read_records(Millis first, Millis last) {
    const Instant from = instant_at(first - 1);
    const Instant to = instant_at(last);
    Result<> read = read_span(from, to);
    const ReadOptions& options = numbers_.options();
    for (const Duration lead : leads_on_retention) {
      if (!fails_as(ErrorCode::expired, read)) break;
      read =
          read_kept(TRY(find_extent(reader_, {}, options.wait, options.classes, options.sensors)),
                    from, to, lead);
    }
    return read;
  }

  void end_all_at(Millis at) {
    for (std::size_t column = 0; column < series_.size(); ++column) put(column, at, NAN);
  }

  std::vector<Series> take() {
    std::erase_if(series_, [](const Series& each) { return each.samples.empty(); });
    return std::move(series_);
  }

 private:
  // Of several values in one millisecond, the last counts.
  void put(std::size_t column, Millis at, double value) {
    auto& [labels, samples] = series_[column];
    if (labels.empty()) return;
    while (!samples.empty() && samples.back().at >= at) samples.pop_back();
    if (std::isnan(value) && (samples.empty() || std::isnan(samples.back().value))) return;
    if (samples.size() == samples.capacity()) {
      const std::size_t more = samples.size() / 2 + 4;
      samples.reserve(samples.size() + more);
      added_ += more;
    }
    samples.push_back({at, value});
  }

  void put_track(const LatestNumbers::Track& track, Millis at, bool is_fresh) {
    for (std::size_t column = track.first; column < track.end; ++column)
      put(column, at, is_fresh ? numbers_.columns()[column].value : NAN);
  }

  Result<> add_picture(Millis at, const Result<Picture>& picture) {
    if (!picture && !fails_as(ErrorCode::expired, picture)) return fail(picture.error());
    numbers_.forget_values();
    const auto nothing = [](auto...) {};
    if (picture) TRY(numbers_.add(*picture->records, nothing, nothing));
    for (const LatestNumbers::Track& track : numbers_.tracks())
      put_track(track, at, track.is_fresh_at(instant_at(at)));
    return on_samples_(std::exchange(added_, 0));
  }

  // The first millisecond at which the track's latest record is stale, but not the record's own.
  static Millis stale_from(const LatestNumbers::Track& track) {
    if (track.is_fresh_at(end_of_time - Duration(1))) return never;
    return std::max(floor_ms(track.stamp + track.fresh_for), ceil_ms(track.stamp)) + 1;
  }

  Result<> read_span(Instant from, Instant to) {
    const std::vector<LatestNumbers::Track>& tracks = numbers_.tracks();
    std::vector<Millis> stale(tracks.size(), never);
    const auto mark_gap = [&](std::size_t place, Instant until) {
      if (stale[place] <= ceil_ms(until)) put_track(tracks[place], stale[place], false);
    };
    const auto add_record = [&](std::size_t place) {
      put_track(tracks[place], ceil_ms(tracks[place].stamp), true);
      stale[place] = stale_from(tracks[place]);
    };
    const auto add_page = [&](const Records& page) -> Result<> {
      TRY(numbers_.add(page, mark_gap, add_record));
      return on_samples_(std::exchange(added_, 0));
    };
    TRY(reader_.range(from, to, numbers_.options(), add_page, RangeOrder::stored));
    for (std::size_t place = 0; place < tracks.size(); ++place) mark_gap(place, to);
    return {};
  }

  Result<> read_kept(const Extent& extent, Instant from, Instant to, Duration lead) {
    for (Series& each : series_) each.samples.clear();
    for (const auto& [kept_from, kept_to] : extent.spans) {
      // The others are held, and do not move.
      const bool is_last = kept_to == extent.spans.back().second;
      const Instant after = std::max(from, is_last ? kept_from + lead : kept_from);
      const Instant through = std::min(to, kept_to);
      if (after >= through) continue;
      TRY(read_span(after, through));
      if (through < to) end_all_at(ceil_ms(through) + 1);
    }
    return {};
  }

  Reader& reader_;
  const OnSamples& on_samples_;
  LatestNumbers numbers_;
  std::vector<Series> series_;  // For each column. One that is not matched has no labels.
  std::size_t added_ = 0;       // Room for samples that `on_samples_` has not been told of.
};

}  // namespace

Result<std::vector<Series>> read_series(Reader& reader, ReadOptions options,
                                        std::vector<MatchedChannel> matched, const Plan& plan,
                                        const OnSamples& on_samples) {
  std::vector<Series> all;
  if (plan.is_for_labels) {
    for (MatchedChannel& each : matched) all.push_back({std::move(each.labels)});
    return all;
  }
  if (matched.empty() || plan.start > plan.end) return all;
  narrow_to(matched, options);
  const Instant stable = TRY(await_frontier(reader, options, instant_at(plan.end)));
  const Millis last = std::min(plan.end, floor_ms(stable));
  if (last < plan.start) return all;
  Sampler sampler(reader, on_samples);
  TRY(sampler.choose(stable, options, std::move(matched)));
  if (!sampler.has_sensors()) return all;
  TRY(plan.steps ? sampler.read_pictures(*plan.steps, last)
                 : sampler.read_records(plan.start, last));
  // Prometheus would otherwise carry the last value on into instants that are not final.
  if (last < plan.end) sampler.end_all_at(last + 1);
  return sampler.take();
}

}  // namespace freezeframe::web::prometheus
