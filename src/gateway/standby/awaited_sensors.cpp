#include "gateway/standby/awaited_sensors.h"

#include "gateway/standby/pace_policy.h"

namespace freezeframe::gateway {
namespace {

constexpr Duration tell_every = 100ms;

constexpr AskWriter::SensorRun every_sensor{SensorId{0}, no_sensor};

}  // namespace

// All but those that it has given up, or never had, of the ones that it knows the writer to have.
// So a sensor that has come to the group unknown to this gateway stays awaited.
std::vector<AskWriter::SensorRun> AwaitedSensors::own() const {
  std::vector<AskWriter::SensorRun> runs{every_sensor};
  const StreamWriter* writer = group_.stream.writer();
  const Stream* stream =
      writer && writer->config() ? writer->config()->latest_in(context_.slot) : nullptr;
  if (stream == nullptr) return runs;
  for (const SensorId sensor : stream->claims) {
    if (context_.awaits(sensor)) continue;
    if (runs.back().first != sensor)
      runs.insert(runs.end() - 1, {runs.back().first, SensorId{raw(sensor) - 1}});
    runs.back().first = SensorId{raw(sensor) + 1};
  }
  return runs;
}

// It goes by each replica in turn, so with one of them down some still comes.
void AwaitedSensors::tell_writer() {
  const Nodes replicas = group_.stream.replicas();
  if (context_.now.steady < told_at_ + tell_every || replicas.empty()) return;
  told_at_ = context_.now.steady;
  const AskWriter ask{.slot = context_.slot, .awaited = own(), .awaited_at = context_.drained};
  context_.network.send(peer_of(replicas[times_told_++ % replicas.size()]),
                        {group_.id, KeyMessage{ask}});
}

bool AwaitedSensors::on_message(NodeId from, const KeyMessage& message) {
  if (const auto* news = std::get_if<WriterNews>(&message); news != nullptr && news->awaited) {
    group_.sensors.await_for_the_other(*news->awaited, news->awaited_at);
    return true;
  }
  const auto* ask = std::get_if<AskWriter>(&message);
  if (ask == nullptr || !ask->awaited) return false;
  group_.sensors.await_for_the_other(*ask->awaited, ask->awaited_at);
  const Duration stalled = context_.stalls.per_second(context_.now.steady);
  if (ask->awaited->size() != 1 || ask->awaited->front() != every_sensor ||
      stalled >= PacePolicy::stalls_told_from) {
    const WriterNews news{.asker = ask->asker,
                          .awaited = own(),
                          .awaited_at = context_.drained,
                          .stalled_for = stalled};
    context_.network.send(peer_of(from), {group_.id, KeyMessage{news}});
  }
  return true;
}

}  // namespace freezeframe::gateway
