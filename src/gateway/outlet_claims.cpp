// How an outlet takes sensors on (G1), and hands them to another.
#include "base/check.h"
#include "base/codec.h"
#include "gateway/outlet.h"
#include "stream/opening.h"
#include "wire/records_encoding.h"

namespace freezeframe::gateway {
namespace {

using Claim = SensorAffairs::Claim;
using Presence = SensorAffairs::Presence;

constexpr Duration ask_every = 20ms;

// A standby's request to open waits at the replicas, so its claims are in no hurry.
constexpr Duration standby_asks_every = 50ms;

// A rival may be a writer that has just died. Its stream closes within its grace and this.
constexpr Duration rival_slack = 200ms;

// A standby that keeps up holds less than this from beneath the floor.
constexpr Duration recall_max = 20ms;

// A saved record is sought this far into its sensor's queue. Those before it were dropped in turn.
constexpr std::size_t drop_steps_max = 32;

// Bounds the size of an answer.
constexpr std::size_t loading_sensors_max = 1 << 14;

Legacy legacy_in(const SensorTail& tail) {
  return tail.clock ? deserialize<Legacy>(*tail.clock).value_or(Legacy{}) : Legacy{};
}

}  // namespace

std::uint32_t Outlet::add(const Sensor& sensor, Presence presence) {
  const Layout& layout = sensor.schema->layout;
  const auto known = std::ranges::find(context_.layouts, layout) - context_.layouts.begin();
  if (known == std::ssize(context_.layouts)) context_.layouts.push_back(layout);
  drafts_.open().learn_layouts(context_.layouts);
  SensorState state{.id = sensor.id,
                    .layout = static_cast<std::uint32_t>(known),
                    .values_size = static_cast<std::uint32_t>(size_of(layout)),
                    .affairs = std::make_unique<SensorAffairs>(),
                    .clock = ClockTracker(sensor.timing, raw(sensor.id))};
  state.rising = state.affairs->declared_rising = sensor.timing.rising;
  state.affairs->presence = presence;
  const auto [entry, is_new] = index_of_.try_emplace(sensor.id, sensors_.size());
  const std::uint32_t index = entry->second;
  if (is_new) {
    sensors_.push_back(std::move(state));
    reported_.emplace_back();
  } else if (sensors_[index].affairs->presence == Presence::gone) {
    sensors_[index] = std::move(state);
  } else {
    return index;
  }
  ++present_;
  frontier_ = beginning_of_time;
  wake();
  if (stopped_) {
    deny(index, *stopped_);
  } else {
    want(index);
  }
  return index;
}

void Outlet::retime(std::uint32_t index, const Timing& timing) {
  SensorState& sensor = sensors_[index];
  if (sensor.clock.timing() == timing) return;
  sensor.clock = ClockTracker(timing, raw(sensor.id));
  sensor.rising = sensor.affairs->declared_rising = timing.rising;
}

void Outlet::shift_clocks(Duration by) {
  for (SensorState& sensor : sensors_) sensor.clock.shift(by);
}

bool Outlet::holds(std::uint32_t index) const {
  return is_open() && sensors_[index].affairs->claim == Claim::held;
}

void Outlet::want(std::uint32_t index) {
  SensorState& sensor = sensors_[index];
  sensor.affairs->claim = Claim::wanted;
  sensor.affairs->rival.reset();
  sensor.latest = {};
  reported_[index] = reported_least_ = beginning_of_time;
  unsettled_.push_back(index);
  claims_changed_ = true;
  claim_at_ = long_ago;
  update_flow(index);
}

void Outlet::deny(std::uint32_t index, std::string why) {
  SensorAffairs& affairs = *sensors_[index].affairs;
  affairs.claim = Claim::denied;
  affairs.denied_at = context_.now.steady;
  affairs.denial = std::move(why);
  reported_[index] = end_of_time;
  std::erase(unsettled_, index);
  refuse_queue(index, affairs.denial);
}

// One that has a rival would keep the stream from opening, so it is asked for afterwards.
std::vector<SensorId> Outlet::sensors_to_claim() const {
  std::vector<SensorId> wanted;
  for (const std::uint32_t index : unsettled_) {
    const SensorState& sensor = sensors_[index];
    if (open_ ? !writer_->holds(sensor.id) : !sensor.affairs->rival) {
      wanted.push_back(sensor.id);
    }
  }
  return wanted;
}

// P10. A dead writer's stream stays open for as long as its group is down, so only the time in
// which it is seen to write counts. An archive's stream is never closed for silence.
bool Outlet::is_alive(const Stream& stream, SensorAffairs::Rival& rival) const {
  const Uptime now = context_.now.steady;
  const Duration elapsed = now - std::exchange(rival.looked_at, now);
  const std::uint64_t delivered = writer_->delivered(stream.id);
  if (std::exchange(rival.delivered, delivered) != delivered || archive_) {
    rival.seen_writing_for += std::min(elapsed, 2 * ask_every);
  }
  return rival.seen_writing_for >= stream.grace + rival_slack;
}

// Returns whether it found a new rival.
bool Outlet::tend_rivals() {
  const Config* config = writer_->config();
  if (config == nullptr || standing_by()) return false;
  std::vector<std::pair<std::uint32_t, std::string>> lost;
  bool found = false;
  for (const std::uint32_t index : unsettled_) {
    SensorAffairs& affairs = *sensors_[index].affairs;
    const Stream* rival = claimant_of(*config, sensors_[index].id);
    if (rival == nullptr || rival->slot == context_.slot) {
      if (std::exchange(affairs.rival, std::nullopt)) update_flow(index);
      continue;
    }
    found = found || !affairs.rival;
    if (!affairs.rival) affairs.rival = SensorAffairs::Rival{context_.now.steady};
    if (is_alive(*rival, *affairs.rival)) {
      lost.emplace_back(index, fmt::format("it is being written by {}", rival->owner));
    }
  }
  for (auto& [index, why] : lost) {
    RARE_PATH("gateway: a sensor has another writer");
    deny(index, std::move(why));
  }
  return found;
}

Uptime Outlet::tend_claims() {
  const Uptime now = context_.now.steady;
  if (unsettled_.empty() || closing_) return never;
  if (std::exchange(claims_changed_, false) || now >= claim_at_) {
    const bool asks = now >= claim_at_;
    if (asks) claim_at_ = standing_by() ? now + standby_asks_every : now + ask_every;
    // The same nonce makes it the same request, less the sensors with a rival.
    if (tend_rivals() && !open_) start_stream();
    const std::vector<SensorId> wanted = asks ? sensors_to_claim() : std::vector<SensorId>();
    if (!wanted.empty()) writer_->claim(wanted);
    if (!loading_ && (open_ || standing_by())) start_loading();
  }
  if (!loading_) return claim_at_;
  if (now >= loading_->ask_at) {
    loading_->ask_at = now + ask_every;
    const Message message{group_, KeyMessage{loading_->ask}};
    for (const NodeId node : writer_->replicas()) context_.network.send(peer_of(node), message);
  }
  return std::min(claim_at_, loading_->ask_at);
}

void Outlet::start_loading() {
  Loading loading{.authoritative = open_};
  for (const std::uint32_t index : unsettled_) {
    const SensorState& sensor = sensors_[index];
    if (open_ ? writer_->holds(sensor.id) : sensor.affairs->moved_away) {
      loading.indexes.push_back(index);
    }
    if (loading.indexes.size() == loading_sensors_max) break;
  }
  if (loading.indexes.empty()) return;
  std::ranges::sort(loading.indexes, {}, [&](std::uint32_t index) { return sensors_[index].id; });
  loading.ask.request = context_.random();
  for (const std::uint32_t index : loading.indexes) {
    loading.ask.sensors.push_back(sensors_[index].id);
    if (open_) sensors_[index].affairs->claim = Claim::loading;
  }
  if (open_) loading.ask.term = writer_->config()->term;
  if (open_ && !archive_) loading.ask.recent_after = recall_after(loading.indexes);
  loading_ = std::move(loading);
}

// After a takeover, seeing what was saved just beneath the floor spares a look-up for each record.
Instant Outlet::recall_after(std::span<const std::uint32_t> indexes) const {
  if (!stood_by_) return seal_;
  Instant after = seal_;
  for (const std::uint32_t index : indexes) {
    const HeldQueue& queue = sensors_[index].affairs->queue;
    if (!queue.empty()) after = std::min(after, queue.front().base - 1ns);
  }
  const Duration kept = context_.dataset->retention.value_or(Duration::max());
  return std::max(after, seal_ - std::min(recall_max, kept / 4));
}

void Outlet::on_tails(const Tails& tails) {
  if (!loading_ || tails.request != loading_->ask.request) return;
  std::vector<Records> recent(tails.recent.size());
  for (std::size_t page = 0; page < recent.size(); ++page) {
    if (!decode_records(tails.recent[page].span(), recent[page])) return;
  }
  const Loading loading = *std::exchange(loading_, std::nullopt);
  const auto is_loading = [&](std::uint32_t index) {
    return sensors_[index].affairs->claim == Claim::loading;
  };
  for (const std::uint32_t index : loading.indexes) {
    if (is_loading(index)) sensors_[index].stamper = {};
  }
  for (const Records& page : recent) {
    for (std::size_t row = 0; row < page.size(); ++row) {
      const auto entry = index_of_.find(page.sensor[row]);
      if (entry == index_of_.end() || !is_loading(entry->second)) continue;
      SensorState& sensor = sensors_[entry->second];
      const Record record = page[row];
      sensor.stamper.inherit(record.key, record.stamp);
      if (stood_by_) drop_if_overheard(*sensor.affairs, record.key);
    }
  }
  for (const std::uint32_t index : loading.indexes) {
    const SensorId id = sensors_[index].id;
    const auto tail = std::ranges::lower_bound(tails.tails, id, {}, &SensorTail::sensor);
    const bool known = tail != tails.tails.end() && tail->sensor == id;
    if (known && follow_move(index, *tail)) continue;
    if (is_loading(index)) load(index, known ? &*tail : nullptr);
  }
  std::erase_if(unsettled_,
                [&](std::uint32_t index) { return sensors_[index].affairs->claim == Claim::held; });
  if (unsettled_.empty()) stood_by_ = false;
  claims_changed_ = loading.authoritative;
}

void Outlet::load(std::uint32_t index, const SensorTail* tail) {
  SensorState& sensor = sensors_[index];
  SensorAffairs& affairs = *sensor.affairs;
  if (affairs.carried) sensor.stamper.inherit(*affairs.carried);
  if (tail != nullptr) {
    sensor.stamper.inherit(*tail);
    if (const auto correction = legacy_in(*tail).correction)
      inherit_correction(sensor, *correction);
  }
  // A standby has asked about no cause. Those that never come must run out together, not in turn.
  for (Held& held : affairs.queue) {
    if (!held.causes.empty()) outcome_of(held.causes);
    if (stood_by_) held.overheard = held.base <= floor_ && (held.flags & flag::untimed) == 0;
  }
  affairs.claim = Claim::held;
  affairs.rival.reset();
  may_release_ = true;
  update_flow(index);
}

// A record that came here on time may have come late to the former writer, or never. So only one
// that is seen to be saved is dropped. Anything else is looked up.
void Outlet::drop_if_overheard(SensorAffairs& affairs, const Key& saved) {
  HeldQueue& queue = affairs.queue;
  const auto end = queue.begin() + static_cast<int>(std::min(queue.size(), drop_steps_max));
  const auto held = std::ranges::find(queue.begin(), end, saved, &Held::key);
  if (held == end || held->base > floor_ || (held->flags & flag::untimed) != 0) return;
  context_.held_bytes -= held->bytes();
  ++context_.answered;
  queue.erase(held);
}

void Outlet::inherit_correction(SensorState& sensor, const ClockTracker::Memory& memory) {
  sensor.clock.inherit(memory);
  if (!sensor.clock.corrects()) return;
  const bool always = sensor.clock.timing().clock == ClockKind::tracked;
  for (Held& held : sensor.affairs->queue) {
    if ((held.flags & (flag::corrected | flag::untimed | flag::leap_second)) != 0) continue;
    if (!always && (held.flags & flag::unlocked) == 0) continue;
    held.base = std::clamp(sensor.clock.base_of(held.time), beginning_of_time, end_of_time);
    held.flags |= flag::corrected;
  }
}

// A note from before the sensor last arrived is of a move that it has come back from.
bool Outlet::follow_move(std::uint32_t index, const SensorTail& tail) {
  SensorState& sensor = sensors_[index];
  SensorAffairs& affairs = *sensor.affairs;
  if (!tail.move || tail.move->after <= affairs.arrived_after ||
      affairs.presence != Presence::here) {
    return false;
  }
  RARE_PATH("gateway: a move is followed");
  const Legacy legacy = legacy_in(tail);
  sensor.stamper = {};
  for (const auto& each : {affairs.carried, legacy.tail, std::optional(tail)}) {
    if (each) sensor.stamper.inherit(*each);
  }
  if (legacy.correction) inherit_correction(sensor, *legacy.correction);
  affairs.claim = Claim::wanted;
  departures_.push_back({index, *tail.move});
  return true;
}

void Outlet::write_note(SensorState& sensor, std::optional<SensorNote::Move> move) {
  Legacy legacy;
  if (sensor.clock.corrects()) legacy.correction = sensor.clock.memory();
  if (move) legacy.tail = sensor.stamper.tail(sensor.id);
  drafts_.open().add_note({sensor.id, move, serialize(legacy)});
  sensor.affairs->noted_at = context_.now.steady;
}

void Outlet::expect_after(std::uint32_t index, Instant after) {
  reported_[index] = after;
  touched_ = urgent_ = true;
}

void Outlet::note_move(std::uint32_t index, SensorNote::Move move) {
  CHECK(holds(index) && move.after >= seal_, "a move must be noted above the seal");
  write_note(sensors_[index], move);
  sensors_[index].affairs->presence = Presence::leaving;
  noted_moves_.push_back({{index, move}, drafts_.open().number()});
  urgent_ = true;
  update_flow(index);
}

SensorState Outlet::release(const Departure& departure) {
  const std::uint32_t index = departure.index;
  requeue(lookups_.withdraw(sensors_[index].id));
  SensorState& left = sensors_[index];
  SensorState sensor = std::move(left);
  left = {.id = sensor.id,
          .affairs = std::make_unique<SensorAffairs>(),
          .clock = ClockTracker(sensor.clock.timing(), 0)};
  give_up(index);
  sensor.latest = {};
  sensor.affairs->listed = sensor.affairs->moved_away = false;
  sensor.affairs->arrived_after = departure.move.after;
  sensor.affairs->carried = sensor.stamper.tail(sensor.id);
  for (Held& held : sensor.affairs->queue) held.cleared = false;
  return sensor;
}

void Outlet::give_up(std::uint32_t index) {
  sensors_[index].affairs->presence = Presence::gone;
  sensors_[index].affairs->claim = Claim::wanted;
  reported_[index] = end_of_time;
  std::erase(unsettled_, index);
  std::erase(queued_, index);
  if (loading_ && std::ranges::count(loading_->indexes, index) > 0) loading_.reset();
  claims_changed_ = true;
  --present_;
}

// The sensor keeps its stamper, gaps and all, only if it came straight from its writer.
void Outlet::receive(std::uint32_t index, SensorState sensor) {
  const bool seamless = sensor.affairs->claim == Claim::held && holds(index);
  if (seamless) sensor.stamper.inherit(sensors_[index].stamper.tail(sensor.id));
  sensor.stamper.roughen();
  sensor.affairs->presence = Presence::here;
  frontier_ = std::min(frontier_, sensor.affairs->arrived_after);
  sensors_[index] = std::move(sensor);
  may_release_ = true;
  if (seamless) return update_flow(index);
  std::erase(unsettled_, index);
  if (loading_ && std::ranges::count(loading_->indexes, index) > 0) loading_.reset();
  want(index);
}

}  // namespace freezeframe::gateway
