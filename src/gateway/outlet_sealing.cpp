// How far an outlet may seal, and when it cuts a batch.
#include "base/vectorised.h"
#include "gateway/outlet.h"

namespace freezeframe::gateway {
namespace {

using Claim = SensorAffairs::Claim;
using Presence = SensorAffairs::Presence;

// A group that is this far behind gains nothing from small batches.
constexpr std::size_t unacked_batches_many = 64;
constexpr int slow_periods = 8;

// A correction in the stream need not be fresh, since it includes the drift.
constexpr Duration note_every = 5s;

// A sensor whose times fell is taken for rising again after this long.
constexpr Duration distrust_for = 10s;

constexpr std::size_t search_step = 128;

VECTORISED Instant least_of(std::span<const Instant> instants) {
  auto least = end_of_time.time_since_epoch().count();
  for (const Instant instant : instants) {
    least = std::min(least, instant.time_since_epoch().count());
  }
  return Instant{Duration{least}};
}

}  // namespace

Duration Outlet::lateness() const {
  // A change reaches the catalogue and the group at different times, and the longer is safe.
  const Config* config = writer_ ? writer_->config() : nullptr;
  return std::max(context_.limits.lateness, config != nullptr ? config->settings.lateness : 0ns);
}

Instant Outlet::safe_through(std::uint32_t index) const {
  const Instant reached = std::max(reported_[index], context_.drained - lateness());
  const Instant hold = std::min(sensors_[index].affairs->hold, lookups_.hold());
  return std::max(seal_, std::min(reached, hold - 1ns));
}

// One sensor that is no further than the seal gets anyway makes the others irrelevant. The search
// for one resumes where the last was found, so thousands of slow sensors cost a step or two.
Instant Outlet::least_reported() {
  const Instant anyway = std::max(seal_, context_.drained - lateness());
  Instant least = end_of_time;
  for (std::size_t seen = 0; seen < reported_.size();) {
    if (search_from_ >= reported_.size()) search_from_ = 0;
    const std::size_t count = std::min(search_step, reported_.size() - search_from_);
    least = std::min(least, least_of(std::span(reported_).subspan(search_from_, count)));
    if (least <= anyway) return beginning_of_time;
    search_from_ += count;
    seen += count;
  }
  return least;
}

Instant Outlet::furthest_seal() {
  if (touched_) reported_least_ = least_reported();
  Instant hold = lookups_.hold();
  for (const std::uint32_t index : queued_) {
    const SensorAffairs& affairs = *sensors_[index].affairs;
    if (!affairs.rival) hold = std::min(hold, affairs.hold);
  }
  const Instant reached = std::max(reported_least_, context_.drained - lateness());
  // Just past the floor, so that two outlets with one floor do not wait for each other.
  const Instant guarded = guard_ ? *guard_ + 1ns : end_of_time;
  return std::max(seal_, std::min({reached, context_.clock, hold - 1ns, pin_, guarded}));
}

// While nobody waits, batches are larger and fewer. Their lengths vary at random, so that groups
// whose sensors all report at one instant do not all send at one instant.
Duration Outlet::regular_period() const {
  const GatewayOptions& options = context_.setup.options;
  if (drafts_.unacked_batches() >= unacked_batches_many) return options.batch_period * slow_periods;
  const bool prompt = context_.is_script() || archive_ || finishing_ || !queued_.empty() ||
                      !lookups_.empty() || !noted_moves_.empty();
  if (prompt) return options.batch_period;
  return std::max(options.batch_period, options.unawaited_period * sixteenths_ / 16);
}

// A batch is cut when the seal can gain about a period, or can reach an instant that someone waits
// for. So aligned sensors get their batch as soon as the last has reported. Failing that, records
// wait a little over a period.
Uptime Outlet::cut_if_due() {
  const Uptime now = context_.now.steady;
  if (now < silent_until_) return silent_until_;
  const bool has_content = !drafts_.open().empty();
  if (archive_ && !has_content) return never;
  const Duration shortest = context_.setup.options.batch_period;
  const Duration period = regular_period();
  const auto overdue_at = [&] { return cut_at_ + (urgent_ ? shortest / 8 : period + shortest); };
  // Readers must not drive an overloaded group harder, so each unacked batch slows the next.
  const auto free_at = [&] {
    const auto unacked =
        static_cast<int>(std::min(drafts_.unacked_batches(), unacked_batches_many));
    return cut_at_ + shortest * (2 + 2 * unacked) / 5;
  };
  const auto target = [&](bool free) {
    return std::min(seal_ + period - shortest / 16, free ? writer_->awaited() : end_of_time);
  };

  const Instant seal = archive_ ? seal_ : furthest_seal();
  if (seal >= target(now >= free_at()) || now >= overdue_at()) cut(seal);
  if (archive_) return overdue_at();

  const bool free = now >= free_at();
  Uptime due = overdue_at();
  if (!free && writer_->awaited() != end_of_time) due = std::min(due, free_at());
  const Instant by_clock = target(free) + (reported_least_ >= target(free) ? 0ns : lateness());
  if (by_clock > context_.clock) due = std::min(due, now + (by_clock - context_.clock));
  return due;
}

void Outlet::cut(Instant seal) {
  if (!archive_) tend_some_sensors();
  writer_->send(seal, drafts_.open().close(context_.now.steady), context_.now);
  drafts_.cut(seal, context_.layouts, context_.now.steady);
  seal_ = seal;
  if (lookups_.empty()) lookups_.raise_hold(seal);
  cut_at_ = context_.now.steady;
  sixteenths_ = 9 + static_cast<int>(context_.random() % 8);
  urgent_ = false;
  ++context_.counts.batches;
}

// Each batch looks after a few sensors, so that all have had their turn within a second.
void Outlet::tend_some_sensors() {
  const Uptime now = context_.now.steady;
  for (std::size_t left = (sensors_.size() + 249) / 250; left > 0; --left) {
    tend_next_ = (tend_next_ + 1) % sensors_.size();
    SensorState& sensor = sensors_[tend_next_];
    SensorAffairs& affairs = *sensor.affairs;
    if (affairs.claim != Claim::held || affairs.presence != Presence::here) continue;
    sensor.rising = affairs.declared_rising && now >= affairs.distrusted_at + distrust_for;
    const std::optional<Duration> jump = sensor.clock.take_jump();
    if (jump) context_.log({Event::Kind::sensor_clock_estimated, group_, sensor.id, jump});
    any_corrected_ = any_corrected_ || sensor.clock.corrects();
    if (sensor.clock.corrects() && (jump || now >= affairs.noted_at + note_every)) {
      write_note(sensor, std::nullopt);
    }
  }
}

}  // namespace freezeframe::gateway
