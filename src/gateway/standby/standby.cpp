#include "gateway/standby/standby.h"

#include "base/check.h"

namespace freezeframe::gateway {
namespace {

// Sources start once their gateway is ready, and may skip what is within `lateness` of that.
constexpr Duration start_slack = 30ms;

// A standby asks for this long to replace a writer that lacks a sensor, and that soon after its own
// last takeover does not, since it may be the one that keeps stalling.
constexpr Duration overlooked_for = 50ms;
constexpr Duration rest_after_takeover = 1s;

// Each takeover starts both gateways' look-ups again, so on a busy machine a backlog might never
// drain. One that has had the group lately, and has late records this old, lets the other keep it.
constexpr Duration lately = 30s;
constexpr Duration old_backlog = 5s;
constexpr Duration review_every = 100ms;

// A replica's frontier is two batches old, and is asked for only now and then. So a writer's rests
// make it this much older with no fault.
constexpr Duration trails_for_rests = 30ms;

constexpr Duration relieves_when_behind_max = 100ms;

// Beyond a sensor's period. Only some arrivals are noted, and they may come in bursts.
constexpr Duration silent_after = 200ms;

}  // namespace

// Sources that have offered nothing yet may be waiting for the gateway to be ready.
Uptime Standby::hearing_since() const {
  return hearing_since_.value_or(group_.backlog.empty() ? context_.now.steady : adopted_at_);
}

bool Standby::begin() {
  hearing_since_ = hearing_since();
  late_after_ = group_.stream.lateness();
  if (std::exchange(stood_by_, true)) return false;
  pace_.begin(context_.stalls.per_second(context_.now.steady), context_.now.steady);
  return true;
}

void Standby::on_late_record(std::uint32_t index) {
  pace_.on_late_record(group_.sensors[index].id, group_.sensors.clock(index).timing().rate,
                       context_.now.steady);
}

// One that no source has taken on, or a silent one of 1 Hz or more. It cannot tell whether the
// other hears that one, unless the other has said that it does not.
bool Standby::lacks_a_sensor() const {
  const Sensors& sensors = group_.sensors;
  for (std::uint32_t index = 0; index < sensors.size(); ++index) {
    if (sensors[index].has_no_source && sensors[index].is_here()) return true;
    if (sensors[index].is_away_for_both) continue;
    const ClockTracker& clock = sensors.clock(index);
    const Duration overdue = context_.clock - clock.last_arrival() - silent_after;
    if (overdue <= 0ns || !sensors[index].is_here() || sensors[index].released) continue;
    const double rate = clock.timing().rate;
    if (rate >= 1 && overdue > std::chrono::duration<double>(1 / rate)) return true;
  }
  return false;
}

void Standby::on_adopted() {
  adopted_at_ = context_.now.steady;
  if (hearing_since_) hearing_since_ = adopted_at_;
  unwritten_.reset();
}

std::vector<SensorId> Standby::own_sensors() const {
  std::vector<SensorId> mine = group_.claims.to_open_with();
  std::ranges::sort(mine);
  return mine;
}

// A stream keeps its claims of sensors that have moved away.
std::vector<SensorId> Standby::writers_sensors() const {
  std::vector<SensorId> theirs = group_.stream.writer()->config()->latest_in(context_.slot)->claims;
  std::erase_if(theirs, [this](SensorId sensor) {
    return group_.sensors.find(sensor) && !group_.sensors.find_here(sensor);
  });
  return theirs;
}

// None unless this gateway could write all that the other does, or the two would take turns.
std::vector<SensorId> Standby::find_unwritten() const {
  const Config& config = *group_.stream.writer()->config();
  const std::vector<SensorId> mine = own_sensors();
  const std::vector<SensorId> theirs = writers_sensors();
  std::vector<SensorId> more;
  if (!std::ranges::includes(mine, theirs)) return more;
  std::ranges::set_difference(mine, theirs, std::back_inserter(more));
  for (const Stream& stream : config.streams) {
    if (!stream.closed && std::ranges::any_of(more, [&](SensorId sensor) {
          return std::ranges::binary_search(stream.claims, sensor);
        })) {
      return {};
    }
  }
  return more;
}

bool Standby::has_unwritten_record(const Parcel& parcel) {
  if (!unwritten_) unwritten_ = find_unwritten();
  if (unwritten_->empty() || !parcel.records) return false;
  const Instant on_time = context_.clock_at(parcel.arrival.earliest) - group_.stream.lateness();
  bool found = false;
  parcel.records->for_each([&](const Offer& offer, Instant base, std::uint32_t /*layout*/) {
    found = found || (base >= on_time && std::ranges::binary_search(*unwritten_, offer.key.sensor));
  });
  return found;
}

void Standby::review_misses() {
  const Uptime now = context_.now.steady;
  const std::vector<SensorId> missed = late_.misses().lasting(now);
  if (missed.empty() && !takeover_.listens()) return;
  const std::vector<SensorId> theirs = writers_sensors();
  if (takeover_.is_due(missed, theirs, now) && std::ranges::includes(own_sensors(), theirs))
    relieve_until_ = now + overlooked_for;
}

void Standby::note_writers_delay(const Frontier& answer) {
  if (!answer.reading || answer.slot_sealed == beginning_of_time) return;
  const Uptime now = context_.now.steady;
  const Duration round_trip = now - std::clamp(answer.reading->asked_at, now - 1h, now);
  pace_.on_writers_delay(std::clamp<Duration>(answer.slot_delay, 0ns, 1h) - round_trip,
                         context_.clock - std::max(watch_.slot_sealed(), context_.clock - 1h), now);
}

// With a backlog on either side, a takeover would cost more than stalls do.
void Standby::review_pace() {
  const Uptime now = context_.now.steady;
  const bool stalls = pace_.is_due_for_stalls(context_.stalls.per_second(now), now);
  if (!stalls) hearing_.stop();
  const bool is_steadier =
      stalls && hearing_.is_whole(group_.sensors, now) && behind() < relieves_when_behind_max;
  if ((is_steadier || pace_.is_due_for_its_link(now)) && !may_lack_records() && !draining_ &&
      std::ranges::includes(own_sensors(), writers_sensors())) {
    RARE_PATH("gateway: a quicker standby asks for the group");
    pace_.on_asked(now);
    relieve_until_ = now + overlooked_for;
  }
}

// To what has arrived since the last frontier.
void Standby::listen() {
  const auto& parcels = group_.backlog.parcels();
  for (auto each = parcels.rbegin(); each != parcels.rend() && each->arrival.latest >= listened_at_;
       ++each) {
    if (!each->records) continue;
    // A record that comes too late or too early here would not be saved by a takeover.
    const Instant due = context_.clock_at(each->arrival.earliest) - group_.stream.lateness();
    each->records->for_each([&](const Offer& offer, Instant base, std::uint32_t) {
      if (base >= due && (offer.flags & came_early) == 0) takeover_.hear(offer.key.sensor);
    });
  }
}

void Standby::on_frontier(const Frontier& answer) {
  note_writers_delay(answer);
  if (may_be_deaf_) deaf_until_ = context_.now.steady;
  if (context_.now.steady >= reviewed_at_ + review_every) {
    reviewed_at_ = context_.now.steady;
    draining_ = late_.oldest() < reviewed_at_ - old_backlog;
    may_be_deaf_ = lacks_a_sensor();
    review_misses();
    review_pace();
  } else if (may_be_deaf_) {
    may_be_deaf_ = lacks_a_sensor();
  }
  if (takeover_.listens()) listen();
  listened_at_ = context_.now.steady;
  Backlog& backlog = group_.backlog;
  while (!backlog.empty() && context_.greatest_base_of(backlog.front()) <= watch_.frontier()) {
    Parcel parcel = backlog.pop_front();
    if (has_unwritten_record(parcel)) overlooked_at_ = context_.now.steady;
    parcel.arrival.stand_by();
    backlog.date_arrival(parcel);
    group_.late.push_back(std::move(parcel));
  }
}

void Standby::end() {
  hearing_since_ = hearing_since();
  late_after_ = Duration::max();
  if (!std::exchange(stood_by_, false)) return;
  RARE_PATH("gateway: a standby took over");
  took_over_at_ = context_.now.steady;
  takeover_.end(took_over_at_);
  pace_.end(took_over_at_);
  hearing_.stop();
  group_.backlog.mark_overheard();
  take_back_tracked();
}

// By the other's corrections, the frontier may not have passed some that are in the late lane.
void Standby::take_back_tracked() {
  const Instant floor = group_.drafts.seal();
  const Duration lead = group_.sensors.take_over_at(floor);
  if (lead == 0ns) return;
  const auto raise = [&](Parcel& parcel) {
    if (parcel.greatest_base <= floor - lead) return false;
    parcel.greatest_base = std::max(parcel.greatest_base, floor + lead);
    parcel.drained = std::min(parcel.drained, floor);
    return true;
  };
  group_.backlog.take_if([&](Parcel& parcel) {
    if (parcel.greatest_base < floor + lead) raise(parcel);
    return false;
  });
  group_.backlog.push_front(late_.take_if(raise));
}

// Until the nodes have confirmed its clock, it cannot say since when it has heard. So it goes last,
// and waits for the whole grace.
Instant Standby::hears_from() const {
  if (!context_.clock_confirmed) return end_of_time;
  return context_.clock_at(hearing_since()) + group_.stream.lateness() + start_slack;
}

// Taking over before it hears everything would make late what only the other has.
bool Standby::may_lack_records() const {
  const Instant sealed = std::max({watch_.frontier(), context_.clock - 1h, watch_.slot_sealed()});
  return may_be_deaf_ || sealed < hears_from() ||
         (deaf_until_ && sealed < context_.clock_at(*deaf_until_));
}

// The frontier, beyond what is usual.
Duration Standby::behind() const {
  return context_.clock - group_.stream.lateness() - trails_for_rests -
         std::max(watch_.frontier(), context_.clock - 1h);
}

// After an outage the writer has to reconnect and get through a backlog. Taking over then would
// only make two backlogs.
Duration Standby::patience() const {
  const Duration least = context_.setup.options.takeover_after;
  const Instant frontier = std::max(watch_.frontier(), context_.clock - 1h);
  const bool overlooked =
      context_.now.steady < overlooked_at_ + overlooked_for && unwritten_ && !unwritten_->empty();
  if ((overlooked || context_.now.steady < relieve_until_) && frontier >= hears_from() &&
      context_.now.steady >= took_over_at_ + rest_after_takeover) {
    return 0ns;
  }
  Duration wanted = std::max(group_.stream.back_off(), behind() / 4);
  if (draining_ && context_.now.steady < took_over_at_ + lately) wanted = context_.grace();
  if (may_lack_records()) return std::max(least, context_.grace());
  return std::max(least, std::min(wanted, context_.grace() * 3 / 4));
}

// A move to this group is of no concern, and a sensor with a rival is not this pair's to move,
// once its tail has shown that it is still here.
bool Standby::knows_moves_through(Instant instant) const {
  return watch_.frontier() > instant ||
         std::ranges::none_of(group_.claims.unsettled(), [&](std::uint32_t index) {
           const SensorState& sensor = group_.sensors[index];
           return sensor.presence == SensorState::Presence::here &&
                  (!sensor.rival || sensor.moved_away);
         });
}

}  // namespace freezeframe::gateway
