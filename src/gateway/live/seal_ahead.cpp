#include "gateway/live/seal_ahead.h"

#include "stream/opening.h"

namespace freezeframe::gateway {
namespace {

// The oldest gateways never seal ahead. So the frontier, and a new writer's floor, stay behind the
// clock even when one of them closes. Scripts do not count, since they soon go.
constexpr std::size_t timekeepers = 2;

// Each sensor is looked at in each turn, and a gateway with more has batches worth their cost.
constexpr std::uint32_t sensors_watched_max = 256;

// With quicker sensors, a batch for each report would be more than a batch for each picture.
constexpr Duration period_min = 8ms;

constexpr Duration step_error_max = SealAhead::margin / 10;

// Each uneven step makes a sensor prove itself for this many times as long, up to about a day.
constexpr std::uint32_t doubt_factor = 16;
constexpr std::uint32_t steps_needed_max = 1 << 22;

// Past this the group is behind, and the pacer spares it batches.
constexpr std::size_t unacked_batches_max = 256;

}  // namespace

void SealAhead::on_config(const Config& config, StreamId own) {
  std::size_t writers = 0;
  std::size_t older = 0;
  for (const Stream& stream : config.streams) {
    if (!stream.writer_holds_frontier()) continue;
    ++writers;
    older += stream.id < own && !stream.owner.starts_with(script_owner) ? 1 : 0;
  }
  // The other of a pair would take the silence for a death.
  allowed_ = context_.setup.options.fixed_rates && !context_.policy.shares_slot &&
             !context_.policy.has_callers && writers >= many_writers && older >= timekeepers;
}

void SealAhead::Rhythm::hear(Instant base, Duration period) {
  const Instant before = std::exchange(last, base);
  if (base == before || before == beginning_of_time) return;
  const Duration step = base - before + step_error_max;
  if (step >= period && step % period <= 2 * step_error_max) {
    even_steps = std::min(even_steps + 1, steps_needed);
    return;
  }
  // Over a long silence even a good clock drifts by that much.
  if (std::exchange(even_steps, 0) > 0 && step < 4 * period)
    steps_needed = std::min(steps_needed * doubt_factor, steps_needed_max);
}

// The replicas allow `max_skew`, of which a confirmed clock may have used half.
Duration SealAhead::lead_allowed() const {
  return std::min({lead_max, context_.dataset->max_skew / 2, context_.grace() / 8});
}

// Nothing, unless the sensor's own times are its base times and can be foretold.
std::optional<Duration> SealAhead::period_of(std::uint32_t index) const {
  Sensors& sensors = group_.sensors;
  const double rate = sensors.clock(index).timing().rate;
  const Instant reported = sensors.reported(index);
  if (!sensors.is_ready(index) || !sensors[index].rising || sensors[index].released ||
      !sensors.hot(index).trusted || rate < 1 || reported == beginning_of_time ||
      reported == end_of_time) {
    return std::nullopt;
  }
  const auto period = std::chrono::round<Duration>(std::chrono::duration<double>(1 / rate));
  return period >= period_min && period <= lead_allowed() ? std::optional(period) : std::nullopt;
}

std::optional<SealAhead::Plan> SealAhead::look_at_sensors() {
  const Sensors& sensors = group_.sensors;
  if (group_.drafts.open().empty() || sensors.size() > sensors_watched_max) return std::nullopt;
  rhythms_.resize(sensors.size());
  const Duration spacing = sensors.reported_by(Instant{}) - Instant{};
  Instant next_report = end_of_time;
  Duration shortest = lead_max;
  bool all_even = true;
  for (std::uint32_t index = 0; index < sensors.size(); ++index) {
    if (sensors[index].presence == SensorState::Presence::gone) continue;
    const std::optional<Duration> period = period_of(index);
    if (!period) return std::nullopt;
    Rhythm& rhythm = rhythms_[index];
    rhythm.hear(sensors.reported(index) - spacing, *period);
    all_even = all_even && rhythm.even_steps == rhythm.steps_needed;
    next_report = std::min(next_report, rhythm.last + *period);
    shortest = std::min(shortest, *period);
  }
  // Sensors that are out of step would cost a batch for each record.
  if (!all_even || next_report < group_.drafts.seal() + shortest / 2 ||
      next_report - margin > context_.clock + lead_allowed()) {
    return std::nullopt;
  }
  const Duration until_late = next_report + group_.stream.lateness() - context_.clock;
  if (until_late <= 0ns || context_.input_ended || !group_.backlog.empty() ||
      group_.waiting.hold().at != end_of_time ||
      group_.drafts.unacked_batches() >= unacked_batches_max) {
    return std::nullopt;
  }
  return Plan{next_report - margin, context_.now.steady + std::min(until_late, shortest * 3 / 2)};
}

}  // namespace freezeframe::gateway
