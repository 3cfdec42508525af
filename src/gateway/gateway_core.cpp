#include "gateway/gateway_core.h"

#include <boost/container/static_vector.hpp>

#include "base/check.h"
#include "base/fail.h"

namespace freezeframe::gateway {
namespace {

// A standby asks for the frontier this often. It holds that much more than it must, which costs
// less than waking the replicas. A guarded seal waits for the answer, so then it asks at once.
constexpr Duration frontier_every = 10ms;
constexpr Duration guarded_frontier_every = 1ms;

// Nobody waits for a gateway that writes nothing, and records cost half as much a few at a time.
constexpr Duration standby_gathers_for = 3ms;

// About as many as the processor can wait for at once.
constexpr std::size_t frames_at_once = 64;

// About a tenth of a millisecond of work.
constexpr std::size_t clocks_at_once = 100;

constexpr Duration forget_every = 200ms;

// Moved back by less than this, corrections drain, so that no record falls beneath the seal.
constexpr Duration drained_move_max = 50ms;

// A source is asked again this soon after the buffer was full.
constexpr Duration full_poll_after = 1ms;

// Far enough inside the span of instants that no correction or difference can overflow.
constexpr Duration time_max = end_of_time.time_since_epoch() - std::chrono::days(1);

bool is_standing_by(const std::pair<const GroupId, Outlet>& entry) {
  return entry.second.standing_by();
}

bool is_in_span(SensorTime time) {
  return time.time_since_epoch() < time_max && time.time_since_epoch() > -time_max;
}

}  // namespace

Core::Core(Network& network, Setup setup, CatalogPtr catalog, Now now)
    : context_(network, std::move(setup), std::move(catalog)),
      clock_(now),
      causes_(context_, [this](const Key& key) { return is_absent(key); }) {
  read_clock(now);
  context_.drained = context_.clock;
}

void Core::set_catalog(CatalogPtr catalog) {
  if (catalog == context_.catalog || catalog->version < context_.catalog->version) return;
  const SharedVector<Sensor> before = context_.dataset->sensors;
  context_.set_catalog(std::move(catalog));
  context_.dataset->sensors.for_each_change(before, [this](const Sensor& sensor) {
    if (raw(sensor.id) >= places_.size()) return;
    const Place& place = places_[raw(sensor.id)];
    if (place.outlet == nullptr) return;
    place.outlet->sensors().retime(place.index, sensor.timing);
    plan_move(sensor.id);
  });
}

Outlet& Core::outlet_of(GroupId group) {
  const auto [entry, is_new] = outlets_.try_emplace(group, context_, causes_, group);
  if (is_new && finishing_) entry->second.finish();
  if (is_new && fatal_) entry->second.stop(fatal_->message);
  return entry->second;
}

Result<> Core::adopt(std::span<const SensorId> sensors, Now now) {
  read_clock(now);
  for (const SensorId id : sensors) {
    const Sensor* sensor = context_.dataset->find(id);
    if (sensor == nullptr) {
      return fail(ErrorCode::not_found, "{} has no sensor {}", context_.dataset->name, raw(id));
    }
    if (raw(id) < places_.size() && places_[raw(id)].outlet != nullptr) continue;
    if (sensor->retired) return fail(ErrorCode::invalid, "{} is retired", sensor->name);
    if (raw(id) >= places_.size()) places_.resize(raw(id) + 1);
    Outlet& outlet = outlet_of(sensor->home());
    places_[raw(id)] = {&outlet, outlet.add(*sensor, SensorState::Presence::here)};
    plan_move(id);
  }
  return {};
}

// ---- Records ----

void Core::add_source(Source& source) { sources_.push_back({&source, context_.drained}); }

void Core::remove_source(Source& source) {
  std::erase_if(sources_, [&](const Polled& each) { return each.source == &source; });
}

void Core::offer(std::span<const Offer> offers, Now now) {
  read_clock(now);
  offer(offers);
}

void Core::offer(std::span<const Offer> offers) {
  if (offers.empty()) return;
  context_.counts.offered += offers.size();
  const std::size_t limit = context_.setup.options.buffer_bytes;
  if (buffered_bytes() > limit + limit / 2) [[unlikely]] {
    RARE_PATH("gateway: overloaded");
    for (const Offer& each : offers) {
      context_.refuse(each, Verdict::overloaded, "the gateway's buffer is full");
    }
    return;
  }
  for (std::span<const Offer> rest = offers; !rest.empty();) rest = take_some(rest);
  hear(offers.back());
}

// Sensors that report in no order each miss the cache, so a few dozen are fetched together.
std::span<const Offer> Core::take_some(std::span<const Offer> offers) {
  struct Placed {
    Frame frame;
    const Place* place = nullptr;
  };
  boost::container::static_vector<Placed, frames_at_once> frames;
  while (!offers.empty() && frames.size() < frames_at_once) {
    const Frame frame = frame_at(offers);
    const Place* place = place_of(frame.front().key.sensor);
    if (place != nullptr) place->outlet->sensors().prefetch_lane(place->index);
    frames.push_back({frame, place});
    offers = offers.subspan(frame.size());
  }
  for (const auto& [frame, place] : frames) {
    if (place != nullptr) place->outlet->sensors().prefetch_clock(place->index, frame.front().time);
  }
  for (const auto& [frame, place] : frames) {
    if (frame.size() == 1) {
      take(place, frame.front());
    } else {
      take(frame);
    }
  }
  return offers;
}

inline const Core::Place* Core::place_of(SensorId sensor) const {
  const bool known = raw(sensor) < places_.size() && places_[raw(sensor)].outlet != nullptr;
  return known ? &places_[raw(sensor)] : nullptr;
}

[[gnu::always_inline]] inline void Core::take(const Place* place, const Offer& offer) {
  if (place == nullptr || !is_in_span(offer.time)) [[unlikely]]
    return refuse(offer);
  place->outlet->take(place->index, offer);
}

void Core::take(Frame frame) {
  while (!frame.empty()) {
    const Place* place = place_of(frame.front().key.sensor);
    const bool valid = place != nullptr && is_in_span(frame.front().time);
    const std::size_t taken = valid ? place->outlet->take(place->index, frame) : 0;
    if (taken == 0) take(place, frame.front());
    frame = frame.subspan(std::max<std::size_t>(taken, 1));
  }
}

// The last record of each span bears witness to the time.
void Core::hear(const Offer& offer) {
  const Place* place = place_of(offer.key.sensor);
  if (place != nullptr && place->outlet->sensors().lane(place->index).trusted &&
      is_in_span(offer.time) &&
      (offer.flags & (flag::unlocked | flag::untimed | flag::leap_second)) == 0) {
    clock_.hear_sensor(Instant{offer.time.time_since_epoch()} + offer.waited, context_.now.steady);
  }
}

void Core::refuse(const Offer& offer) {
  context_.refuse(offer, Verdict::invalid,
                  is_in_span(offer.time) ? "this gateway has not taken the sensor on"
                                         : "its time is not between 1824 and 2115");
}

bool Core::is_absent(const Key& key) const {
  const Place* place = place_of(key.sensor);
  if (place == nullptr || !place->outlet->sensors().holds(place->index) ||
      place->outlet->standby().keeping()) {
    return false;
  }
  const HeldQueue& queue = place->outlet->sensors()[place->index].queue;
  return std::ranges::count(queue, key, &Held::key) == 0;
}

std::size_t Core::buffered_bytes() const {
  std::size_t bytes = context_.held_bytes;
  for (const auto& [group, outlet] : outlets_) bytes += outlet.buffered_bytes();
  return bytes;
}

bool Core::full() const { return buffered_bytes() >= context_.setup.options.buffer_bytes; }

// ---- Events ----

void Core::read_clock(Now now) {
  const OwnClock::Reading reading = clock_.read(now);
  context_.now = now;
  context_.clock = reading.instant;
  context_.clock_read_at = now.steady;
  context_.leap_midnight = clock_.leap_midnight();
  if (reading.moved == Duration::zero()) return;
  context_.log({.kind = Event::Kind::own_clock_moved, .by = reading.moved});
  context_.drained = std::min(context_.drained, context_.clock);
  for (Polled& polled : sources_) polled.drained = std::min(polled.drained, context_.clock);
  if (reading.moved < 0ns && reading.moved > -drained_move_max) return;
  for (auto& [group, outlet] : outlets_) outlet.sensors().shift_clocks(reading.moved);
}

void Core::on_message(Peer from, Message&& message, Now now) {
  if (!is_node(from)) return;
  context_.now = now;
  if (const auto* keys = std::get_if<KeyMessage>(&message.body)) {
    on_key_message(node_of(from), message.group, *keys);
  }
  const auto* body = std::get_if<GroupMessage>(&message.body);
  const auto outlet = outlets_.find(message.group);
  if (body != nullptr && outlet != outlets_.end()) {
    const auto* update = std::get_if<RowUpdate>(body);
    if (update != nullptr && !context_.dataset->archive) {
      clock_.hear_node(update->row.from, update->row.clock, outlet->second.made_after(update->row));
    }
    outlet->second.on_message(node_of(from), *body);
  }
  if (outlet != outlets_.end()) hand_over(outlet->second);
}

void Core::on_key_message(NodeId from, GroupId group, const KeyMessage& message) {
  if (const auto* news = std::get_if<CauseNews>(&message)) causes_.on_news(from, group, *news);
  if (const auto* news = std::get_if<WriterNews>(&message)) causes_.on_news(from, group, *news);
  if (const auto* found = std::get_if<FoundVerdicts>(&message)) {
    // After a move, one outlet asks another's group.
    for (auto& [each, outlet] : outlets_) outlet.on_found(group, *found);
  }
  const auto outlet = outlets_.find(group);
  if (outlet == outlets_.end()) return;
  if (const auto* tails = std::get_if<Tails>(&message)) outlet->second.on_tails(*tails);
  if (const auto* ask = std::get_if<AskWriter>(&message)) outlet->second.on_ask(from, *ask);
  if (const auto* at = std::get_if<Frontier>(&message)) outlet->second.on_frontier(*at);
}

Uptime Core::on_turn(Now now) {
  // Sealing by a clock that was read after the sources would make late what came in between.
  read_clock(now);
  // And work done between the two would make arrivals seem earlier than they were.
  Uptime next = poll_sources();
  const bool news = causes_.take_news();
  for (auto& [group, outlet] : outlets_) {
    if (outlet.fatal() && !fatal_) fatal_ = outlet.fatal();
  }
  for (auto& [group, outlet] : outlets_) {
    if (fatal_) outlet.stop(fatal_->message);
    if (news) outlet.on_cause_news();
    if (outlet.release_queued()) next = now.steady;
  }
  if (!moves_.empty()) advance_moves();
  if (context_.setup.options.standby) lift_guards();
  if (causes_.has_outcomes() && now.steady >= forget_at_) {
    forget_at_ = now.steady + forget_every;
    causes_.forget_before(oldest_pending());
  }
  next = std::min(next, causes_.on_turn());
  for (auto& [group, outlet] : outlets_) next = std::min(next, outlet.on_turn());
  return context_.setup.options.standby ? std::min(next, stand_by()) : next;
}

Uptime Core::poll_sources() {
  const Uptime now = context_.now.steady;
  const bool idle = context_.setup.options.standby && std::ranges::all_of(outlets_, is_standing_by);
  const Duration patience = idle ? standby_gathers_for : 0ms;
  Uptime next = never;
  context_.drained = context_.clock;
  for (Polled& polled : sources_) {
    if (full()) {
      RARE_PATH("gateway: a source is pushed back");
      next = std::min(next, now + full_poll_after);
    } else {
      const Source::Progress progress = polled.source->poll(context_.clock, *this);
      const Instant through = progress.backlog ? progress.offered_through : context_.clock;
      polled.drained =
          std::clamp(through, std::min(polled.drained, context_.clock), context_.clock);
      const Instant due = std::clamp(progress.due, context_.clock + patience, context_.clock + 1h);
      next = std::min(next, progress.backlog ? now : now + (due - context_.clock));
    }
    context_.drained = std::min(context_.drained, polled.drained);
  }
  return next;
}

Uptime Core::stand_by() {
  if (std::ranges::none_of(outlets_, is_standing_by)) return never;
  const auto is_guarded = [](const auto& entry) {
    return entry.second.sealer().guard().has_value();
  };
  const Duration period =
      std::ranges::any_of(outlets_, is_guarded) ? guarded_frontier_every : frontier_every;
  if (context_.now.steady < frontier_asked_at_ + period) return frontier_asked_at_ + period;
  frontier_asked_at_ = context_.now.steady;
  for (auto& [group, outlet] : outlets_) {
    if (outlet.standing_by()) outlet.ask_frontier();
  }
  return frontier_asked_at_ + period;
}

void Core::wake(Now now) {
  read_clock(now);
  for (auto& [group, outlet] : outlets_) outlet.wake();
}

void Core::finish() {
  finishing_ = true;
  for (auto& [group, outlet] : outlets_) outlet.finish();
}

// ---- State ----

bool Core::finished() const {
  return std::ranges::all_of(outlets_, [](const auto& entry) { return entry.second.closed(); }) &&
         (oldest_pending() == never || context_.setup.options.standby);
}

Uptime Core::oldest_pending() const {
  Uptime oldest = never;
  for (const auto& [group, outlet] : outlets_) oldest = std::min(oldest, outlet.oldest_pending());
  return oldest;
}

std::optional<Error> Core::denial() const {
  if (fatal_) return fatal_;
  for (const Place& place : places_) {
    if (place.outlet == nullptr) continue;
    const SensorState& sensor = place.outlet->sensors()[place.index];
    if (sensor.claim != SensorState::Claim::denied) continue;
    return Error{
        ErrorCode::denied,
        fmt::format("cannot write {}: {}", context_.dataset->find(sensor.id)->name, sensor.denial)};
  }
  return std::nullopt;
}

GatewayStatus Core::status() const {
  GatewayStatus status = context_.counts;
  for (const auto& [group, outlet] : outlets_) {
    if (!status.trouble) status.trouble = outlet.trouble();
    if (!outlet.sensors().any_present()) continue;
    ++status.groups;
    status.groups_writing += outlet.writing() ? 1 : 0;
    status.groups_standing_by += outlet.standing_by() ? 1 : 0;
  }
  status.pending = status.offered - context_.answered;
  status.buffered_bytes = buffered_bytes();
  status.stopped = fatal_.has_value();
  if (fatal_) status.trouble = fatal_;
  return status;
}

GatewayReport Core::report() const {
  GatewayReport report{context_.dataset->name, context_.setup.owner};
  for (const auto& [group, outlet] : outlets_) {
    if (auto laggard = outlet.sealer().laggard()) report.laggards.push_back(std::move(*laggard));
  }
  return report;
}

std::optional<SensorId> Core::report_clocks(SensorId next, std::vector<ClockReport>& clocks) const {
  std::uint32_t id = raw(next);
  for (std::size_t left = clocks_at_once; id < places_.size() && left > 0; ++id) {
    const Place& place = places_[id];
    if (place.outlet == nullptr || place.outlet->standing_by()) continue;
    --left;
    const ClockTracker& clock = place.outlet->sensors().clock(place.index);
    if (const auto report = clock.report(SensorId{id})) clocks.push_back(*report);
  }
  return id < places_.size() ? std::optional(SensorId{id}) : std::nullopt;
}

}  // namespace freezeframe::gateway
