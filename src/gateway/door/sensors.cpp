#include "gateway/door/sensors.h"

#include "base/check.h"
#include "base/vectorised.h"
#include "wire/frame_keys.h"

namespace freezeframe::gateway {
namespace {

using Presence = SensorState::Presence;

constexpr std::size_t search_step = 128;

// A writer notes its line only now and then, and has refined it since.
constexpr Duration line_error_max = 2ms;

// A spell is 34 ms. Watching a clock costs ten records' work once it has left the cache. So each
// doubling of a group's sensors past a few doubles it, up to half a second.
constexpr unsigned spell_bits_min = 25;
constexpr unsigned spell_bits_max = 29;
constexpr std::uint32_t sensors_few = 256;

VECTORISED Instant least_of(std::span<const Instant> instants) {
  auto least = end_of_time.time_since_epoch().count();
  for (const Instant instant : instants) {
    least = std::min(least, instant.time_since_epoch().count());
  }
  return Instant{Duration{least}};
}

VECTORISED Instant least_of(std::span<const Instant> reported, const Duration* lateness,
                            Instant drained) {
  auto least = end_of_time.time_since_epoch().count();
  for (const Instant instant : reported) {
    const auto waited = drained.time_since_epoch().count() - lateness++->count();
    least = std::min(least, std::max(instant.time_since_epoch().count(), waited));
  }
  return Instant{Duration{least}};
}

}  // namespace

std::uint32_t Sensors::add(const Sensor& sensor, Presence presence) {
  const auto [entry, is_new] = indexes_.try_emplace(raw(sensor.id), size());
  const std::uint32_t index = entry->second;
  note_rate(sensor.timing.rate);
  ClockTracker clock(sensor.timing, raw(sensor.id));
  if (is_new) {
    ids_.push_back(sensor.id);
    clocks_.push_back(std::move(clock));
    const auto lengthen = [](auto&... columns) { (columns.emplace_back(), ...); };
    lengthen(hot_, reported_, stampers_, states_);
    lateness_.push_back(no_own_lateness);
  } else {
    clocks_[index] = std::move(clock);
  }
  hot_[index] = {.layout = context_.layouts.intern(sensor.schema->layout)};
  hot_[index].values_size = context_.layouts.values_size(hot_[index].layout);
  spell_bits_ =
      std::min<unsigned>(spell_bits_min + std::bit_width(size() / sensors_few), spell_bits_max);
  stampers_[index] = {};
  states_[index] = {.id = sensor.id, .presence = presence, .rising = sensor.timing.rising};
  set_lateness(index);
  ++present_;
  return index;
}

Migrant Sensors::take_out(std::uint32_t index) {
  SensorState& state = states_[index];
  return {std::exchange(state, {.id = state.id}), std::exchange(stamper(index), {}),
          std::exchange(clocks_[index], ClockTracker(clocks_[index].timing(), 0))};
}

void Sensors::put_in(std::uint32_t index, Migrant migrant) {
  hot_[index] = {.layout = hot_[index].layout, .values_size = hot_[index].values_size};
  states_[index] = std::move(migrant.state);
  any_in_order_ = any_in_order_ || states_[index].expected.in_order_from;
  stampers_[index] = std::move(migrant.stamper);
  clocks_[index] = std::move(migrant.clock);
  set_lateness(index);
}

void Sensors::give_up(std::uint32_t index) {
  states_[index].presence = Presence::gone;
  hot_[index].trusted = false;
  close_window(index);
  set_reported(index, end_of_time);
  --present_;
}

void Sensors::retime(std::uint32_t index, const Timing& timing) {
  if (clocks_[index].timing() == timing) return;
  note_rate(timing.rate);
  clocks_[index] = ClockTracker(timing, raw(states_[index].id));
  hot_[index].trusted = false;
  set_rising(index, timing.rising);
}

void Sensors::shift_clocks(Duration by) {
  for (ClockTracker& clock : clocks_) clock.shift(by);
  lateness_from_ = std::min(lateness_from_, context_.clock);
}

// A note from an earlier release may list no groups, and then only the catalogue does.
std::vector<Stay> Sensors::stays(std::uint32_t index) const {
  std::vector<Stay> stays = states_[index].stays;
  if (std::ranges::all_of(stays, [](const Stay& stay) { return stay.last.has_value(); }))
    return stays;
  for (const GroupId group : context_.groups_of(ids_[index])) stay_in(stays, group);
  return stays;
}

// ---- Keys ----

bool Sensors::fits(std::uint32_t index, const Key& key, Instant seal) const {
  const Window& window = hot_[index].window;
  const bool behind = window.is_saving() && !window.is_automatic() && window.has_passed(key);
  return (!behind && stampers_[index].is_ahead(key)) || stampers_[index].is_in_gap(key, seal);
}

bool Sensors::follows_gap(std::uint32_t index, const Key& key, Instant seal) const {
  const Stamper& stamper = stampers_[index];
  const std::optional<Key> greatest = stamper.seen().greatest(key.sensor);
  // A count may begin at any number.
  if (key.seq <= 1 || is_automatic(key) || !greatest || greatest->session != key.session)
    return false;
  const Key before{key.sensor, key.session, key.seq - 1};
  if (is_new(index, before)) return fits(index, before, seal);
  const std::optional<Key> earlier = stamper.seen().skipped_before(key);
  return earlier && earlier->seq > 0 && fits(index, *earlier, end_of_time);
}

// An earlier release kept no automatic key of a sensor that had others too.
void Sensors::inherit(std::uint32_t index, SensorTail tail) {
  if (tail.last_of_session_0 == UINT64_MAX)
    tail.last_of_session_0 = context_.keys.bound(context_.clock);
  stamper(index).inherit(tail);
}

void Sensors::pass(std::uint32_t index, const Key& key) {
  if (!stampers_[index].take_skipped(key)) stamper(index).pass(key);
}

// ---- Flow ----

void Sensors::set_writable(bool writable) {
  writable_ = writable;
  for (std::uint32_t index = 0; index < size(); ++index) close_window(index);
}

void Sensors::open_window(std::uint32_t index, Instant seal, Instant waited_out) {
  const SensorState& state = states_[index];
  // A window knows nothing of where the sensor came from, of a clock that may yet jump, or of a gap
  // that keeps the sensor from reporting.
  if (!is_ready(index) || state.doubted || state.arrived_after > seal || !clocks_[index].steady() ||
      (state.rising && stamper(index).has_gaps_past(std::max(seal, waited_out)))) {
    return;
  }
  hot_[index].window.open(stamper(index));
  // A device's frame that is numbered by its time is not evenly spaced.
  hot_[index].reports =
      state.rising && !(context_.setup.options.session_of && hot_[index].window.is_automatic());
}

// ---- The usual record ----

bool Sensors::check_size(std::uint32_t index, const Offer& offer) const {
  if (has_right_size(index, offer)) return true;
  if (offer.causes.size() > causes_max) {
    context_.refuse(
        offer, Verdict::invalid,
        fmt::format("it names {} causes, and the most is {}", offer.causes.size(), causes_max));
    return false;
  }
  context_.refuse(offer, Verdict::invalid,
                  fmt::format("it has {} bytes of values, and its channels take {}",
                              offer.values.size(), hot_[index].values_size));
  return false;
}

Instant Sensors::observe_clock(std::uint32_t index, const Offer& offer, std::uint32_t& flags) {
  ClockTracker& clock = clocks_[index];
  ++context_.fetches;
  const bool unlocked = (flags & flag::unlocked) != 0;
  std::optional<std::uint32_t> content;
  if (context_.setup.options.session_of && (clock.corrects() || !clock.steady()))
    content = static_cast<std::uint32_t>(checksum(offer.values));
  ClockLimits limits = context_.limits;
  if (const Dataset& dataset = *context_.dataset; !dataset.classes.empty())
    limits.lateness = dataset.lateness_of(dataset.find(offer.key.sensor)->group);
  const Instant base = clock.observe(offer.time, offer.key.seq, ClockClaim(flags),
                                     context_.clock - offer.waited, limits, content);
  Hot& hot = hot_[index];
  const bool trusted = !unlocked && !clock.corrects() && clock.steady() && !hot.apart;
  hot.spell = spell_of(index, offer.time);
  hot.trusted = trusted;
  if (!clock.steady()) close_window(index);
  if (clock.corrects()) flags |= flag::corrected;
  return base;
}

Instant Sensors::work_out_base(std::uint32_t index, Offer& offer, Instant stamp) const {
  const bool lifted = (offer.flags & flag::lifted) != 0;
  offer.flags &= ~flag::lifted;
  if (is_untimed(offer.flags)) {
    if (!context_.dates_untimed()) return std::min(stamp, context_.clock);
    Instant time = lifted ? instant_of(offer.time) : stamp;
    if ((offer.flags & unjudged) != 0 && context_.clock_confirmed) {
      time = context_.clock_at(came_of(offer));
      offer.flags &= ~unjudged;
    }
    offer.time = SensorTime{std::min(time, context_.clock).time_since_epoch()};
    return instant_of(offer.time);
  }
  if ((offer.flags & flag::leap_second) != 0) return end_of_leap_second(stamp);
  const bool corrected = (offer.flags & flag::corrected) != 0;
  if (corrected && !lifted)
    return stamp < eased_until_ ? ease_from_the_other(index, offer, stamp) : stamp;
  const ClockTracker& clock = clocks_[index];
  if (!corrected && !(is_tracked(index, offer) && clock.corrects())) return instant_of(offer.time);
  offer.flags |= flag::corrected;
  const Instant base = nearest_stampable(clock.base_of(offer.time, ClockClaim(offer.flags)));
  if ((offer.flags & unjudged) == 0) mark_if_before_due(index, offer, base, stamp);
  return base;
}

void Sensors::note_former_line(std::uint32_t index, const ClockLine& line) {
  const ClockTracker& clock = clocks_[index];
  const SensorTime now{context_.clock.time_since_epoch()};
  const Duration lead = context_.clock + line.at(now) - clock.base_of(now, {});
  const bool is_a_path =
      clock.corrects() && lead > 0ns && lead <= 2 * context_.limits.correction_max;
  states_[index].others_lead = is_a_path ? lead + std::min(lead, line_error_max) : 0ns;
}

Duration Sensors::take_over_at(Instant floor) {
  Duration most{};
  for (const SensorState& state : states_) most = std::max(most, state.others_lead);
  taken_over_at_ = floor;
  eased_until_ = most > 0ns ? std::min(floor + most, context_.clock) : beginning_of_time;
  return most;
}

// A correction includes the path to its gateway. So what was still on its way to the other may be
// beneath that one's seal by this one's correction. Such records start from the other's correction,
// and their base times rise at half the pace until they meet this one's.
Instant Sensors::ease_from_the_other(std::uint32_t index, const Offer& offer, Instant base) const {
  const Duration lead = states_[index].others_lead;
  const Instant own = clocks_[index].base_of(offer.time, ClockClaim(offer.flags));
  if (std::chrono::abs(own - base) > lead || own + lead <= taken_over_at_) return base;
  const Instant eased = taken_over_at_ + (own + lead - taken_over_at_ + 1ns) / 2;
  return std::max(base, std::min(eased, eased_until_));
}

void Sensors::mark_if_before_due(std::uint32_t index, Offer& offer, Instant base,
                                 Instant came_from) const {
  if (context_.setup.options.session_of && base > came_from + device_step_min &&
      is_tracked(index, offer)) {
    offer.flags |= came_before_due;
  }
}

bool Sensors::is_tracked(std::uint32_t index, const Offer& offer) const {
  return clocks_[index].timing().clock == ClockKind::tracked || (offer.flags & flag::unlocked) != 0;
}

// Two gateways may differ on a tracked clock, and must still agree on keys: a later run until it
// has measured the clock, and the other of a pair after any step. They cannot differ on a time that
// no correction would bring back.
bool Sensors::is_early_to_all(std::uint32_t index, const Offer& offer) const {
  const ClockTracker& clock = clocks_[index];
  if (!is_tracked(index, offer)) return true;
  const Instant time = instant_of(offer.time);
  if (!context_.policy.shares_sensors)
    return clock.steady() || context_.came_ahead(offer, time - context_.limits.correction_max);
  const Instant base = clock.corrects() ? clock.base_of(offer.time, ClockClaim(offer.flags)) : time;
  return context_.came_ahead(offer, std::min(time, base) - context_.limits.step_max());
}

// A clock that nobody has confirmed may be anything. And a tracked one that seems ahead may have a
// correction in the tail that an earlier writer left: until that is loaded, the mark may yet go.
void Sensors::judge_arrival(std::uint32_t index, Offer& offer, Instant base) const {
  const bool can_tell = context_.clock_confirmed || (offer.flags & came_in_another_boot) != 0;
  const bool early = can_tell && context_.came_ahead(offer, base);
  const auto& session_of = context_.setup.options.session_of;
  if (early != ((offer.flags & came_early) != 0)) {
    offer.flags ^= came_early;
    if (session_of && !is_content_key(offer.key)) {
      offer.key.session =
          early && is_early_to_all(index, offer) ? 0 : session_of(offer, clocks_[index].timing());
    }
  }
  const bool may_be_corrected =
      early && is_tracked(index, offer) && (offer.flags & flag::corrected) == 0 && !holds(index);
  offer.flags &= ~came_in_another_boot;
  if (can_tell && !may_be_corrected) {
    mark_if_before_due(index, offer, base, context_.shown_at(context_.came(offer)));
    offer.flags &= ~unjudged;
  } else {
    set_came(offer, context_.came(offer));
    offer.flags |= unjudged;
  }
}

// ---- Reports ----

void Sensors::note_rate(double rate) {
  const bool spaced = context_.setup.options.evenly_spaced && rate > 0;
  const std::chrono::duration<double> half_period(spaced ? 0.5 / std::max(rate, 0.5) : 0);
  spacing_ = std::min(spacing_, std::chrono::floor<Duration>(half_period));
}

void Sensors::expect(std::uint32_t index, const Expectation& expectation) {
  SensorState& state = states_[index];
  if (!state.is_away()) state.last_awaited = context_.clock;
  state.expected = expectation;
  if (!state.is_away()) state.usual_lateness = expectation.lateness;
  state.is_away_for_both = state.is_away_for_both && state.is_away();
  any_in_order_ = any_in_order_ || expectation.in_order_from;
  set_lateness(index);
}

void Sensors::await_for_the_other(std::span<const AskWriter::SensorRun> awaited, Instant as_of) {
  for (std::uint32_t index = 0; index < size(); ++index) {
    SensorState& state = states_[index];
    if (!state.is_away()) continue;
    const auto run = std::ranges::lower_bound(awaited, state.id, {}, &AskWriter::SensorRun::last);
    const bool is_awaited = run != awaited.end() && run->first <= state.id;
    if (is_awaited || state.last_awaited > context_.clock) state.last_awaited = context_.clock;
    state.is_away_for_both = !is_awaited && (state.is_away_for_both || as_of >= state.last_awaited);
    if (state.is_away_for_both) RARE_PATH("gateway: a pair has given a sensor up");
    set_lateness(index);
  }
}

// P10. A backlog may have records from before a sensor went away, and those are still on time.
void Sensors::set_lateness(std::uint32_t index) {
  const SensorState& state = states_[index];
  const bool is_awaited = context_.policy.shares_sensors && !state.is_away_for_both;
  const Duration own = std::clamp<Duration>(
      (is_awaited ? state.usual_lateness : state.expected.lateness).value_or(no_own_lateness), 0ns,
      no_own_lateness);
  const Duration before = std::exchange(lateness_[index], own);
  if (own < before) lateness_from_ = context_.clock;
  own_latenesses_ += (own < no_own_lateness ? 1 : 0) - (before < no_own_lateness ? 1 : 0);
  least_reported_.reset();
}

// One sensor that is no further than `anyway` makes the others irrelevant. The search for one
// resumes where the last was found, so thousands of slow sensors cost a step or two.
Instant Sensors::least_reported(Instant anyway, Instant drained) {
  const Instant as_of = own_latenesses_ > 0 && drained >= lateness_from_ ? drained : end_of_time;
  if (std::exchange(least_reported_as_of_, as_of) != as_of) least_reported_.reset();
  if (least_reported_) return *least_reported_;
  Instant least = end_of_time;
  for (std::size_t seen = 0; seen < reported_.size();) {
    if (search_from_ >= reported_.size()) search_from_ = 0;
    const std::size_t count = std::min(search_step, reported_.size() - search_from_);
    const std::span<const Instant> some = std::span(reported_).subspan(search_from_, count);
    least = std::min(least, as_of == end_of_time ? least_of(some)
                                                 : least_of(some, &lateness_[search_from_], as_of));
    if (least <= anyway) return least_reported_.emplace(beginning_of_time);
    search_from_ += count;
    seen += count;
  }
  return least_reported_.emplace(least);
}

std::optional<std::uint32_t> Sensors::slowest(Instant drained) const {
  std::optional<std::uint32_t> slowest;
  Instant least = end_of_time;
  for (std::uint32_t index = 0; index < size(); ++index) {
    const Instant through = std::max(reported_[index], drained - lateness(index, drained));
    if (through >= least) continue;
    least = through;
    slowest = index;
  }
  return slowest;
}

bool Sensors::is_in_step(std::uint32_t index) const {
  const auto alike = static_cast<std::size_t>(std::ranges::count(reported_, reported_[index]));
  return alike > 1 && 2 * alike > present_;
}

void Sensors::set_rising(std::uint32_t index, bool rising) {
  if (std::exchange(states_[index].rising, rising) != rising) close_window(index);
}

void Sensors::check_rising(std::uint32_t index, const Key& key, Instant base) {
  SensorState& sensor = states_[index];
  if (base > reported_[index] || !sensor.rising || !fits(index, key, end_of_time)) return;
  RARE_PATH("gateway: a rising sensor's times fell");
  sensor.distrusted_at = context_.now.steady;
  set_rising(index, false);
  set_reported(index, beginning_of_time);
  context_.log({.kind = Event::Kind::sensor_not_rising, .sensor = sensor.id});
}

}  // namespace freezeframe::gateway
