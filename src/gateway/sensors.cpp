#include "gateway/sensors.h"

#include "base/vectorised.h"

namespace freezeframe::gateway {
namespace {

using Claim = SensorState::Claim;
using Presence = SensorState::Presence;

constexpr std::size_t search_step = 128;

// A frame fetches its lanes this far ahead.
constexpr std::size_t lanes_ahead = 24;

VECTORISED Instant least_of(std::span<const Instant> instants) {
  auto least = end_of_time.time_since_epoch().count();
  for (const Instant instant : instants) {
    least = std::min(least, instant.time_since_epoch().count());
  }
  return Instant{Duration{least}};
}

}  // namespace

std::pair<std::uint32_t, bool> Sensors::add(const Sensor& sensor, Presence presence) {
  const auto [entry, is_new] = indexes_.try_emplace(raw(sensor.id), size());
  const std::uint32_t index = entry->second;
  if (!is_new && states_[index].presence != Presence::gone) return {index, false};
  ClockTracker clock(sensor.timing, raw(sensor.id));
  if (is_new) {
    ids_.push_back(sensor.id);
    clocks_.push_back(std::move(clock));
    const auto lengthen = [](auto&... columns) { (columns.emplace_back(), ...); };
    lengthen(lanes_, reported_, gap_ends_, stampers_, states_);
  } else {
    clocks_[index] = std::move(clock);
  }
  lanes_[index] = {.layout = context_.layouts.intern(sensor.schema->layout)};
  stampers_[index] = {};
  states_[index] = {.id = sensor.id, .presence = presence, .rising = sensor.timing.rising};
  ++present_;
  return {index, true};
}

Migrant Sensors::take_out(std::uint32_t index) {
  SensorState& state = states_[index];
  return {std::exchange(state, {.id = state.id}), std::exchange(stamper(index), {}),
          std::exchange(clocks_[index], ClockTracker(clocks_[index].timing(), 0))};
}

void Sensors::put_in(std::uint32_t index, Migrant migrant) {
  lanes_[index] = {.layout = lanes_[index].layout};
  states_[index] = std::move(migrant.state);
  stampers_[index] = std::move(migrant.stamper);
  clocks_[index] = std::move(migrant.clock);
}

void Sensors::give_up(std::uint32_t index) {
  states_[index].presence = Presence::gone;
  lanes_[index].trusted = false;  // So a frame stops short of it.
  close_window(index);
  set_reported(index, end_of_time);
  --present_;
}

void Sensors::retime(std::uint32_t index, const Timing& timing) {
  if (clocks_[index].timing() == timing) return;
  clocks_[index] = ClockTracker(timing, raw(states_[index].id));
  lanes_[index].trusted = false;
  set_rising(index, timing.rising);
}

void Sensors::shift_clocks(Duration by) {
  for (ClockTracker& clock : clocks_) clock.shift(by);
}

std::optional<std::uint32_t> Sensors::find(SensorId id) const {
  const auto entry = indexes_.find(raw(id));
  return entry != indexes_.end() ? std::optional(entry->second) : std::nullopt;
}

// ---- Flow ----

void Sensors::set_writable(bool writable) {
  writable_ = writable;
  for (std::uint32_t index = 0; index < size(); ++index) close_window(index);
}

bool Sensors::holds(std::uint32_t index) const {
  return writable_ && states_[index].claim == Claim::held;
}

bool Sensors::is_ready(std::uint32_t index) const {
  return holds(index) && states_[index].presence == Presence::here;
}

bool Sensors::is_flowing(std::uint32_t index) const {
  return is_ready(index) && states_[index].queue.empty();
}

void Sensors::open_window(std::uint32_t index, Instant seal) {
  if (context_.dataset->archive) return;
  const SensorState& state = states_[index];
  // A window knows nothing of where the sensor came from, or of a clock that may yet jump.
  if (!is_flowing(index) || state.arrived_after > seal || !clocks_[index].steady()) return;
  const Stamper& caught_up = stamper(index);
  const std::optional<Instant> gap_end = caught_up.first_gap_end();
  lanes_[index].window.open(caught_up);
  lanes_[index].reports = state.rising && !gap_end;
  gap_ends_[index] = state.rising ? gap_end.value_or(end_of_time) : end_of_time;
}

Instant Sensors::observe_clock(std::uint32_t index, const Offer& offer, std::uint32_t& flags) {
  ClockTracker& clock = clocks_[index];
  const bool unlocked = (flags & flag::unlocked) != 0;
  const Instant base = clock.observe(offer.time, offer.key.seq, ClockClaim(flags),
                                     context_.clock - offer.waited, context_.limits);
  Lane& lane = lanes_[index];
  const bool trusted = !unlocked && !clock.corrects() && clock.steady();
  // A tracked sensor comes here for every record, and reading these back would stall on the stores.
  if (trusted || lane.trusted) {
    lane.spell = spell_of(index, offer.time);
    lane.trusted = trusted;
  }
  if (!clock.steady()) close_window(index);
  if (clock.corrects()) flags |= flag::corrected;
  return base;
}

template <class Visit>
std::size_t Sensors::visit_trusted(std::uint32_t index, Frame frame, Visit visit) const {
  const std::size_t most = std::min<std::size_t>(frame.size(), size() - index);
  const Lane* lanes = &lanes_[index];
  const SensorId* ids = &ids_[index];
  const std::uint32_t layout = lanes->layout;
  for (std::size_t nth = 0; nth < most; ++nth) {
    __builtin_prefetch(lanes + nth + lanes_ahead, 1);
    const Lane& lane = lanes[nth];
    if (ids[nth] != frame[nth].key.sensor || !lane.trusted || lane.layout != layout) return nth;
    visit(index + nth, lane, frame[nth]);
  }
  return most;
}

std::size_t Sensors::trusted_in(std::uint32_t index, Frame frame) const {
  return visit_trusted(index, frame, [](std::uint32_t, const Lane&, const Offer&) {});
}

std::size_t Sensors::observe(std::uint32_t index, Frame frame) {
  const SensorTime time = frame.front().time;
  return visit_trusted(index, frame, [&](std::uint32_t each, const Lane& lane, const Offer& offer) {
    if (lane.spell == spell_of(each, time)) [[likely]]
      return;
    std::uint32_t flags = offer.flags;
    observe_clock(each, offer, flags);
  });
}

std::size_t Sensors::save(std::uint32_t index, Frame frame, Instant seal) {
  const Key key = frame.front().key;
  const Instant base{frame.front().time.time_since_epoch()};
  Lane* lanes = &lanes_[index];
  Instant* reported = &reported_[index];
  least_reported_.reset();
  for (std::size_t nth = 0; nth < frame.size(); ++nth) {
    if (lanes[nth].reports && lanes[nth].window.save_if_next(key, base)) [[likely]] {
      reported[nth] = base;
    } else if (!save(index + nth, key, base, seal)) {
      return nth;
    }
  }
  return frame.size();
}

// ---- Reports ----

// One sensor that is no further than `anyway` makes the others irrelevant. The search for one
// resumes where the last was found, so thousands of slow sensors cost a step or two.
Instant Sensors::least_reported(Instant anyway) {
  if (least_reported_) return *least_reported_;
  Instant least = end_of_time;
  for (std::size_t seen = 0; seen < reported_.size();) {
    if (search_from_ >= reported_.size()) search_from_ = 0;
    const std::size_t count = std::min(search_step, reported_.size() - search_from_);
    least = std::min(least, least_of(std::span(reported_).subspan(search_from_, count)));
    if (least <= anyway) return least_reported_.emplace(beginning_of_time);
    search_from_ += count;
    seen += count;
  }
  return least_reported_.emplace(least);
}

std::optional<std::uint32_t> Sensors::slowest() const {
  if (reported_.empty()) return std::nullopt;
  return std::ranges::min_element(reported_) - reported_.begin();
}

void Sensors::set_rising(std::uint32_t index, bool rising) {
  if (std::exchange(states_[index].rising, rising) != rising) close_window(index);
}

}  // namespace freezeframe::gateway
