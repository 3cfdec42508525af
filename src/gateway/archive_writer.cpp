#include "gateway/archive_writer.h"

namespace freezeframe::gateway {

using CauseState = Causes::Outcome::State;

void ArchiveWriter::take(std::uint32_t index, Offer offer) {
  touched_ = true;
  if (!group_.sensors.check_size(index, offer)) return;
  offer.flags &= ~own_flags;
  if (is_untimed(offer.flags) && offer.time == SensorTime()) {
    offer.flags &= ~(flag::corrected | flag::lifted);
    offer.time = SensorTime{context_.clock.time_since_epoch()};
    offer.stamp_offset = {};
  }
  const Instant base = nearest_stampable(instant_of(offer.time) + offer.stamp_offset);
  if (flowing_) return let_in(index, offer, base, context_.arrival());
  group_.backlog.add(offer, base, group_.sensors.hot(index).layout, context_.arrival());
}

void ArchiveWriter::let_in(std::uint32_t index, const Offer& offer, Instant base,
                           const Arrival& arrival) {
  if (group_.waiting.line_of(index) == nullptr &&
      judge(index, offer, base, arrival, Held::Search::none) == Wait::nothing) {
    return;
  }
  // Causes that never come must run out together.
  causes_.outcome_of(offer.causes, group_, {offer.key, arrival.latest});
  group_.waiting.push(index, Held(offer, base, arrival));
}

void ArchiveWriter::release(Waiting::Line& line) {
  for (line.wait = Wait::nothing; !line.empty(); group_.waiting.pop_front(line)) {
    const Held& held = line.front();
    line.wait = judge(line.index, held.offer(), held.base, held.arrival, held.search);
    if (line.wait != Wait::nothing) return;
  }
}

Wait ArchiveWriter::judge(std::uint32_t index, const Offer& offer, Instant base,
                          const Arrival& arrival, Held::Search search) {
  Sensors& sensors = group_.sensors;
  if (group_.claims.is_denied(index)) {
    sensors.refuse(index, offer);
    return Wait::nothing;
  }
  if (!sensors.is_ready(index)) return Wait::sensor;
  Hot& hot = sensors.hot(index);
  Draft& draft = group_.drafts.open();
  if (search != Held::Search::found_nothing && !sensors.is_new(index, offer.key)) {
    const std::optional<Judged> first = group_.drafts.find(hot.latest, offer.key);
    if (!first) return Wait::look_up;
    draft.repeat(offer, *first, hot.layout);
  } else {
    const Causes::Outcome causes = causes_.outcome_of(
        offer.causes, group_, {.key = offer.key, .arrived = arrival.latest, .first_in_line = true});
    if (causes.state == CauseState::waiting) return Wait::cause;
    sensors.pass(index, offer.key);
    const Stamp stamp = std::max(Stamp{base}, causes.least);
    if (causes.state == CauseState::failed) {
      draft.reject(offer, base, Verdict::cause_rejected, hot.layout, hot.latest);
    } else {
      const std::uint32_t lifted = stamp > Stamp{base} ? flag::lifted : 0;
      draft.save(offer, offer.flags | lifted, stamp, hot.layout, hot.latest, hot.run);
    }
    effect_judged_ = effect_judged_ || !offer.causes.empty();
  }
  draft.include(arrival);
  if (draft.full()) cut();
  return Wait::nothing;
}

Uptime ArchiveWriter::judge(bool cause_news) {
  const bool stopped = group_.claims.stopped();
  if (!stream().is_open() && !stopped) return never;
  loaded_ = loaded_ || group_.claims.has_loaded();
  while ((stopped || may_judge(group_.waiting.bytes())) && !group_.backlog.empty()) {
    Parcel parcel = group_.backlog.pop_front();
    parcel.records->for_each([&](const Offer& offer, Instant base, std::uint32_t /*layout*/) {
      let_in(group_.sensors.find(offer.key.sensor).value(), offer, base, parcel.arrival);
    });
    context_.give_back(std::move(parcel.records));
  }
  const bool for_causes = std::exchange(effect_judged_, false) || cause_news;
  for (Waiting::Line& line : group_.waiting.lines()) {
    if (line.wait == Wait::nothing || (line.wait == Wait::cause && for_causes)) release(line);
  }
  group_.waiting.tidy();
  const bool has_room = may_judge(group_.waiting.bytes());
  flowing_ = has_room && group_.backlog.empty();
  const Uptime due = ask_for_waiting();
  return effect_judged_ || (has_room && !flowing_) ? context_.now.steady : due;
}

Uptime ArchiveWriter::ask_for_waiting() {
  return key_lookup_.on_turn(group_.waiting.any_waits_for(Wait::look_up));
}

void ArchiveWriter::cut() {
  group_.drafts.cut(*group_.stream.writer(), group_.drafts.seal());
  cut_at_ = context_.now.steady;
  ++context_.counts.batches;
  flowing_ = flowing_ && !group_.is_saturated();
}

Uptime ArchiveWriter::on_turn(bool /*any_guarded*/) {
  Uptime next = questions_.review();
  if (questions_.want_input() && may_judge(0) && !group_.backlog.empty())
    next = context_.now.steady;
  note_activity();
  const bool able = !group_.claims.stopped() && !stream().fatal();
  start_or_end_stream(able && (!is_quiet() || (!finishing_ && !is_idle())));
  if (stream().writer() == nullptr) return std::min(next, next_start());
  group_.stream.pass_on_hearing();
  if (!stream().closing()) next = std::min(next, tend_claims());
  if (stream().is_open() && !group_.drafts.open().empty()) {
    const bool awaited = questions_.want_a_batch() || !key_lookup_.idle();
    const Uptime due = cut_at_ + (awaited ? 0 : 2) * context_.setup.options.batch_period;
    if (context_.now.steady >= due) cut();
    if (context_.now.steady < due) next = std::min(next, due);
  }
  return std::min({next, idle_at(), group_.stream.writer()->on_turn(context_.now)});
}

}  // namespace freezeframe::gateway
