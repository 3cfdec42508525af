#include "gateway/late/late_lane.h"

#include "base/check.h"
#include "gateway/spool/spool.h"
#include "stream/opening.h"
#include "wire/counts.h"
#include "wire/frame_keys.h"

namespace freezeframe::gateway {
namespace {

// For one look-up. An answer with verdicts holds the records, and must fit a message.
constexpr std::size_t verdicts_bytes_max = 4 * Parcel::bytes_max;
constexpr std::size_t keys_bytes_max = 16 * Parcel::bytes_max;

// One that is not full follows the last by this long, unless a script waits for it.
// A standby's follow each frontier that it hears, so that a quiet run does not touch its spool.
constexpr Duration small_lookup_every = 50ms;
constexpr Duration standby_lookup_every = 15ms;

// In this time the other of a pair has logged what reached it late.
constexpr Duration retry_after = 100ms;

// A handed record that the group still lacks has been handed again by then.
constexpr Duration handing_remembered = 10 * retry_after;

// A record that only its sensor's writer can judge is kept this long while that is a rival.
constexpr Duration rival_outwaited = 1min;

// Bounds the wait for a writer whose clock seems to be ahead, since it may be this one that is
// slow.
constexpr Duration writer_ahead_max = 10min;

// The frontier falls back towards the clock between two of such a writer's batches.
constexpr Duration lead_remembered = 500ms;

// By then a standby that keeps up has logged a record that the frontier has passed.
constexpr Duration miss_age_max = 1s;

// A verdict comes with its whole record. So a standby asks for those of its spool's records only
// once it has this few left, or a long spool would fill its link.
constexpr std::uint64_t standby_verdicts_max = 1 << 16;

constexpr std::uint32_t own_base = flag::corrected | flag::unlocked | flag::untimed;

KeyRuns joined(KeyRuns runs) {
  std::ranges::sort(runs, {}, &KeyRun::first);
  KeyRuns apart;
  for (const KeyRun& run : runs) {
    if (apart.empty() ||
        (run.first > apart.back().last() && !apart.back().is_followed_by(run.first))) {
      apart.push_back(run);
    } else if (run.last() > apart.back().last()) {
      apart.back().count = run.last().seq - apart.back().first.seq + 1;
    }
  }
  return apart;
}

}  // namespace

LateLane::LateLane(GroupState& group, const FrontierWatch& watch)
    : context_(group.context),
      group_(group),
      watch_(watch),
      doubtful_(context_, group.id),
      deferred_(context_, group.id),
      lookup_(group),
      confirmer_(group) {}

void LateLane::restart() {
  lookup_.end();
  confirmer_.restart();
  misses_.clear();
  group_.late.push_front(doubtful_.take_all());
  retry_at_ = long_ago;
}

std::vector<Parcel> LateLane::take_if(const std::function<bool(Parcel&)>& take) {
  std::vector<Parcel> taken = deferred_.take_if(take);
  std::ranges::move(group_.late.take_if(take), std::back_inserter(taken));
  std::ranges::stable_sort(taken, {}, [](const Parcel& parcel) { return parcel.arrival.earliest; });
  return taken;
}

// ---- Steps ----

// With no side stream, as for a script or on nodes of the last release, the live batches take them.
bool LateLane::has_room() const {
  if (group_.rejections.full()) return false;
  if (group_.side.is_open()) return group_.side.has_room();
  if (context_.policy.has_callers && group_.bytes_sent() >= GroupState::script_bytes_max)
    return false;
  return !group_.is_saturated() && group_.drafts.unacked_bytes() < 8 * Parcel::bytes_max &&
         group_.drafts.open().unsaved_bytes() < Parcel::bytes_max;
}

bool LateLane::may_sort() {
  if (group_.late.empty() || doubtful_.bytes() >= keys_bytes_max) return false;
  const bool in_doubt = group_.side.is_open() && !watch_.is_fresh() &&
                        context_.greatest_base_of(group_.late.front()) > watch_.frontier();
  return (!in_doubt || group_.claims.stopped()) && group_.late.fetch();
}

std::size_t LateLane::step() {
  if (group_.claims.stopped()) confirmer_.give_back();
  if (const std::size_t told = confirmer_.step(); told > 0) return told;
  const bool can_log = group_.side.is_open() || !group_.stream.standing_by();
  const bool due = !deferred_.empty() && context_.now.steady >= retry_at_ && can_log;
  const bool must_wait = due && !retry_deferred();
  if (!has_room() && !group_.claims.stopped()) return 0;
  if (!lookup_.answered()) return !must_wait && may_sort() ? sort_next() + 1 : 0;
  const std::size_t count = resolve(doubtful_.pop_front());
  if (--asked_ == 0) lookup_.end();
  return count + 1;
}

// What was put off goes ahead of all that came later, so the look-ups must end first.
bool LateLane::retry_deferred() {
  if (group_.put_off.empty()) {
    for (Parcel& parcel : deferred_.take_all()) group_.late.push_back(std::move(parcel));
    return true;
  }
  if (!doubtful_.empty()) return false;
  retried_ = deferred_.parcels().size();
  group_.late.push_front(deferred_.take_all());
  group_.put_off = {};
  return true;
}

// However many were put off, the others have their turn before those are tried again.
std::size_t LateLane::sort_next() {
  if (retried_ > 0) {
    --retried_;
    retry_at_ = context_.now.steady + retry_after;
  }
  return sort(group_.late.pop_front());
}

template <class Take>
std::size_t LateLane::unpack(Parcel parcel, Take take, const KeyRuns* unanswered) {
  Sensors& sensors = group_.sensors;
  parcel.records->for_each([&](Offer& offer, Instant stamp, std::uint32_t /*layout*/) {
    if (unanswered != nullptr && !contains(*unanswered, offer.key))
      return void(++context_.answered);
    const std::optional<std::uint32_t> index = sensors.find_here(offer.key.sensor);
    if (!index) return context_.reroute(Held(offer, stamp, parcel.arrival));
    const Key key = offer.key;
    const Item item{*index, offer, sensors.base_again(*index, offer, stamp), parcel.arrival};
    // Nothing has been asked about a key that it has only now been given.
    offer.key == key ? take(item) : defer(item);
  });
  context_.give_back(std::move(parcel.records));
  return parcel.count;
}

// The short cut for an outage's backlog, which the present has skipped. Gives how many of the
// parcel's first records are now to be logged as they are.
std::size_t LateLane::pass_skipped(const Parcel& parcel) {
  std::size_t passed = 0;
  if (!group_.side.is_open() || parcel.records->bytes() < Parcel::bytes_max / 4) return passed;
  const Instant through =
      std::min({watch_.frontier(), group_.drafts.seal(), group_.put_off.least - 1ns});
  bool stopped = false;
  parcel.records->for_each([&](const Offer& offer, Instant base, std::uint32_t /*layout*/) {
    stopped = stopped || base > through || base <= group_.side.unlisted_through() ||
              (offer.flags & (own_base | flag::lifted | own_flags)) != 0 ||
              !group_.sensors.pass_if_skipped(offer.key, base);
    passed += stopped ? 0 : 1;
  });
  return passed;
}

// The door's memory is as good as a look-up for a key that it knows to be new.
std::size_t LateLane::sort(Parcel parcel) {
  // `gateway` has no use for a verdict that is a repeat.
  if (parcel.arrival.origin == Origin::recovered && group_.stream.standing_by() &&
      !group_.claims.stopped() &&
      (context_.setup.options.session_of ||
       group_.late.count() + group_.backlog.count() > standby_verdicts_max)) {
    parcel.arrival.origin = Origin::overheard;
  }
  if (group_.stream.standing_by() && !group_.claims.stopped()) {
    // What has waited this long is a backlog of its own, of which the writer may have had none.
    const bool old = parcel.arrival.latest + context_.grace() < context_.now.steady;
    parcel.arrival.stand_by(old ? Origin::lacking : Origin::overheard);
    if (parcel.count > 0) doubtful_.push_back(std::move(parcel));
    return 0;
  }
  Sensors& sensors = group_.sensors;
  std::size_t passed = pass_skipped(parcel);
  if (passed > 0 && passed == parcel.count) {
    group_.side.log(parcel, watch_.frontier());
    context_.give_back(std::move(parcel.records));
    return passed;
  }
  return unpack(std::move(parcel), [&](const Item& item) {
    if (passed > 0) {
      --passed;
      return group_.side.log(item.offer, item.base, sensors.hot(item.index).layout, item.arrival,
                             watch_.frontier());
    }
    const bool ready = sensors.is_ready(item.index);
    const bool denied = !ready && group_.claims.is_denied(item.index);
    if (denied && !group_.logs_when_denied(item.offer.flags, item.arrival) &&
        (is_own(item.arrival.origin) || group_.claims.stopped() || !group_.side.is_open())) {
      sensors.refuse(item.index, item.offer);
    } else if (!ready && !denied) {
      defer(item);
    } else if (ready && group_.is_new(item.index, item.offer, item.base)) {
      place(item, Held::Search::none, watch_.frontier());
    } else {
      doubtful_.add(item.offer, item.base, sensors.hot(item.index).layout, item.arrival);
    }
  });
}

std::size_t LateLane::resolve(Parcel parcel) {
  const Origin origin = parcel.arrival.origin;
  if (lookup_.found_all() && !lookup_.may_any_differ() && !is_owed_a_verdict(origin)) {
    context_.answered += parcel.count;
    context_.give_back(std::move(parcel.records));
    return 0;
  }
  const auto take = [&](const Item& item) {
    const Key& key = item.offer.key;
    const std::uint32_t layout = group_.sensors.hot(item.index).layout;
    if ((origin == Origin::recovered && lookup_.found(key)) || lookup_.may_differ(key)) {
      Arrival arrival = item.arrival;
      arrival.origin = Origin::own;  // So the next look-up asks what its verdict is.
      return doubtful_.add(item.offer, item.base, layout, arrival);
    }
    if (lookup_.gives_way(item.offer, item.base, item.arrival))
      return group_.late.add(item.offer, item.base, layout, item.arrival);
    if (lookup_.settle(item.offer, item.base, layout, item.arrival)) return;
    // A short search proves nothing, and the live lane may be about to judge another copy.
    if (origin == Origin::overheard || group_.waiting.has(item.index, key) ||
        group_.sensors[item.index].unsure_until >= lookup_.asked_at() ||
        !placed_.emplace(key.sensor, key.session, key.seq).second) {
      return defer(item);
    }
    place(item, Held::Search::found_nothing, lookup_.scope().frontier);
  };
  // The two of a pair each lose a few records of their own, so most parcels may have one such.
  const bool known_will_do = !is_owed_a_verdict(origin) && !lookup_.may_any_differ();
  const std::size_t count =
      unpack(std::move(parcel), take, known_will_do ? lookup_.not_found() : nullptr);
  lookup_.report();
  if (!handed_.empty()) {
    std::erase_if(handed_at_, [this](const auto& each) {
      return each.second + handing_remembered < context_.now.steady;
    });
    const AskWriter ask{.handed = std::exchange(handed_, {}), .slot = context_.slot};
    context_.network.send(peer_of(lookup_.replica()), {group_.id, KeyMessage{ask}});
  }
  return count;
}

// The key has no verdict in any batch up to `frontier`.
void LateLane::place(const Item& item, Held::Search search, Instant frontier) {
  const bool ready = group_.sensors.is_ready(item.index);
  const bool needs_its_writer =
      is_untimed(item.offer.flags) && !(group_.claims.is_denied(item.index) &&
                                        group_.logs_when_denied(item.offer.flags, item.arrival));
  if (ready && !group_.is_late(item.index, item.offer.flags, item.base)) {
    RARE_PATH("gateway: a record rejoins the live lane");
    Held held(item.offer, item.base, item.arrival);
    held.search = search;
    group_.drafts.open().hurry();
    group_.waiting.push(item.index, std::move(held));
  } else if (!ready && (needs_its_writer || item.base > frontier + context_.dataset->max_skew)) {
    hand_to_writer(item);
  } else if (group_.put_off.has(item.base) || !log(item, frontier)) {
    defer(item);
    if (!ready || !is_owed_a_verdict(item.arrival.origin)) return;
    group_.put_off = {std::min(group_.put_off.least, item.base),
                      std::max(group_.put_off.greatest, item.base)};
  } else if (ready) {
    group_.sensors.pass(item.index, item.offer.key);
  }
}

// No frontier shows that a writer will not save such a record, so it is the writer's to judge.
// This gateway keeps it, and hands it over again, until a look-up finds its key.
void LateLane::hand_to_writer(const Item& item) {
  const Offer& offer = item.offer;
  const Stream* claimant = claimant_of(*group_.stream.writer()->config(), offer.key.sensor);
  if (claimant != nullptr && claimant->slot != context_.slot &&
      item.arrival.latest + rival_outwaited < context_.now.steady) {
    return context_.refuse(offer, Verdict::unknown,
                           fmt::format("it is being written by {}", claimant->owner));
  }
  defer(item);
  if (!group_.stream.standing_by()) return;
  RARE_PATH("gateway: a standby hands a record to the writer");
  handed_.push_back({offer.key,
                     offer.time,
                     offer.flags & ~(flag::corrected | unjudged | came_before_due),
                     {offer.values.begin(), offer.values.end()},
                     {offer.causes.begin(), offer.causes.end()}});
  if (is_automatic(offer.key)) return;
  const auto entry = handed_at_.insert_or_assign(offer.key, context_.now.steady).first;
  if (entry == handed_at_.begin()) return;
  const Key& before = std::prev(entry)->first;
  if (before.sensor == offer.key.sensor && is_of_one_count(before, offer.key))
    handed_.back().follows = before;
}

// A correction follows the gateway's own clock, and so may be as wrong as that was.
Instant LateLane::base_by_a_right_clock(const Item& item, Instant frontier) const {
  const Instant time = instant_of(item.offer.time);
  if (time <= item.base + context_.limits.correction_max) return item.base;
  const bool is_behind = context_.clock + context_.dataset->max_skew < frontier;
  return is_behind ? time : std::min(time, context_.clock_at(item.arrival.latest));
}

bool LateLane::is_another_slots(const Item& item) const {
  if (group_.sensors.is_ready(item.index)) return false;
  if (!group_.stream.standing_by()) return true;
  const Stream* claimant = claimant_of(*group_.stream.writer()->config(), item.offer.key.sensor);
  return claimant != nullptr && claimant->slot != context_.slot;
}

bool LateLane::log(const Item& item, Instant frontier) {
  const std::uint32_t layout = group_.sensors.hot(item.index).layout;
  if (!group_.side.is_open()) {
    if (!group_.sensors.is_ready(item.index)) return false;
    Link unused;
    group_.drafts.open().include(item.arrival);
    group_.drafts.open().reject(item.offer, item.base, verdict_when_late(item.offer.flags), layout,
                                unused);
    return true;
  }
  // Another gateway may give the record another base time, and must find that one late too.
  const bool shared = (item.offer.flags & own_base) == 0 &&
                      group_.sensors.clock(item.index).timing().clock != ClockKind::tracked;
  const Duration put_off = shared ? 0ns : 2 * context_.limits.correction_max;
  Duration margin = put_off;
  // The writer's clock may be far ahead, and its corrections with it. Then the replicas take its
  // batches only as their time comes, which keeps the frontier about `max_skew` ahead of them.
  if (frontier > context_.clock + context_.dataset->max_skew / 2) ahead_at_ = context_.now.steady;
  if (!shared && !group_.sensors.is_ready(item.index) &&
      context_.now.steady < ahead_at_ + lead_remembered) {
    margin += writer_ahead_max;
  }
  if (item.base + margin > frontier) return false;
  if (!shared && base_by_a_right_clock(item, frontier) + margin > frontier) return false;
  if (is_another_slots(item) && !group_.side.make_a_rivals(lookup_.asked_at())) return false;
  if (!group_.sensors.is_ready(item.index)) RARE_PATH("gateway: a standby logs a record");
  if (group_.stream.standing_by()) note_miss(item, put_off);
  group_.side.log(item.offer, item.base, layout, item.arrival, frontier);
  return true;
}

// What an outage has left behind says nothing of what the writer hears now. Nor does a record that
// this gateway could not have saved either.
void LateLane::note_miss(const Item& item, Duration put_off) {
  const Duration lateness = group_.stream.lateness();
  if ((item.offer.flags & came_early) != 0 ||
      item.base < context_.clock_at(item.arrival.earliest) - lateness ||
      item.base < context_.clock - lateness - put_off - miss_age_max)
    return;
  misses_.add(item.offer.key.sensor, item.base, group_.sensors.clock(item.index).timing().rate,
              context_.now.steady);
}

void LateLane::defer(const Item& item) {
  if (deferred_.empty()) retry_at_ = context_.now.steady + retry_after;
  Arrival arrival = item.arrival;
  if (arrival.origin == Origin::overheard) arrival.origin = Origin::lacking;
  deferred_.add(item.offer, item.base, group_.sensors.hot(item.index).layout, arrival);
}

// ---- Look-ups ----

void LateLane::on_message(GroupId from, const KeyMessage& message) {
  if (from == group_.id) group_.side.on_heard();
  const bool was_answered = lookup_.answered();
  lookup_.on_message(from, message);
  if (!was_answered && lookup_.answered() && lookup_.may_any_differ()) compare_frames();
  confirmer_.on_message(from, message);
}

Uptime LateLane::on_turn() {
  Uptime next = deferred_.empty() || retry_at_ <= context_.now.steady ? never : retry_at_;
  if (lookup_.idle() && !doubtful_.empty()) {
    const bool due = context_.now.steady >= ask_at_ || context_.policy.has_callers ||
                     doubtful_.bytes() >= verdicts_bytes_max;
    if (due) start_lookup();
    if (!due) next = std::min(next, ask_at_);
  }
  return std::min({next, lookup_.on_turn(), confirmer_.on_turn()});
}

void LateLane::start_lookup() {
  const Origin origin = doubtful_.front().arrival.origin;
  std::vector<Parcel> others =
      doubtful_.take_if([&](const Parcel& parcel) { return parcel.arrival.origin != origin; });
  const auto parcels_within = [&](std::size_t bytes_max) {
    std::size_t count = 0;
    for (std::size_t bytes = 0; count < doubtful_.parcels().size() && bytes < bytes_max; ++count) {
      bytes += doubtful_.parcels()[count].records->bytes();
    }
    return count;
  };
  Lookup::Scope scope{.frontier = watch_.frontier(), .paced = true};
  Instant least_base = end_of_time;
  bool any_moved = false;
  asked_ = parcels_within(keys_bytes_max);
  KeyRuns runs = is_own(origin) ? KeyRuns() : runs_in_first(asked_, least_base, any_moved);
  if (origin == Origin::overheard && !runs.empty()) {
    scope.since = std::max(least_base - context_.dataset->max_skew, beginning_of_time);
  }
  // Only the record under a spare key shows whether a content key's frame is there.
  const auto may_be_under_a_spare = [&](const KeyRun& run) {
    return context_.setup.options.session_of && is_content_key(run.first);
  };
  if (!runs.empty() && std::ranges::none_of(runs, may_be_under_a_spare) &&
      group_.stream.writer()->config()->has_side_streams() &&
      (origin == Origin::overheard || !any_moved)) {
    lookup_.ask(std::move(runs), scope);
  } else {
    asked_ = parcels_within(verdicts_bytes_max);
    std::vector<Key> keys;
    for (std::size_t nth = 0; nth < asked_; ++nth) {
      doubtful_.parcels()[nth].records->for_each(
          [&](const Offer& offer, Instant, std::uint32_t) { add_keys_of(offer, keys); });
    }
    lookup_.ask(std::move(keys), scope);
  }
  for (Parcel& parcel : others) doubtful_.push_back(std::move(parcel));
  placed_.clear();
  const Duration rest = is_own(origin) ? small_lookup_every : standby_lookup_every;
  ask_at_ = others.empty() ? context_.now.steady + rest : long_ago;
}

// P11. That a key has a verdict does not show that this frame of it has.
void LateLane::compare_frames() {
  for (std::size_t nth = 0; nth < asked_; ++nth) {
    doubtful_.parcels()[nth].records->for_each(
        [&](const Offer& frame, Instant, std::uint32_t) { lookup_.compare(frame); });
  }
}

KeyRuns LateLane::runs_in_first(std::size_t parcels, Instant& least_base, bool& any_moved) {
  KeyRuns runs;
  KeyRuns of_parcel;
  boost::unordered_flat_map<SensorId, std::size_t> latest;
  latest.reserve(group_.sensors.size());
  for (std::size_t nth = 0; nth < parcels; ++nth) {
    of_parcel.clear();
    least_base = std::min(least_base, doubtful_.parcels()[nth].records->list_keys(of_parcel));
    for (const KeyRun& run : of_parcel) {
      const auto [entry, is_first] = latest.try_emplace(run.first.sensor);
      if (!is_first && runs[entry->second].is_followed_by(run.first)) {
        runs[entry->second].count += run.count;
      } else {
        entry->second = runs.size();
        runs.push_back(run);
      }
    }
  }
  runs = joined(std::move(runs));
  any_moved = std::ranges::any_of(runs, [&](const KeyRun& run) {
    const std::optional<std::uint32_t> index = group_.sensors.find(run.first.sensor);
    return index && !group_.sensors[*index].stays.empty();
  });
  return runs;
}

// ---- Memory ----

void LateLane::spool(Uptime arrived_by) {
  if (context_.spool->closing()) confirmer_.give_back();
  group_.rejections.spool(group_.id, arrived_by);
  doubtful_.spool(arrived_by, false);
  deferred_.spool(arrived_by);
  group_.late.spool(arrived_by);
}

void LateLane::shed(std::size_t bytes) {
  const std::size_t before = group_.late.bytes();
  group_.late.shed(bytes);
  deferred_.shed(bytes - std::min(bytes, before - group_.late.bytes()));
}

Uptime LateLane::oldest() const {
  return std::min(
      {group_.late.oldest(), doubtful_.oldest(), deferred_.oldest(), group_.rejections.oldest()});
}

}  // namespace freezeframe::gateway
