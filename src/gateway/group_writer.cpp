#include "gateway/group_writer.h"

#include "base/check.h"
#include "gateway/live/notes.h"
#include "gateway/live/slack.h"
#include "gateway/spool/spool.h"
#include "stream/timing.h"

namespace freezeframe::gateway {
namespace {

using Claim = SensorState::Claim;
using Presence = SensorState::Presence;

// Of the backlog. Judging all of it in one turn would make the gateway seem silent.
// But however long the turns are, each must take more out of it than it has put in. Much more
// would make the next turn longer still, and with it every link of a chain.
constexpr std::uint64_t replayed_per_turn = 4096;
constexpr std::uint64_t kept_per_gain = 4;
constexpr std::uint64_t replayed_per_turn_max = 1 << 16;

// A named gateway's stream leaves a silence from its last seal. In a slow class that can be long
// before the move of its last sensor, which would have a gap in between.
bool has_a_move_to_seal(const GroupState& group) {
  if (!group.context.policy.has_named_slot || !group.stream.is_open()) return false;
  for (std::uint32_t index = 0; index < group.sensors.size(); ++index) {
    const SensorState& sensor = group.sensors[index];
    if (sensor.gone_to && sensor.stayed_until > group.drafts.seal()) return true;
  }
  return false;
}

}  // namespace

GroupWriter::GroupWriter(Context& context, Causes& causes, GroupId group)
    : Writer(context, causes, group, false),
      door_(group_),
      live_(group_, door_, causes, key_lookup_),
      sealer_(group_, questions_),
      watch_(group_),
      late_(group_, watch_),
      standby_(group_, watch_, late_) {}

// ---- Records ----

void GroupWriter::take(std::vector<Parcel> parcels) {
  // The seal goes by the first parcel, and must not pass older ones behind these.
  for (Parcel& parcel : parcels)
    parcel.drained = std::min(parcel.drained, group_.backlog.drained());
  group_.backlog.push_front(std::move(parcels));
  on_older_records();
}

void GroupWriter::take_remains(std::vector<Parcel> parcels) {
  group_.backlog.merge(std::move(parcels));
  on_older_records();
}

void GroupWriter::on_older_records() {
  flowing_ = flowing_ && group_.backlog.empty();
  loaded_ = loaded_ && group_.backlog.empty();  // This floor may not be the one that decides.
}

void GroupWriter::refuse_unjudged(std::uint32_t index, const std::string& why) {
  late_.restart();
  key_lookup_.restart();
  take(late_.take_if([](const Parcel& /*parcel*/) { return true; }));
  for (const Held& held : group_.waiting.take(index))
    context_.refuse(held.offer(), Verdict::invalid, why);
  for (const Parcel& parcel : group_.backlog.take_sensors({group_.sensors[index].id}))
    context_.refuse(*parcel.records, Verdict::invalid, why);
}

void GroupWriter::note_time(const Offer& offer) {
  if (group_.had_recent) return;
  const Duration age_max = recent_age_max(context_, context_.dataset->lateness_of(group_.id));
  const bool old = instant_of(offer.time) < context_.clock - offer.waited - age_max;
  if (!is_untimed(offer.flags)) {
    (old ? group_.had_old : group_.had_recent) = true;
    return;
  }
  group_.unheard.erase(offer.key.sensor);
  group_.had_untimed = group_.unheard.empty();
}

void GroupWriter::take_unusual(std::uint32_t index, const Offer& given) {
  Offer offer = given;
  if (!group_.sensors.check_size(index, offer)) return;
  const Instant base = door_.observe_unusual(index, offer);
  if (flowing_ && live_.save_if_plain_untimed(index, offer, base)) return cut_if_full();
  take_with_care(index, offer, offer.flags, base);
}

// As long as there is a backlog, this is the path of every record.
void GroupWriter::keep(std::uint32_t index, const Offer& offer, std::uint32_t flags, Instant base) {
  standby_.on_record(index, context_.clock - offer.waited - base);
  const bool came_plainly =
      context_.surely_came_in_time(offer, base) &&
      (!context_.setup.options.session_of || base <= context_.clock - offer.waited + ahead_slack);
  if (!came_plainly || !context_.clock_confirmed || context_.leap_midnight ||
      !context_.doubted.empty() || group_.sensors.hot(index).apart) [[unlikely]] {
    return take_with_care(index, offer, flags, base);
  }
  group_.backlog.keep_timed(index, offer, flags, nearest_stampable(base), context_.arrival());
}

void GroupWriter::take_with_care(std::uint32_t index, const Offer& given, std::uint32_t flags,
                                 Instant base) {
  Offer offer = given;
  offer.flags = flags;
  base = nearest_stampable(base);
  // Most such have only been overtaken, and there is nothing to judge of their arrival.
  if (flowing_ && !context_.leap_midnight && (flags & own_flags) == 0 &&
      base <= context_.clock - given.waited &&
      live_.reorder(index, given, flags, base, context_.arrival())) {
    return cut_if_full();
  }
  // A free-running clock knows nothing of a leap second, and counts straight through it.
  if (context_.leap_midnight && (flags & flag::corrected) != 0 && base <= group_.drafts.seal()) {
    offer.flags |= flag::leap_second;
    base = *context_.leap_midnight;
  }
  if ((flags & came_in_another_boot) == 0 &&
      ((!context_.doubted.empty() && group_.sensors[index].doubted) ||
       (!is_untimed(flags) && context_.came_ahead(offer, base)))) {
    group_.sensors[index].doubted = true;
    group_.sensors.close_window(index);
    context_.doubted.emplace_back(offer, base, context_.arrival());
  } else {
    take_judging(index, offer, base, context_.arrival());
  }
}

void GroupWriter::take_early(std::uint32_t index, const Held& early) {
  group_.sensors[index].doubted = false;
  Arrival arrival = early.arrival;
  arrival.latest = context_.now.steady;
  take_judging(index, early.offer(), early.base, arrival);
}

void GroupWriter::take_judging(std::uint32_t index, Offer offer, Instant base,
                               const Arrival& arrival) {
  if (is_untimed(offer.flags)) {
    offer.flags &= ~came_in_another_boot;
  } else {
    group_.sensors.judge_arrival(index, offer, base);
  }
  take_observed(index, offer, base, arrival);
}

void GroupWriter::take_handed(std::uint32_t index, const Offer& offer, std::optional<Key> follows) {
  if (follows && group_.sensors.is_new(index, *follows) && !group_.waiting.has(index, *follows))
    return;
  if (!flowing_ || !group_.sensors.is_ready(index) || group_.waiting.has(index, offer.key) ||
      !group_.sensors.has_right_size(index, offer)) {
    return;
  }
  ++context_.counts.offered;
  Arrival arrival = context_.arrival();
  arrival.origin = Origin::lacking;
  const Instant base = is_untimed(offer.flags) ? context_.clock : instant_of(offer.time);
  take(index, Held(offer, base, arrival));
}

void GroupWriter::take_observed(std::uint32_t index, const Offer& offer, Instant base,
                                const Arrival& arrival) {
  // The records of a sensor that is leaving must all be at hand when it goes.
  if (flowing_ ||
      (group_.sensors.hot(index).apart && group_.sensors[index].presence == Presence::leaving)) {
    let_in(index, offer, base, arrival);
  } else {
    group_.backlog.keep(index, offer, base, arrival);
  }
}

void GroupWriter::let_in(std::uint32_t index, const Offer& offer, Instant base,
                         const Arrival& arrival) {
  if (!live_.reorder(index, offer, offer.flags, base, arrival) &&
      !door_.turn_away(index, offer, base, arrival)) {
    live_.admit(index, offer, base, arrival);
  }
  cut_if_full();
}

// A heap that fills batch after batch in one turn is left to later ones, so that seals come
// between.
void GroupWriter::cut() {
  sealer_.cut_unsealed();
  const bool is_second = std::exchange(filled_at_, context_.now.steady) == context_.now.steady;
  flowing_ = flowing_ && !is_second && !group_.is_saturated();
}

Uptime GroupWriter::judge(bool cause_news) {
  tend_outbox();
  group_.backlog.set_long(loaded_ && !context_.policy.has_callers && !reads_beneath_floor());
  // So they are stamped at their times. But a cause's group that is down must not stop this one.
  group_.backlog.hold_for_untimed(context_.dates_untimed() && !group_.backlog.empty() &&
                                  !group_.waiting.any_waits_for(Wait::cause));
  // What a gateway that has stopped has in its spool is left for its next run.
  if (group_.claims.stopped() ? context_.spool != nullptr : !group_.stream.is_open()) {
    put_waiting_back();
    flowing_ = false;
    return live_.on_turn();
  }
  if (!loaded_ && group_.stream.is_open() && group_.claims.has_loaded()) on_loaded();
  bool more = false;
  if (!context_.sources_go_first) {
    more = replay();
    left_in_backlog_ = group_.backlog.count();
  }
  more = live_.release(cause_news) || more;
  cut_if_full();
  const Uptime due = live_.on_turn();
  flowing_ = may_judge(live_.bytes_blocked()) && group_.backlog.empty() && !reads_beneath_floor();
  return more ? context_.now.steady : due;
}

// The seal follows, since it goes by the first parcel that is left.
bool GroupWriter::replay() {
  pass_beneath_floor();
  const std::uint64_t kept = std::max(group_.backlog.count(), left_in_backlog_) - left_in_backlog_;
  const auto most =
      std::min(replayed_per_turn + kept + kept / kept_per_gain, replayed_per_turn_max);
  const bool refusing = group_.claims.stopped();
  for (std::size_t done = 0;
       (may_judge(live_.bytes_blocked()) || refusing) && group_.backlog.fetch();) {
    if (done >= most) return true;
    // A record after a gap must not take the rest of its own parcel for read.
    const Instant drained = std::exchange(context_.drained, group_.backlog.drained());
    Parcel parcel = group_.backlog.pop_front();
    replay(parcel);
    context_.drained = drained;
    done += parcel.count + 1;
    context_.give_back(std::move(parcel.records));
    pass_beneath_floor();
    if (group_.backlog.empty()) group_.drafts.open().hurry();
  }
  return false;
}

void GroupWriter::replay(const Parcel& parcel) {
  const RunTable& records = *parcel.records;
  const auto singly = [&](Offer& offer, Instant stamp, std::uint32_t /*layout*/) {
    ++context_.replayed.steps;
    replay(offer, stamp, parcel.arrival);
  };
  context_.replayed.records += records.size();
  if (!group_.stream.is_open()) return records.for_each(singly);
  if (!group_.drafts.open().has_room_for(records) && !group_.drafts.open().empty()) cut();
  if (!group_.drafts.open().has_room_for(records)) return records.for_each(singly);
  records.for_each(live_.save_plain_runs(records, parcel.arrival), singly);
}

void GroupWriter::replay(Offer& offer, Instant stamp, const Arrival& arrival) {
  Sensors& sensors = group_.sensors;
  const std::optional<std::uint32_t> index = sensors.find(offer.key.sensor);
  // An open window shows that the sensor is here, and the rest of its state would miss the cache.
  if (!index || (!sensors.hot(*index).window.is_saving() && !sensors[*index].is_here()))
    return context_.reroute(Held(offer, stamp, arrival));
  if (!sensors.has_right_size(*index, offer) && !sensors.check_size(*index, offer)) return;
  const Instant base = group_.sensors.base_again(*index, offer, stamp);
  const bool is_saved = (offer.flags & not_plain) == 0
                            ? LiveLane::save_if_plain(group_, *index, offer, offer.flags, base)
                            : live_.save_if_plain_untimed(*index, offer, base);
  if (!is_saved) return let_in(*index, offer, base, arrival);
  group_.drafts.open().include(arrival);
  cut_if_full();
}

std::size_t GroupWriter::drain_late() {
  const bool settled =
      group_.stream.is_open() ? loaded_ : group_.stream.standing_by() && context_.clock_confirmed;
  return (group_.claims.stopped() ? context_.spool == nullptr : settled) ? late_.step() : 0;
}

void GroupWriter::spool(Uptime arrived_by) {
  const Uptime batches_date = group_.drafts.spool(arrived_by);
  const auto for_waiting = [&](bool all, const auto& visit) {
    for (Waiting::Line& line : group_.waiting.lines()) line.for_spool(all, arrived_by, visit);
  };
  std::deque<Held> copies;
  std::vector<const Held*> old;
  for_waiting(context_.spool->rewriting(), [&](Arrival& arrival, const Offer& offer, Instant base) {
    if (context_.spool->lacks(arrival, arrived_by))
      old.push_back(&copies.emplace_back(offer, base, arrival));
  });
  const auto write = [&](const Parcel& parcel) {
    const Uptime date = std::max(parcel.arrival.earliest, batches_date);
    return context_.spool->write(group_.id, parcel, *parcel.records, {}, date).has_value();
  };
  if (!old.empty() && std::ranges::all_of(pack(context_, group_.sensors, old), write)) {
    for_waiting(false, [&](Arrival& arrival, const Offer& /*offer*/, Instant /*base*/) {
      if (arrival.unspooled <= arrived_by) arrival.unspooled = never;
    });
  }
  group_.backlog.spool(arrived_by);
  group_.side.drafts().spool(arrived_by);
  late_.spool(arrived_by);
}

// G3. If a batch is lost in the spool, the next stream finds by their keys which were delivered.
void GroupWriter::tend_outbox() {
  if (!stream().opened()) return;
  if (group_.drafts.tend(*group_.stream.writer())) return take_acks();
  RARE_PATH("gateway: a shelved batch is unreadable");
  group_.stream.leave();
  on_closed();
}

void GroupWriter::shed(std::size_t bytes) {
  late_.shed(bytes);
  if (group_.stream.standing_by()) group_.backlog.shed(bytes);
}

// ---- Streams ----

bool GroupWriter::is_quiet() const {
  return Writer::is_quiet() && late_.empty() && noted_moves_.empty() && !sealer_.owes_notes() &&
         group_.side.drafts().oldest() == never;
}

// P10. With no stream, the frontier could pass an idle script's next record.
bool GroupWriter::expects_times() const {
  if (!group_.had_recent && (group_.had_old || group_.had_untimed)) return false;
  return expects_records();
}

bool GroupWriter::expects_records() const {
  for (std::uint32_t index = 0; index < group_.sensors.size(); ++index) {
    if (group_.sensors[index].is_here() && !group_.sensors[index].released) return true;
  }
  return false;
}

bool GroupWriter::wants_stream() const {
  if (group_.claims.stopped() || group_.stream.fatal() || has(StreamReason::old_names))
    return false;
  if (context_.now.steady < kept_open_until_ && group_.stream.is_open()) return true;
  if (context_.spool != nullptr && context_.spool->closed()) return false;
  if (!is_quiet()) return true;
  if (finishing_) return false;
  if (has(StreamReason::room)) return true;
  // A successor may have to follow a sensor through other groups before it is back in this one.
  if (group_.stream.opened() ? sealer_.guard() != nullptr : has(StreamReason::visit)) return true;
  if (!group_.sensors.any_present())
    return (group_.stream.opened() && has(StreamReason::awaited_sensor)) ||
           has_a_move_to_seal(group_);
  return !is_idle() || expects_times();
}

// Were the stream closed before the other of a pair asks to have it, the clock would seal the
// group.
void GroupWriter::keep_open_for_the_other() {
  if (context_.policy.shares_slot) kept_open_until_ = context_.now.steady + 2 * timing::ask_every;
}

// P10. Were it closed, the frontier would go on until the next writer's request is heard. So it is
// left as a kill would leave it, if the other of a pair or the next run has records to bring.
void GroupWriter::leave_stream_to_the_other() {
  const bool more_will_come = (context_.policy.shares_slot && group_.sensors.any_present()) ||
                              !Writer::is_quiet() ||
                              (context_.holds.find(HoldReason::handover) && expects_records());
  if (!more_will_come || !stream().is_open() || group_.claims.stopped()) return;
  group_.stream.leave();
  on_closed();
}

// P10. The other of a pair may have moved a sensor here, and die before this one can learn of it.
// But a stream of this one's own would keep the other from moving one here, so it only watches.
Uptime GroupWriter::watch_the_other() {
  const Nodes replicas = stream().replicas();
  if (!has(StreamReason::watch) || finishing_ || replicas.empty()) return never;
  if (context_.now.steady >= watch_at_) {
    watch_at_ = next_multiple(context_.now.steady, timing::ask_every);
    const Poll poll{.term = watched_term_, .idle = true};
    for (const NodeId node : replicas) context_.network.send(peer_of(node), {group_.id, poll});
  }
  return watch_at_;
}

// A stream with no sensor is the other's visit, unless it may be of this one's own last run.
void GroupWriter::on_watched(const Config& config) {
  if (!has(StreamReason::watch) || config.term <= watched_term_) return;
  const bool is_first =
      std::exchange(watched_term_, config.term) == Term{} && acked_seal_ == beginning_of_time;
  const Stream* latest = config.latest_in(context_.slot);
  if (latest != nullptr && !latest->closed && (is_first || !latest->claims.empty()))
    set(StreamReason::visit, true);
}

void GroupWriter::start_stream() {
  group_.stream.start(group_.claims.to_open_with(), standby_.patience(), group_.side.nonce());
}

// A script's late records are few, or are all that it has, so it needs no side stream.
void GroupWriter::start_or_end_streams() {
  note_activity();
  const bool wanted = wants_stream();
  if (!wanted) group_.side.finish();
  if (!wanted) leave_stream_to_the_other();
  if (wanted && context_.policy.has_side_streams && !group_.side.is_open())
    group_.side.start(stream().replicas());
  // A stream keeps its sensors, so an idle script lets go of them by way of a new one.
  const bool rests = is_idle() && is_quiet() && group_.sensors.any_present();
  group_.claims.set_resting(rests);
  const bool gives_way = has(StreamReason::barred_move) && is_quiet();
  set(StreamReason::barred_move, false);
  if ((rests || gives_way) && wanted && group_.stream.has_claims() && !sealer_.guard() &&
      !group_.stream.may_be_ending_an_absence()) {
    RARE_PATH("gateway: an idle script lets go");
    group_.stream.leave(take_still_absent());
    on_closed();
  }
  // The seal has yet to pass the move, so the absence is noted from before that.
  if (wanted && has(StreamReason::absent_arrival) && group_.stream.is_open()) {
    RARE_PATH("gateway: a script brings an absence along");
    group_.stream.leave(take_still_absent());
    on_closed();
  }
  set(StreamReason::absent_arrival, false);
  if (wanted && group_.stream.has_hidden_an_absence()) {
    group_.stream.leave();
    on_closed();
  }
  start_or_end_stream(wanted);
}

void GroupWriter::on_message(NodeId from, const GroupMessage& message) {
  group_.rejections.on_message(message);
  if (auto undelivered = group_.side.on_message(from, message)) {
    late_.restart();
    key_lookup_.restart();
    group_.late.push_front(std::move(*undelivered));
  }
  if (const auto* committed = std::get_if<Committed>(&message); committed && !stream().writer())
    on_watched(committed->config);
  Writer::on_message(from, message);
  if (stream().standing_by() && !stream().fatal() && !group_.claims.stopped() && standby_.begin()) {
    context_.log({Event::Kind::standing_by, group_.id});
  }
}

void GroupWriter::on_message(NodeId from, GroupId group, const KeyMessage& message) {
  if (group == group_.id && awaited_.on_message(from, message)) {
    if (const auto* news = std::get_if<WriterNews>(&message))
      standby_.on_writers_stalls(news->stalled_for);
    return;
  }
  Writer::on_message(from, group, message);
  late_.on_message(group, message);
  if (const auto* frontier = std::get_if<Frontier>(&message); frontier && group == group_.id) {
    watch_.on_frontier(*frontier);
    if (group_.stream.standing_by() && context_.clock_confirmed) standby_.on_frontier(*frontier);
  }
}

void GroupWriter::on_opened(const StreamWriter& writer) {
  set(StreamReason::visit, false);
  keep_open_for_the_other();
  Writer::on_opened(writer);
  acked_seal_ = writer.sent().seal;
  sealer_.on_opened();
  late_.restart();
}

void GroupWriter::on_loaded() {
  loaded_ = true;
  standby_.end();
  // A gateway that takes over can save these, but not after later ones.
  group_.backlog.push_front(late_.take_if(&Parcel::has_untimed));
  floor_ = group_.drafts.seal();
  pass_beneath_floor();
  group_.backlog.date_leftovers();
}

// The floor decides: what is above it is on time, and the rest drains behind the present.
void GroupWriter::pass_beneath_floor() {
  if (!loaded_) return;
  for (Parcel& parcel : group_.backlog.take_beneath(floor_)) {
    RARE_PATH("gateway: a backlog is beneath the floor");
    group_.late.push_back(std::move(parcel));
  }
  // P10. A script's backlog is read, which holds the seal while its caller hands on what it kept.
  if (context_.policy.has_callers || (group_.backlog.empty() && !reads_beneath_floor()))
    floor_ = beginning_of_time;
}

// P12. Every picture waits until the sources are read, so what they kept through a long pause is
// not judged on the way.
bool GroupWriter::reads_beneath_floor() const {
  const SealHold* unread = context_.unread.find(HoldReason::unread);
  return unread != nullptr && unread->at < floor_;
}

// What was turned away since the oldest unacked record came may be a retry of one, whose key is new
// again. So it goes back too, behind those, and is not passed beneath a floor any sooner than they.
void GroupWriter::take_back_retries() {
  const Uptime since = group_.drafts.oldest();
  std::vector<Parcel> retries =
      late_.take_if([&](const Parcel& parcel) { return parcel.arrival.latest >= since; });
  for (Parcel& parcel : retries) parcel.greatest_base = end_of_time;
  take(std::move(retries));
}

void GroupWriter::on_closed() {
  late_.restart();
  take_back_retries();
  Writer::on_closed();
  noted_moves_.clear();
  sealer_.on_closed();
}

bool GroupWriter::on_acked(const Batch& batch) {
  acked_seal_ = batch.seal;
  sealer_.on_acked();
  std::erase_if(noted_moves_, [&](const NotedMove& noted) {
    if (noted.batch == batch.number) departures_.push_back(noted.departure);
    return noted.batch == batch.number;
  });
  return door_.sees_repeats();
}

Uptime GroupWriter::on_turn(bool any_guarded) {
  Uptime next = questions_.review();
  if (!questions_.empty()) {
    const Duration slack = slack_behind(context_.clock, group_.drafts.seal(), stream().lateness());
    context_.records_awaited_at =
        std::min(context_.records_awaited_at, context_.now.steady + slack);
  }
  if (questions_.want_input() && may_judge(live_.bytes_blocked()) && group_.backlog.fetch())
    next = context_.now.steady;
  start_or_end_streams();
  next = std::min(next, group_.side.on_turn());
  MainStream& stream = group_.stream;
  StreamWriter* writer = stream.writer();
  if (writer == nullptr) return std::min({next, next_start(), watch_the_other()});
  stream.pass_on_hearing();
  stream.pass_on_listening();
  if (context_.now.steady < kept_open_until_) next = std::min(next, kept_open_until_);
  // Until its clock is confirmed it takes no sensor on, and so judges no record.
  if (!stream.closing()) {
    next =
        std::min({next, context_.clock_confirmed ? tend_claims() : never, watch_.ask_for_clocks()});
  }
  if (context_.policy.shares_slot && !stream.opened()) {
    writer->take_over_after(standby_.patience(), standby_.hears_from());
  }
  if (stream.standing_by()) awaited_.tell_writer();
  if (stream.standing_by() || (!late_.empty() && group_.side.is_open())) {
    next = std::min(next, watch_.ask(any_guarded && stream.standing_by()));
  }
  if (stream.is_open() || stream.standing_by()) next = std::min(next, late_.on_turn());
  if (stream.is_open()) {
    const bool prompt =
        finishing_ || !noted_moves_.empty() || sealer_.owes_notes() || !key_lookup_.idle();
    next = std::min(next, sealer_.cut_if_due(prompt));
    next = std::min(next, idle_at());
  }
  return std::min(next, writer->on_turn(context_.now));
}

void GroupWriter::stop(const std::string& why) {
  if (group_.claims.stopped()) return;
  Writer::stop(why);
  late_.restart();
}

// ---- Taking sensors on ----

std::uint32_t GroupWriter::add(const Sensor& sensor, Presence presence) {
  const std::optional<std::uint32_t> known = group_.sensors.find(sensor.id);
  if (known && group_.sensors[*known].presence != Presence::gone) return *known;
  watch_.doubt_after(beginning_of_time);
  if (presence == Presence::here) standby_.on_adopted();
  if (context_.policy.times_by_own_clock && !group_.had_recent && sensor.timing.rate > 0) {
    group_.unheard.insert(sensor.id);
    group_.had_untimed = false;
  }
  return Writer::add(sensor, presence);
}

// A note from before the sensor last arrived is of a move that it has come back from.
bool GroupWriter::has_left(std::uint32_t index, const SensorTail& tail) const {
  const SensorState& sensor = group_.sensors[index];
  return tail.move && tail.move->after > sensor.arrived_after && sensor.presence == Presence::here;
}

void GroupWriter::load(std::uint32_t index, const SensorTail* tail) {
  SensorState& sensor = group_.sensors[index];
  if (tail != nullptr && has_left(index, *tail)) {
    RARE_PATH("gateway: a move is followed");
    inherit_move(group_.sensors, index, *tail);
    sensor.claim = Claim::wanted;
    departures_.push_back({index, *tail->move});
    // P10. Its notes may lead back here, where its records must still find room above the seal.
    if (stream().is_open() && std::ranges::count(context_.groups_of(sensor.id), group_.id) > 1)
      sealer_.guard_seal();
  } else if (sensor.claim == Claim::loading) {
    Writer::load(index, tail);
    if (const Instant latest = group_.sensors.latest_stamp(index);
        stream().found_absent(sensor.id) ||
        stream().awaits_record(sensor.id, std::max(latest, sensor.arrived_after + 1ns)))
      sensor.absent_after = latest;
    const auto noted =
        tail != nullptr && sensor.carried ? last_move_in(context_, group_.id, *tail) : std::nullopt;
    if (!noted || noted->move->after < sensor.arrived_after) sealer_.note_arrival(index);
    if (group_.waiting.line_of(index) == nullptr) {
      group_.sensors.open_window(index, group_.drafts.seal());
    }
  }
}

// ---- Moves ----

// A group waits for no other on account of a sensor that it only had before.
bool GroupWriter::may_be_in(std::uint32_t index, GroupId group) const {
  const SensorState& sensor = group_.sensors[index];
  const std::vector<GroupId> groups = context_.groups_of(sensor.id);
  auto here = std::ranges::find(groups, group_.id);
  if (here == groups.end()) return std::ranges::count(groups, group) > 0;
  const auto again = std::find(here + 1, groups.end(), group_.id);
  if (again != groups.end() && std::ranges::count(sensor.stays, group_.id, &Stay::group) > 0)
    here = again;
  for (const Stay& stay : sensor.stays) {
    if (stay.went_on_to < groups.size() && groups[stay.went_on_to] == group_.id)
      here = std::max(here, groups.begin() + stay.went_on_to);
  }
  return std::find(here, groups.end(), group) != groups.end();
}

bool GroupWriter::has_unloaded_sensor_of(GroupId group) const {
  return std::ranges::any_of(group_.claims.unsettled(),
                             [&](std::uint32_t index) { return may_be_in(index, group); });
}

std::vector<SensorId> GroupWriter::unloaded_sensors_of(GroupId group) const {
  std::vector<SensorId> sensors;
  for (const std::uint32_t index : group_.claims.unsettled()) {
    if (may_be_in(index, group)) sensors.push_back(group_.sensors[index].id);
  }
  return sensors;
}

void GroupWriter::follow_moves_in(GroupId group, const Tails& tails) {
  for (const SensorTail& tail : tails.tails) {
    const std::optional<std::uint32_t> index = group_.sensors.find(tail.sensor);
    const std::optional<SensorTail> left = last_move_in(context_, group, tail);
    if (!index || !left || !has_left(*index, *left) || group_.sensors[*index].claim >= Claim::held)
      continue;
    RARE_PATH("gateway: a move is followed without its group");
    load(*index, &*left);
  }
}

void GroupWriter::expect_after(std::uint32_t index, Instant after) {
  group_.sensors.set_reported(index, after);
  group_.drafts.open().hurry();
}

void GroupWriter::expect_arrival(std::uint32_t index, Instant after, bool absent) {
  expect_absent(index, absent);
  if (absent) set(StreamReason::absent_arrival, true);
  pass_arrival(after);
}

// L6. The group that the sensor leaves may have made every revision before the move final, while
// this one is still far behind. A move that a wrong clock has put far ahead must not pin the log.
void GroupWriter::pass_arrival(Instant after) {
  const Instant past = std::min(after, context_.clock + context_.dataset->max_skew) + 1ns;
  past_arrivals_ = std::max(past_arrivals_, past);
  group_.stream.set_past_arrivals(past_arrivals_);
  group_.side.set_past_arrivals(past_arrivals_);
}

// Each note has all that the sensor's next writer needs, and a batch has a limit.
bool GroupWriter::has_room_for_a_move() const {
  constexpr std::size_t moves_per_batch = 1024;
  return noted_moves_.size() < moves_per_batch ||
         noted_moves_[noted_moves_.size() - moves_per_batch].batch != group_.drafts.open().number();
}

void GroupWriter::note_move(std::uint32_t index, SensorNote::Move move) {
  Sensors& sensors = group_.sensors;
  CHECK(sensors.holds(index) && move.after >= group_.drafts.seal(),
        "a move must be noted above the seal");
  sensors[index].stays = sensors.stays(index);
  Stay& stay = stay_in(sensors[index].stays, group_.id);
  stay.last = {group_.stream.writer()->stream(), group_.drafts.open().number()};
  stay.went_on_to = static_cast<std::uint32_t>(context_.groups_of(sensors[index].id).size() - 1);
  sealer_.write_note(index, move);
  sensors[index].presence = Presence::leaving;
  sensors.close_window(index);
  sensors.set_apart(index);
  noted_moves_.push_back({{index, move}, group_.drafts.open().number()});
  group_.drafts.open().hurry();
}

Migrant GroupWriter::release(const Departure& departure) {
  const std::uint32_t index = departure.index;
  key_lookup_.restart();
  standby_.on_sensors_changed();
  Migrant migrant = group_.sensors.take_out(index);
  migrant.waiting = group_.waiting.take(index);
  give_up(index);
  group_.sensors[index].gone_to = departure.move.group;
  group_.sensors[index].stayed_until = departure.move.after;
  SensorState& sensor = migrant.state;
  group_.unheard.erase(sensor.id);
  sensor.moved_away = false;
  sensor.stayed_until = beginning_of_time;
  sensor.arrived_after = departure.move.after;
  stay_in(sensor.stays, group_.id);
  sensor.carried = migrant.stamper.tail(sensor.id);
  // One that follows another writer's note has the legacy from there.
  if (!sensor.legacy || sensor.legacy->after != sensor.arrived_after)
    sensor.legacy =
        std::make_shared<Legacy>(migrant.stamper.legacy(sensor.id, sensor.arrived_after));
  return migrant;
}

void GroupWriter::give_up(std::uint32_t index) {
  group_.sensors.give_up(index);
  group_.claims.withdraw(index);
}

// The sensor keeps its stamper, gaps and all, only if it came straight from its writer.
void GroupWriter::receive(std::uint32_t index, Migrant migrant) {
  Sensors& sensors = group_.sensors;
  const bool seamless = migrant.state.claim == Claim::held && sensors.holds(index);
  if (seamless) migrant.stamper.inherit(sensors.stamper(index).tail(migrant.state.id));
  keep_open_for_the_other();
  sealer_.stop_making_way();
  standby_.on_sensors_changed();
  migrant.state.presence = Presence::here;
  migrant.state.unsure_until = context_.now.steady;
  watch_.doubt_after(migrant.state.arrived_after);
  pass_arrival(migrant.state.arrived_after);
  for (Held& held : migrant.waiting) take(index, std::move(held));
  sensors.put_in(index, std::move(migrant));
  if (seamless) return sealer_.note_arrival(index);
  group_.claims.withdraw(index);
  group_.claims.want(index);
}

// ---- State ----

Uptime GroupWriter::made_after(const Row& row) const {
  if (!stream().opened()) return long_ago;
  const auto entry =
      std::ranges::find(row.entries, stream().writer()->stream(), &Row::Entry::stream);
  if (entry == row.entries.end()) return long_ago;
  return group_.drafts.sent_at(entry->held).value_or(stream().asked_at());
}

GroupWriter::Memory GroupWriter::memory() const {
  Memory memory{.late = late_.bytes() + group_.side.drafts().unacked_bytes(),
                .behind_gaps = std::min(live_.bytes_behind_gaps(), group_.waiting.bytes())};
  if (!group_.backlog.empty() && stream().standing_by()) memory.standby = group_.backlog.bytes();
  memory.live = Writer::memory().live - memory.behind_gaps - memory.standby;
  return memory;
}

bool GroupWriter::has_any_past_the_door() const {
  return std::min({group_.drafts.oldest(), late_.oldest(), group_.side.drafts().oldest()}) != never;
}

Uptime GroupWriter::oldest_pending() const {
  return std::min({Writer::oldest_pending(), late_.oldest(), group_.side.drafts().oldest()});
}

}  // namespace freezeframe::gateway
