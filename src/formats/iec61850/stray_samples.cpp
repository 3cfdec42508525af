#include "formats/iec61850/stray_samples.h"

#include <utility>

namespace freezeframe::formats::iec61850 {
namespace {

using namespace std::chrono_literals;

// 128 KiB for a stream of 4,000 samples a second.
constexpr std::int64_t seconds_kept = 8;

constexpr Duration jitter_max = 2ms;

// If only strays come for this long, the unit's clock has stepped or its quicker path is down.
constexpr Duration front_awaited = 20ms;

// A sample that is delayed by less is nearest to its own second.
constexpr Duration harmless_delay_max = 400ms;

// Several frames of one path may come between two of the other's.
constexpr std::uint32_t repeats_together_max = 64;

constexpr std::uint32_t second_bits = 0xFF;

std::int64_t second_of(SensorTime time) {
  return std::chrono::floor<std::chrono::seconds>(time.time_since_epoch()).count();
}

std::uint32_t mark_of(SensorTime time, std::uint64_t hash) {
  return (static_cast<std::uint32_t>(hash) << 8) |
         (static_cast<std::uint32_t>(second_of(time)) & second_bits);
}

Duration whole_seconds(Duration span) { return std::chrono::round<std::chrono::seconds>(span); }

}  // namespace

std::uint64_t StraySamples::hash_of(SensorTime time, ByteSpan data) {
  return checksum(data, static_cast<std::uint64_t>(time.time_since_epoch().count()));
}

void StraySamples::restart(std::uint32_t rate) {
  rate_ = rate;
  recorded_.assign(std::size_t{rate} * seconds_kept, 0);
  path_.reset();
  lookalike_.reset();
}

std::size_t StraySamples::place_of(std::uint32_t count, SensorTime time) const {
  return static_cast<std::uint64_t>(second_of(time)) % seconds_kept * rate_ + count;
}

void StraySamples::note(std::uint32_t count, SensorTime time, std::uint64_t hash) {
  if (count >= rate_) return;
  std::uint32_t* const place = &recorded_[place_of(count, time)];
  __builtin_prefetch(place + 32, 1);  // It was last used seconds ago.
  *place = mark_of(time, hash);
}

// It follows on from the path's last sample, or has that path's delay.
std::optional<SensorTime> StraySamples::time_on_path(const Heard& sample) const {
  if (!path_) return std::nullopt;
  const SensorTime continued = sample.nearest - whole_seconds(sample.nearest - path_->time);
  if (continued > path_->time && continued <= path_->time + jitter_max &&
      sample.came - continued < path_->delay + harmless_delay_max)
    return continued;
  const SensorTime due = sample.came - path_->delay;
  if (due > path_->time + harmless_delay_max) return std::nullopt;
  const SensorTime time = sample.nearest - whole_seconds(sample.nearest - due);
  return std::chrono::abs(time - due) <= jitter_max ? std::optional(time) : std::nullopt;
}

// The recorded samples with its count and values, up to that time.
StraySamples::Matches StraySamples::find(const Heard& sample, SensorTime latest) const {
  Matches matches;
  for (std::int64_t back = 0; back < seconds_kept; ++back) {
    const SensorTime each = latest - back * 1s;
    if (recorded_[place_of(sample.count, each)] != mark_of(each, hash_of(each, sample.data)))
      continue;
    if (matches.count++ == 0) matches.latest = each;
  }
  return matches;
}

// If its repeats end while new samples go on, that path is down, and the doubt is over.
void StraySamples::follow_lookalike(const Heard& sample, SensorTime time) {
  if (find(sample, time).count > 0) {
    lookalike_->repeated_at = sample.came;
    lookalike_->is_alone = lookalike_->is_alone || ++lookalike_->run > repeats_together_max;
    return;
  }
  lookalike_->run = 0;
  if (!lookalike_->is_alone && sample.came > lookalike_->repeated_at + harmless_delay_max)
    lookalike_.reset();
}

StraySamples::Finding StraySamples::judge(const Heard& sample, const Front& front) {
  using enum Finding::Kind;
  if (sample.count >= rate_) return {};
  SensorTime time = sample.nearest - whole_seconds(sample.nearest - front.time);
  const Duration step = time - front.time;
  const bool front_is_live = front.is_prompt && sample.came < front.came + front_awaited;
  if (lookalike_) [[unlikely]]
    follow_lookalike(sample, sample.nearest);
  if (step > 0s && step <= jitter_max && front_is_live) [[likely]]
    return {};
  // Samples that are lost take as long as samples that come.
  const Duration delay = sample.came - (front_is_live ? time : sample.nearest);
  const bool is_due = std::chrono::abs(delay - front.usual_delay) <= jitter_max;
  const std::optional<SensorTime> on_path = time_on_path(sample);
  // The prompt path is back, and the other still has the samples in between to bring.
  if (const Duration former = front.came - front.time;
      is_due && step > jitter_max && former > delay + jitter_max && former <= harmless_delay_max)
    path_ = Path{front.time, former};
  if (!front_is_live) {
    if (is_due || !on_path || path_->delay <= harmless_delay_max) return {};
    time = *on_path;
  } else if (step > 0s) {
    if (delay >= front.usual_delay - jitter_max && !on_path) return {};
    if (is_due) return {};
    time -= 1s;
  }

  // Values that are the same in each second do not show a delay.
  const Matches matches = find(sample, time);
  if (matches.count == 1 || on_path) {
    const SensorTime own = matches.count == 1 ? matches.latest : *on_path;
    path_ = Path{own, sample.came - own};
    const Duration behind = path_->delay - front.usual_delay;
    if (!lookalike_ && matches.count == 1 && behind > harmless_delay_max &&
        std::chrono::abs(behind - whole_seconds(behind)) <= jitter_max)
      lookalike_ = Lookalike{sample.came};
  }
  if (matches.count > 0) return {repeat, matches.latest};
  if (on_path) return {placed, *on_path};
  const std::uint32_t other = recorded_[place_of(sample.count, time)];
  if (other != 0 && (other & second_bits) == mark_of(time, 0)) return {rival, time};
  return {step <= 0s && step >= -jitter_max ? in_order : unknown, time};
}

}  // namespace freezeframe::formats::iec61850
