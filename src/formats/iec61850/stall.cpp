#include "formats/iec61850/stall.h"

#include <utility>

namespace freezeframe::formats::iec61850 {
namespace {

using namespace std::chrono_literals;

constexpr Duration rush_gains = 100ms;
constexpr Duration rush_awaited = 200ms;

// No second can have been lost in so short a silence.
constexpr Duration short_silence_max = 500ms;

// A stream that catches up may lose some samples, and a redundant network may repeat some.
constexpr Duration lag_skips_max = 125ms;

// One that gains nothing for this long is not behind at all.
constexpr Duration steady_lag_max = 2s;

constexpr Duration clock_move_min = 50ms;

}  // namespace

void Stall::watch(Arrival arrival, Duration step) {
  if (!suspected_) return;
  // Another stall is no steady pace.
  if (arrival.at > std::exchange(suspected_->heard_at, arrival.at) + rush_awaited) suspect(arrival);
  const Duration took = arrival.at - suspected_->since;
  const bool is_a_rush = suspected_->sampled >= took + rush_gains;
  suspected_->sampled += step;
  if (!is_a_rush && took <= rush_awaited) return;
  suspected_.reset();
  if (!is_a_rush) last_time_.reset();
  lag_ = is_a_rush ? std::optional(Lag{.fell_at = arrival.at}) : std::nullopt;
}

SensorTime Stall::place_after_leap(SensorTime nearest, SensorTime last, Arrival arrival,
                                   Duration period) {
  const SensorTime continued = nearest - std::chrono::round<std::chrono::seconds>(nearest - last);
  const Duration skipped = std::chrono::abs(continued - last);
  if (!lag_ && skipped < 2 * period && arrival.at <= last_arrival_.at + short_silence_max)
    lag_ = Lag{.fell_at = arrival.at};
  if (!lag_) return nearest;
  if (const Duration lag = arrival.time() - continued; lag < lag_->least - rush_gains)
    lag_ = Lag{lag, arrival.at};
  if (arrival.at > last_arrival_.at + rush_awaited) lag_->fell_at = arrival.at;
  if (skipped <= lag_skips_max && arrival.at <= lag_->fell_at + steady_lag_max &&
      std::chrono::abs(arrival.lead - last_arrival_.lead) < clock_move_min)
    return continued;
  lag_.reset();
  return nearest;
}

}  // namespace freezeframe::formats::iec61850
