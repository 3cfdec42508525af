#include "web/prometheus/samples.h"

#include <set>

#include "base/glob.h"
#include "client/latest_numbers.h"
#include "client/picture_sequence.h"
#include "client/read_options.h"
#include "runtime/clock.h"

namespace freezeframe::web::prometheus {
namespace {

using std::chrono::milliseconds;

// Prometheus allows a query 11,000 steps, and a subquery may have more.
constexpr std::int64_t pictures_max = 100'000;

// Past so many names, it is quicker to read every channel.
constexpr std::size_t named_channels_max = 100;

constexpr Millis never = INT64_MAX;

Instant instant_at(Millis at) { return Instant(milliseconds(at)); }
Millis floor_ms(Instant at) {
  return std::chrono::floor<milliseconds>(at.time_since_epoch()).count();
}
Millis ceil_ms(Instant at) {
  return std::chrono::ceil<milliseconds>(at.time_since_epoch()).count();
}

void narrow_to(const std::vector<MatchedChannel>& matched, ReadOptions& options) {
  std::vector<SensorId> sensors;
  std::set<std::string> names;
  for (const MatchedChannel& each : matched) {
    if (sensors.empty() || sensors.back() != each.sensor) sensors.push_back(each.sensor);
    names.insert(each.channel);
  }
  options = reads::narrowed_to(std::move(sensors), std::move(options));
  if (names.size() <= named_channels_max && std::ranges::none_of(names, is_pattern))
    options.channels.assign(names.begin(), names.end());
}

class Sampler {
 public:
  Sampler(Reader& reader, const Plan& plan, const OnSamples& on_samples)
      : reader_(reader), plan_(plan), on_samples_(on_samples) {}

  Result<> choose(const ReadOptions& options, std::vector<MatchedChannel> matched) {
    TRY(numbers_.choose(reader_, instant_at(plan_.end), options));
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

  Result<> read() {
    if (plan_.steps) return read_pictures(*plan_.steps);
    if (plan_.is_of_one_instant) return read_from_picture(*plan_.first_evaluated);
    Result<> whole = read_records(instant_at(plan_.start - 1), nullptr);
    // Prometheus asks for some minutes before a panel's start, and those may have expired.
    if (!reads::is_gone(whole) || !plan_.first_evaluated) return whole;
    for (Series& each : series_) each.samples.clear();
    TRY(read_from_picture(*plan_.first_evaluated));
    // A function passes over a bad value, to one that is gone.
    return plan_.has_range && starts_bad_ ? whole : Result<>();
  }

  std::vector<Series> take() {
    std::erase_if(series_, [](const Series& each) { return each.samples.empty(); });
    return std::move(series_);
  }

 private:
  Result<> read_pictures(const Steps& steps) {
    const std::int64_t count = steps.count_through(plan_.end);
    if (count > pictures_max)
      return fail(ErrorCode::usage, "a query may have {} steps: lengthen them", pictures_max / 2);
    TRY(numbers_.find_silences(reader_, instant_at(steps.first) - Duration(1),
                               instant_at(plan_.end)));
    return read_picture_sequence(
        reader_, count, [&](std::int64_t nth) { return instant_at(steps.instant(nth)); },
        numbers_.options(),
        [&](std::int64_t nth, const Result<Picture>& picture) {
          return add_picture(steps.instant(nth), picture);
        });
  }

  Result<> read_from_picture(Millis at) {
    const Picture picture = TRY(reader_.at(instant_at(at), numbers_.options()));
    return read_records(picture.at, picture.records.get());
  }

  // A missing value is never the greatest or the least.
  bool outdoes(double earlier, double value) const {
    if (plan_.keeps == Plan::Keeps::last || std::isnan(earlier)) return false;
    return plan_.keeps == Plan::Keeps::greatest ? !(value > earlier) : !(value < earlier);
  }

  // Prometheus takes one value for each millisecond.
  void put(std::size_t column, Millis at, double value) {
    auto& [labels, samples] = series_[column];
    if (labels.empty() || at < plan_.start) return;
    if (!samples.empty() && samples.back().at == at && outdoes(samples.back().value, value)) return;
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
    numbers_.forget_values();
    const auto nothing = [](auto...) {};
    TRY(numbers_.add(*TRY(picture).records, nothing, nothing));
    for (const LatestNumbers::Track& track : numbers_.tracks())
      put_track(track, at,
                track.is_fresh_at(instant_at(at)) && !track.is_silent_at(instant_at(at)));
    return on_samples_(std::exchange(added_, 0));
  }

  // The first millisecond at which the track's latest record is stale, but not the record's own.
  static Millis stale_from(const LatestNumbers::Track& track) {
    const auto after = [&](Instant fresh) {
      return std::max(floor_ms(fresh), ceil_ms(track.stamp)) + 1;
    };
    if (const Gap* silence = track.next_silence()) return after(silence->from);
    return track.is_fresh_at(end_of_time - Duration(1)) ? never
                                                        : after(track.stamp + track.fresh_for);
  }

  bool has_bad_value(const LatestNumbers::Track& track) const {
    for (std::size_t column = track.first; column < track.end; ++column) {
      if (!series_[column].labels.empty() && std::isnan(numbers_.columns()[column].value))
        return true;
    }
    return false;
  }

  // `picture`, if there is one, is that of `from`.
  Result<> read_records(Instant from, const Records* picture) {
    const Instant to = instant_at(plan_.end);
    if (!plan_.has_range)
      TRY(numbers_.find_silences(reader_, picture != nullptr ? from - 1ms : from, to));
    const std::vector<LatestNumbers::Track>& tracks = numbers_.tracks();
    std::vector<Millis> stale(tracks.size(), never);
    const auto mark_gap = [&](std::size_t place, Instant until, auto...) {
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
    if (picture != nullptr) {
      TRY(numbers_.add(*picture, mark_gap, [&](std::size_t place) {
        add_record(place);
        starts_bad_ |= ceil_ms(tracks[place].stamp) >= plan_.start && has_bad_value(tracks[place]);
      }));
    }
    TRY(reader_.range(from, to, numbers_.options(), add_page, RangeOrder::stored));
    for (std::size_t place = 0; place < tracks.size(); ++place) mark_gap(place, to);
    return {};
  }

  Reader& reader_;
  const Plan& plan_;
  const OnSamples& on_samples_;
  LatestNumbers numbers_;
  std::vector<Series> series_;  // For each column. One that is not matched has no labels.
  std::size_t added_ = 0;       // Room for samples that `on_samples_` has not been told of.
  bool starts_bad_ = false;     // A series has a bad value in the picture that it starts from.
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
  // An end that is still to come is not worth the wait.
  if (instant_at(plan.end) - options.wait > wall_now() && !reader.dataset()->archive)
    options.wait = std::min<Duration>(options.wait, 1s);
  Sampler sampler(reader, plan, on_samples);
  TRY(sampler.choose(options, std::move(matched)));
  if (!sampler.has_sensors()) return all;
  TRY(sampler.read());
  return sampler.take();
}

}  // namespace freezeframe::web::prometheus
