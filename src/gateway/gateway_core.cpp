#include "gateway/gateway_core.h"

#include <boost/container/static_vector.hpp>

#include "base/check.h"
#include "base/fail.h"

namespace freezeframe::gateway {
namespace {

// The late lanes may take this many records for each that is offered, and this many a second
// besides. So a backlog drains several times faster than it grew, in about half the thread's time.
constexpr double late_per_offered = 4;
constexpr double late_per_second = 500'000;
constexpr double late_per_idle_second = 8'000'000;  // Once nothing is offered to pay for them.
constexpr Duration idle_after = 1s;
constexpr double late_allowance_max = 1 << 16;
constexpr std::size_t late_per_turn = 4096;

// To a burst at the sources. One that is always behind must not stop the late lanes for good.
constexpr Duration late_gives_way_for = 100ms;

// P11. What is unread is in no spool, and its socket may overflow. So while a source is this far
// behind, the backlogs get only one turn in this long.
constexpr Duration replay_gives_way_for = 20ms;

// Late records, and a standby's, have at least this much memory of their own.
constexpr std::size_t late_bytes_min = 64 << 20;

// A full buffer takes this much more in a turn while a cause is waited for that it has not read.
constexpr std::size_t buffer_stretch = 64 << 10;

// It gives that cause up for lost at twice its size and this much for each group, which is more
// than a group takes while it replays a backlog from the spool.
constexpr std::size_t replay_bytes_max = 32 << 20;

// Nobody waits for a gateway that writes nothing, and records cost half as much a few at a time.
constexpr Duration standby_gathers_for = 3ms;

// A picture waits while what has gathered is taken, so a source that gives more gathers for less.
constexpr std::uint64_t gathered_max = 4096;
constexpr Duration gathering_step = 20us;

// Acks that have gathered cannot be timed, and the pacer and the replicas go by their times. It is
// a prime, so that no group's batches are always passed over. See journal/acks-that-gather.md.
constexpr unsigned acks_timed_one_in = 7;

// A record with no time is stamped as it is taken, so nothing gathers for this long after one.
constexpr Duration untimed_remembered = 60s;

// Their sensors are fetched together, and still fit the nearest cache.
constexpr std::size_t offers_at_once = 128;

// About a tenth of a millisecond of work.
constexpr std::size_t clocks_at_once = 100;

constexpr Duration forget_every = 200ms;

// Moved back by less than this, corrections drain, so that no record falls beneath the seal.
constexpr Duration drained_move_max = 50ms;

// A source that stays behind puts off judging a step of the clock for no longer than this.
constexpr Duration unread_awaited_max = 10s;

// A source is asked again this soon after the buffer was full.
constexpr Duration full_poll_after = 1ms;

// Far enough inside the span of instants that no correction or difference can overflow.
constexpr Duration time_max = end_of_time.time_since_epoch() - std::chrono::days(1);

bool is_standing_by(const std::pair<const GroupId, GroupWriter>& entry) {
  return entry.second.stream().standing_by();
}

bool must_read_on(const std::map<GroupId, Writer*>& writers) {
  Instant wanted_for = end_of_time;
  for (const auto& [group, writer] : writers)
    wanted_for = std::min(wanted_for, writer->input_wanted_for());
  return wanted_for != end_of_time && std::ranges::all_of(writers, [&](const auto& each) {
           return wanted_for <= each.second->reads_on_for();
         });
}

bool is_in_span(SensorTime time) {
  return time.time_since_epoch() < time_max && time.time_since_epoch() > -time_max;
}

static_assert(((second_is_the_gateways | time_is_the_gateways) & kept_frame_bit) == 0);

bool tells_the_time(const Offer& offer) {
  return (offer.flags &
          (flag::unlocked | flag::untimed | flag::leap_second | came_in_another_boot)) == 0 &&
         time_mark_in(offer.ticket) != time_is_the_gateways;
}

// A caller that was pushed back holds all its groups, so it must not hold a quick class for long.
Duration shortest_lateness(const Dataset& dataset) {
  Duration shortest = dataset.lateness;
  for (const LatenessClass& each : dataset.classes) shortest = std::min(shortest, each.lateness);
  return shortest;
}

}  // namespace

Core::Core(Network& network, Setup setup, CatalogPtr catalog, Now now)
    : context_(network, std::move(setup), std::move(catalog), now),
      clock_(now, context_.policy.times_by_own_clock),
      causes_(context_),
      buffer_limit_(context_.setup.options.buffer_bytes),
      late_paid_at_(now.steady) {
  context_.clock_doubts = &clock_doubts_;
  read_clock(now);
  if (context_.policy.numbers_runs) {
    context_.run = std::max<std::int64_t>(now.wall.time_since_epoch().count(), 1);
  }
  context_.reroute = [this](Held held) {
    const Place* place = place_of(held.key.sensor);
    if (place == nullptr) return refuse(held.offer());
    place->live().take(place->index, std::move(held));
    rerouted_ = true;
    rerouted_at_ = context_.now.steady;
  };
  context_.awaits = [this](SensorId id) {
    const Place* place = place_of(id);
    const SensorState* sensor = place ? &place->writer->sensors()[place->index] : nullptr;
    return sensor != nullptr && !sensor->released && !sensor->is_away();
  };
  if (context_.setup.spool_disk != nullptr && !context_.dataset->archive) recover();
}

void Core::recover() {
  context_.spool = &spool_.emplace(context_, *context_.setup.spool_disk, *context_.setup.workers);
  spool_->recover(context_.setup.lost_from);
  if (context_.setup.options.adopts_on_arrival) passed_names_.emplace(context_, writers_);
  take_remains();
}

// All of a sensor's records wait in one queue, which is that of the writer that has the sensor now.
// A move then takes them along in their order.
void Core::take_remains() {
  if (!spool_) return;
  std::map<GroupId, std::vector<Parcel>> by_writer;
  std::map<GroupId, Spool::Remains> all = spool_->take_remains();
  for (auto& [named, remains] : all) {
    std::map<GroupId, std::set<SensorId>> sensors_at;
    for (const SensorId id : remains.sensors) {
      const GroupId at = place_for_leftovers(id)->writer->group();
      sensors_at[at].insert(id);
      spool_->on_placed(named, id, at);
    }
    // Damage may have left no entry that names any.
    if (sensors_at.empty())
      spool_->on_placed(named, no_sensor, sensors_at.try_emplace(named).first->first);
    if (context_.setup.on_leftovers)
      context_.setup.on_leftovers(std::vector(remains.sensors.begin(), remains.sensors.end()));
    for (auto& [at, sensors] : sensors_at) {
      SensorSplit split(std::move(sensors));
      std::vector<Parcel> others;
      for (Parcel& parcel : remains.parcels) {
        if (split.takes_all_of(parcel)) {
          by_writer[at].push_back(std::move(parcel));
          continue;
        }
        if (!split.takes_none_of(parcel)) by_writer[at].push_back(split.share_unread(parcel));
        others.push_back(std::move(parcel));
      }
      remains.parcels = std::move(others);
    }
  }
  for (auto& [at, parcels] : by_writer) {
    std::ranges::stable_sort(parcels, {}, [](const Parcel& parcel) {
      return std::pair(parcel.left_came, parcel.arrival.earliest);
    });
    writer_of(at).take_remains(std::move(parcels));
  }
  for (const auto& [named, remains] : all) {
    if (passed_names_) passed_names_->on_remains(remains);
  }
}

void Core::set_catalog(CatalogPtr catalog) {
  if (catalog == context_.catalog || catalog->version < context_.catalog->version) return;
  const SharedVector<Sensor> before = context_.dataset->sensors;
  const std::uint64_t settings_before = context_.dataset->settings_version;
  context_.set_catalog(std::move(catalog));
  context_.dataset->sensors.for_each_change(before, [&](const Sensor& sensor) {
    const Place* place = place_of(sensor.id);
    if (place == nullptr) return;
    if (old_names_) old_names_->on_change(before[raw(sensor.id)]);
    place->writer->sensors().retime(place->index, sensor.timing);
    plan_move(sensor.id);
  });
  if (old_names_) refuse_misnamed();
  if (passed_names_) passed_names_->on_catalog(settings_before);
  take_remains();
}

void Core::refuse_misnamed() {
  for (const auto& [sensor, why] : old_names_->check()) {
    if (context_.dataset->archive) return stop({ErrorCode::unavailable, why + "; start it again"});
    place_of(sensor)->live().refuse_unjudged(place_of(sensor)->index, why);
  }
}

const std::string* Core::refusal_of(SensorId sensor) const {
  return old_names_ ? old_names_->refusal_of(sensor) : passed_names_->refusal_of(sensor);
}

template <class Kind>
Kind& Core::writer_in(std::map<GroupId, Kind>& writers, GroupId group) {
  const auto [entry, is_new] = writers.try_emplace(group, context_, causes_, group);
  if (is_new) all_writers_[group] = &entry->second;
  if (is_new && finishing_) entry->second.finish();
  if (is_new && fatal_) entry->second.stop(fatal_->message);
  return entry->second;
}

GroupWriter& Core::writer_of(GroupId group) { return writer_in(writers_, group); }

Result<> Core::adopt(std::span<const SensorId> sensors, Now now) {
  read_clock(now);
  for (const SensorId id : sensors) {
    const Sensor* sensor = context_.dataset->find(id);
    if (sensor == nullptr) {
      return fail(ErrorCode::not_found, "{} has no sensor {}", context_.dataset->name, raw(id));
    }
    if (const Place* known = place_of(id)) {
      Sensors& sensors_there = known->writer->sensors();
      sensors_there[known->index].has_no_source = false;
      if (std::exchange(sensors_there[known->index].released, false)) {
        sensors_there.set_reported(known->index, beginning_of_time);
      }
      known->writer->review_denial(known->index);
    } else if (sensor->retired && !context_.setup.options.adopts_retired) {
      return fail(ErrorCode::invalid, "{} is retired", sensor->name);
    } else {
      place(*sensor);
    }
  }
  return {};
}

void Core::place(const Sensor& sensor) {
  Writer* writer = nullptr;
  if (context_.dataset->archive) {
    writer = &writer_in(archive_writers_, sensor.home());
  } else {
    writer = &writer_of(sensor.home());
  }
  places_[raw(sensor.id)] = {writer, writer->add(sensor, SensorState::Presence::here)};
  clock_doubts_.on_adopted(sensor.id);
  plan_move(sensor.id);
}

// For records that no source of this gateway has offered, and that no more need follow.
const Core::Place* Core::place_for_leftovers(SensorId id) {
  const Sensor* sensor = context_.dataset->find(id);
  if (sensor != nullptr && place_of(id) == nullptr) {
    place(*sensor);
    release({&id, 1});
    const Place& placed = places_[raw(id)];
    placed.writer->sensors()[placed.index].has_no_source = true;
  }
  return place_of(id);
}

void Core::release(std::span<const SensorId> sensors) {
  for (const SensorId id : sensors) {
    const Place* known = place_of(id);
    if (known == nullptr) continue;
    SensorState& sensor = known->writer->sensors()[known->index];
    sensor.released = true;
    sensor.has_no_source = false;
  }
}

std::vector<SensorId> Core::release_denied(std::span<const SensorId> sensors) {
  std::vector<SensorId> denied;
  std::ranges::copy_if(sensors, std::back_inserter(denied), [this](SensorId id) {
    return !fatal_ && denial({&id, 1});
  });
  release(denied);
  return denied;
}

// ---- Records ----

void Core::add_source(Source& source) {
  sources_.push_back({&source, context_.drained});
  if (auto* clocked = dynamic_cast<ClockedSource*>(&source)) {
    clocked_source_ = clocked;
    clocked->on_clock(context_.clock_confirmed);
  }
}

void Core::add_source(CallersQueue& queue) {
  sources_.push_back({&queue, context_.drained, PushBack(queue)});
}

void Core::remove_source(Source& source) {
  if (&source == clocked_source_) {
    std::exchange(clocked_source_, nullptr)->on_doubts(clock_doubts_.take());
    clock_doubts_.on_kept();
  }
  std::erase_if(sources_, [&](const Polled& each) { return each.source == &source; });
}

void Core::offer(std::span<const Offer> offers, Now now) {
  read_clock(now);
  offer(offers);
}

void Core::offer(std::span<const Offer> offers) {
  if (offers.empty()) return;
  context_.counts.offered += offers.size();
  told_a_wait_ = told_a_wait_ || offers.front().waited > 0ns;
  if (pushed_back_ != nullptr) [[unlikely]] {
    for (const LatenessClass& each : context_.dataset->all_classes())
      pushed_back_->on_offers(offers, context_.clock, each.lateness);
  }
  if (!has_ample_room() && pressure() > buffer_limit_ + buffer_limit_ / 2) [[unlikely]] {
    RARE_PATH("gateway: overloaded");
    return context_.refuse(offers, Verdict::overloaded, "the gateway's buffer is full");
  }
  if (context_.dataset->archive) {
    for (const Offer& each : offers) {
      const Place* place = place_of(each.key.sensor);
      if (place == nullptr || !is_in_span(each.time)) {
        refuse(each);
      } else {
        place->archive().take(place->index, each);
      }
    }
    return;
  }
  if (context_.policy.times_by_own_clock) note_times(offers);
  for (std::span<const Offer> rest = offers; !rest.empty();) {
    const bool is_wary =
        old_names_ ? old_names_->refuses_any() : passed_names_ && passed_names_->refuses_any();
    const std::span<const Offer> some =
        rest.first(is_wary ? 1 : std::min(rest.size(), offers_at_once));
    const std::string* why = is_wary ? refusal_of(some.front().key.sensor) : nullptr;
    why != nullptr ? context_.refuse(some.front(), Verdict::invalid, *why) : take_or_shed(some);
    rest = rest.subspan(some.size());
  }
  const auto witness = std::find_if(offers.rbegin(), offers.rend(), tells_the_time);
  if (witness != offers.rend()) hear(*witness);
}

void Core::expect(SensorId sensor, const Expectation& expectation) {
  if (const Place* place = place_of(sensor))
    place->writer->sensors().expect(place->index, expectation);
}

void Core::take_or_shed(std::span<const Offer> offers) {
  if (!shedder_.sheds_any()) [[likely]]
    return take(offers);
  boost::container::static_vector<Offer, offers_at_once> taken;
  boost::container::static_vector<Offer, offers_at_once> shed;
  for (const Offer& offer : offers) {
    const Place* place = place_of(offer.key.sensor);
    (place != nullptr && shedder_.sheds(place->writer->group(), offer) ? shed : taken)
        .push_back(offer);
  }
  shedder_.shed({shed.data(), shed.size()});
  take({taken.data(), taken.size()});
}

// Even a few hundred sensors miss the cache, since the thread has slept or changed cores. So each
// pass fetches what the next needs.
void Core::take(std::span<const Offer> offers) {
  static constexpr Place nowhere;
  std::array<const Place*, offers_at_once> room;  // NOLINT(*-member-init)
  const std::span places = std::span(room).first(offers.size());
  std::uint32_t flags = 0;
  for (const Offer* offer = offers.data(); const Place*& place : places) {
    place = places_.find(raw(offer->key.sensor));
    __builtin_prefetch(place);
    flags |= offer++->flags;
  }
  for (const Offer* offer = offers.data(); const Place*& place : places) {
    if (place == nullptr || !is_in_span(offer->time)) place = &nowhere;
    if (place->writer != nullptr) place->live().prefetch_hot(place->index);
    ++offer;
  }
  if ((flags & came_in_another_boot) != 0 || clock_doubts_.watches_offers()) [[unlikely]]
    clock_doubts_.on_offers(offers);
  if (is_untimed(flags)) untimed_at_ = context_.now.steady;
  // Whether these need their clocks or lines is guessed from those before.
  if (std::exchange(context_.fetches, 0) > offers.size() / 16) {
    for (const Offer* offer = offers.data(); const Place* place : places) {
      if (place->writer != nullptr) place->live().prefetch(place->index, offer->time);
      ++offer;
    }
    for (const Offer* offer = offers.data(); const Place* place : places) {
      if (place->writer != nullptr) place->live().prefetch_further(place->index, offer->key);
      ++offer;
    }
  }
  for (const Offer* offer = offers.data(); const Place* place : places) {
    if (place->writer != nullptr) [[likely]] {
      place->live().take(place->index, *offer++);
    } else {
      refuse(*offer++);
    }
  }
}

void Core::note_times(std::span<const Offer> offers) {
  for (const Offer& offer : offers) {
    if (const Place* place = place_of(offer.key.sensor)) place->live().note_time(offer);
  }
}

const Core::Place* Core::place_of(SensorId sensor) const {
  const Place* place = places_.find(raw(sensor));
  return place != nullptr && place->writer != nullptr ? place : nullptr;
}

// The last timed record of a span bears witness to the time. A script's are mostly timed by its own
// wall clock, so they neither confirm that nor bring it back once the nodes have outvoted it.
void Core::hear(const Offer& offer) {
  if (context_.policy.times_by_own_clock &&
      (!context_.clock_confirmed ||
       context_.is_ahead(offer.flags, instant_of(offer.time), context_.clock)))
    return;
  const Place* place = place_of(offer.key.sensor);
  if (place != nullptr && place->writer->sensors().hot(place->index).trusted &&
      is_in_span(offer.time) && tells_the_time(offer)) {
    const Instant shown = instant_of(offer.time) + offer.waited;
    time_mark_in(offer.ticket) == second_is_the_gateways
        ? clock_.hear_fraction(offer.key.sensor, shown, context_.now.steady)
        : clock_.hear_sensor(offer.key.sensor, shown, context_.now.steady,
                             place->writer->sensors().clock(place->index).timing().rate);
  }
}

void Core::refuse(const Offer& offer) {
  context_.refuse(offer, Verdict::invalid,
                  is_in_span(offer.time) ? "this gateway has not taken the sensor on"
                                         : "its time is not between 1824 and 2115");
}

Writer::Memory Core::memory() const {
  Writer::Memory memory{.live = context_.doubted.size() * sizeof(Held)};
  for (const auto& [group, writer] : all_writers_) memory += writer->memory();
  return memory;
}

// What has to make room before the sources are polled. P12: a gateway that writes a group must go
// on reading for it, whatever else it keeps. A script can wait for its late records as for any.
std::size_t Core::pressure() const {
  const Writer::Memory used = memory();
  const bool only_stands_by = used.standby > 0 && std::ranges::all_of(writers_, is_standing_by);
  const std::size_t own = used.live + (only_stands_by ? used.standby : 0) +
                          (context_.policy.has_callers ? used.late : 0);
  return own - std::min(own, shedder_.excess(writers_, only_stands_by));
}

// Adding up every group's queues costs as much as a dozen records, and sources ask often.
bool Core::has_ample_room() const {
  const std::size_t record_bytes_max = 4 * context_.layouts.widest() + 1024;
  const std::uint64_t records = context_.counts.offered - offered_at_poll_ + gathered_max;
  return pressure_at_poll_ + records * record_bytes_max < buffer_limit_ / 2;
}

bool Core::full() const { return !has_ample_room() && pressure() >= buffer_limit_; }

// The group that has most gives way, since its records may be the only ones that cannot be logged.
void Core::shed_late() {
  const Writer::Memory used = memory();
  const std::size_t most = 2 * std::max(context_.setup.options.buffer_bytes, late_bytes_min);
  if (used.late + used.standby <= most) return;
  const auto kept_by = [](const auto& each) {
    const Writer::Memory memory = each.second.memory();
    return memory.late + memory.standby;
  };
  std::ranges::max_element(writers_, {}, kept_by)->second.shed(used.late + used.standby - most);
}

std::size_t Core::count_groups() const {
  return std::ranges::count_if(
      writers_, [](const auto& each) { return each.second.sensors().any_present(); });
}

// ---- Events ----

// True if the clock was moved.
bool Core::read_clock(Now now) {
  const OwnClock::Reading reading = clock_.read(now, heard_through_, context_.dataset->max_skew);
  context_.now = clock_.witnessed(now);
  context_.clock = reading.instant;
  context_.clock_read_at = now.steady;
  context_.leap_midnight = clock_.leap_midnight();
  context_.leapt_at = reading.leapt_at.value_or(context_.leapt_at);
  if (reading.moved != Duration::zero()) note_clock_moved(reading.moved);
  if (clock_.confirmed() && !std::exchange(context_.clock_confirmed, true)) {
    context_.holds.release(HoldReason::unconfirmed_clock);
    context_.keys.on_clock_confirmed(context_.clock, now.steady);
    if (clocked_source_ != nullptr) clocked_source_->on_clock(true);
  }
  clock_doubts_.on_reading(clock_, reading);
  if (clock_doubts_.holds_records()) [[unlikely]] {
    for (auto& [group, writer] : writers_) writer.stop_flowing();
  }
  return reading.moved != Duration::zero();
}

void Core::note_clock_moved(Duration by) {
  context_.log({.kind = Event::Kind::own_clock_moved, .by = by});
  context_.drained = std::min(context_.drained, context_.clock);
  for (Polled& polled : sources_) polled.drained = std::min(polled.drained, context_.clock);
  if (by < 0ns && by > -drained_move_max) return;
  for (auto& [group, writer] : writers_) writer.sensors().shift_clocks(by);
}

std::map<GroupId, Nodes> Core::rosters() const {
  std::map<GroupId, Nodes> rosters;
  if (context_.policy.is_short_lived || context_.dataset->archive) return rosters;
  for (const GroupId group : context_.dataset->groups) rosters[group] = context_.roster_of(group);
  return rosters;
}

void Core::hear_node(GroupId group, NodeId node, Instant clock, Instant sealed, Uptime not_before) {
  if (not_before > long_ago) {
    const Duration took = context_.now.steady - not_before;
    context_.round_trip = std::min(took, context_.round_trip.value_or(took));
  }
  if (clock <= beginning_of_time || clock >= end_of_time) return;  // Its group has yet to learn it.
  if (clock + context_.dataset->max_skew < sealed) return clock_.discount_replica(group, node);
  clock_.hear_node(node, clock, not_before);
  clock_.hear_replica(group, node, clock, not_before, context_.now.steady);
}

void Core::on_message(Peer from, Message&& message, Now now) {
  if (!is_node(from)) return;
  context_.now = clock_.witnessed(now);
  context_.heard_at[node_of(from)] = now.steady;
  if (const auto* keys = std::get_if<KeyMessage>(&message.body)) {
    on_key_message(node_of(from), message.group, *keys);
  }
  const auto* body = std::get_if<GroupMessage>(&message.body);
  const auto writer = writers_.find(message.group);
  if (const auto* update = std::get_if<RowUpdate>(body); update && writer != writers_.end()) {
    if (update->row.clock > beginning_of_time)
      causes_.hear_node(update->row.from, update->row.clock);
    hear_node(message.group, update->row.from, update->row.clock, update->row.sealed,
              writer->second.made_after(update->row));
  }
  const auto any = all_writers_.find(message.group);
  if (body != nullptr && any != all_writers_.end()) any->second->on_message(node_of(from), *body);
  if (writer != writers_.end()) hand_over(writer->second);
}

void Core::on_key_message(NodeId from, GroupId group, const KeyMessage& message) {
  if (const auto* news = std::get_if<CauseNews>(&message)) causes_.on_news(from, group, *news);
  if (const auto* news = std::get_if<WriterNews>(&message)) causes_.on_news(from, group, *news);
  if (const auto* tails = std::get_if<Tails>(&message)) {
    if (const std::optional<GroupId> held_up_in = short_cut_.on_tails(group, *tails)) {
      writer_of(*held_up_in).follow_moves_in(group, *tails);
      hand_over(writer_of(*held_up_in));
    }
  }
  if (const auto* relayed = std::get_if<RelayedFrontier>(&message)) cut_off_.on_answer(*relayed);
  if (const auto* frontier = std::get_if<Frontier>(&message); frontier && frontier->reading) {
    hear_node(group, from, frontier->reading->clock, frontier->frontier,
              frontier->reading->asked_at);
    clock_.hear_ceiling(group, from, frontier->reading->ceiling, frontier->reading->asked_at,
                        context_.now.steady);
    wall_check_.on_reading(group, from, *frontier->reading);
  }
  if (const auto* ask = std::get_if<AskWriter>(&message); ask && writers_.contains(group)) {
    for (const AskWriter::Handed& each : ask->handed) {
      const Place* place = place_for_leftovers(each.key.sensor);
      if (place == nullptr || place->writer->group() != group || !is_in_span(each.time)) continue;
      place->live().take_handed(
          place->index, {each.key, each.time, each.flags, each.values, each.causes}, each.follows);
    }
  }
  if (std::holds_alternative<FoundVerdicts>(message)) {
    // After a move, one group's writer asks another group.
    for (auto& [each, writer] : all_writers_) writer->on_message(from, group, message);
  } else if (const auto writer = all_writers_.find(group); writer != all_writers_.end()) {
    writer->second->on_message(from, group, message);
  }
}

Uptime Core::on_turn(Now now) {
  context_.stalls.on_woken(now.steady, context_.setup.options.takeover_after);
  for (const Held& early : std::span(context_.doubted).subspan(doubted_dated_)) {
    Offer offer = early.offer();
    offer.waited += context_.now.steady - early.arrival.earliest;
    hear(offer);
  }
  // Sealing by a clock that was read after the sources would make late what came in between.
  const bool clock_moved = read_clock(now);
  if (fatal_) old_names_.reset();
  if (old_names_) old_names_->review(writers_);
  if (passed_names_) passed_names_->review();
  judge_doubted();
  // And work done between the two would make arrivals seem earlier than they were.
  Uptime next = poll_sources();
  const bool news = causes_.take_news();
  for (auto& [group, writer] : all_writers_) {
    if (writer->stream().fatal() && !fatal_) fatal_ = writer->stream().fatal();
  }
  for (auto& [group, writer] : all_writers_) {
    if (fatal_) writer->stop(fatal_->message);
    if (clock_moved) writer->reconsider();
    next = std::min(next, writer->judge(news));
  }
  if (!moves_.empty()) advance_moves();
  next = std::min(next, keep_room_for_new_sensors());
  if (finish_asked_at_ != never && !finishing_) finish_writers();
  const bool guarded = lift_guards();
  if (causes_.has_outcomes() && now.steady >= forget_at_) {
    forget_at_ = now.steady + forget_every;
    Uptime oldest = never;
    for (const auto& [group, writer] : all_writers_)
      oldest = std::min(oldest, writer->oldest_waiting());
    causes_.forget_before(oldest);
  }
  next = std::min({next, causes_.on_turn(), drain_late()});
  for (auto& [group, writer] : all_writers_) next = std::min(next, writer->on_turn(guarded));
  next = std::min(next, std::max(sources_due_at_, context_.records_awaited_at));
  if (gathers_until_ != never && context_.records_awaited_at > now.steady)
    next = std::min({next, gathers_until_, context_.records_awaited_at});
  if (spool_) next = std::min(next, tend_spool());
  if (!context_.doubted.empty()) next = std::min(next, now.steady + full_poll_after);
  if (clocked_source_ != nullptr) clock_doubts_.hand_to(*clocked_source_);
  if (std::exchange(rerouted_, false) || context_.doubted.size() > doubted_dated_)
    next = now.steady;
  context_.stalls.on_sleep(now.steady, next);
  return next;
}

bool Core::lets_gather(const Source& source) const {
  const auto polled = std::ranges::find(sources_, &source, &Polled::source);
  return polled != sources_.end() && polled->is_busy &&
         context_.records_awaited_at > context_.now.steady;
}

std::optional<Uptime> Core::let_acks_gather(Uptime next) {
  if (std::exchange(batches_seen_, context_.counts.batches) == context_.counts.batches ||
      gathers_until_ == never)
    return std::nullopt;
  Uptime until = std::min(next, context_.records_awaited_at);
  for (const auto& [group, writer] : writers_)
    until = std::min(until, writer.sealer().messages_awaited_at());
  if (until <= context_.now.steady || ++gatherings_of_acks_ % acks_timed_one_in == 0)
    return std::nullopt;
  for (auto& [group, writer] : writers_) writer.sealer().on_not_listening();
  return until;
}

// Sensors that step with the machine may send the frames between the two times, and only the later
// of those show whose step it is. P11: no spool has those that wait, so the wait is short. It
// ends by what has been read, since a gateway that was kept from its core has yet to see the rest.
void Core::judge_doubted() {
  std::vector<Held>& doubted = context_.doubted;
  for (Held& early : std::span(doubted).subspan(std::exchange(doubted_dated_, doubted.size()))) {
    Offer offer = early.offer();
    set_came(offer, context_.came(offer));
    early.waited = offer.waited;
    if (!is_untimed(early.flags)) early.flags |= unjudged;
    wall_check_.on_early(early);
  }
  if (wall_check_.is_open() && !fatal_) {
    for (const auto& [group, writer] : writers_) wall_check_.ask(group);
    return;
  }
  if (doubted.empty() || ((clock_.may_follow_step() || clock_.awaits_sensors()) &&
                          heard_through_ < doubted.front().arrival.earliest + Spool::patience &&
                          !(spool_ && spool_->closing()))) {
    return;
  }
  for (const Held& early : std::exchange(doubted, {})) {
    const Place* place = place_of(early.key.sensor);
    place->live().take_early(place->index, early);
  }
  doubted_dated_ = 0;
  context_.drained = std::min(polled_through_, context_.clock);
}

Uptime Core::poll_sources() {
  const Uptime now = context_.now.steady;
  const bool idle = context_.policy.shares_slot && std::ranges::all_of(writers_, is_standing_by);
  const Duration patience = idle ? standby_gathers_for : 0ms;
  buffer_limit_ = context_.setup.options.buffer_bytes;
  const std::size_t used = pressure_at_poll_ = pressure();
  offered_at_poll_ = context_.counts.offered;
  context_.has_memory_to_spare = used < buffer_limit_ / 4;
  context_.is_out_of_memory = used / 2 > buffer_limit_ + all_writers_.size() * replay_bytes_max / 2;
  if (context_.setup.options.session_of && (!context_.has_memory_to_spare || shedder_.sheds_any()))
    shedder_.review(writers_, count_groups());
  if (must_read_on(all_writers_)) buffer_limit_ = std::max(buffer_limit_, used + buffer_stretch);
  if (spool_ && spool_->closing()) buffer_limit_ += pressure();
  Uptime next = never;
  SealHolds& unread = context_.unread;
  unread.begin_turn();
  bool pressed = false;
  const bool storage_is_slow =
      !context_.has_memory_to_spare && std::ranges::any_of(all_writers_, [](const auto& each) {
        return each.second->waits_for_storage();
      });
  sources_due_at_ = gathers_until_ = context_.records_awaited_at = never;
  for (Polled& polled : sources_) {
    polled.is_busy = false;
    if (polled.caller) polled.caller->on_turn(storage_is_slow, context_.has_memory_to_spare);
    HoldReason reason = HoldReason::full_buffer;
    if (full()) {
      RARE_PATH("gateway: a source is pushed back");
      // P10. What is unread may be for any group, so a script does not let go of its sensors.
      for (auto& [group, writer] : all_writers_) writer->stay_awake();
      next = std::min(next, now + full_poll_after);
    } else {
      const std::uint64_t offered = context_.counts.offered;
      if (polled.caller && polled.caller->is_active()) pushed_back_ = &*polled.caller;
      told_a_wait_ = false;
      const Source::Progress progress = polled.source->poll(context_.clock, *this);
      reason = progress.backlog ? HoldReason::unread : HoldReason::kept_by_source;
      const bool behind = progress.backlog || progress.offered_through != beginning_of_time;
      if (PushBack* caller = std::exchange(pushed_back_, nullptr))
        caller->on_polled(progress.backlog, shortest_lateness(*context_.dataset), now);
      // It may fall, as when a sensor is taken on whose records have waited for that.
      if (progress.offered_through != beginning_of_time) polled.drained = progress.offered_through;
      polled.drained = behind ? std::min(polled.drained, context_.clock) : context_.clock;
      pressed = pressed || (progress.backlog && context_.counts.offered > offered &&
                            polled.drained < context_.clock - replay_gives_way_for);
      const Instant due = std::clamp(progress.due, context_.clock + patience, context_.clock + 1h);
      const Uptime due_at = now + (due - context_.clock);
      const Duration slack =
          let_gather(polled, context_.counts.offered - offered, progress.prompt || idle);
      sources_due_at_ = std::min(sources_due_at_, due_at);
      next = std::min(next, progress.backlog ? now : std::max(due_at, now + slack));
    }
    if (polled.caller && reason != HoldReason::kept_by_source)
      polled.caller->on_full(polled.drained, now);
    if (polled.caller && context_.policy.has_callers && !context_.dataset->archive) {
      const Duration age_max = recent_age_max(context_, context_.dataset->longest_lateness());
      polled.drained =
          context_.clock - polled.caller->queue().longest_wait(context_.clock, age_max);
    }
    unread.take({reason, polled.drained});
    if (polled.caller && !context_.input_ended) unread.take(polled.caller->hold(now));
  }
  const Instant drained = polled_through_ = context_.least_of(unread).at;
  // No seal passes a record that is in doubt, and no gap or effect gives it up for lost.
  context_.drained = context_.doubted.empty() ? drained : std::min(context_.drained, drained);
  if (context_.drained < drained) unread.take({HoldReason::doubted, context_.drained});
  heard_through_ = now - (context_.clock - std::max(drained, context_.clock - unread_awaited_max));
  context_.sources_go_first = pressed && !full() && now < replayed_at_ + replay_gives_way_for;
  if (!context_.sources_go_first) replayed_at_ = now;
  return next;
}

// Gives how long the source may now go unpolled, while nothing awaits its records.
Duration Core::let_gather(Polled& polled, std::uint64_t offered, bool prompt) {
  const Uptime now = context_.now.steady;
  if (told_a_wait_) polled.told_a_wait_at = now;
  if (prompt || polled.told_a_wait_at == long_ago || now < untimed_at_ + untimed_remembered ||
      context_.policy.has_callers || context_.dataset->archive) {
    return 0ns;
  }
  const Duration wanted =
      offered > gathered_max ? polled.gathering * 3 / 4 : polled.gathering + gathering_step;
  polled.gathering =
      std::min({wanted, context_.setup.options.unawaited_period, Source::gathering_max});
  polled.is_busy = now < polled.told_a_wait_at + polled.gathering;
  if (polled.is_busy) gathers_until_ = std::min(gathers_until_, now + polled.gathering);
  return polled.gathering;
}

// The groups take turns, a parcel at a time.
Uptime Core::drain_late() {
  const Uptime now = context_.now.steady;
  const std::chrono::duration<double> elapsed = now - std::exchange(late_paid_at_, now);
  const std::uint64_t offered = context_.counts.offered;
  const auto fresh = static_cast<double>(offered - std::exchange(late_paid_for_, offered));
  if (fresh > 0) offered_at_ = now;
  const bool idle = context_.input_ended || now >= offered_at_ + idle_after;
  // P12. While on-time records are behind, at the sources or on their way, late ones get a trickle.
  const bool behind = context_.drained < context_.clock - late_gives_way_for ||
                      std::ranges::any_of(writers_, [&](const auto& each) {
                        const GroupWriter& writer = each.second;
                        return writer.drafts().unacked_for(late_gives_way_for) &&
                               now < writer.acked_at() + late_gives_way_for;
                      });
  const double earned = (behind && !context_.policy.has_callers ? 0 : late_per_offered * fresh) +
                        (idle ? late_per_idle_second : late_per_second) * elapsed.count();
  late_allowance_ = std::min(late_allowance_max, late_allowance_ + earned);
  if (context_.drained >= context_.clock || full()) sources_read_at_ = now;
  // Sources that gain quickly will soon be read, so they go on first.
  if (now >= gain_judged_at_ + late_gives_way_for / 2) {
    const Duration since = std::min<Duration>(now - std::exchange(gain_judged_at_, now), 1h);
    if (context_.drained > std::exchange(drained_then_, context_.drained) + 2 * since)
      sources_read_at_ = now;
  }
  if (std::ranges::none_of(writers_, [](const auto& each) { return each.second.has_late(); }))
    return never;
  shed_late();
  if (old_names_ && old_names_->awaits_catalog()) return never;
  // P12: the seal waits until the sources are read.
  if (now > sources_read_at_ && now < sources_read_at_ + late_gives_way_for)
    return now + full_poll_after;
  std::size_t done = 0;
  auto entry = writers_.lower_bound(late_next_);
  for (std::size_t passed = 0; passed < writers_.size(); ++entry) {
    if (entry == writers_.end()) entry = writers_.begin();
    late_next_ = entry->first;
    if (late_allowance_ <= 0) return now + full_poll_after;
    if (done >= late_per_turn) return now;
    const std::size_t work = entry->second.drain_late();
    passed = work > 0 ? 0 : passed + 1;
    done += work;
    late_allowance_ -= static_cast<double>(work);
  }
  return done > 0 ? now : never;
}

Uptime Core::tend_spool() {
  const Uptime now = context_.now.steady;
  if (fatal_) spool_all();
  if (now < spool_at_ && !spool_->closing()) return spool_at_;
  if (spool_->closing()) judge_doubted();  // There may be no next turn.
  spool_at_ = now + Spool::review_every;
  const Uptime arrived_by = spool_->closing() ? now : now - Spool::patience;
  spool_->set_groups(count_groups());
  for (auto& [group, writer] : writers_) writer.spool(arrived_by);
  if (spool_->has_put_off()) spool_at_ = now;
  const Uptime doubted_from = doubted_dated_ > 0 ? context_.doubted[0].arrival.earliest : never;
  Spool::Pending pending{oldest_pending(), rerouted_at_};
  for (const auto& [group, writer] : writers_) pending.of_group[group] = writer.oldest_pending();
  spool_->flush(std::min(arrived_by, doubted_from - 1ns), pending);
  return spool_at_;
}

void Core::wake(Now now) {
  read_clock(now);
  for (auto& [group, writer] : all_writers_) writer->wake();
}

// Its sources are read to the end, however full it is.
void Core::spool_all() {
  spool_->close();
  if (context_.policy.shares_slot) expect_successor();
}

void Core::await_spool(bool awaits) {
  awaits ? context_.holds.take({HoldReason::earlier_spool})
         : context_.holds.release(HoldReason::earlier_spool);
}

void Core::end_input() {
  context_.input_ended = true;
  if (context_.policy.shares_slot) expect_successor();
  for (auto& [group, writer] : writers_) writer.reconsider();
}

void Core::finish() {
  finish_asked_at_ = std::min(finish_asked_at_, context_.now.steady);
  finish_writers();
}

// ---- State ----

bool Core::finished() const {
  return std::ranges::all_of(all_writers_,
                             [](const auto& entry) { return entry.second->closed(); }) &&
         oldest_pending() == never;
}

Uptime Core::oldest_pending() const {
  Uptime oldest = context_.doubted.empty() ? never : context_.doubted.front().arrival.earliest;
  if (spool_ && spool_->has_remains()) oldest = long_ago;
  for (const auto& [group, writer] : all_writers_)
    oldest = std::min(oldest, writer->oldest_pending());
  return oldest;
}

std::optional<Error> Core::denial(std::span<const SensorId> sensors) const {
  if (fatal_) return fatal_;
  for (const SensorId id : sensors) {
    const Place* place = place_of(id);
    if (place == nullptr) continue;
    const SensorState& sensor = place->writer->sensors()[place->index];
    if (sensor.claim != SensorState::Claim::denied || sensor.released) continue;
    return Error{
        ErrorCode::denied,
        fmt::format("cannot write {}: {}", context_.dataset->find(sensor.id)->name, sensor.denial)};
  }
  return std::nullopt;
}

bool Core::is_ready_for(std::span<const SensorId> sensors) const {
  return std::ranges::all_of(sensors, [this](SensorId id) {
    const Place* place = place_of(id);
    return place == nullptr || place->writer->stream().standing_by() ||
           place->writer->sensors().holds(place->index);
  });
}

GatewayStatus Core::status() const {
  GatewayStatus status = context_.counts;
  for (const auto& [group, writer] : all_writers_) {
    if (!status.trouble) status.trouble = writer->stream().trouble();
    if (!writer->sensors().any_present()) continue;
    ++status.groups;
    status.groups_writing += writer->writing() ? 1 : 0;
    status.groups_standing_by += writer->stream().standing_by() ? 1 : 0;
  }
  for (const auto& [group, writer] : writers_) status.late_backlog += writer.late_count();
  status.pending = status.offered - context_.answered;
  const Writer::Memory used = memory();
  status.buffered_bytes = used.live + used.late + used.standby + used.behind_gaps;
  if (spool_) spool_->describe(status);
  status.stopped = fatal_.has_value();
  if (fatal_) status.trouble = fatal_;
  return status;
}

GatewayReport Core::report() const {
  GatewayReport report{context_.dataset->name, context_.setup.owner};
  for (const auto& [group, writer] : writers_) {
    if (auto laggard = writer.sealer().laggard()) report.laggards.push_back(std::move(*laggard));
    if (auto rival = writer.claims().describe_rival()) report.alarms = {std::move(*rival)};
  }
  return report;
}

std::optional<SensorId> Core::report_clocks(SensorId next, std::vector<ClockReport>& clocks) const {
  std::uint32_t id = places_.next(raw(next));
  for (std::size_t left = clocks_at_once; id < places_.end() && left > 0;
       id = places_.next(id + 1)) {
    const Place& place = places_[id];
    if (place.writer == nullptr || place.writer->stream().standing_by()) continue;
    --left;
    const ClockTracker& clock = place.writer->sensors().clock(place.index);
    if (const auto report = clock.report(SensorId{id})) clocks.push_back(*report);
  }
  return id < places_.end() ? std::optional(SensorId{id}) : std::nullopt;
}

}  // namespace freezeframe::gateway
