#include "gateway/standby/standby.h"

#include "base/check.h"

namespace freezeframe::gateway {
namespace {

// Sources start once their gateway is ready, and may skip what is within `lateness` of that.
constexpr Duration start_slack = 30ms;

// Taking over before it hears everything would make the other's records late. So until then a
// standby lets the other go first, and waits this many times the `lateness` more.
constexpr int deaf_patience = 4;

}  // namespace

bool Standby::begin() {
  if (!hearing_since_) hearing_since_ = context_.now.steady;
  return !std::exchange(stood_by_, true);
}

void Standby::on_adopted() {
  if (hearing_since_) hearing_since_ = context_.now.steady;
}

void Standby::on_frontier() {
  Backlog& backlog = group_.backlog;
  while (!backlog.empty() && context_.greatest_base_of(backlog.front()) <= watch_.frontier()) {
    Parcel parcel = backlog.pop_front();
    parcel.arrival.origin = std::max(parcel.arrival.origin, Origin::overheard);
    group_.late.push_back(std::move(parcel));
  }
}

void Standby::end() {
  if (!hearing_since_) hearing_since_ = context_.now.steady;
  if (!std::exchange(stood_by_, false)) return;
  RARE_PATH("gateway: a standby took over");
  group_.backlog.mark_overheard();
}

Instant Standby::hears_from() const {
  const Uptime since = hearing_since_.value_or(context_.now.steady);
  return context_.clock_at(since) + group_.stream.lateness() + start_slack;
}

// After an outage the writer has to reconnect and get through a backlog. Taking over then would
// only make two backlogs.
Duration Standby::patience() const {
  const Duration least = context_.setup.options.takeover_after;
  const Duration lateness = group_.stream.lateness();
  const Instant frontier = std::max(watch_.frontier(), context_.clock - 1h);
  Duration wanted = std::max(least, (context_.clock - lateness - frontier) / 4);
  if (frontier < hears_from()) wanted += least + deaf_patience * lateness;
  return std::max(least, std::min(wanted, context_.grace() * 3 / 4));
}

// A move to this group is of no concern, and a sensor with a rival is not this pair's to move.
bool Standby::knows_moves_through(Instant instant) const {
  return watch_.frontier() > instant ||
         std::ranges::none_of(group_.claims.unsettled(), [&](std::uint32_t index) {
           const SensorState& sensor = group_.sensors[index];
           return sensor.presence == SensorState::Presence::here && !sensor.rival;
         });
}

}  // namespace freezeframe::gateway
