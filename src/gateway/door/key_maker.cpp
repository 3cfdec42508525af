#include "gateway/door/key_maker.h"

#include <algorithm>

namespace freezeframe::gateway {
namespace {

// Runs that start at one reading of their clocks, as after a dead battery, start this far apart.
constexpr std::uint64_t spread = 1 << 20;

// A run's keys are multiples of this apart. A sensor has a million a second before they run ahead.
constexpr std::uint64_t stride = 1 << 10;

// A clock from before the least automatic key is of no use. Such a run starts anywhere in the nine
// years after that, where no right clock is.
constexpr std::uint64_t spread_with_no_clock = std::uint64_t{1} << 58;

std::uint64_t seq_of(Instant instant) {
  return static_cast<std::uint64_t>(std::max(instant, Instant{}).time_since_epoch().count());
}

std::uint64_t first_seq(Instant wall, std::uint64_t random) {
  return seq_of(wall) >= automatic_seq_min ? seq_of(wall) + random % spread
                                           : automatic_seq_min + random % spread_with_no_clock;
}

}  // namespace

KeyMaker::KeyMaker(Now now, std::uint64_t random)
    : random_(random), began_(now.steady), first_(first_seq(now.wall, random)) {}

void KeyMaker::start_again(Now now) {
  began_ = now.steady;
  origin_ = first_ = first_seq(now.wall, random_);
}

std::uint64_t KeyMaker::seq_at(Uptime now) const {
  return origin_ + static_cast<std::uint64_t>(std::max(now - began_, 0ns).count());
}

Key KeyMaker::next(SensorId sensor, Uptime now) {
  const std::uint64_t least = (seq_at(now) / stride + 1) * stride + random_ / spread % stride;
  std::atomic<std::uint64_t>& made = last_.at(raw(sensor) % last_.size());
  std::uint64_t last = made.load();
  while (!made.compare_exchange_weak(last, std::max(last + stride, least))) {
  }
  return {sensor, 0, std::max(last + stride, least)};
}

std::uint64_t KeyMaker::greatest() const {
  std::uint64_t most = first_;
  for (const std::atomic<std::uint64_t>& each : last_) most = std::max(most, each.load());
  return most;
}

void KeyMaker::on_clock_confirmed(Instant clock, Uptime now) {
  if (seq_of(clock) <= seq_at(now)) return;
  caught_up_at_ = seq_of(clock);
  origin_ += seq_of(clock) - seq_at(now);
}

std::uint64_t KeyMaker::bound(Instant clock) const {
  return std::max(seq_of(clock) + spread, greatest());
}

std::optional<Duration> KeyMaker::age_of(const Key& key, Uptime now) const {
  if (!is_automatic(key) || key.seq <= first_ || key.seq > last_.at(raw(key.sensor) % last_.size()))
    return std::nullopt;
  const std::uint64_t made_after = key.seq - (key.seq < caught_up_at_ ? first_ : origin_.load());
  const Duration run = now - began_;
  if (key.seq < caught_up_at_ && made_after > static_cast<std::uint64_t>(run.count()))
    return std::nullopt;
  return run - std::min(run, Duration{made_after});
}

}  // namespace freezeframe::gateway
