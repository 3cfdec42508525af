#include "devices/bus/bus.h"

#include <set>

#include "devices/timing.h"
#include "runtime/monitoring/log.h"

namespace freezeframe::devices {
namespace {

using iec61850::Protocol;

// With 4,096 blocks: four seconds of up to 30 merging units, or 0.65 s of 200.
constexpr std::size_t sampled_block_size = 32 << 10;
constexpr std::size_t goose_block_size = 4 << 10;

HeardStream& heard_of(const iec61850::Stream& stream) {
  return static_cast<HeardStream&>(*stream.sink);
}

bool lists(const std::vector<TapSettings>& all, const std::string& label) {
  return std::ranges::count(all, label, &TapSettings::label) > 0;
}

void report(const std::string& label, std::string& logged, const std::string& trouble) {
  if (trouble == logged) return;
  logged = trouble;
  if (trouble.empty()) return log_event(Level::info, "device_heard", {{"device", label}});
  log_event(Level::warning, "device_trouble", {{"device", label}, {"why", trouble}});
}

}  // namespace

Bus::Bus(const ArrivalClock& clock, Router& router, Duration measuring_time)
    : clock_(clock),
      measured_at_(clock.now() + timing::measuring_time),
      decoder_([this, &router, measuring_time](const iec61850::Stream& stream) {
        return std::make_unique<HeardStream>(stream, taps_, router, measuring_time);
      }),
      read_through_(clock.now()) {}

Bus::Rings Bus::open_rings(const std::vector<TapSettings>& wanted,
                           const std::vector<TapSettings>& had) {
  Rings rings;
  for (const TapSettings& each : wanted) {
    if (lists(had, each.label())) continue;
    auto ring = PacketRing::open(
        raw(each.protocol), each.protocol == Protocol::sv ? sampled_block_size : goose_block_size);
    if (ring) std::ignore = (*ring)->attach(each.interface);  // Its tap tries again, and tells.
    rings.emplace(each.label(), std::move(ring));
  }
  return rings;
}

void Bus::listen_to(const std::vector<TapSettings>& wanted, Rings& rings) {
  for (Tap& tap : taps_) {
    if (!tap.listed || lists(wanted, tap.settings.label())) continue;
    look_after(tap, read_through_);
    tap.listed = false;
    rings.emplace(tap.settings.label(), std::move(tap.ring));
  }
  for (const TapSettings& settings : wanted) {
    const std::string label = settings.label();
    const auto known =
        std::ranges::find(taps_, label, [](const Tap& each) { return each.settings.label(); });
    Tap& tap =
        known != taps_.end() ? *known : taps_.emplace_back(Tap{.port = {.number = taps_.size()}});
    tap.settings = settings;
    tap.listed = true;
    tap.port.options = settings.options;
    tap.port.wanted.clear();
    if (auto opened = rings.extract(label)) {
      tap.last_arrival = clock_.now();
      opened.mapped() ? void(tap.ring = std::move(*opened.mapped()))
                      : report(label, tap.trouble, opened.mapped().error().message);
    }
    look_after(tap, read_through_);
  }
  decoder_.describe_again();
}

Tap* Bus::tap_with_oldest_block() {
  Tap* found = nullptr;
  Instant oldest = end_of_time;
  for (Tap& tap : taps_) {
    if (!tap.ring || !tap.ring->has_block()) continue;
    if (const Instant from = tap.ring->unread_from().value_or(beginning_of_time); from < oldest) {
      found = &tap;
      oldest = from;
    }
  }
  return found;
}

// In the order of arrival, so that the two copies of a redundant network stay close together.
bool Bus::read(const std::function<bool()>& must_stop) {
  if (taps_.empty()) return true;
  const Duration lead = clock_.setting().gateways_lead;
  const Duration wall_lead = clock_.wall_lead();
  const Instant began = clock_.now();
  for (Tap& tap : taps_) tap.stamps.note_lead(wall_lead, began);
  const Instant not_before = read_through_ - timing::handover_max;
  while (Tap* const next = tap_with_oldest_block()) {
    Tap& tap = *next;
    Instant now = beginning_of_time;
    const auto take = [&](ByteSpan bytes, Instant stamp) {
      const formats::LinkFrame frame =
          formats::open_link(formats::ethernet_link, bytes).value_or(formats::LinkFrame());
      if (frame.type != raw(tap.settings.protocol)) return;
      if (now == beginning_of_time) now = clock_.now();
      ++tap.frames;
      tap.last_arrival =
          tap.settings.protocol == Protocol::sv
              ? tap.stamps.arrival_in_stream(stamp, tap.last_arrival, not_before, now)
              : tap.stamps.arrival_of(stamp, not_before, now, wall_lead);
      decoder_.take(frame, {tap.last_arrival, lead}, tap.port);
    };
    tap.ring->read_block(take);
    if (must_stop()) return false;
  }
  return true;
}

Instant Bus::unread_from() const {
  Instant from = end_of_time;
  for (const Tap& tap : taps_) {
    if (const auto stamp = tap.ring ? tap.ring->unread_from() : std::nullopt)
      from = std::min(from, clock_.arrival_of(stamp, read_through_));
  }
  return from;
}

void Bus::follow_relays(Instant read_through) {
  for (const auto& stream : decoder_.streams()) {
    if (stream->identity.protocol == Protocol::goose)
      stream->tick({std::max(read_through_, read_through), clock_.setting().gateways_lead});
  }
}

void Bus::tick(Instant read_through) {
  read_through_ = std::max(read_through_, read_through);
  for (const auto& stream : decoder_.streams())
    stream->tick({read_through_, clock_.setting().gateways_lead});
  for (HeardStream* heard : streams()) heard->tick(read_through_);
  if (steady_now() < look_after_at_) return;
  look_after_at_ = steady_now() + timing::look_after_taps_every;
  for (Tap& tap : taps_) look_after(tap, read_through_);
  for (HeardStream* heard : streams()) {
    const iec61850::Stream& stream = heard->stream;
    if (stream.identity.protocol == Protocol::sv)
      heard->silent = read_through_ - stream.last_arrival > timing::silence_max;
    if (stream.port->options.wants(stream.id))
      report(heard->label, heard->trouble, heard->silent ? fallen_silent : stream.trouble);
    heard->follow_lifetime();
  }
  observe_again([](Route& route, const iec61850::GooseStream&) {
    return route.state == Route::State::admitted && std::exchange(route.lacks_a_record, false);
  });
  // A sensor that is still expected makes every answer wait out the lateness.
  end_streams([this](const HeardStream& heard) {
    return heard.silent &&
           (!heard.stream.port->options.wants(heard.stream.id) || heard.stream.identity.simulated ||
            !heard.stream.described || has_successor(heard));
  });
}

bool Bus::has_successor(const HeardStream& heard) const {
  return std::ranges::any_of(decoder_.streams(), [&](const auto& other) {
    return other->id == heard.stream.id && !other->identity.simulated && !heard_of(*other).silent;
  });
}

void Bus::end_streams(const std::function<bool(const HeardStream&)>& has_ended) {
  std::set<const iec61850::Stream*> ended;
  for (HeardStream* heard : streams()) {
    if (!has_ended(*heard)) continue;
    heard->missing.settle();
    heard->tap().missing += heard->count_missing();
    heard->leave_route();
    ended.insert(&heard->stream);
  }
  decoder_.end_if([&](const iec61850::Stream& stream) { return ended.contains(&stream); });
}

void Bus::look_after(Tap& tap, Instant now) {
  if (!tap.ring) return;
  const std::string label = tap.settings.label();
  const Result<> attached = tap.ring->attach(tap.settings.interface);
  const Duration patience =
      tap.settings.protocol == Protocol::sv ? timing::silence_max : timing::goose_period_max;
  report(label, tap.trouble,
         !attached                           ? attached.error().message
         : now - tap.last_arrival > patience ? "nothing arrives"
                                             : "");
  if (const std::uint64_t drops = tap.ring->take_drops(); drops > 0) {
    tap.kernel_drops += drops;
    log_event(Level::error, "kernel_dropped",
              {{"device", label}, {"frames", std::to_string(drops)}});
  }
  if (tap.port.damaged == tap.logged_damage || steady_now() < tap.log_damage_at) return;
  tap.log_damage_at = steady_now() + timing::log_rejections_every;
  const std::uint64_t more = tap.port.damaged - std::exchange(tap.logged_damage, tap.port.damaged);
  log_event(Level::warning, "frames_damaged",
            {{"device", label}, {"frames", std::to_string(more)}, {"why", tap.port.last_damage}});
}

void Bus::observe_again(
    const std::function<bool(Route&, const iec61850::GooseStream&)>& lacks_state) {
  for (const auto& stream : decoder_.streams()) {
    if (stream->identity.protocol != Protocol::goose) continue;
    auto& relay = static_cast<iec61850::GooseStream&>(*stream);
    for (const RoutePtr& route : heard_of(relay).routes()) {
      if (lacks_state(*route, relay)) relay.observe_again(!writes_.empty());
    }
  }
}

// A standby's observations are all rejected, since each has a key of its own.
void Bus::on_rejected(SensorId sensor, SensorTime time) {
  observe_again([&](const Route& route, const iec61850::GooseStream& relay) {
    const auto writes = writes_.find(route.group);
    return route.sensor == sensor && relay.latest() == time &&
           (writes == writes_.end() || writes->second);
  });
}

// The other may have heard less, or more.
void Bus::on_role(GroupId group, bool writes) {
  const bool is_first = writes_.insert_or_assign(group, writes).second;
  if (!writes || is_first) return;
  observe_again([&](const Route& route, const iec61850::GooseStream&) {
    return route.state == Route::State::admitted && route.group == group;
  });
}

std::vector<iec61850::SampledStream*> Bus::sampled_streams() const {
  std::vector<iec61850::SampledStream*> all;
  for (const auto& stream : decoder_.streams()) {
    if (stream->identity.protocol == Protocol::sv)
      all.push_back(static_cast<iec61850::SampledStream*>(stream.get()));
  }
  return all;
}

Bus::Held Bus::held() const {
  Held held{.copied = left_count_};
  for (const auto* stream : sampled_streams()) {
    held = {std::min(held.from, stream->held_from()),
            std::min(held.uncopied_from, stream->uncopied_from()), held.copied + stream->copied()};
  }
  return held;
}

std::vector<iec61850::HeldSamples> Bus::copy_held(Instant arrived_by) {
  std::vector<iec61850::HeldSamples> copies = std::exchange(left_, {});
  for (auto* stream : sampled_streams()) {
    if (auto copy = stream->copy_held(arrived_by)) copies.push_back(std::move(*copy));
  }
  return copies;
}

bool Bus::inherit(const iec61850::HeldSamples& copy) {
  return std::ranges::any_of(taps_, [&](Tap& tap) {
    return tap.listed && tap.settings.protocol == Protocol::sv &&
           decoder_.inherit(copy, clock_.now(), tap.port);
  });
}

void Bus::close() {
  left_ = copy_held(end_of_time);
  left_count_ = held().copied;
  for (auto* stream : sampled_streams()) stream->leave_copied();
  end_streams([](const HeardStream&) { return true; });
  for (Tap& tap : taps_) {
    tap.log_damage_at = long_ago;
    look_after(tap, read_through_);
  }
}

bool Bus::measured() const {
  return taps_.empty() ||
         (read_through_ >= measured_at_ && std::ranges::all_of(streams(), &Heard::measured));
}

std::vector<MisreadSpan> Bus::take_misread_spans() {
  std::vector<MisreadSpan> all;
  for (Tap& tap : taps_)
    std::ranges::move(std::exchange(tap.misread_spans, {}), std::back_inserter(all));
  return all;
}

Tap& Bus::goose_tap() {
  Tap* found = nullptr;
  for (Tap& tap : taps_) {
    if (tap.settings.protocol != Protocol::goose) continue;
    if (tap.listed) return tap;
    found = &tap;
  }
  return found != nullptr ? *found
                          : taps_.emplace_back(Tap{.settings = {.protocol = Protocol::goose},
                                                   .listed = false,
                                                   .port = {.number = taps_.size()}});
}

std::vector<HeardStream*> Bus::streams() const {
  std::vector<HeardStream*> all;
  all.reserve(decoder_.streams().size());
  for (const auto& stream : decoder_.streams()) all.push_back(&heard_of(*stream));
  return all;
}

}  // namespace freezeframe::devices
