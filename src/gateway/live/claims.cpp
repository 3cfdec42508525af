#include "gateway/live/claims.h"

#include "base/check.h"
#include "gateway/live/seal_ahead.h"
#include "stream/opening.h"

namespace freezeframe::gateway {
namespace {

using Claim = SensorState::Claim;
using Presence = SensorState::Presence;

constexpr Duration ask_every = 20ms;

// A standby's request to open is repeated anyway, so changes to its claims are in no hurry.
constexpr Duration standby_asks_every = 100ms;

// A rival may be a writer that has just died. Its stream closes within its grace and this.
constexpr Duration rival_slack = 200ms;

// One that only moves sensors ends within its patience of 10 s, and half a second for its moves.
constexpr Duration mover_outwaited = 15s;

// For this long, more records of a sensor that another writer has are refused without asking.
constexpr Duration denial_lasts = 1s;

// Bounds the size of an answer.
constexpr std::size_t loading_sensors_max = 1 << 14;

// A long request takes a while to send and to answer, and each repeat would add as much again.
constexpr Duration claim_time_per_sensor = 2us;
constexpr Duration load_time_per_sensor = 10us;
constexpr int load_doublings_max = 3;

Duration time_for(std::size_t sensors, Duration each) {
  constexpr std::size_t few = 1000;
  return static_cast<std::int64_t>(sensors - std::min(sensors, few)) * each;
}

}  // namespace

void Claims::want(std::uint32_t index) {
  if (stopped_) return deny(index, *stopped_);
  SensorState& sensor = sensors_[index];
  sensor.claim = Claim::wanted;
  sensor.rival.reset();
  sensors_.close_window(index);
  sensors_.hot(index).latest = {};
  sensors_.set_reported(index, beginning_of_time);
  unsettled_.add(index);
  changed_ = true;
  claim_at_ = long_ago;
}

void Claims::withdraw(std::uint32_t index) {
  sensors_[index].claim = Claim::wanted;
  unsettled_.remove(index);
  if (loading_ && std::ranges::binary_search(loading_->ask.sensors, sensors_[index].id))
    loading_.reset();
  changed_ = true;
}

void Claims::deny(std::uint32_t index, std::string why) {
  SensorState& sensor = sensors_[index];
  sensor.claim = Claim::denied;
  sensor.denied_at = context_.now.steady;
  sensor.denial = std::move(why);
  sensors_.close_window(index);
  sensors_.set_reported(index, end_of_time);
  unsettled_.remove(index);
  waiting_.stir(index);
}

bool Claims::try_again(std::uint32_t index) {
  if (stopped_ || context_.now.steady < sensors_[index].denied_at + denial_lasts) return false;
  want(index);
  return true;
}

// P10. Its records would be late from the rival's end until the denial ran out.
void Claims::on_config(const Config& config) {
  changed_ = true;
  if (!last_denied_ || stopped_) return;
  for (std::uint32_t index = 0; index < sensors_.size(); ++index) {
    const SensorState& sensor = sensors_[index];
    if (sensor.claim == Claim::denied && !sensor.released &&
        claimant_of(config, sensor.id) == nullptr)
      want(index);
  }
}

std::optional<std::string> Claims::describe_rival() const {
  if (!last_denied_ || stopped_) return std::nullopt;
  const SensorState& sensor = sensors_[*last_denied_];
  if (!sensor.rival || sensor.released || !sensor.is_here()) return std::nullopt;
  return fmt::format(
      "it hears '{}', but {}: until that one stops writing, what only this one "
      "hears goes to the late log",
      context_.dataset->find(sensor.id)->name, sensor.denial);
}

void Claims::on_moved_away(std::uint32_t index) {
  SensorState& sensor = sensors_[index];
  sensor.moved_away = changed_ = true;
  if (sensor.claim != Claim::denied || stopped_) return;
  const std::optional<SensorState::Rival> rival = sensor.rival;
  want(index);
  sensor.rival = rival;  // So it holds no seal meanwhile.
  may_have_rivals_ = true;
  if (rival) sensor.rival->seen_writing_for = {};
}

bool Claims::has_loaded() const {
  const auto has_rival = [&](std::uint32_t index) { return sensors_[index].rival.has_value(); };
  return std::ranges::all_of(unsettled_.all(), has_rival);
}

void Claims::on_opened() {
  open_ = changed_ = true;
  loading_.reset();
}

void Claims::on_closed() {
  open_ = false;
  loading_.reset();
  unsettled_ = {};
  for (std::uint32_t index = 0; index < sensors_.size(); ++index) {
    SensorState& sensor = sensors_[index];
    if (sensor.presence == Presence::leaving) sensor.presence = Presence::here;
    if (sensor.presence != Presence::gone) want(index);
  }
}

void Claims::stop(const std::string& why) {
  stopped_ = why;
  for (std::uint32_t index = 0; index < sensors_.size(); ++index) {
    if (sensors_[index].presence != Presence::gone) deny(index, why);
  }
}

// ---- Rivals ----

// P10. A dead writer's stream stays open for as long as its group is down, so only the time in
// which it is seen to write counts. Its last batches may go on arriving out of a queue, but their
// seals are old. A stream that is never closed for silence is not worth waiting for.
bool Claims::is_alive(const StreamWriter& writer, const Stream& stream,
                      SensorState::Rival& rival) const {
  // It has nothing to write, and while it waited it would keep its other sensors from their
  // writers.
  if (context_.setup.owner.starts_with(mover_owner)) return true;
  const Uptime now = context_.now.steady;
  const Duration elapsed = now - std::exchange(rival.looked_at, now);
  const std::uint64_t delivered = writer.delivered(stream.id);
  const Instant recent = context_.clock - writer.config()->settings.lateness - stream.grace;
  const bool writes = std::exchange(rival.delivered, delivered) != delivered &&
                      (context_.dataset->archive || writer.stable() >= recent - rival_slack);
  if (writes || !closes_if_silent(stream, *writer.config())) {
    rival.seen_writing_for += std::min(
        elapsed, 2 * (ask_every + time_for(unsettled_.all().size(), claim_time_per_sensor)));
  }
  const Duration slack = stream.owner.starts_with(mover_owner) ? mover_outwaited : rival_slack;
  return rival.seen_writing_for >= stream.grace + slack;
}

bool Claims::may_have_left(SensorId id) const {
  return !context_.dataset->archive &&
         std::ranges::count(context_.dataset->find(id)->former_groups, group_) > 0;
}

bool Claims::tend_rivals(const StreamWriter& writer) {
  const Config* config = writer.config();
  if (config == nullptr) return false;
  std::vector<std::pair<std::uint32_t, std::string>> lost;
  bool found = false;
  may_have_rivals_ = false;
  for (const std::uint32_t index : unsettled_.all()) {
    SensorState& sensor = sensors_[index];
    const Stream* rival = claimant_of(*config, sensor.id);
    if (rival == nullptr || rival->slot == context_.slot) {
      sensor.rival.reset();
      continue;
    }
    // P10. A stream keeps its claim on a sensor that it has moved, even after its writer's death.
    if ((!sensor.rival || context_.now.steady >= claim_at_) && may_have_left(sensor.id))
      sensor.moved_away = true;
    found = found || !sensor.rival;
    may_have_rivals_ = true;
    if (!sensor.rival) sensor.rival = SensorState::Rival{context_.now.steady};
    if (is_alive(writer, *rival, *sensor.rival)) {
      lost.emplace_back(index, fmt::format("it is being written by {}", rival->owner));
    }
  }
  for (auto& [index, why] : lost) {
    RARE_PATH("gateway: a sensor has another writer");
    deny(index, std::move(why));
    if (context_.spool != nullptr) last_denied_ = index;
  }
  return found;
}

// ---- Asking ----

std::vector<SensorId> Claims::to_open_with() const {
  std::vector<SensorId> wanted;
  for (const std::uint32_t index : unsettled()) {
    if (!sensors_[index].rival) wanted.push_back(sensors_[index].id);
  }
  return wanted;
}

std::vector<SensorId> Claims::to_claim(const StreamWriter& writer) const {
  if (!open_) return to_open_with();
  std::vector<SensorId> wanted;
  for (const std::uint32_t index : unsettled_.all()) {
    if (!writer.holds(sensors_[index].id)) wanted.push_back(sensors_[index].id);
  }
  return wanted;
}

bool Claims::take_due() {
  if (unsettled().empty()) return false;
  return std::exchange(changed_, false) || context_.now.steady >= claim_at_;
}

void Claims::ask(StreamWriter& writer, bool standing_by) {
  if (context_.now.steady >= claim_at_) {
    claim_at_ = context_.now.steady + (standing_by ? standby_asks_every : ask_every) +
                time_for(unsettled_.all().size(), claim_time_per_sensor);
    const std::vector<SensorId> wanted = to_claim(writer);
    if (!wanted.empty()) writer.claim(wanted);
  }
  // A sensor is ready only once the present is above the seal, which may have been put ahead.
  const Duration lead = std::max(writer.sent().seal, context_.clock) - context_.clock;
  if (lead > 0ns && lead <= SealAhead::lead_max &&
      writer.config()->streams.size() >= many_writers) {
    claim_at_ = std::min(claim_at_, context_.now.steady + lead);
    return;
  }
  if (!loading_ && open_) start_loading(writer, true);
  if (!loading_ && (open_ || standing_by)) start_loading(writer, false);
}

void Claims::start_loading(const StreamWriter& writer, bool authoritative) {
  Loading loading{.authoritative = authoritative};
  for (const std::uint32_t index : unsettled_.all()) {
    const SensorState& sensor = sensors_[index];
    if (authoritative ? writer.holds(sensor.id) : sensor.moved_away)
      loading.indexes.push_back(index);
    if (loading.indexes.size() == loading_sensors_max) break;
  }
  if (loading.indexes.empty()) return;
  std::ranges::sort(loading.indexes, {}, [&](std::uint32_t index) { return sensors_[index].id; });
  loading.ask.request = context_.random();
  for (const std::uint32_t index : loading.indexes) {
    loading.ask.sensors.push_back(sensors_[index].id);
    if (authoritative) sensors_[index].claim = Claim::loading;
  }
  if (authoritative) loading.ask.term = writer.config()->term;
  if (authoritative && !context_.dataset->archive) loading.ask.recent_after = writer.sent().seal;
  loading_ = std::move(loading);
}

Uptime Claims::on_turn(const StreamWriter& writer) {
  if (unsettled().empty()) return never;
  if (!loading_) return claim_at_;
  if (context_.now.steady >= loading_->ask_at) {
    const int doublings = std::min(loading_->asks++, load_doublings_max);
    loading_->ask_at = context_.now.steady + ask_every +
                       time_for(loading_->indexes.size(), load_time_per_sensor) * (1 << doublings);
    const Message message{group_, KeyMessage{loading_->ask}};
    for (const NodeId node : writer.replicas()) context_.network.send(peer_of(node), message);
  }
  return std::min(claim_at_, loading_->ask_at);
}

void Claims::settle(std::uint32_t index) {
  sensors_[index].claim = Claim::held;
  sensors_[index].rival.reset();
  sensors_[index].unsure_until = context_.now.steady - 1ns;
  waiting_.stir(index);
}

void Claims::end_loading() {
  unsettled_.remove_if([&](std::uint32_t index) { return sensors_[index].claim == Claim::held; });
  changed_ = std::exchange(loading_, std::nullopt)->authoritative || open_;
}

}  // namespace freezeframe::gateway
