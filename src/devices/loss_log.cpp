#include "devices/loss_log.h"

#include "devices/timing.h"
#include "runtime/monitoring/log.h"
#include "text/time_text.h"

namespace freezeframe::devices {

Instant LossLog::look(const Feed::State& state) {
  if (const std::uint64_t count = state.count_lost(); count > counted_) {
    counted_ = count;
    unlogged_from_ = std::min(unlogged_from_, waiting_from_);
    unlogged_to_ =
        std::max(waiting_from_, state.read_through) + timing::gathering_max + timing::store_every;
  }
  if (state.read_through != beginning_of_time) waiting_from_ = state.read_through;
  waiting_from_ = std::min(waiting_from_, state.waiting_from());
  // Room runs out only while the directory is away, so the next run is to raise the alarm.
  full_from_ = state.router.is_full() ? std::min(full_from_, unlogged_from_) : end_of_time;
  // Another thread writes the line, so it counts only from the next look.
  const Instant untold = std::min(unlogged_from_, full_from_);
  if (steady_now() >= log_at_) flush(state);
  return untold;
}

void LossLog::flush(const Feed::State& state) {
  if (logged_ == counted_) return;
  log_at_ = steady_now() + timing::log_losses_every;
  const Instant from = state.router.retimed(std::exchange(unlogged_from_, end_of_time));
  log_event(Level::warning, "frames_lost",
            {{"frames", std::to_string(counted_ - std::exchange(logged_, counted_))},
             {"from", format_instant(from - gateway::Spool::span_slack)},
             {"to", format_instant(state.router.retimed(unlogged_to_))}});
}

}  // namespace freezeframe::devices
