#include "gateway/judge.h"

#include "base/check.h"

namespace freezeframe::gateway {
namespace {

using CauseState = Causes::Outcome::State;

// A few milliseconds of work. A backlog judged in one turn would make the gateway seem silent.
constexpr std::size_t released_per_turn_max = 1 << 14;

bool is_same(const Offer& offer, const Record& first) {
  const bool timed = !is_untimed(offer.flags) && !is_untimed(first.flags);
  return std::ranges::equal(offer.values, first.values) && (!timed || offer.time == first.time);
}

}  // namespace

Judge::Judge(Context& context, GroupId group, Causes& causes, Parts parts,
             std::function<void()> cut)
    : context_(context),
      group_(group),
      causes_(causes),
      sensors_(parts.sensors),
      queues_(parts.queues),
      claims_(parts.claims),
      lookups_(parts.lookups),
      drafts_(parts.drafts),
      cut_(std::move(cut)) {}

// ---- Ways in ----

std::size_t Judge::save_plain(std::uint32_t index, Frame frame) {
  if (!is_on_time(Instant{frame.front().time.time_since_epoch()})) return 0;
  frame = frame.first(sensors_.save(index, frame, drafts_.seal()));
  if (frame.empty()) return 0;
  Lane* lanes = &sensors_.lane(index);
  drafts_.open().save(frame, lanes->layout,
                      [lanes](std::size_t nth) -> Link& { return lanes[nth].latest; });
  if (drafts_.open().full()) cut_();
  return frame.size();
}

void Judge::admit(std::uint32_t index, const Offer& offer, Instant base) {
  if (reject_if_late_again(index, offer, base)) return;
  if (sensors_.is_flowing(index) && judge(index, offer, base, nullptr)) return;
  if (refuse_if_denied(index, offer)) return;
  // Its causes are asked about now, while it waits for other things.
  outcome_of(offer.causes);
  queues_.push(index, Held(offer, base, context_.now.steady));
}

void Judge::admit(std::uint32_t index, Held held) {
  if (sensors_.is_flowing(index) && judge(index, held.offer(), held.base, &held)) return;
  if (refuse_if_denied(index, held.offer())) return;
  if (sensors_.holds(index)) outcome_of(held.causes);
  queues_.push(index, std::move(held));
}

// A sensor whose clock or path is slow is late every time, so that has to be cheap as well.
bool Judge::reject_if_late_again(std::uint32_t index, const Offer& offer, Instant base) {
  Lane& lane = sensors_.lane(index);
  if (base > drafts_.seal() || base <= sensors_.reported(index) || is_untimed(offer.flags) ||
      !offer.causes.empty() || !lane.window.reject(offer.key)) {
    return false;
  }
  drafts_.open().reject(offer, base, Verdict::late, lane.layout, lane.latest);
  if (drafts_.open().full()) cut_();
  return true;
}

bool Judge::refuse_if_denied(std::uint32_t index, const Offer& offer) {
  if (!claims_.is_denied(index)) return false;
  context_.refuse(offer, sensors_.refusal_of(index, offer.key), sensors_[index].denial);
  return true;
}

bool Judge::release_queued() {
  std::size_t released = 0;
  // A record that is let go may be the cause of one that was passed over.
  while (released < released_per_turn_max && queues_.take_stir()) {
    for (const std::uint32_t index : queues_.listed()) {
      if (released >= released_per_turn_max || !sensors_.is_ready(index)) continue;
      // Effects are too many to get a batch each. Whoever waits for one will ask for it.
      const HeldQueue& queue = sensors_[index].queue;
      const bool after_effect = !queue.empty() && !queue.front().causes.empty();
      released += queues_.pop_while(index, [&](const Held& held) {
        if (!judge(index, held.offer(), held.base, &held)) return false;
        if (!after_effect) drafts_.open().hurry();
        queues_.stir();
        return true;
      });
    }
    queues_.tidy();
  }
  return queues_.stirred();
}

void Judge::ask_about_causes(std::uint32_t index) {
  for (const Held& held : sensors_[index].queue) outcome_of(held.causes);
}

void Judge::on_found(GroupId from, const FoundVerdicts& found) {
  std::vector<Held> unjudged;
  for (Lookups::Answer& answer : lookups_.on_found(from, found)) {
    const std::uint32_t index = sensors_.index_of(answer.offers.front().key.sensor);
    if (!answer.judged && !answer.expired) answer.offers.front().cleared = true;
    for (Held& held : answer.offers) {
      held.suspect = false;
      if (answer.judged && sensors_.is_ready(index)) {
        drafts_.open().age_to(held.since);
        repeat(index, held.offer(), *answer.judged);
      } else if (answer.expired && !answer.judged && context_.setup.options.standby) {
        ++context_.answered;  // The other of the pair got past it long ago.
      } else if (answer.expired && !answer.judged) {
        context_.refuse(held.offer(), Verdict::unknown,
                        "its key is older than the dataset's retention");
      } else {
        unjudged.push_back(std::move(held));
      }
    }
  }
  queues_.put_back(std::move(unjudged));
}

// ---- Verdicts ----

// False if it has to wait for a cause. `held` is the offer itself, if it has waited already.
bool Judge::judge(std::uint32_t index, const Offer& offer, Instant base, const Held* held) {
  if (held != nullptr) drafts_.open().age_to(held->since);
  const bool is_new = held != nullptr && (held->cleared || held->suspect)
                          ? held->cleared
                          : sensors_.stamper(index).surely_new(offer.key);
  if (!is_new) repeated_at_ = context_.now.steady;
  if (is_new) {
    const Causes::Outcome causes = outcome_of(offer.causes);
    if (causes.state == CauseState::waiting) return false;
    judge_new(index, offer, base, causes);
  } else if (const auto first = drafts_.find(sensors_.lane(index).latest, offer.key)) {
    repeat(index, offer, *first);
  } else {
    look_up(index, held != nullptr ? *held : Held(offer, base, context_.now.steady));
  }
  sensors_.open_window(index, drafts_.seal());
  if (drafts_.open().full()) cut_();
  return true;
}

void Judge::look_up(std::uint32_t index, Held held) {
  Stamper& stamper = sensors_.stamper(index);
  if (held.suspect) stamper.pass(held.key);
  Instant not_before = held.overheard ? held.base : stamper.not_before(held.key);
  // The first attempt may have had another base time.
  if (held.overheard || (held.flags & (flag::unlocked | flag::corrected | flag::untimed)) != 0) {
    not_before =
        std::max(std::min(not_before, held.base) - context_.dataset->max_skew, beginning_of_time);
  }
  lookups_.add(std::move(held), not_before, sensors_[index]);
}

// A cause earlier in this stream needs no wait: a stream is delivered in order, or not at all.
Causes::Outcome Judge::outcome_of(std::span<const Token> causes) {
  Causes::Outcome all{CauseState::delivered};
  bool waiting = false;
  for (const Token& token : causes) {
    const auto neighbour = token.key ? sensors_.find(token.key->sensor) : std::nullopt;
    const std::optional<Judged> near =
        neighbour ? drafts_.find(sensors_.lane(*neighbour).latest, *token.key) : std::nullopt;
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

std::optional<Verdict> Judge::fault_in_time(std::uint32_t index, std::uint32_t flags,
                                            Instant base) const {
  if (base <= std::max(drafts_.seal(), sensors_[index].arrived_after)) return Verdict::late;
  if (context_.dataset->archive || is_untimed(flags)) return std::nullopt;
  const Duration leap = (flags & flag::leap_second) != 0 ? 1s : 0s;
  if (base > context_.clock + context_.dataset->max_skew + leap) return Verdict::future;
  return std::nullopt;
}

void Judge::judge_new(std::uint32_t index, Offer offer, Instant base, Causes::Outcome causes) {
  if (is_untimed(offer.flags)) {
    base = std::max({context_.clock, drafts_.seal() + 1ns, sensors_[index].arrived_after + 1ns});
    offer.time = SensorTime{context_.clock.time_since_epoch()};
  } else {
    distrust_if_fallen(index, offer.key, base);
  }
  std::optional<Verdict> fault = fault_in_time(index, offer.flags, base);
  if (causes.state == CauseState::failed) fault = Verdict::cause_rejected;
  std::optional<Stamp> stamp;
  if (!fault) stamp = std::max(Stamp{base}, causes.least);
  // In an archive the times are the truth, in whatever order the rows come.
  if (stamp && !context_.dataset->archive) {
    stamp = sensors_.stamper(index).place(offer.key, base, *stamp);
  } else {
    sensors_.stamper(index).pass(offer.key);
  }
  Lane& lane = sensors_.lane(index);
  if (stamp) {
    const std::uint32_t lifted = *stamp > Stamp{base} ? flag::lifted : 0;
    drafts_.open().save(offer, offer.flags | lifted, *stamp, lane.layout, lane.latest);
    update_reported(index, offer.flags);
  } else {
    drafts_.open().reject(offer, base, fault.value_or(Verdict::out_of_order), lane.layout,
                          lane.latest);
  }
  if (!queues_.empty()) queues_.stir();
}

void Judge::distrust_if_fallen(std::uint32_t index, const Key& key, Instant base) {
  SensorState& sensor = sensors_[index];
  if (!sensor.rising || base > sensors_.reported(index) || !sensors_.stamper(index).is_ahead(key)) {
    return;
  }
  RARE_PATH("gateway: a rising sensor's times fell");
  sensor.distrusted_at = context_.now.steady;
  sensors_.set_rising(index, false);
  sensors_.set_reported(index, beginning_of_time);
  context_.log({Event::Kind::sensor_not_rising, group_, sensor.id});
}

void Judge::update_reported(std::uint32_t index, std::uint32_t flags) {
  Stamper& stamper = sensors_.stamper(index);
  stamper.forget_gaps(drafts_.seal());
  // A clock that is ahead may be set right at any moment, and its next record be earlier.
  if (sensors_[index].rising && sensors_.clock(index).steady() &&
      stamper.reported() <= context_.clock + ahead_slack &&
      (flags & (flag::untimed | flag::leap_second)) == 0) {
    sensors_.set_reported(index, std::max(sensors_.reported(index), stamper.reported()));
  }
}

void Judge::repeat(std::uint32_t index, const Offer& offer, const Judged& first) {
  const bool same = is_same(offer, first.record);
  Offer shown = offer;
  if (same) std::tie(shown.time, shown.flags) = std::tie(first.record.time, first.record.flags);
  drafts_.open().repeat(shown, first.record.stamp, same ? first.verdict : Verdict::conflict,
                        sensors_.lane(index).layout);
}

}  // namespace freezeframe::gateway
