#include "gateway/live/questions.h"

#include "base/check.h"
#include "gateway/spool/spool.h"
#include "wire/content_mark.h"
#include "wire/counts.h"

namespace freezeframe::gateway {
namespace {

// The askers of any more repeat them. As many again may be urgent, since all the others could be
// waiting for those.
constexpr std::size_t questions_max = 1 << 14;

// A stall leaves thousands, and each turn lets only a few links of their chains go. So a turn
// passes over those whose records have yet to be judged, and all are reviewed only this often.
constexpr std::size_t questions_few = 32;
constexpr Duration rest_per_question = 10us;

// While look-ups are awaited, it reads on to this much, and this much more as time passes.
constexpr std::size_t look_up_bytes = 8 << 20;
constexpr std::size_t look_up_bytes_per_ms = 8 << 10;

// A record with no time may have reached only the standby, which hands it over in this long once
// the frontier is `max_skew` past it.
constexpr Duration handed_within = 200ms;

// Verdicts are kept for this long after a question, which is worth it only where there are chains.
constexpr Duration chains_last = 60s;

// A question takes about as long as an ack. With this many in the span, and acks in this range,
// a batch that has a likely cause is cut unasked. Slower acks may be a sign of overload, which more
// batches would worsen. See journal/quick-causes.md.
constexpr Duration tally_span = 500ms;
constexpr std::size_t questions_many = 8;
constexpr Duration far_ack_min = 1ms;
constexpr Duration far_ack_max = 4ms;

// In a large fleet each group is seldom asked, yet some chain holds up every picture. So for this
// long after any question, a few batches in each span go unasked, which slower acks can afford too.
constexpr Duration rare_questions_last = 10s;
constexpr std::size_t unasked_few = 16;
constexpr Duration far_ack_max_for_few = 2 * far_ack_max;

// Among more, nearly every draft has a record of one, and it does not pay to look.
constexpr std::size_t likely_causes_max = 2048;

// A spool, a look-up or a move can put a record behind a later one of another count. If that is an
// effect which waits for it, the two would be taken for a cycle.
void let_pass_a_later_effect(Waiting& waiting, const Waiting::Line& line, const Key& key) {
  if (line.wait != Wait::cause || is_of_one_count(line.front().key, key)) return;
  const auto passes = [&](const Held& held) {
    return is_of_one_count(held.key, key) && held.key <= key;
  };
  // A retry with no time of its own is as old as its first attempt.
  std::map<Key, bool> is_earlier;
  for (const Held& held : line.records()) {
    if (!passes(held)) continue;
    is_earlier[held.key] |=
        held.base < line.front().base && held.arrival.earliest <= line.front().arrival.latest;
  }
  if (!std::ranges::all_of(is_earlier, [](const auto& each) { return each.second; })) return;
  RARE_PATH("gateway: a cause passes a later effect");
  const std::uint32_t index = line.index;
  std::vector<Held> all = waiting.take(index);
  std::stable_partition(all.begin(), all.end(), passes);
  for (Held& held : all) waiting.push(index, std::move(held));
}

}  // namespace

// The effect's age is by its own gateway's steady clock, so no two clocks need agree.
void Questions::add(NodeId via, const AskWriter& ask) {
  const Uptime now = asked_at_ = context_.now.steady;
  causes_.on_question();
  for (std::size_t nth = 0; nth < ask.keys.size(); ++nth) {
    const bool detailed = nth < ask.details.size();
    const AskWriter::Detail detail =
        detailed ? ask.details[nth] : AskWriter::Detail{0ns, true, true, never};
    Question asked{.key = ask.keys[nth], .route = {via, ask.asker}};
    if (questions_.size() >= (detail.urgent ? 2 : 1) * questions_max &&
        !places_.contains(asked.id())) {
      continue;
    }
    const auto [place, is_new] = places_.try_emplace(asked.id(), questions_.size());
    if (is_new) questions_.push_back(std::move(asked));
    Question& question = questions_[place->second];
    question.waits_at.reset();
    if (is_new) ++tally_.questions;
    if (const std::optional<std::uint32_t> index = group_.sensors.find(question.key.sensor))
      tally_.highest_rate =
          std::max(tally_.highest_rate, group_.sensors.clock(*index).timing().rate);
    if (is_new || detailed) question.age = std::clamp<Duration>(detail.age, 0ns, 24h);
    question.expires_at = now + Causes::question_lasts;
    question.arrived = detail.arrived;
    question.repeated = detail.repeated;
    question.reported_from =
        detail.is_reported && !detail.repeated ? group_.drafts.open().number() : UINT64_MAX;
    question.urgent = detail.urgent;
    question.urgent_for = detail.urgent_for;
    question.holds_seal = detail.holds_seal;
    question.behind_others = detail.behind_others;
    question.content_named = detail.content;
    if (detail.content != 0) causes_.on_question_of_content();
  }
}

// A group in which it has few sensors is seldom asked, and then perhaps past the retention.
bool Questions::remembers() const {
  return context_.now.steady < causes_.questioned_at() + chains_last;
}

void Questions::on_acked(const BatchView& batch) {
  const Uptime now = acked_at_ = context_.now.steady;
  if (const std::optional<Uptime> sent_at = group_.drafts.sent_at(batch.batch().number))
    tally_.quickest_ack = std::min(tally_.quickest_ack, now - *sent_at);
  const std::size_t earned = unasked_earned();
  if (now >= tally_.ends_at || earned > std::max(unasked_few, unasked_max_)) end_tally(earned);
  const bool with_contents = now < causes_.content_questioned_at() + chains_last;
  remembers() ? acked_.add(batch, group_.sensors, with_contents) : acked_.clear();
}

// How many batches may go unasked in the next span.
std::size_t Questions::unasked_earned() const {
  if (tally_.quickest_ack < far_ack_min) return 0;
  if (tally_.questions >= questions_many && tally_.quickest_ack <= far_ack_max) return SIZE_MAX;
  const bool was_asked = context_.now.steady < asked_at_ + rare_questions_last;
  return was_asked && tally_.quickest_ack <= far_ack_max_for_few ? unasked_few : 0;
}

void Questions::end_tally(std::size_t unasked_max) {
  unasked_max_ = unasked_max;
  if (tally_.questions > 0) highest_rate_ = tally_.highest_rate;
  likely_causes_.clear();
  for (std::uint32_t index = 0; unasked_max > 0 && index < group_.sensors.size(); ++index) {
    if (group_.sensors.clock(index).timing().rate <= highest_rate_) likely_causes_.push_back(index);
  }
  tally_ = {context_.now.steady + tally_span};
}

void Questions::look_for_a_likely_cause() {
  if (expect_one() || tally_.unasked >= unasked_max_) return;
  const auto has_a_record = [this](std::uint32_t index) {
    return group_.sensors.hot(index).latest.batch() ==
           Link(group_.drafts.open().number(), false, 0).batch();
  };
  if (likely_causes_.size() <= likely_causes_max &&
      std::ranges::none_of(likely_causes_, has_a_record))
    return;
  unasked_batch_ = group_.drafts.open().number();
  ++tally_.unasked;
}

void Questions::insist() {
  const Held* oldest = group_.waiting.oldest_effect();
  const Instant base = oldest != nullptr ? oldest->base : end_of_time;
  if (std::exchange(oldest_effect_, base) != base) oldest_since_ = context_.now.steady;
  oldest_is_timed_ = oldest != nullptr && !is_untimed(oldest->flags);
  if (oldest != nullptr) causes_.insist(oldest->causes, base);
}

// Look-ups make room by themselves, and more slowly the more there is. But one may be waiting for a
// frontier that an asker holds, so while none is answered, a little more may be read.
void Questions::follow_look_ups() {
  const std::size_t bytes = group_.waiting.bytes();
  const bool any = group_.waiting.any_waits_for(Wait::look_up);
  if (bytes < std::exchange(waiting_bytes_, bytes) || !any) looked_up_at_ = context_.now.steady;
  const auto waited = static_cast<std::size_t>((context_.now.steady - looked_up_at_) / 1ms);
  awaits_look_ups_ = any && bytes > look_up_bytes + look_up_bytes_per_ms * waited;
}

Uptime Questions::review() {
  insist();
  follow_look_ups();
  look_for_a_likely_cause();
  const bool reviews_all =
      questions_.size() <= questions_few || context_.now.steady >= review_all_at_;
  if (reviews_all) review_all_at_ = context_.now.steady + rest_per_question * questions_.size();
  const Instant drained = group_.backlog.drained();
  wanted_batch_ = 0;
  input_wanted_for_ = end_of_time;
  Uptime next = never;
  std::map<Route, WriterNews> news;
  for (std::size_t place = 0; place < questions_.size();) {
    Question& question = questions_[place];
    if (!reviews_all && question.waits_at &&
        (question.in_line || drained < context_.clock_at(question.due_by)) &&
        group_.sensors.is_new(*question.waits_at, question.key)) {
      next = std::min(next, review_all_at_);
      ++place;
      continue;
    }
    question.waits_at.reset();
    // Only a turn's clock is read after the message came. The process may have paused in between.
    if (const auto age = std::exchange(question.age, {}))
      question.due_by = context_.now.steady - *age + group_.stream.lateness();
    const auto its_news = [&]() -> WriterNews& { return news[question.route]; };
    const bool done = context_.now.steady >= question.expires_at ||
                      (group_.stream.opened() && answer(question.key, question, its_news));
    if (!done && question.due_by > context_.clock_read_at) next = std::min(next, question.due_by);
    done ? remove(place) : void(++place);
  }
  for (auto& [route, each] : news) {
    each.asker = route.second;
    each.stream = group_.stream.writer()->stream();
    // The asker believes no replica that sees no writer in that term, so the sensor must have one.
    const bool will_claim = !group_.claims.unsettled().empty();
    const auto is_claimed = [&](const WriterNews::Held& held) {
      return will_claim || group_.stream.writer()->holds(held.key.sensor);
    };
    if (std::ranges::all_of(each.held, is_claimed))
      each.term = group_.stream.writer()->config()->term;
    each.count = group_.drafts.count_with_open();
    // The asker cannot rule a cause out until all of those are in the log.
    if (!each.released.empty()) wanted_batch_ = std::max(wanted_batch_, each.count);
    each.stalled = group_.drafts.unacked_for(Causes::doubt_after) &&
                   context_.now.steady >= acked_at_ + Causes::doubt_after;
    context_.network.send(peer_of(route.first), {group_.id, KeyMessage{std::move(each)}});
  }
  return next;
}

void Questions::remove(std::size_t place) {
  places_.erase(questions_[place].id());
  if (place + 1 < questions_.size()) {
    questions_[place] = std::move(questions_.back());
    places_[questions_[place].id()] = place;
  }
  questions_.pop_back();
}

// The oldest effect of all is always read on for, so groups never wait for each other. But one that
// is ahead would have another take its whole backlog into memory.
bool Questions::reads_on_for(const Question& question) const {
  return question.urgent && question.urgent_for <= oldest_effect_ && !awaits_look_ups_;
}

bool Questions::is_overdue(const Question& question) const {
  // One that is stopping reads its sources no more, and its successor may be offered the cause.
  if (context_.spool != nullptr && context_.spool->closing()) return false;
  // The last resort, for a cause that is nowhere near its effect in a backlog.
  if (context_.is_out_of_memory && reads_on_for(question)) return true;
  const bool may_be_handed =
      context_.policy.shares_sensors && is_content_untimed(question.content_named);
  return group_.backlog.drained() >=
         context_.clock_at(question.due_by) +
             (may_be_handed ? context_.dataset->max_skew + handed_within : 0ns);
}

// A cycle is found only as its chain goes round. An old effect's reminders are far apart, and if
// each link waited for one, a backlog would drain the more slowly the longer it was. Most chains
// lead to an older effect, which can be left to insist for itself.
bool Questions::has_a_new_chain(const Key& key, const Question& question,
                                const Waiting::Line* line) const {
  if (!question.urgent || question.behind_others || line == nullptr || line->wait != Wait::cause ||
      line->front().base < question.urgent_for ||
      context_.now.steady < question.due_by - group_.stream.lateness() + Causes::ask_every_max) {
    return false;
  }
  return held(key, line).chain != question.chain_told && line->has(key);
}

// For a key that is not new.
void Questions::look_for(std::uint32_t index, const Key& key, Question& question) const {
  question.judged = acked_.find(index, key);
  const bool is_it = question.judged && acked_.has_content(index, key, question.content_named);
  question.content_judged = is_it ? question.content_named : content_unknown;
  if (question.within > 0 || (question.judged && (is_it || question.content_named == 0))) return;
  if (const auto drafted = group_.drafts.find(group_.sensors.hot(index).latest, key)) {
    question.judged = drafted;
    question.content_judged = content_of(drafted->record);
  }
  if (!question.judged && acked_.may_get(index, key))
    question.within = group_.drafts.count_with_open();
}

// True if there is no more to say.
bool Questions::answer(const Key& key, Question& question,
                       const std::function<WriterNews&()>& news) {
  Sensors& sensors = group_.sensors;
  bool repeated = std::exchange(question.repeated, false);
  const std::optional<std::uint32_t> index = sensors.find(key.sensor);
  const bool gone = !index || !sensors[*index].is_here();
  const bool is_new = !gone && sensors.is_new(*index, key);
  if (!question.judged && !gone && !is_new) look_for(*index, key, question);
  if (const std::optional<Judged>& judged = question.judged) {
    const bool acked = group_.drafts.is_acked(judged->batch);
    // A replica that got the question only after the batch does not look back for an old cause.
    const bool is_known = context_.now.steady < question.due_by + Causes::doubt_after / 2 &&
                          judged->verdict == Verdict::saved &&
                          judged->batch >= question.reported_from;
    if (acked && !is_known)
      news().acked.push_back({key, judged->verdict, judged->record.stamp, question.content_judged});
    if (!acked && repeated) news().held.push_back({key});
    wanted_batch_ = std::max(wanted_batch_, judged->batch);
    return acked;
  }
  if (!group_.drafts.is_acked(question.within)) {
    if (repeated) news().held.push_back({key});
    wanted_batch_ = std::max(wanted_batch_, question.within);
    return false;
  }
  // The record may be waiting here for that group, which has no writer to say so.
  if (gone && context_.seeks_sensors) {
    if (repeated) news().held.push_back({key});
    return false;
  }
  if (gone || sensors[*index].claim == SensorState::Claim::denied) {
    news().unknown.push_back(key);
    news().released.push_back({key, index && gone ? sensors[*index].gone_to : std::nullopt, never});
    return true;
  }

  const Waiting::Line* line = group_.waiting.line_of(*index);
  repeated = repeated || has_a_new_chain(key, question, line);
  const bool overdue = is_overdue(question);
  const bool passed =
      is_new && !context_.dataset->archive && !sensors.fits(*index, key, group_.drafts.seal());
  if (line == nullptr || repeated || !is_new || ((overdue || passed) && !question.in_line)) {
    question.in_line = line != nullptr && line->has(key);
  }
  if (question.in_line && repeated && !question.behind_others && !context_.dataset->archive)
    let_pass_a_later_effect(group_.waiting, *line, key);
  if (question.holds_seal && question.in_line) causes_.on_seal_held(line->front().causes);
  if (question.urgent) {
    if (question.in_line) causes_.insist(line->front().causes, question.urgent_for);
    if ((question.in_line ? line->wait == Wait::gap : !overdue) && reads_on_for(question)) {
      input_wanted_for_ = std::min(input_wanted_for_, question.urgent_for);
    }
  }
  if (question.in_line || !sensors.is_ready(*index) || (is_new && !overdue && !passed)) {
    if (is_new && !question.urgent) question.waits_at = index;
    const bool with_chain = question.in_line && !question.behind_others;
    if (repeated)
      question.chain_told = news().held.emplace_back(held(key, with_chain ? line : nullptr)).chain;
    return false;
  }
  if (is_new) {
    RARE_PATH("gateway: a cause is given up for lost");
    news().lost.push_back(key);
    news().lost_for.push_back(passed ? never : question.arrived);
    return true;
  }
  news().unknown.push_back(key);
  if (overdue) news().released.push_back({key, std::nullopt, question.arrived});
  return true;
}

WriterNews::Held Questions::held(const Key& key, const Waiting::Line* line) const {
  if (line == nullptr || line->wait != Wait::cause) return {key};
  const Held& first = line->front();
  const std::span<const Key> further = causes_.chain_of(first.causes);
  WriterNews::Held held{key, {first.key}};
  held.chain.insert(held.chain.end(), further.begin(), std::ranges::find(further, first.key));
  return held;
}

void Questions::on_closed() {
  questions_.clear();
  places_.clear();
  acked_.clear();
  unasked_batch_.reset();
}

}  // namespace freezeframe::gateway
