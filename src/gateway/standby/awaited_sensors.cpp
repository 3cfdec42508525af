#include "gateway/standby/awaited_sensors.h"

namespace freezeframe::gateway {
namespace {

constexpr Duration tell_every = 100ms;

// Its word goes by each replica in turn, so with one of them down some still comes.
constexpr Duration gone_after = 10 * tell_every;

}  // namespace

void AwaitedSensors::tell_writer() {
  const Nodes replicas = group_.stream.replicas();
  if (context_.now.steady < told_at_ + tell_every || replicas.empty()) return;
  told_at_ = context_.now.steady;
  std::vector<SensorId> sensors;
  for (std::uint32_t index = 0; index < group_.sensors.size(); ++index) {
    const SensorState& sensor = group_.sensors[index];
    if (sensor.is_here() && !sensor.released && sensor.expected.lateness != 0ns)
      sensors.push_back(sensor.id);
  }
  std::ranges::sort(sensors);
  std::vector<AskWriter::SensorRun> runs;
  for (const SensorId sensor : sensors) {
    if (runs.empty() || raw(runs.back().last) + 1 != raw(sensor)) runs.push_back({sensor});
    runs.back().last = sensor;
  }
  context_.network.send(
      peer_of(replicas[times_told_++ % replicas.size()]),
      {group_.id, KeyMessage{AskWriter{.slot = context_.slot, .awaited = std::move(runs)}}});
}

void AwaitedSensors::on_opened() {
  if (context_.policy.shares_sensors) on_told({{SensorId{0}, no_sensor}});
}

void AwaitedSensors::on_told(std::vector<AskWriter::SensorRun> awaited) {
  unheard_for_ = {};
  group_.sensors.await_for_the_other(std::move(awaited));
}

// P10. Only time in which the group is heard counts, so no outage or pause ends the standby's word.
void AwaitedSensors::on_acked() {
  const Uptime now = context_.now.steady;
  unheard_for_ += now - std::max(std::exchange(acked_at_, now), now - tell_every);
  if (unheard_for_ >= gone_after) on_told({});
}

}  // namespace freezeframe::gateway
