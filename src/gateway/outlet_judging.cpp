// From an offer to a verdict, for every record that the hot path does not take.
#include "base/check.h"
#include "gateway/outlet.h"

namespace freezeframe::gateway {
namespace {

using Claim = SensorAffairs::Claim;
using Presence = SensorAffairs::Presence;
using CauseState = Causes::Outcome::State;

// For this long, more records of a sensor that another writer has are refused without asking.
constexpr Duration denial_lasts = 1s;

// A second of records at 1,000 a second.
constexpr int reorder_steps_max = 1024;

// A few milliseconds of work. A backlog judged in one turn would make the gateway seem silent.
constexpr std::size_t released_per_turn_max = 1 << 14;

bool is_untimed(std::uint32_t flags) { return (flags & flag::untimed) != 0; }

bool is_same(const Offer& offer, const Record& first) {
  const bool timed = !is_untimed(offer.flags) && !is_untimed(first.flags);
  return std::ranges::equal(offer.values, first.values) && (!timed || offer.time == first.time);
}

// A record that was overtaken must not wait behind one of higher number, whose cause it may be.
HeldQueue::iterator place_for(HeldQueue& queue, const Key& key, bool in_front) {
  auto place = in_front ? queue.begin() : queue.end();
  for (int steps = 0; steps < reorder_steps_max; ++steps) {
    if (place == (in_front ? queue.end() : queue.begin())) break;
    const Key& other = (in_front ? place : std::prev(place))->key;
    if (other.session != key.session || !(in_front ? other.seq < key.seq : other.seq > key.seq))
      break;
    place += in_front ? 1 : -1;
  }
  return place;
}

}  // namespace

void Outlet::take_unusual(std::uint32_t index, const Offer& offer) {
  SensorState& sensor = sensors_[index];
  if (offer.values.size() != sensor.values_size) {
    return context_.refuse(offer, Verdict::invalid,
                           fmt::format("it has {} bytes of values, and its channels take {}",
                                       offer.values.size(), sensor.values_size));
  }
  std::uint32_t flags = offer.flags & ~(flag::corrected | flag::lifted);
  Instant base{offer.time.time_since_epoch()};
  if (is_untimed(flags)) {
    base = context_.clock;
  } else if (archive_) {
    // It has no clock to correct by.
  } else if ((flags & flag::leap_second) != 0) {
    // No instant names a leap second, so all of it is stamped at the midnight that ends it.
    base = std::chrono::round<std::chrono::minutes>(base);
  } else {
    base = observe(sensor, offer);
    if (sensor.clock.corrects()) flags |= flag::corrected;
  }
  admit(index, offer, flags, base);
}

void Outlet::admit(std::uint32_t index, Offer offer, std::uint32_t flags, Instant base) {
  SensorState& sensor = sensors_[index];
  offer.flags = flags;
  base = std::clamp(base, beginning_of_time + 1ns, end_of_time - 1ns);
  // A free-running clock knows nothing of a leap second, and counts straight through it.
  if (context_.leap_midnight && (flags & flag::corrected) != 0 && base <= seal_) {
    offer.flags |= flag::leap_second;
    base = *context_.leap_midnight;
  }
  touched_ = true;
  if (sensor.flowing && judge(index, offer, base, nullptr)) return;
  SensorAffairs& affairs = *sensor.affairs;
  if (affairs.claim == Claim::denied) {
    if (stopped_ || context_.now.steady < affairs.denied_at + denial_lasts) {
      return context_.refuse(offer, Verdict::invalid, affairs.denial);
    }
    want(index);
  }
  // Its causes are asked about now, while it waits for other things.
  if (!offer.causes.empty() && !standing_by()) outcome_of(offer.causes);
  enqueue(index, Held(offer, base, context_.now.steady));
}

// ---- Queues ----

void Outlet::enqueue(std::uint32_t index, Held held, bool in_front) {
  SensorState& sensor = sensors_[index];
  SensorAffairs& affairs = *sensor.affairs;
  affairs.hold = std::min(affairs.hold, context_.hold_for(held, seal_));
  context_.held_bytes += held.bytes();
  const auto place = place_for(affairs.queue, held.key, in_front);
  may_release_ = may_release_ || (place == affairs.queue.begin() && !affairs.queue.empty());
  affairs.queue.insert(place, std::move(held));
  sensor.flowing = false;
  if (!std::exchange(affairs.listed, true)) queued_.push_back(index);
}

// They came before whatever is queued.
void Outlet::requeue(std::vector<Held> offers) {
  for (; !offers.empty(); offers.pop_back()) {
    const std::uint32_t index = index_of_.at(offers.back().key.sensor);
    enqueue(index, std::move(offers.back()), true);
    may_release_ = true;
  }
}

void Outlet::update_flow(std::uint32_t index) {
  SensorState& sensor = sensors_[index];
  SensorAffairs& affairs = *sensor.affairs;
  sensor.flowing = holds(index) && affairs.presence == Presence::here && affairs.queue.empty();
  affairs.hold = end_of_time;
  for (const Held& held : affairs.queue) {
    affairs.hold = std::min(affairs.hold, context_.hold_for(held, seal_));
  }
  if (!affairs.queue.empty() && !std::exchange(affairs.listed, true)) queued_.push_back(index);
}

bool Outlet::release_queued() {
  std::size_t released = 0;
  // A record that is let go may be the cause of one that was passed over.
  while (released < released_per_turn_max && std::exchange(may_release_, false)) {
    for (const std::uint32_t index : queued_) {
      if (released < released_per_turn_max) released += release_queue(index);
    }
    std::erase_if(queued_, [&](std::uint32_t index) {
      SensorAffairs& affairs = *sensors_[index].affairs;
      affairs.listed = !affairs.queue.empty();
      return !affairs.listed;
    });
  }
  return may_release_;
}

std::size_t Outlet::release_queue(std::uint32_t index) {
  SensorAffairs& affairs = *sensors_[index].affairs;
  if (!holds(index) || affairs.presence != Presence::here) return 0;
  const std::size_t before = affairs.queue.size();
  while (!affairs.queue.empty()) {
    const Held& held = affairs.queue.front();
    drafts_.open().age_to(held.since);
    if (!judge(index, held.offer(), held.base, &held)) break;
    urgent_ = true;
    context_.held_bytes -= held.bytes();
    affairs.queue.pop_front();
  }
  if (affairs.queue.size() == before) return 0;
  may_release_ = touched_ = true;
  update_flow(index);
  return before - affairs.queue.size();
}

void Outlet::refuse_queue(std::uint32_t index, const std::string& why) {
  for (const Held& held : std::exchange(sensors_[index].affairs->queue, {})) {
    context_.held_bytes -= held.bytes();
    context_.refuse(held.offer(), Verdict::invalid, why);
  }
  may_release_ = true;
  update_flow(index);
}

// ---- Verdicts ----

// False if it has to wait for a cause. `held` is the offer's place in the queue, if it has one.
bool Outlet::judge(std::uint32_t index, const Offer& offer, Instant base, const Held* held) {
  SensorState& sensor = sensors_[index];
  const bool is_new = held != nullptr && (held->cleared || held->suspect)
                          ? held->cleared
                          : sensor.stamper.surely_new(offer.key);
  if (!is_new) repeated_at_ = context_.now.steady;
  if (is_new) {
    const Causes::Outcome causes = outcome_of(offer.causes);
    if (causes.state == CauseState::waiting) return false;
    judge_new(index, offer, base, causes);
  } else if (const std::optional<Judged> first = drafts_.find(sensor.latest, offer.key)) {
    repeat(sensor, offer, *first);
  } else {
    look_up(sensor, held != nullptr ? *held : Held(offer, base, context_.now.steady));
  }
  if (drafts_.open().bytes() >= draft_bytes_max) cut(seal_);
  return true;
}

void Outlet::look_up(SensorState& sensor, Held held) {
  if (held.suspect) sensor.stamper.pass(held.key);
  Instant not_before = held.overheard ? held.base : sensor.stamper.not_before(held.key);
  // The first attempt may have had another base time.
  if (held.overheard || (held.flags & (flag::unlocked | flag::corrected | flag::untimed)) != 0) {
    not_before =
        std::max(std::min(not_before, held.base) - context_.dataset->max_skew, beginning_of_time);
  }
  lookups_.add(std::move(held), not_before, sensor.affairs->arrived_after);
}

// A cause earlier in this stream needs no wait: a stream is delivered in order, or not at all.
Causes::Outcome Outlet::outcome_of(std::span<const Token> causes) {
  Causes::Outcome all{CauseState::delivered};
  bool waiting = false;
  for (const Token& token : causes) {
    const auto neighbour = token.key ? index_of_.find(token.key->sensor) : index_of_.end();
    const std::optional<Judged> near =
        neighbour != index_of_.end() ? drafts_.find(sensors_[neighbour->second].latest, *token.key)
                                     : std::nullopt;
    const bool saved = near && near->verdict == Verdict::saved;
    const Causes::Outcome outcome =
        near ? Causes::Outcome{saved ? CauseState::delivered : CauseState::failed,
                               successor_of(near->record.stamp)}
             : causes_.outcome_of(token);
    if (outcome.state == CauseState::failed) return outcome;
    waiting = waiting || outcome.state == CauseState::waiting;
    all.least = std::max(all.least, outcome.least);
  }
  return waiting ? Causes::Outcome{CauseState::waiting} : all;
}

std::optional<Verdict> Outlet::fault_in_time(const SensorState& sensor, std::uint32_t flags,
                                             Instant base) const {
  if (base <= std::max(seal_, sensor.affairs->arrived_after)) return Verdict::late;
  if (archive_ || is_untimed(flags)) return std::nullopt;
  const Duration leap = (flags & flag::leap_second) != 0 ? 1s : 0s;
  if (base > context_.clock + context_.dataset->max_skew + leap) return Verdict::future;
  return std::nullopt;
}

void Outlet::judge_new(std::uint32_t index, const Offer& offer, Instant base,
                       Causes::Outcome causes) {
  SensorState& sensor = sensors_[index];
  Offer timed = offer;
  if (is_untimed(offer.flags)) {
    base = std::max({context_.clock, seal_ + 1ns, sensor.affairs->arrived_after + 1ns});
    timed.time = SensorTime{context_.clock.time_since_epoch()};
  } else if (base <= reported_[index] && sensor.stamper.is_ahead(offer.key) &&
             std::exchange(sensor.rising, false)) {
    RARE_PATH("gateway: a rising sensor's times fell");
    sensor.affairs->distrusted_at = context_.now.steady;
    reported_[index] = beginning_of_time;
    context_.log({Event::Kind::sensor_not_rising, group_, sensor.id});
  }
  std::optional<Verdict> fault = fault_in_time(sensor, offer.flags, base);
  if (causes.state == CauseState::failed) fault = Verdict::cause_rejected;
  std::optional<Stamp> stamp;
  if (!fault) stamp = std::max(Stamp{base}, causes.least);
  // In an archive the times are the truth, in whatever order the rows come.
  if (stamp && !archive_) {
    stamp = sensor.stamper.place(offer.key, base, *stamp);
  } else {
    sensor.stamper.pass(offer.key);
  }
  Draft& draft = drafts_.open();
  if (stamp) {
    const std::uint32_t lifted = *stamp > Stamp{base} ? flag::lifted : 0;
    draft.save(timed, offer.flags | lifted, *stamp, sensor.layout, sensor.latest);
    update_reported(index, offer.flags);
  } else {
    draft.reject(timed, base, fault.value_or(Verdict::out_of_order), sensor.layout, sensor.latest);
  }
  // The hot path does not know of `arrived_after`.
  if (sensor.affairs->arrived_after > seal_) sensor.stamper.roughen();
  draft.keep_causes(offer.key, offer.causes);
  may_release_ = may_release_ || !queued_.empty();
}

void Outlet::update_reported(std::uint32_t index, std::uint32_t flags) {
  SensorState& sensor = sensors_[index];
  const Instant reported = sensor.stamper.reported(seal_);
  // A clock that is ahead may be set right at any moment, and its next record be earlier.
  if (sensor.rising && sensor.clock.steady() && reported <= context_.clock + ahead_slack &&
      (flags & (flag::untimed | flag::leap_second)) == 0) {
    reported_[index] = std::max(reported_[index], reported);
  }
}

void Outlet::repeat(SensorState& sensor, const Offer& offer, const Judged& first) {
  const bool same = is_same(offer, first.record);
  Offer shown = offer;
  if (same) std::tie(shown.time, shown.flags) = std::tie(first.record.time, first.record.flags);
  drafts_.open().repeat(shown, first.record.stamp, same ? first.verdict : Verdict::conflict,
                        sensor.layout);
  drafts_.open().keep_causes(offer.key, offer.causes);
}

void Outlet::on_found(GroupId from, const FoundVerdicts& found) {
  std::vector<Held> unjudged;
  for (Lookups::Answer& answer : lookups_.on_found(from, found)) {
    SensorState& sensor = sensors_[index_of_.at(answer.offers.front().key.sensor)];
    if (!answer.judged && !answer.expired) answer.offers.front().cleared = true;
    for (Held& held : answer.offers) {
      held.suspect = false;
      if (answer.judged && sensor.affairs->presence == Presence::here) {
        drafts_.open().age_to(held.since);
        repeat(sensor, held.offer(), *answer.judged);
      } else if (answer.expired && !answer.judged && context_.setup.options.standby) {
        ++context_.answered;  // The other of the pair got past it long ago.
      } else if (answer.expired && !answer.judged) {
        context_.refuse(held.offer(), Verdict::invalid,
                        "its key is older than the dataset's retention, so it may be a retry");
      } else {
        unjudged.push_back(std::move(held));
      }
    }
  }
  requeue(std::move(unjudged));
}

}  // namespace freezeframe::gateway
