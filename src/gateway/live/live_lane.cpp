#include "gateway/live/live_lane.h"

#include "base/check.h"
#include "gateway/live/slack.h"

namespace freezeframe::gateway {
namespace {

using CauseState = Causes::Outcome::State;
using Search = Held::Search;

// For fewer records, it does not pay to open their sensor's window.
constexpr std::size_t plain_line_min = 3;

// An automatic key may be this far ahead of the clock that it was made by.
constexpr Duration key_lead_max = 2ms;

}  // namespace

// ---- Ways in ----

bool LiveLane::save_if_plain_untimed(std::uint32_t index, Offer& offer, Instant base) {
  if ((offer.flags & not_plain) != flag::untimed || !offer.causes.empty()) return false;
  Hot& hot = group_.sensors.hot(index);
  const Instant time = context_.dates_untimed() ? base : context_.clock;
  const std::optional<Stamp> stamp =
      hot.window.save_untimed(offer.key, std::max(time, group_.drafts.seal() + 1ns));
  if (!stamp) return false;
  offer.time = SensorTime{time.time_since_epoch()};
  const Stamp own{context_.dates_untimed() ? time : stamp->instant};
  const std::uint32_t lifted = *stamp > own ? flag::lifted : 0;
  group_.drafts.open().save(offer, offer.flags | lifted, *stamp, hot.layout, hot.latest, hot.run);
  return true;
}

std::vector<std::uint32_t> LiveLane::save_plain_runs(const RunTable& records,
                                                     const Arrival& arrival) {
  std::vector<bool> has_left_some(group_.sensors.size());
  const auto takes = [&](const RunTable::Stretch& stretch) -> Link* {
    const std::optional<std::uint32_t> index = group_.sensors.find(stretch.first.key.sensor);
    if (!index || has_left_some[*index]) return nullptr;
    ++context_.replayed.steps;
    const bool is_saved = save_if_plain(*index, stretch);
    has_left_some[*index] = !is_saved || !stretch.is_whole;
    return is_saved ? &group_.sensors.hot(*index).latest : nullptr;
  };
  std::vector<std::uint32_t> left = group_.drafts.open().save(records, takes);
  if (left.size() < records.size()) group_.drafts.open().include(arrival);
  return left;
}

// This only moves the sensor's count on.
bool LiveLane::save_if_plain(std::uint32_t index, const RunTable::Stretch& stretch) {
  Sensors& sensors = group_.sensors;
  Hot& hot = sensors.hot(index);
  Offer first = stretch.first;
  if (stretch.count == 0 || (first.flags & not_plain) != 0 || stretch.layout != hot.layout ||
      !hot.window.is_saving() || stretch.first_stamp <= group_.drafts.seal() ||
      stretch.last_stamp > context_.clock + ahead_slack ||
      sensors.base_again(index, first, stretch.first_stamp) != stretch.first_stamp ||
      first.flags != stretch.first.flags ||
      !hot.window.save(first.key, stretch.first_stamp, stretch.count, stretch.last_stamp)) {
    return false;
  }
  if (hot.reports) sensors.set_reported(index, sensors.reported_by(stretch.last_stamp));
  hot.run.count = RunEnd::count_max;  // Its next record must not join a run from before these.
  return true;
}

bool LiveLane::reorder(std::uint32_t index, const Offer& offer, std::uint32_t flags, Instant base,
                       const Arrival& arrival) {
  Window& window = group_.sensors.hot(index).window;
  if (!window.is_before(offer.key) || !offer.causes.empty() || base <= group_.drafts.seal() ||
      (flags & (flag::untimed | flag::leap_second)) != 0 || is_future(flags, base)) {
    return false;
  }
  ++context_.fetches;
  Waiting::Line* line = group_.waiting.line_of(index);
  if (window.is_next(offer.key)) {
    if (const Ring* ring = line != nullptr ? line->leading_ring() : nullptr) {
      for (const std::uint64_t nth : {0, 1, 2}) ring->prefetch(ring->first_key().seq + nth);
    }
    window.set_paused(false);
    if (line == nullptr || !save_if_plain(group_, index, offer, flags, base)) {
      window.set_paused(line != nullptr);
      return false;
    }
    group_.drafts.open().include(arrival);
    line->wait = Wait::nothing;
    save_plain_front(*line);
  } else if (line == nullptr && group_.sensors.are_gaps_final(index)) {
    return false;
  } else {
    line = &group_.waiting.insert(index, offer, flags, base, arrival);
  }
  window.set_paused(!line->empty());
  if (line->wait == Wait::nothing && !line->empty() && !awaits_next(*line)) release(*line);
  if (line->empty()) group_.waiting.vacate(*line);
  return true;
}

void LiveLane::admit(std::uint32_t index, const Offer& offer, Instant base,
                     const Arrival& arrival) {
  Waiting::Line* line = group_.waiting.line_of(index);
  const bool first = line == nullptr || (line->first_key().session == offer.key.session &&
                                         line->first_key().seq > offer.key.seq);
  Wait wait = Wait::sensor;
  if (first && group_.sensors.is_ready(index)) {
    wait = judge(index, offer, base, arrival, Search::none);
  } else if (!offer.causes.empty()) {
    outcome_of(offer, arrival, false);  // Causes that never come must run out together.
  }
  if (wait != Wait::nothing) {
    line = &group_.waiting.insert(index, offer, offer.flags, base, arrival);
    if (first && line->first_key() == offer.key) set_wait(*line, wait);
    if (line->wait == Wait::gap) set_wait(*line, Wait::gap);
    fit_window(*line);
  } else if (line != nullptr) {
    release(*line);
  } else {
    open_window(index);
  }
}

bool LiveLane::release(bool cause_news) {
  const Instant drained = group_.backlog.drained();
  const bool for_causes = std::exchange(effect_judged_, false) || cause_news;
  for (Waiting::Line& line : group_.waiting.lines()) {
    if (line.wait == Wait::nothing || (line.wait == Wait::gap && line.gap_until <= drained) ||
        (line.wait == Wait::cause && for_causes)) {
      release(line);
    }
  }
  group_.waiting.tidy();
  return effect_judged_ || group_.drafts.open().full();
}

void LiveLane::release(Waiting::Line& line) {
  const std::uint32_t index = line.index;
  line.wait = Wait::nothing;
  for (save_plain_front(line); !line.empty() && !group_.drafts.open().full();
       save_plain_front(line)) {
    if (!group_.sensors.are_gaps_final(index) && awaits_next(line)) break;
    Held& held = line.front();
    Offer offer = held.offer();
    held.base = group_.sensors.base_again(index, offer, held.base);
    held.flags = offer.flags;
    if (offer.key != held.key) [[unlikely]] {
      Held rekeyed(offer, held.base, held.arrival);
      group_.waiting.pop_front(line);
      group_.waiting.push(index, std::move(rekeyed));
      continue;
    }
    const bool ready = group_.sensors.is_ready(index);
    const bool gone = (held.search == Search::none || !ready) &&
                      door_.turn_away(index, offer, held.base, held.arrival);
    if (!gone) {
      const Wait wait =
          ready ? judge(index, offer, held.base, held.arrival, held.search) : Wait::sensor;
      set_wait(line, wait);
      if (wait != Wait::nothing) break;
    }
    group_.waiting.pop_front(line);
    if (line.leading_ring() != nullptr ||
        (line.size() >= plain_line_min && line.front().is_plain()))
      open_window(index);
  }
  fit_window(line);
}

// Most of a line has waited only for the record before it. This leaves the window unpaused.
void LiveLane::save_plain_front(Waiting::Line& line) {
  Sensors& sensors = group_.sensors;
  Window& window = sensors.hot(line.index).window;
  if (!window.is_saving()) return;
  window.set_paused(false);
  Draft& draft = group_.drafts.open();
  const auto save = [&](Offer offer, Instant stamp, const Arrival& arrival) {
    const Instant base = sensors.base_again(line.index, offer, stamp);
    if (!save_if_plain(group_, line.index, offer, offer.flags, base)) return false;
    draft.include(arrival);
    return true;
  };
  for (; !line.empty() && window.is_next(line.first_key()) && !draft.full();
       group_.waiting.pop_front(line)) {
    if (const Ring* ring = line.leading_ring()) {
      ring->prefetch(ring->first_key().seq + 3);
      if (!save(ring->first_offer(), ring->first_base(), ring->front().arrival)) break;
    } else if (const Held& held = line.front();
               !held.is_plain() || !save(held.offer(), held.base, held.arrival)) {
      break;
    }
  }
}

// Whether the first is a plain record that has to wait for the window's next. The line then does.
bool LiveLane::awaits_next(Waiting::Line& line) const {
  const Ring* ring = line.leading_ring();
  if (ring == nullptr || !group_.sensors.hot(line.index).window.skips_to(ring->first_key()) ||
      context_.input_ended) {
    return false;
  }
  line.gap_until = gap_end(line.index, end_of_time, ring->front().arrival.latest);
  if (line.gap_until > group_.backlog.drained()) line.wait = Wait::gap;
  return line.wait == Wait::gap;
}

// A gap that has been waited out no longer keeps a sensor from reporting.
void LiveLane::open_window(std::uint32_t index) {
  if (group_.sensors.hot(index).window.is_saving()) return;
  group_.sensors.open_window(index, group_.drafts.seal(),
                             group_.backlog.drained() - group_.stream.lateness());
}

// Beside a line the window stays open, and paused, only while that waits for the very next key. On
// a path that reorders deeply the line is never empty.
void LiveLane::fit_window(const Waiting::Line& line) {
  if (line.empty() || line.wait == Wait::gap) open_window(line.index);
  Window& window = group_.sensors.hot(line.index).window;
  if (!line.empty() && !(line.wait == Wait::gap && window.skips_to(line.first_key()))) {
    group_.sensors.close_window(line.index);
  } else if (window.is_saving()) {
    window.set_paused(!line.empty());
  }
}

void LiveLane::set_wait(Waiting::Line& line, Wait wait) const {
  line.wait = wait;
  if (wait == Wait::look_up) group_.waiting.list_all(line);
  if (wait == Wait::gap)
    line.gap_until = gap_end(line.index, line.front().base, line.front().arrival.latest);
}

// ---- Verdicts ----

Wait LiveLane::judge(std::uint32_t index, const Offer& offer, Instant base, const Arrival& arrival,
                     Search search) {
  if (search != Search::found_nothing && !group_.sensors.is_new(index, offer.key)) {
    return Wait::look_up;
  }
  const bool overtaken = is_overtaken(index, offer, base, arrival);
  if (group_.is_late(index, overtaken ? 0 : offer.flags, base)) {
    reject(index, offer, base, verdict_when_late(offer.flags));
  } else if (!is_untimed(offer.flags) && is_future(offer.flags, base)) {
    reject(index, offer, base, Verdict::future);
  } else if ((offer.flags & repeats_an_instant) != 0) {
    reject(index, offer, base, Verdict::conflict);
  } else {
    const Causes::Outcome causes = outcome_of(offer, arrival, true);
    if (follows_gap(index, offer.key) &&
        gap_end(index, base, arrival.latest) > group_.backlog.drained()) {
      return Wait::gap;
    }
    if (causes.state == CauseState::waiting) return Wait::cause;
    if (causes.state == CauseState::failed) {
      reject(index, offer, base, Verdict::cause_rejected);
    } else {
      if (is_untimed(offer.flags) && !context_.dates_untimed()) {
        // It may have waited. It must not pass for newer than a timed record that came after it.
        const Instant behind = Waiting::hold_of(group_.waiting.line_of(index));
        base = std::min(context_.clock, std::max(context_.clock_at(arrival.latest), behind - 1ns));
      }
      stamp(index, offer, base, causes.least, overtaken || !is_untimed(offer.flags));
    }
    effect_judged_ = effect_judged_ || !offer.causes.empty();
  }
  group_.drafts.open().include(arrival);
  if (search == Search::found_nothing) group_.sensors[index].unsure_until = context_.now.steady;
  return Wait::nothing;
}

// An untimed record is stamped after all of its sensor's. But one that another run has left may
// turn up after newer ones are saved, and every later picture would then show the older value. So
// such a record goes by its time. An automatic key says when it was made, though its stamp may be
// lifted.
bool LiveLane::is_overtaken(std::uint32_t index, const Offer& offer, Instant base,
                            const Arrival& arrival) {
  // A caller's own records may be overtaken too, by another writer's between two of its streams.
  const bool is_callers = context_.dates_untimed() && context_.setup.options.adopts_on_arrival;
  const bool is_old =
      context_.is_left(arrival) || (is_callers && arrival.earliest < group_.stream.asked_at());
  if (!is_untimed(offer.flags) || !is_old) return false;
  const auto latest = group_.sensors.stamper(index).tail(offer.key.sensor).latest;
  if (!latest || latest->stamp.instant <= base) return false;
  if (!is_automatic(latest->key)) {
    return is_callers && !is_of_one_count(latest->key, offer.key) &&
           latest->stamp.instant <= group_.drafts.seal();
  }
  const Instant made{Duration{std::min<std::uint64_t>(latest->key.seq, INT64_MAX)}};
  return (is_automatic(offer.key) ? latest->key.seq > offer.key.seq : is_callers) &&
         made > base + key_lead_max;
}

// The missing record may have a cause that is stamped later than this one would be. Then it could
// not be put before this one, so this one is not stamped until it has come or is late.
bool LiveLane::follows_gap(std::uint32_t index, const Key& key) const {
  return !context_.input_ended && !group_.sensors.are_gaps_final(index) &&
         group_.sensors.follows_gap(index, key, group_.drafts.seal());
}

// A script may set a long `lateness` and wait for each answer, so its gaps get only its grace.
// If its time is wild, those behind it show how old the gap is, unless they may be of another
// count.
Instant LiveLane::gap_end(std::uint32_t index, Instant base, Uptime came) const {
  const Waiting::Line* line = group_.waiting.line_of(index);
  if (line != nullptr && line->has_one_count()) base = std::min(base, Waiting::hold_of(line));
  const Instant arrived = context_.clock_at(came);
  const Duration own = group_.sensors.lateness(index, arrived);
  const Instant late_at = std::min(base, arrived) + std::min(own, group_.stream.lateness());
  return context_.policy.has_callers ? std::min(late_at, arrived + context_.grace()) : late_at;
}

Causes::Outcome LiveLane::outcome_of(const Offer& offer, const Arrival& arrival,
                                     bool first_in_line) {
  const bool holds_seal = !is_untimed(offer.flags) || context_.policy.untimed_holds_seal;
  return causes_.outcome_of(offer.causes, group_,
                            {offer.key, arrival.came_by(), holds_seal, first_in_line});
}

void LiveLane::stamp(std::uint32_t index, Offer offer, Instant base, Stamp least, bool by_time) {
  CHECK((offer.flags & own_flags & ~came_before_due) == 0,
        "only a record that is known to have come in time is saved");
  Sensors& sensors = group_.sensors;
  const Instant seal = group_.drafts.seal();
  Instant own = base;
  if (is_untimed(offer.flags)) {
    offer.time = SensorTime{base.time_since_epoch()};
    base = std::max({base, seal + 1ns, sensors[index].arrived_after + 1ns});
    if (!context_.dates_untimed()) own = base;
  } else {
    sensors.check_rising(index, offer.key, base);
  }
  Stamper& stamper = sensors.stamper(index);
  const std::optional<Stamp> stamp =
      stamper.place(offer.key, base, by_time, std::max(Stamp{base}, least));
  if (!stamp) return reject(index, offer, base, Verdict::out_of_order);
  Hot& hot = sensors.hot(index);
  const std::uint32_t lifted = *stamp > Stamp{own} ? flag::lifted : 0;
  group_.drafts.open().save(offer, offer.flags | lifted, *stamp, hot.layout, hot.latest, hot.run);
  stamper.forget_through(seal);
  // A device's frame that is numbered by its time is not evenly spaced.
  const bool uneven = context_.setup.options.session_of && is_automatic(offer.key);
  const Instant through = sensors.are_gaps_final(index) ? base : stamper.reported();
  if (sensors[index].rising && sensors.clock(index).steady() && !uneven &&
      through <= context_.clock + ahead_slack &&
      (offer.flags & (flag::untimed | flag::leap_second)) == 0) {
    sensors.set_reported(index, std::max(sensors.reported(index), sensors.reported_by(through)));
  }
}

void LiveLane::reject(std::uint32_t index, const Offer& offer, Instant base, Verdict verdict) {
  if (is_untimed(offer.flags) && !context_.dates_untimed())
    base = context_.clock;  // It may have come before that was confirmed.
  group_.sensors.pass(index, offer.key);
  Hot& hot = group_.sensors.hot(index);
  group_.drafts.open().reject(offer, base, verdict, hot.layout, hot.latest);
}

// ---- What they wait for ----

Uptime LiveLane::on_turn() {
  const Uptime now = context_.now.steady;
  Uptime next = never;
  Instant gap_ends = end_of_time;
  bool in_doubt = false;
  bytes_behind_gaps_ = bytes_blocked_ = 0;
  for (const Waiting::Line& line : group_.waiting.lines()) {
    if (line.empty()) continue;
    if (line.wait == Wait::gap) {
      bytes_behind_gaps_ += line.bytes();
      if (line.gap_until > context_.clock) gap_ends = std::min(gap_ends, line.gap_until);
    } else if (line.wait == Wait::look_up) {
      bytes_blocked_ += line.bytes();
      in_doubt = true;
    } else if (line.wait == Wait::cause) {
      bytes_blocked_ += line.bytes();
      if (context_.policy.has_callers && Waiting::hold_of(&line) != end_of_time)
        causes_.on_seal_held(line.front().causes);
    } else if (line.wait != Wait::sensor) {
      next = now + 1ns;
    }
  }
  // A turn for each lost record would be a quarter of all. The next batch's turn is soon enough,
  // unless a caller waits, or the gap may be keeping the seal from an awaited instant.
  const bool can_wait = !context_.policy.has_callers && group_.stream.is_open() &&
                        bytes_blocked_ == 0 &&
                        group_.stream.writer()->awaited() > gap_ends - group_.stream.lateness();
  const Duration lateness = group_.stream.lateness();
  const bool is_pressed = context_.policy.has_callers || !group_.stream.is_open() ||
                          group_.stream.writer()->awaited() <= context_.clock - lateness;
  const Duration slack =
      is_pressed ? 0ns : slack_behind(context_.clock, group_.drafts.seal(), lateness);
  if (gap_ends != end_of_time && !can_wait)
    next = std::min(next, now + std::max(gap_ends - context_.clock, slack));
  return std::min(next, key_lookup_.on_turn(in_doubt));
}

}  // namespace freezeframe::gateway
