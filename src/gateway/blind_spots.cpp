#include "gateway/blind_spots.h"

#include "stream/opening.h"

namespace freezeframe::gateway {
namespace {

bool is_staying(const SensorState& sensor) {
  return sensor.presence == SensorState::Presence::here && !sensor.moved_away;
}

}  // namespace

void BlindSpots::check(std::uint32_t index) {
  const Config& config = *tenure_.writer()->config();
  const SensorState& sensor = sensors_[index];
  if (!is_staying(sensor) || config.latest_in(context_.slot)->closed) return;
  if (claimant_of(config, sensor.id) == nullptr) {
    until_[sensor.id] = never;
  } else if (const auto spot = until_.find(sensor.id); spot != until_.end()) {
    // The last record that the writer's source may skip comes up to `lateness` after its time.
    spot->second =
        std::min(spot->second, context_.now.steady + 2 * tenure_.lateness() + start_slack);
  }
}

void BlindSpots::review() {
  const Config& config = *tenure_.writer()->config();
  if (std::exchange(reviewed_, config.term) == config.term) return;
  const Stream& stream = *config.latest_in(context_.slot);
  if (std::exchange(watched_, stream.id) != stream.id) watched_hears_from_ = stream.hears_from;
  for (std::uint32_t index = 0; index < sensors_.size(); ++index) check(index);
}

bool BlindSpots::covers(SensorId first, std::uint32_t count, Uptime since) const {
  if (since <= all_until_) return true;
  return std::any_of(until_.lower_bound(first), until_.lower_bound(SensorId{raw(first) + count}),
                     [&](const auto& spot) { return since <= spot.second; });
}

bool BlindSpots::covers_any_of(const Backlog::Parcel& parcel) const {
  if (parcel.since <= all_until_) return true;
  return !until_.empty() && std::ranges::any_of(parcel.records.runs(), [&](const auto& run) {
    return covers(run.key.sensor, run.count, parcel.since);
  });
}

bool BlindSpots::has_queued(SensorId id, Uptime until) const {
  return std::ranges::any_of(sensors_[sensors_.index_of(id)].queue,
                             [&](const Held& held) { return held.since <= until; });
}

bool BlindSpots::has_queued() const {
  if (all_until_ != long_ago && queues_.oldest() <= all_until_) return true;
  return std::ranges::any_of(until_,
                             [&](const auto& spot) { return has_queued(spot.first, spot.second); });
}

void BlindSpots::tidy(Uptime oldest) {
  std::erase_if(until_, [&](const auto& spot) {
    const auto [id, until] = spot;
    const std::optional<std::uint32_t> index = sensors_.find(id);
    if (!index || !is_staying(sensors_[*index])) return true;
    return until < std::min(oldest, context_.now.steady) && !has_queued(id, until);
  });
}

}  // namespace freezeframe::gateway
