#include "gateway/live/causes.h"

#include "base/check.h"
#include "gateway/group_state.h"
#include "wire/content_mark.h"

namespace freezeframe::gateway {
namespace {

using State = Causes::Outcome::State;

// Questions are repeated on multiples of this, so that they share messages: at each while the log
// is searched, and at every other while the writer holds the cause.
constexpr Duration step = 4ms;

// The first question goes to every replica, so it is given as long as a short chain takes.
constexpr Duration first_repeat_after = 12ms;

// An answer is overdue after this many usual round trips. Only then are all three replicas asked.
constexpr int round_trips_allowed = 2;

// While a backlog drains, answers are slow for want of cores, and searches would take still more.
// So an effect that has waited long gives a writer longer, which adds little to its wait.
constexpr int age_per_doubt = 4;
constexpr Duration doubt_after_max = 2s;

// For the same reason, its questions are this share of its wait apart.
constexpr int age_per_repeat = 64;
constexpr Duration repeat_for_age_max = Causes::ask_every_max / 2;

// A writer that has the question answers it unasked. If it is behind, every other gateway has such
// questions, and their reminders must not take the core and the link that it needs to catch up.
constexpr int age_per_reminder = 8;
constexpr Duration reminders_apart_max = 256ms;

// Repeating more questions than this would leave no time to hear the answers.
constexpr std::size_t under_way_max = 2048;

// No frontier waits for an archive's effect, and no grace says when its cause's writer has gone.
constexpr Duration absent_writer_patience = 4s;

// After one replica has said that it cannot search for a cause, the others get this long.
constexpr Duration out_of_reach_patience = 1s;

// Beyond the lateness and the grace. A writer that gets acks is never so slow to answer.
constexpr Duration unexplained_patience = 10s;

// The greatest effect of a cycle gives way. Only invented causes can make one.
bool closes_a_cycle(const Key& effect, std::span<const Key> chain) {
  const auto again = std::ranges::find(chain, effect);
  return again != chain.end() &&
         std::all_of(chain.begin(), again, [&](const Key& key) { return key < effect; });
}

// A missing cause is awaited for the lateness of its own class.
Duration lateness_of_cause(const Token& token, const GroupState& of_effect) {
  const Dataset& dataset = *of_effect.context.dataset;
  const Sensor* sensor = token.key ? dataset.find(token.key->sensor) : nullptr;
  const bool is_not_held = sensor == nullptr && token.key && !dataset.classes.empty() &&
                           of_effect.context.must_fetch(token.key->sensor);
  const GroupId group = sensor != nullptr ? sensor->group
                        : is_not_held     ? token.group
                                          : of_effect.id;
  if (dataset.class_of(group) == dataset.class_of(of_effect.id)) return of_effect.stream.lateness();
  return dataset.lateness_of(group);
}

}  // namespace

Causes::Causes(Context& context) : context_(context), post_(context, step, ask_every_max) {}

// No record with a rejected key is ever saved, so there the content is of no account.
Causes::Outcome Causes::Outcome::of(Verdict verdict, Stamp stamp, std::uint64_t content) {
  if (verdict != Verdict::saved) return {State::failed};
  return {State::delivered, successor_of(stamp), content};
}

Causes::Outcome Causes::Outcome::for_token(const Token& token) const {
  return contents_agree(content, token.content) ? *this : Outcome{State::failed};
}

// ---- For effects ----

// A cause earlier in this stream needs no wait: a stream is delivered in order, or not at all.
Causes::Outcome Causes::outcome_of(std::span<const Token> causes, GroupState& group,
                                   Effect effect) {
  Outcome all{State::delivered};
  for (const Token& token : causes) {
    if (context_.is_foreign(token)) return {State::failed};
    if (token.key && token.logical) {
      all.least = std::max(all.least, successor_of({token.instant, *token.logical}));
      continue;
    }
    effect.lateness = lateness_of_cause(token, group);
    const auto neighbour = token.key ? group.sensors.find(token.key->sensor) : std::nullopt;
    // This very gateway may have the cause. Until it holds that sensor, the replicas know of no
    // writer, and an early inquiry would give the cause up.
    if (!effect.first_in_line && neighbour && group.sensors[*neighbour].is_here() &&
        !group.sensors.is_ready(*neighbour)) {
      all.state = State::waiting;
      continue;
    }
    const std::optional<Judged> near =
        neighbour && !group.sensors.is_new(*neighbour, *token.key)
            ? group.drafts.find(group.sensors.hot(*neighbour).latest, *token.key)
            : std::nullopt;
    const Outcome outcome =
        near ? Outcome::of(near->verdict, near->record.stamp, content_of(near->record))
                   .for_token(token)
             : outcome_of(token, effect);
    if (outcome.state == State::failed) return outcome;
    if (outcome.state == State::waiting) all.state = State::waiting;
    all.least = std::max(all.least, outcome.least);
  }
  return all;
}

Causes::Outcome Causes::outcome_of(const Token& token, const Effect& effect) {
  if (!token.key) return outcome_of_read(token.instant, effect);
  const auto settled = settled_.find(*token.key);
  if (settled != settled_.end() && effect.arrived <= settled->second.for_arrivals_by &&
      (token.content == 0 || settled->second.outcome.content != content_unknown)) {
    return settled->second.outcome.for_token(token);
  }
  const auto found = waiting_.find(*token.key);
  Inquiry& inquiry = found != waiting_.end() ? found->second : start(token, effect);
  if (inquiry.content == 0) inquiry.content = token.content;
  inquiry.effect.holds_seal = inquiry.effect.holds_seal || effect.holds_seal;
  if (!effect.first_in_line) return {State::waiting};
  if (!std::exchange(inquiry.effect.first_in_line, true)) ask_by(*token.key, inquiry, long_ago);
  if (!closes_a_cycle(effect.key, inquiry.chain)) return {State::waiting};
  RARE_PATH("gateway: a cycle of causes is broken");
  return {State::failed};
}

// No instant far beyond the present can have been read yet. But this gateway's clock may be stale
// or behind, so the nodes' must say so too. An archive has no clock to judge by.
Causes::Outcome Causes::outcome_of_read(Instant read, const Effect& effect) {
  const Outcome delivered{State::delivered, {read + 1ns}};
  if (context_.dataset->archive)
    return read < end_of_time - 1ns ? delivered : Outcome{State::failed};
  const auto has_reached = [&](Instant clock) {
    return read <= clock + context_.dataset->max_skew;
  };
  if (has_reached(context_.clock)) return delivered;
  std::size_t heard = 0;
  for (const auto& [node, clock] : node_clocks_) {
    if (clock.heard_at <= effect.arrived) continue;
    if (has_reached(clock.shown)) return delivered;
    ++heard;
  }
  awaits_clocks_ = true;
  return {heard >= 2 && context_.clock_read_at > effect.arrived ? State::failed : State::waiting};
}

void Causes::hear_node(NodeId node, Instant its_clock) {
  node_clocks_[node] = {std::clamp(its_clock, beginning_of_time, end_of_time), context_.now.steady};
  news_ = std::exchange(awaits_clocks_, false) || news_;
}

Causes::Inquiry& Causes::start(const Token& token, const Effect& effect) {
  Inquiry& inquiry = waiting_[*token.key];
  inquiry = {.not_before = token.instant, .effect = effect, .ask_at = never, .parked = true};
  inquiry.catalog_sure_at = context_.catalog_fetches + 2;  // One may be under way already.
  include(inquiry, token.group);
  for (const GroupId group : context_.groups_of(token.key->sensor)) include(inquiry, group);
  parked_.push_back(*token.key);
  unpark_some();
  return inquiry;
}

void Causes::unpark(const Key& key, Inquiry& inquiry) {
  if (!std::exchange(inquiry.parked, false)) return;
  ++under_way_;
  for (auto& [group, evidence] : inquiry.groups) evidence.heard_at = context_.now.steady;
  ask_by(key, inquiry, long_ago);
}

void Causes::unpark_some() {
  for (; !parked_.empty() && under_way_ < under_way_max; parked_.pop_front()) {
    const auto found = waiting_.find(parked_.front());
    if (found != waiting_.end()) unpark(found->first, found->second);
  }
}

// A token with a stamp comes from an ack, after which the writer forgets the record.
void Causes::include(Inquiry& inquiry, GroupId group) const {
  inquiry.groups.try_emplace(group, Evidence{.in_log = inquiry.not_before != beginning_of_time,
                                             .answered = true,
                                             .heard_at = context_.now.steady});
}

// All those that are under way may be waiting for this very effect, so it always has a turn.
void Causes::insist(std::span<const Token> causes, Instant oldest) {
  const Uptime now = context_.now.steady;
  bool first = true;
  for (const Token& token : causes) {
    const auto found = token.key ? waiting_.find(*token.key) : waiting_.end();
    if (found == waiting_.end()) continue;
    Inquiry& inquiry = found->second;
    if (std::exchange(first, false)) unpark(found->first, inquiry);
    if (now < inquiry.urgent_until && oldest > inquiry.urgent_for) continue;
    // Reminders are too far apart to be what tells the writer.
    if (oldest < inquiry.asked_urgently_for && now > inquiry.effect.arrived + ask_every_max)
      ask_by(found->first, inquiry, long_ago);
    inquiry.urgent_until = now + ask_every_max;
    inquiry.urgent_for = oldest;
  }
}

void Causes::on_seal_held(std::span<const Token> causes) {
  for (const Token& token : causes) {
    const auto found = token.key ? waiting_.find(*token.key) : waiting_.end();
    if (found != waiting_.end()) found->second.effect.holds_seal = true;
  }
}

std::span<const Key> Causes::chain_of(std::span<const Token> causes) const {
  for (const Token& token : causes) {
    const auto found = token.key ? waiting_.find(*token.key) : waiting_.end();
    if (found != waiting_.end()) return found->second.chain;
  }
  return {};
}

// ---- Outcomes ----

void Causes::settle(Key key, Outcome outcome, Uptime for_arrivals_by) {
  to_ask_.erase({waiting_.at(key).ask_at, key});
  if (!waiting_.at(key).parked) --under_way_;
  waiting_.erase(key);
  if (waiting_.empty()) absences_.clear();
  settled_[key] = {outcome, for_arrivals_by};
  settled_order_.emplace_back(context_.now.steady, key);
  news_ = true;
}

// A record may pass from one of its sensor's groups to another between their answers. So of a
// sensor that has moved, they must all say so twice, and not all that the sensor is elsewhere.
bool Causes::settle_if_ruled_out(Key key, Inquiry& inquiry) {
  const auto is_ruled_out = [](const auto& each) { return each.second.ruled_out; };
  if (!std::ranges::all_of(inquiry.groups, is_ruled_out)) return false;
  // Only the catalogue shows a sensor's first group, from which its moves can be followed.
  if (context_.must_fetch(key.sensor)) return false;
  const std::vector<GroupId> groups = context_.groups_of(key.sensor);
  if (groups.empty() && context_.catalog_fetches < inquiry.catalog_sure_at) {
    context_.log({Event::Kind::catalog_needed});
    return false;
  }
  for (const GroupId group : groups) include(inquiry, group);
  if (!std::ranges::all_of(inquiry.groups, is_ruled_out)) return false;
  const auto is_elsewhere = [](const auto& each) { return each.second.elsewhere; };
  if (inquiry.groups.size() > 1 && (std::ranges::all_of(inquiry.groups, is_elsewhere) ||
                                    !std::exchange(inquiry.ruled_out_once, true))) {
    for (auto& [group, evidence] : inquiry.groups) {
      evidence.ruled_out = evidence.elsewhere = false;
      evidence.released.reset();
    }
    return false;
  }
  RARE_PATH("gateway: a cause is in no log");
  Uptime for_arrivals_by = never;
  for (const auto& [group, evidence] : inquiry.groups) {
    const bool by_absence = !evidence.released && evidence.with_no_writer > 0ns;
    for_arrivals_by = std::min(for_arrivals_by, by_absence ? evidence.no_writer_from : long_ago);
  }
  settle(key, {State::failed}, std::max(for_arrivals_by, inquiry.effect.arrived));
  hasten_all(key.sensor);
  return true;
}

// The effects further back in each line need not wait for their turns to find that out.
void Causes::hasten_all(SensorId sensor) {
  if (context_.now.steady < hastened_at_ + step) return;
  hastened_at_ = context_.now.steady;
  for (auto& [key, inquiry] : waiting_) {
    const auto in_log = [](const auto& each) { return each.second.in_log; };
    if ((key.sensor == sensor || std::ranges::any_of(inquiry.groups, in_log)) &&
        !std::exchange(inquiry.effect.first_in_line, true)) {
      ask_by(key, inquiry, long_ago);
    }
  }
}

void Causes::forget_before(Uptime oldest_waiting) {
  const Uptime before = std::min(oldest_waiting, context_.now.steady) - ask_every_max;
  for (; !settled_order_.empty() && settled_order_.front().first < before;
       settled_order_.pop_front()) {
    settled_.erase(settled_order_.front().second);
  }
}

// ---- News ----

template <class Use>
void Causes::with_evidence(const Key& key, GroupId group, Use use) {
  const auto inquiry = waiting_.find(key);
  if (inquiry == waiting_.end()) return;
  const auto evidence = inquiry->second.groups.find(group);
  if (evidence != inquiry->second.groups.end()) use(inquiry->second, evidence->second);
}

void Causes::on_delivered(NodeId from, GroupId group,
                          std::span<const CauseNews::Delivered> causes) {
  for (const CauseNews::Delivered& cause : causes) {
    with_evidence(cause.key, group, [&](Inquiry& inquiry, Evidence& evidence) {
      if (cause.verdict == Verdict::unknown) return on_expired(cause.key, inquiry, evidence);
      if (cause.verdict != Verdict::saved) RARE_PATH("gateway: a cause was rejected");
      if (cause.verdict == Verdict::saved && cause.content == content_unknown &&
          inquiry.content != 0) {
        evidence.disowned = true;
        if (!std::exchange(evidence.in_log, true)) ask_by(cause.key, inquiry, long_ago);
        return;
      }
      settle(cause.key, Outcome::of(cause.verdict, cause.stamp, cause.content), never);
      quickest_[group] = from;
    });
  }
}

// K2. No later term can cut off what a majority held in one that had committed.
void Causes::on_report(const Report& report) {
  const auto found = waiting_.find(report.said.key);
  if (found == waiting_.end()) return;
  const std::optional<Report> other = std::exchange(found->second.report, report);
  const auto subject = [](const Report& each) {
    return std::tie(each.group, each.said.term, each.said.batch, each.said.stamp);
  };
  if (!other || other->from == report.from || subject(*other) != subject(report) ||
      differ(other->said.sum, report.said.sum)) {
    return;
  }
  quickest_[report.group] = other->from;
  settle(report.said.key, Outcome::of(Verdict::saved, report.said.stamp, report.said.content),
         never);
}

// A replica says so of any key that may have expired. It may yet be new, here or in another group.
void Causes::on_expired(const Key& key, Inquiry& inquiry, Evidence& evidence) {
  if (!evidence.disowned) return;
  evidence.ruled_out = true;
  settle_if_ruled_out(key, inquiry);
}

void Causes::on_out_of_reach(NodeId from, GroupId group, const Key& key) {
  with_evidence(key, group, [&](Inquiry& inquiry, Evidence& evidence) {
    if (!contains(evidence.out_of_reach_of, from)) evidence.out_of_reach_of.push_back(from);
    evidence.out_of_reach_since = std::min(evidence.out_of_reach_since, context_.now.steady);
    // One that delays nobody else can wait for the tier.
    if (inquiry.effect.holds_seal &&
        (evidence.out_of_reach_of.size() >= context_.roster_of(group).size() ||
         context_.now.steady >= evidence.out_of_reach_since + out_of_reach_patience)) {
      on_expired(key, inquiry, evidence);
    }
  });
}

void Causes::on_news(NodeId from, GroupId group, const WriterNews& news) {
  post_.on_writers_answer(group, from);
  on_delivered(from, group, news.acked);
  // An answer may be to the question of an earlier effect, for which the cause was due sooner.
  for (std::size_t nth = 0; nth < news.lost.size(); ++nth) {
    const Uptime answered_for = nth < news.lost_for.size() ? news.lost_for[nth] : never;
    with_evidence(news.lost[nth], group, [&](const Inquiry& inquiry, const Evidence&) {
      if (answered_for < inquiry.effect.arrived) return;
      settle(news.lost[nth], {State::failed}, inquiry.effect.arrived);
    });
  }
  for (const WriterNews::Held& held : news.held) {
    with_evidence(held.key, group, [&](Inquiry& inquiry, Evidence& evidence) {
      news_ = news_ || (held.chain != inquiry.chain && !held.chain.empty());
      inquiry.chain = held.chain;
      inquiry.ruled_out_once = false;
      inquiry.held_at = context_.now.steady;
      evidence.with_a_mute_writer = {};
      evidence.unexplained = {};
      evidence.disowned = false;
      see_writer_in(news.term, evidence);
      // No stream of an archive is closed for its silence.
      if (news.stalled && !context_.dataset->archive) return;
      if (!evidence.answered) quickest_[group] = from;
      evidence = {
          .answered = true, .heard_at = context_.now.steady, .written_in = evidence.written_in};
    });
  }
  for (const WriterNews::Released& released : news.released) {
    with_evidence(released.key, group, [&](Inquiry& inquiry, Evidence& evidence) {
      if (released.arrived < inquiry.effect.arrived) return;
      if (!evidence.released || evidence.released->first < news.stream) {
        evidence.released = {news.stream, news.count};
        evidence.elsewhere = released.arrived == never;
      }
      evidence.had_writer = evidence.had_writer || !released.moved_to;
      if (released.moved_to) include(inquiry, *released.moved_to);
    });
  }
  for (const Key& key : news.unknown) {
    with_evidence(key, group, [&](Inquiry& inquiry, Evidence& evidence) {
      if (news.stream != StreamId{}) evidence.with_a_mute_writer = {};
      if (news.stream != StreamId{} && !evidence.elsewhere) evidence.unexplained = {};
      inquiry.held_at = long_ago;
      // A replica that has only lost touch with the writer cannot tell what that remembers.
      evidence.disowned = evidence.disowned || news.stream != StreamId{} || !news.stalled;
      if (std::exchange(evidence.in_log, true)) return;
      RARE_PATH("gateway: a cause's writer no longer has it");
      ask_by(key, inquiry, long_ago);
    });
  }
}

void Causes::on_news(NodeId from, GroupId group, const CauseNews& news) {
  post_.on_answer(group, from);
  on_delivered(from, group, news.delivered);
  for (const CauseNews::Synced& cause : news.synced) on_report({group, from, cause});
  for (const Key& key : news.out_of_reach) on_out_of_reach(from, group, key);
  for (const CauseNews::Missing& cause : news.missing) {
    with_evidence(cause.key, group, [&](Inquiry& inquiry, Evidence& evidence) {
      on_missing(from, group, cause, inquiry, evidence);
      for (const GroupId next : cause.moved_to) include(inquiry, next);
      settle_if_ruled_out(cause.key, inquiry);
    });
  }
}

// A stream closes only in a later term, so a replica that knew of no writer before was behind. One
// that knows of none in this very term shows that the stream which answered had not claimed it.
void Causes::see_writer_in(const Term& term, Evidence& evidence) {
  if (term <= evidence.written_in) return;
  evidence.written_in = term;
  evidence.with_no_writer = {};
}

// A replica that is cut off may not have heard of the writer. So its word counts only while it is
// seen to keep up, and an outage is no part of any wait.
void Causes::on_missing(NodeId from, GroupId group, const CauseNews::Missing& cause,
                        const Inquiry& inquiry, Evidence& evidence) {
  const Uptime now = context_.now.steady;
  const bool has_writer = cause.seal != end_of_time;
  if (has_writer && evidence.released && cause.stream == evidence.released->first &&
      cause.progress >= evidence.released->second) {
    evidence.ruled_out = true;
  }
  if (has_writer) see_writer_in(cause.term, evidence);
  const bool outdated = !has_writer && cause.term != Term{} && cause.term < evidence.written_in;
  if (has_writer || outdated) count_unexplained(from, cause.progress, inquiry, evidence);
  // A writer that may yet come here is of no account once the sensor's own has spoken elsewhere. It
  // may be waiting for the very frontier that the effect holds.
  const bool is_settled_elsewhere =
      !has_writer && std::ranges::any_of(inquiry.groups, [&](const auto& each) {
        return each.first != group && each.second.released && !each.second.elsewhere;
      });
  if ((cause.writer_answers && !is_settled_elsewhere) || outdated) return;
  if (!has_writer) absence_seen_at_ = now;
  const auto [entry, is_first] = evidence.witnesses.try_emplace(from, Witness{cause, now});
  const Witness before = entry->second;
  if (before.said.progress != cause.progress || before.said.stream != cause.stream) {
    entry->second = {cause, now};
  }
  // Nothing shows that a replica of an archive keeps up, so a second must bear it out.
  const auto agrees = [&](const auto& each) {
    return each.second.said.seal == end_of_time && now <= each.second.at + ask_every_max;
  };
  if (!has_writer && context_.dataset->archive &&
      std::ranges::count_if(evidence.witnesses, agrees) < 2)
    return;
  Duration& span = has_writer ? evidence.with_a_mute_writer : evidence.with_no_writer;
  if (before.said.progress != cause.progress && before.said.stream == cause.stream) {
    const Uptime since = std::max(before.at, std::exchange(evidence.counted_to, now));
    if (!has_writer && span == 0ns) evidence.no_writer_from = since;
    span += std::min(now - since, doubt_after);
  }
  if (!has_writer) share_absence(group, cause, inquiry.effect.arrived, evidence);
  if (span == 0ns) return;
  // A script's token may outrun the opening of its stream. Another script waits for that, if it
  // delays nobody and no other group has the writer.
  const bool patient =
      context_.policy.has_callers && !inquiry.effect.holds_seal &&
      std::ranges::none_of(inquiry.groups, [](const auto& each) { return each.second.had_writer; });
  Duration patience = patient ? context_.grace() : 0ns;
  if (context_.dataset->archive) patience = absent_writer_patience;
  if (span >= inquiry.effect.lateness + patience) evidence.ruled_out = true;
}

// The last resort, so that no answer, and no lack of one, holds a frontier for good. A writer may
// put off all but urgent questions, and each becomes urgent in its turn.
void Causes::count_unexplained(NodeId from, std::uint64_t progress, const Inquiry& inquiry,
                               Evidence& evidence) const {
  const Uptime now = context_.now.steady;
  if (context_.dataset->archive || now >= inquiry.urgent_until) return;
  Unexplained& wait = evidence.unexplained;
  if (std::exchange(wait.progress[from], progress) == progress) return;
  wait.span += now - std::max(std::exchange(wait.counted_to, now), now - doubt_after);
  if (wait.span < inquiry.effect.lateness + context_.grace() + unexplained_patience) return;
  evidence.ruled_out = true;
  evidence.elsewhere = false;
}

// A writer that has gone leaves many effects in each line, which must not each wait `lateness` in
// turn. Within one term, what was seen for one sensor with no writer holds for any other.
void Causes::share_absence(GroupId group, const CauseNews::Missing& cause, Uptime arrived,
                           Evidence& evidence) {
  Absence& known = absences_[group];
  if (known.term == cause.term && known.term != Term{}) {
    const Uptime from = std::max(known.from, arrived);
    const Duration span = known.span - (from - known.from);
    if (span > evidence.with_no_writer) {
      evidence.with_no_writer = span;
      evidence.no_writer_from = from;
      return;
    }
  }
  if (evidence.with_no_writer > 0ns) {
    known = {cause.term, evidence.no_writer_from, evidence.with_no_writer};
  }
}

// ---- Asking ----

void Causes::ask_by(const Key& key, Inquiry& inquiry, Uptime at) {
  if (at >= inquiry.ask_at || inquiry.parked) return;
  to_ask_.erase({std::exchange(inquiry.ask_at, at), key});
  to_ask_.emplace(at, key);
}

NodeId Causes::relay_in(GroupId group, const Nodes& roster) const {
  const auto quickest = quickest_.find(group);
  if (quickest != quickest_.end() && contains(roster, quickest->second)) return quickest->second;
  return roster[raw(context_.slot) / 2 % roster.size()];  // Gateways spread over the three.
}

void Causes::ask(const Key& key, Inquiry& inquiry, bool is_repeat) {
  const Uptime now = context_.now.steady;
  AskWriter::Detail detail{now - inquiry.effect.arrived, inquiry.asks > 0,
                           now < inquiry.urgent_until,   inquiry.effect.arrived,
                           inquiry.effect.holds_seal,    !inquiry.effect.first_in_line,
                           inquiry.urgent_for,           true};
  detail.content = inquiry.content;
  inquiry.asked_urgently_for = detail.urgent ? inquiry.urgent_for : end_of_time;
  const Duration unread = context_.clock - std::max(context_.drained, context_.clock - 1h);
  const Duration usual = round_trips_allowed * post_.round_trip();
  const Duration patience = std::clamp(std::max((detail.age + unread) / age_per_doubt, 2 * usual),
                                       doubt_after, doubt_after_max);
  bool all_answered = inquiry.asks++ > 0;
  for (auto& [group, evidence] : inquiry.groups) {
    if (evidence.ruled_out) continue;
    const bool answered = evidence.answered || now < evidence.answer_due;
    all_answered = all_answered && answered;
    evidence.in_log = evidence.in_log || (!answered && now >= evidence.heard_at + patience);
    const Nodes replicas = context_.roster_of(group);
    if (replicas.empty()) {
      evidence.ruled_out = context_.catalog_fetches >= inquiry.catalog_sure_at;
      if (!evidence.ruled_out) context_.log({Event::Kind::catalog_needed});  // It may be new.
    }
    for (const NodeId node : replicas) {
      detail.is_passed_on = !answered || node == relay_in(group, replicas);
      if (!detail.is_passed_on && detail.repeated) continue;
      const auto of_log =
          evidence.in_log && detail.is_passed_on ? std::optional(inquiry.not_before) : std::nullopt;
      post_.add(group, node, key, {detail, of_log, !answered || detail.urgent}, is_repeat);
    }
  }
  Duration period = all_answered ? 2 * step : step;
  if (!inquiry.effect.first_in_line && inquiry.asks > 2) period = ask_every_max;
  const Duration for_age = now < inquiry.held_at + std::min(patience, 2 * reminders_apart_max)
                               ? std::min(detail.age / age_per_reminder, reminders_apart_max)
                               : std::min(detail.age / age_per_repeat, repeat_for_age_max);
  Duration least = step;
  while (2 * least <= for_age) least *= 2;
  if (inquiry.asks == 1)
    return ask_by(key, inquiry, now + std::max({least, first_repeat_after, 2 * usual}));
  ask_by(key, inquiry, next_multiple(now + least / 2, std::max(period, least)));
}

// A writer is silent only from when a question really leaves, which may be long after it was due.
bool Causes::on_asked(GroupId group, const Key& key) {
  const Uptime now = context_.now.steady;
  with_evidence(key, group, [&](const Inquiry&, Evidence& evidence) {
    if (!std::exchange(evidence.answered, false)) return;
    evidence.heard_at = std::max(evidence.heard_at, now - 2 * step);
    evidence.answer_due = now + round_trips_allowed * post_.round_trip();
  });
  return waiting_.contains(key);
}

Uptime Causes::on_turn() {
  unpark_some();
  while (!to_ask_.empty() && to_ask_.begin()->first <= context_.now.steady) {
    const Key key = to_ask_.extract(to_ask_.begin()).value().second;
    Inquiry& inquiry = waiting_.at(key);
    const bool is_repeat = std::exchange(inquiry.ask_at, never) != long_ago;
    if (!settle_if_ruled_out(key, inquiry)) ask(key, inquiry, is_repeat);
  }
  const Uptime next = post_.send(std::bind_front(&Causes::on_asked, this));
  if (news_) return context_.now.steady + 1ns;
  return std::min(next, to_ask_.empty() ? never : to_ask_.begin()->first);
}

}  // namespace freezeframe::gateway
