#include "reader/group_read.h"

#include <algorithm>

#include "base/check.h"
#include "base/fail.h"
#include "reader/timing.h"
#include "wire/message.h"

namespace freezeframe::reads {
namespace {

using Outcome = ReadReply::Outcome;

// A replica that is about to answer is enough. One that is waiting could pause, so it takes two.
constexpr int promise_needed = 2;

// Connections that share a link get uneven parts of it, but seldom less than one in so many of the
// best.
constexpr int share_of_a_link_min = 16;

// Rows say nothing of the late log, so no other read can take the fast path.
bool is_of_final_view(const Query& query) {
  return !revision_of(query) && !std::holds_alternative<LateQuery>(query);
}

// A page may have megabytes, and a second request for it cannot be taken back.
Duration least_hedge_delay_for(const Query& query) {
  const auto* range = std::get_if<RangeQuery>(&query);
  if (range == nullptr || range->is_of_a_feed || range->run_bytes_max == 0) return 0ns;
  return range->after ? timing::hedge_delay_max : timing::backoff_min;
}

}  // namespace

GroupRead::GroupRead(ReadId id, Question question, const ReadTerms& terms, GroupLink& link,
                     Network& network, MessageSaving saving, Duration straggle, Now now)
    : id_(id),
      question_(std::move(question)),
      terms_(terms),
      at_(terms.frontier_only ? beginning_of_time : instant_needed(question_.query)),
      link_(link),
      network_(network),
      live_(at_ > link.frontier() && (terms.live || at_ > now.wall - timing::live_age_max)),
      fast_(!terms.replica && is_of_final_view(question_.query) && terms.deadline > now.steady &&
            live_),
      answerable_at_(now.steady +
                     (std::clamp(at_, now.wall, now.wall + timing::backoff_max) - now.wall)),
      saving_(saving),
      straggle_(straggle),
      last_progress_(now.steady) {}

void GroupRead::on_reply(NodeId from, ReadReply&& reply, Now now) {
  const auto found = std::ranges::find(legs_, from, &Leg::node);
  if (found == legs_.end() || found->state == Leg::State::idle) return;
  Leg& leg = *found;
  if (reply.answered_before != 0) {
    if (leg.state == Leg::State::replied || reply.answered_before <= leg.last_in_earnest) return;
    RARE_PATH("read: a long answer was lost");
    leg.has_lost_answer = true;
    return send(leg, now);
  }
  if (!leg.provisional() && !leg.alone && !terms_.first_choice && leg.silent_since != never) {
    link_.note_round_trip(now.steady - leg.silent_since);
  }
  leg.silent_since = never;
  leg.refusal.reset();
  const bool has_tried = leg.working_since != never;
  if (reply.outcome != Outcome::working) leg.working_since = leg.stalled_at = never;

  if (reply.outcome == Outcome::parked || reply.outcome == Outcome::working) {
    if (leg.state == Leg::State::replied) return;
    leg.state = reply.outcome == Outcome::parked ? Leg::State::parked : Leg::State::working;
    if (leg.state == Leg::State::working) on_working(leg, reply, now);
  } else if (reply.outcome == Outcome::provisional || reply.outcome == Outcome::final) {
    first_reply_ = std::min(first_reply_, now.steady);
    const bool final = reply.outcome == Outcome::final;
    if (leg.provisional() || (final && leg.notice_only())) leg.state = Leg::State::replied;
    if (!reply.answer) return;
    Answer answer{from, std::move(*reply.answer), reply.frontier, std::move(reply.groups)};
    if (final && needs_two_answers()) {
      take_one_of_two(leg, std::move(answer));
    } else if (final) {
      outcome_ = std::move(answer);
    } else if (reply.row && reply.row->sealed >= at_) {
      unconfirmed_ = {reply.row->epoch.term, std::move(answer), std::move(reply.sums)};
    }
  } else {
    leg.state = Leg::State::refused;
    leg.refusal = std::move(reply.error).value_or(Error{ErrorCode::unavailable, "it refused"});
    if (leg.refusal->code == ErrorCode::usage) outcome_ = fail(*leg.refusal);
    // Each new try counts as progress, so replicas that fail slowly would take turns for ever.
    if (is_permanent(leg.refusal->code) || (has_tried && now.steady >= terms_.deadline))
      leg.repeat_at = never;
  }
}

void GroupRead::on_working(Leg& leg, const ReadReply& reply, Now now) {
  promised_ = true;
  leg.working_since = std::min(leg.working_since, now.steady);
  if (std::exchange(leg.progress, reply.progress) != reply.progress || leg.stalled_at == never) {
    leg.stalled_at = now.steady + timing::stalled_after;
  }
  if (now.steady < leg.stalled_at) last_progress_ = now.steady;
  if (leg.provisional()) leg.repeat_at = std::min(leg.repeat_at, now.steady + timing::backoff_min);
}

bool GroupRead::works_too_long(const Leg& leg, Now now) {
  return leg.working_since != never && reached(leg.working_since + timing::working_alone_max, now);
}

bool GroupRead::on_news(NodeId from, Instant sealed, Now now) {
  if (sealed < at_) return false;
  const auto leg = std::ranges::find(legs_, from, &Leg::node);
  if (leg == legs_.end() || leg->request != Request::notice_when_held ||
      leg->state != Leg::State::asked || pressed_at_ != never) {
    return true;
  }
  // News takes no round trip, so it may come before the request for the data has even arrived.
  const Uptime answerable = std::min(leg->silent_since, now.steady) + link_.hedge_delay();
  first_reply_ = std::min(first_reply_, std::max(now.steady, answerable));
  leg->state = Leg::State::replied;
  leg->silent_since = never;
  return true;
}

bool GroupRead::on_disconnect(NodeId node) {
  const auto leg = std::ranges::find(legs_, node, &Leg::node);
  if (leg == legs_.end() || leg->state == Leg::State::idle || leg->state == Leg::State::replied ||
      leg->state == Leg::State::refused) {
    return false;
  }
  leg->state = Leg::State::cut_off;
  leg->silent_since = never;
  leg->refusal = Error{ErrorCode::unavailable, "there is no connection"};
  return true;
}

std::optional<Result<Answer>> GroupRead::advance(Now now) {
  if (!outcome_ && unconfirmed_) confirm(now);
  if (outcome_) {
    if (*outcome_ && !terms_.replica && !terms_.first_choice) note_winner((*outcome_)->from, now);
    if (*outcome_ && is_live()) link_.note_lag(now.steady - answerable_at_);
    return std::move(outcome_);
  }

  if (legs_.empty()) {  // Much may have happened while it was held.
    fast_ = fast_ && terms_.deadline > now.steady && at_ > link_.frontier();
    // A collector asks for many, so it is worth the messages that pass a straggler soonest.
    alone_ = fast_ && !terms_.relayed && link_.is_crowded(now);
    fast_ = fast_ && !alone_;
    data_source_ = first_source_ = link_.favourite();
    leeway_ = link_.leeway();
    last_progress_ = now.steady;
  }

  // After a pause of its own, the reader cannot blame the replicas for the silence.
  if (now.steady - timing::last_word_of_two > due_) last_progress_ = now.steady;
  // Nor is a replica silent whose answers to earlier reads are still coming.
  for (const Leg& leg : legs_) {
    if (leg.on_its_way() && now.steady < leg.stalled_at)
      last_progress_ = std::max(last_progress_, link_.answered_earlier(leg.node, id_));
  }
  due_ = never;
  if (terms_.replica) {
    if (*terms_.replica >= link_.roster().size()) {
      return fail(ErrorCode::usage, "there is no replica {}: a roster has positions 0 to {}",
                  *terms_.replica, link_.roster().size() - 1);
    }
    advance_each({link_.roster()[*terms_.replica]}, now);
  } else if (terms_.frontier_only || needs_two_answers()) {
    advance_each(link_.roster(), now);
  } else if (fast_ && !fast_path_failed(now)) {
    advance_fast(now);
    return std::nullopt;
  } else {
    if (std::exchange(fast_, false)) {
      RARE_PATH("read: left the fast path");
      link_.doubt_distance();
    }
    if (alone_) ask_alone(now);
    advance_plain(now);
  }
  if (terms_.frontier_only && enough_frontiers(now)) return Answer{.frontier = link_.frontier()};
  if (hopeless(now)) return fail(is_plainly_ahead(now) ? unstable() : failure());
  return std::nullopt;
}

bool GroupRead::needs_two_answers() const {
  const auto* late = std::get_if<LateQuery>(&question_.query);
  return late != nullptr && !terms_.replica && !late->range.after;
}

void GroupRead::take_one_of_two(Leg& leg, Answer answer) {
  leg.state = Leg::State::replied;
  if (!first_of_two_ || first_of_two_->from == answer.from) {
    first_of_two_ = std::move(answer);
    return;
  }
  const auto reach_of = [](const Answer& each) {
    return std::tie(each.content.revision, each.frontier, each.content.batches_held);
  };
  const bool is_later = reach_of(answer) > reach_of(*first_of_two_);
  std::vector<SensorId> named;
  std::ranges::set_union(answer.content.late_sensors, first_of_two_->content.late_sensors,
                         std::back_inserter(named));
  std::vector<RangePosition> latest = answer.content.late_latest;
  std::ranges::copy(first_of_two_->content.late_latest, std::back_inserter(latest));
  if (!is_later) answer = *first_of_two_;
  answer.content.late_latest = std::move(latest);
  answer.content.late_sensors = std::move(named);
  outcome_ = std::move(answer);
}

void GroupRead::note_winner(NodeId node, Now now) {
  alone_ ? link_.note_crowds_answer(first_source_, node, now) : link_.favour(node);
  // If data is left unconfirmed, the answer took a second request, even of the same replica.
  if (hedged_ && node == first_source_ && !unconfirmed_) {
    link_.note_wasted_hedge(leeway_);
  } else {
    link_.note_no_wasted_hedge();
  }
}

GroupRead::Leg& GroupRead::leg_of(NodeId node) {
  const auto found = std::ranges::find(legs_, node, &Leg::node);
  return found != legs_.end() ? *found : legs_.emplace_back(Leg{node});
}

// Whether `when` has come. If not, this read is advanced again by then.
bool GroupRead::reached(Uptime when, Now now) {
  if (now.steady >= when) return true;
  due_ = std::min(due_, when);
  return false;
}

// Does nothing if the same request was made too recently to repeat it.
void GroupRead::ask(Leg& leg, Request request, Now now) {
  const bool repeated = leg.state != Leg::State::idle && leg.request == request;
  if (repeated && (leg.state == Leg::State::replied || !reached(leg.repeat_at, now))) return;
  if (repeated && leg.on_its_way()) {
    // Each repeat brings the data again, and on a full link the data is what takes the time.
    const Uptime sent = leg.notice_only() ? long_ago : leg.repeat_at - leg.backoff;
    const Uptime since = std::max(link_.answered_earlier(leg.node, id_), sent);
    if (!reached(since + timing::backoff_max, now)) return;
  }

  if (!repeated) leg.working_since = leg.stalled_at = never;
  leg.request = request;
  leg.repeated = repeated;
  leg.state = Leg::State::asked;
  leg.backoff = repeated ? std::min(2 * leg.backoff, timing::backoff_max)
                         : std::max(timing::backoff_min, link_.hedge_delay());
  // On the fast path, silence nearly always means that the instant is ahead, or a gateway is late.
  if (leg.provisional()) leg.backoff = timing::backoff_max;
  const Uptime expected =
      std::max(now.steady, leg.alone ? std::min(answerable_at_ + link_.usual_lag(), terms_.deadline)
                                     : now.steady);
  leg.repeat_at = std::max(expected, leg.provisional() ? answerable_at_ : long_ago) + leg.backoff;
  due_ = std::min(due_, leg.repeat_at);
  leg.silent_since = repeated ? std::min(leg.silent_since, now.steady) : expected;

  if (request != Request::notice_when_held || repeated || !awaits_news(leg.node, now)) {
    send(leg, now);
  } else if (const Row* row = link_.rows().latest_row(leg.node)) {
    RARE_PATH("read: news in place of a notice");
    on_news(leg.node, row->sealed, now);
  }
}

// A read that is asked far ahead might outlast the subscription.
bool GroupRead::awaits_news(NodeId node, Now now) const {
  return saving_.subscribes && at_ < now.wall + timing::live_age_max && link_.sends_news(node, now);
}

// Two are enough to tell the gateways of the instant, even if one of them straggles.
bool GroupRead::is_third_asked(const Leg& leg) const {
  const auto tells = [&](const Leg& other) { return &other != &leg && other.on_its_way(); };
  return leg.request == Request::notice_when_held && !leg.repeated && !saving_.subscribes &&
         std::ranges::count_if(legs_, tells) >= 2;
}

void GroupRead::send(Leg& leg, Now now) {
  Read read{.id = id_,
            .query = leg.notice_only() ? Query(PictureQuery{at_}) : question_.query,
            .wait = std::max(terms_.deadline, now.steady) - now.steady,
            .provisional = leg.provisional(),
            .notice_only = leg.notice_only(),
            .repeated = leg.repeated,
            .groups_known = leg.notice_only() ? UINT32_MAX : question_.groups_known,
            .slack = saving_.slack,
            .wanted_epoch = fast_ ? wanted_ : std::nullopt,
            .clock = terms_.relayed ? end_of_time : now.wall,
            .alone = leg.alone,
            .others_hurry = is_third_asked(leg)};
  ++leg.sends;
  if (leg.repeated && !leg.notice_only() && !std::exchange(leg.has_lost_answer, false)) {
    read.reminder = leg.sends;
  } else {
    leg.last_in_earnest = leg.sends;
  }
  if (leg.provisional() && !saving_.spare) read.proxy_for = link_.token();
  if (saving_.subscribes && leg.provisional()) read.subscription = link_.subscribe(leg.node, now);
  network_.send(peer_of(leg.node), {question_.group, ReadMessage(std::move(read)), question_.life});
}

bool GroupRead::fast_path_failed(Now now) {
  if (legs_.empty()) return false;
  const auto willing = std::ranges::count_if(legs_, [](const Leg& leg) { return !leg.refusal; });
  if (willing < 2 || reached(terms_.deadline, now)) return true;

  // If all that is missing is the disk's work, a second replica would only double it.
  if (works_too_long(leg_of(data_source_), now)) return true;
  if (leg_of(data_source_).state == Leg::State::working && is_stable()) return false;
  if (pressed_at_ != never) {
    return eviction_declined() ||
           reached(pressed_at_ + link_.hedge_delay() + straggle_ + leeway_, now);
  }
  return first_reply_ != never &&
         reached(first_reply_ + timing::majority_overdue + straggle_ + leeway_ + saving_.slack,
                 now);
}

// By a replica that is between terms.
bool GroupRead::eviction_declined() const {
  return wanted_ && std::ranges::any_of(legs_, [this](const Leg& leg) {
           const Row* row = link_.rows().latest_row(leg.node);
           return leg.state == Leg::State::replied && contains(wanted_->view.members, leg.node) &&
                  row != nullptr && row->epoch < *wanted_;
         });
}

bool GroupRead::is_confirmed(const Unconfirmed& provisional) const {
  const auto& [term, answer, sums] = provisional;
  return link_.stable(term) >= at_ &&
         (!sums || (sums->size() == 1 && link_.is_agreed(term, sums->front())));
}

bool GroupRead::is_stable() const {
  const Epoch* epoch = link_.rows().latest_epoch();
  return epoch != nullptr && link_.stable(epoch->term) >= at_;
}

bool GroupRead::wants_second_source() const {
  return !second_source_ && !unconfirmed_ && saving_.slack == 0ns &&
         (saving_.far || link_.is_far()) && std::holds_alternative<PictureQuery>(question_.query);
}

void GroupRead::advance_fast(Now now) {
  CHECK(is_of_final_view(question_.query) && !terms_.replica,
        "rows confirm only the final view, as a whole group has it");
  if (!unconfirmed_ && (!link_.is_member(data_source_) || leg_of(data_source_).refusal)) {
    for (const NodeId node : link_.replicas()) {
      if (link_.is_member(node) && !leg_of(node).refusal) data_source_ = node;
    }
  }
  Leg& source = leg_of(data_source_);
  ask(source, unconfirmed_ ? source.request : Request::data_when_held, now);
  for (const NodeId node : link_.replicas()) {
    if (node == data_source_ || !link_.row_counts(node)) continue;
    Leg& leg = leg_of(node);
    if (leg.state == Leg::State::idle && link_.is_member(node) && wants_second_source()) {
      RARE_PATH("read: asked two replicas for the data");
      second_source_ = node;
    }
    ask(leg, node == second_source_ ? Request::data_when_held : Request::notice_when_held, now);
  }
  if (lacks_only_a_member()) {
    due_ = std::min(due_, proxy_due_);
  } else if (pressed_at_ == never) {
    pass_straggler(now);
  }
  due_ = std::min(due_, terms_.deadline);
  if (fast_path_failed(now)) due_ = now.steady;
}

// The replicas whose rows, in the latest term, reach the instant.
Nodes GroupRead::holders() const {
  Nodes holding;
  for (const NodeId node : link_.replicas()) {
    const Row* row = link_.rows().latest_row(node);
    if (row != nullptr && row->sealed >= at_ &&
        row->epoch.term == link_.rows().latest_epoch()->term) {
      holding.push_back(node);
    }
  }
  std::ranges::sort(holding);
  return holding;
}

void GroupRead::pass_straggler(Now now) {
  const Nodes holding = holders();
  if (holding.size() < 2 || first_reply_ == never) return;
  held_by_two_ = std::min(held_by_two_, std::max(now.steady, first_reply_));
  const Epoch& latest = *link_.rows().latest_epoch();
  const auto holds = [&](NodeId node) { return contains(holding, node); };
  const auto may_come = [&](NodeId node) { return holds(node) || !leg_of(node).refusal; };
  if (std::ranges::all_of(latest.view.members, may_come) &&
      !reached(held_by_two_ + straggle_ + leeway_ + saving_.slack / 2, now)) {
    return;
  }
  press(holding, now);
}

bool GroupRead::lacks_only_a_member() const {
  return fast_ && !outcome_ && unconfirmed_ && link_.stable(unconfirmed_->term) < at_ &&
         link_.proxies().could_name(unconfirmed_->term, at_);
}

Uptime GroupRead::on_picture_ready(Now now) {
  proxy_due_ = now.steady + timing::straggle_by_proxy + saving_.slack / 2;
  return lacks_only_a_member() ? proxy_due_ : never;
}

void GroupRead::confirm(Now now) {
  if (now.steady >= proxy_due_ && lacks_only_a_member()) {
    RARE_PATH("read: named a view by proxy");
    link_.proxies().name(unconfirmed_->term, at_);
  }
  if (!is_confirmed(*unconfirmed_)) return;
  // Each read that such a view ends tells its members, until they are seen to have moved on.
  if (fast_ && pressed_at_ == never && link_.rows().stable(unconfirmed_->term) < at_) {
    const Nodes holding = holders();
    by_proxy_ = holding.size() == 2 && holding != link_.rows().latest_epoch()->view.members;
    if (by_proxy_) press(holding, now);
  }
  outcome_ = std::move(unconfirmed_->answer);
  unconfirmed_.reset();
}

// V5.
void GroupRead::press(const Nodes& holding, Now now) {
  const Epoch& latest = *link_.rows().latest_epoch();
  const auto holds = [&](NodeId node) { return contains(holding, node); };
  pressed_at_ = now.steady;
  // By D8 the two are enough as they are, and then only the data is missing.
  const bool needs_a_view = unconfirmed_ || link_.rows().stable(latest.term) < at_;
  if (needs_a_view && !std::ranges::all_of(latest.view.members, holds)) {
    RARE_PATH("read: asked for an eviction");
    wanted_ = Epoch{latest.term, {latest.view.number + 1, holding}};
    link_.note_wanted(*wanted_, now);
  }
  if (second_source_ && holds(*second_source_)) second_source_.reset();
  if (!unconfirmed_ && !holds(data_source_)) {
    hedged_ = true;
    data_source_ = holding.front();
    if (!needs_a_view) link_.note_asked_again(id_, data_source_, now);
  }
  for (const NodeId node : holding) {
    Leg& leg = leg_of(node);
    const bool for_data = node == data_source_ && !unconfirmed_;
    if (!needs_a_view && !for_data) continue;
    leg.request = for_data ? Request::data_when_held : Request::notice_when_held;
    leg.state = Leg::State::asked;
    leg.silent_since = now.steady;
    leg.repeat_at = now.steady + timing::backoff_max;
    send(leg, now);
  }
}

// A second is asked in this way only if the first has been evicted meanwhile.
void GroupRead::ask_alone(Now now) {
  if (!legs_.empty() && link_.is_member(first_source_)) return;
  Leg& leg = leg_of(link_.crowds_choice(now));
  if (leg.state != Leg::State::idle) return;
  RARE_PATH("read: asked one replica of a crowded group");
  leg.alone = true;
  first_source_ = leg.node;
  ask(leg, Request::final_data, now);
}

std::optional<NodeId> GroupRead::sole_source() const {
  const auto is_quiet = [this](const Leg& leg) {
    return leg.state == (leg.node == first_source_ ? Leg::State::asked : Leg::State::idle);
  };
  return alone_ && std::ranges::all_of(legs_, is_quiet) ? std::optional(first_source_)
                                                        : std::nullopt;
}

void GroupRead::advance_plain(Now now) {
  int promise = 0;
  for (const NodeId node : link_.replicas()) {
    Leg& leg = leg_of(node);
    if (leg.state == Leg::State::idle || leg.provisional()) continue;
    ask(leg, Request::final_data, now);
    promise += promise_of(leg, now);
  }
  while (promise < promise_needed) {
    Leg* next = best_unasked();
    if (next == nullptr) break;
    ask(*next, Request::final_data, now);
    promise += promise_of(*next, now);
  }
}

void GroupRead::advance_each(const Nodes& nodes, Now now) {
  const Request request = terms_.frontier_only ? Request::final_notice : Request::final_data;
  for (const NodeId node : nodes) ask(leg_of(node), request, now);
}

// Whether its answer is coming, or is behind others that are, as fast as the reader's own link
// allows. Another replica's would then only share that link. If it may be the replica's end that is
// narrow, another is asked, and shows which it is.
bool GroupRead::is_arriving(const Leg& leg, Now now) {
  if (!leg.on_its_way()) return false;
  const Inflow inflow = network_.inflow(peer_of(leg.node));
  if (inflow.arriving_at() == long_ago) return false;
  const bool is_page = std::holds_alternative<RangeQuery>(question_.query) ||
                       std::holds_alternative<LateQuery>(question_.query);
  const bool keeps_up =
      inflow.others_bytes_per_second > 0
          ? inflow.bytes_per_second * share_of_a_link_min >= inflow.others_bytes_per_second
          : is_page && inflow.bytes_per_second * (timing::lone_page_takes_max / 1s) >=
                           static_cast<double>(inflow.size);
  if (!keeps_up) return false;
  const Uptime crowded_out_until =
      std::min(inflow.others_at + timing::hedge_delay_max, inflow.at + timing::crowded_out_max);
  return !reached(std::min(std::max(inflow.at + timing::backoff_max, crowded_out_until),
                           now.steady + timing::hedge_delay_max),
                  now);
}

// How much a replica that was asked for a final answer can be counted on.
int GroupRead::promise_of(const Leg& leg, Now now) {
  if (leg.refusal) return 0;
  if (works_too_long(leg, now)) return is_arriving(leg, now) ? promise_needed : 0;
  if (leg.state == Leg::State::parked) return promise_needed / 2;
  if (leg.state == Leg::State::working) return promise_needed;
  if (leg.silent_since == never) return 0;
  const Duration delay =
      terms_.first_choice ? timing::hedge_delay_max
                          : std::max(link_.hedge_delay(), least_hedge_delay_for(question_.query));
  const bool overdue = reached(leg.silent_since + delay + leeway_, now) && !is_arriving(leg, now);
  hedged_ |= overdue;
  return overdue ? 0 : promise_needed;
}

// A replica that has just replied is known to be running. One that was asked and has not is the
// likely straggler.
GroupRead::Leg* GroupRead::best_unasked() {
  const NodeId favourite = terms_.first_choice.value_or(link_.favourite());
  const auto merit = [&](const Leg& leg) {
    return std::tuple(leg.state == Leg::State::replied, !leg.refusal, leg.silent_since == never,
                      link_.is_member(leg.node), leg.node == favourite);
  };
  Leg* best = nullptr;
  for (Leg& leg : legs_) {
    if ((leg.state == Leg::State::idle || leg.provisional()) &&
        contains(link_.replicas(), leg.node) && (best == nullptr || merit(leg) > merit(*best))) {
      best = &leg;
    }
  }
  return best;
}

// One replica alone may be far behind, so a second gets a moment to speak.
bool GroupRead::enough_frontiers(Now now) {
  const auto replies = std::ranges::count(legs_, Leg::State::replied, &Leg::state);
  return replies > 1 ||
         (replies == 1 && (terms_.replica || reached(first_reply_ + timing::last_word, now)));
}

}  // namespace freezeframe::reads
