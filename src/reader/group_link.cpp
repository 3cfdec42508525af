#include "reader/group_link.h"

#include <algorithm>

#include "reader/timing.h"

namespace freezeframe::reads {
namespace {

// Of each replica: half a second of batches. A read that needs an older one takes the slow path.
constexpr std::size_t sums_max = 512;

// A group is far off if three trips in four are long. On a crowded machine some are, but there a
// second copy would only lengthen the queues.
constexpr int far_trips_needed = 4;
constexpr int far_trips_max = 12;
constexpr int far_trips_per_other = 3;

// A larger part takes longer to send than to ask for.
constexpr std::size_t doubled_part_max = 64 << 10;

}  // namespace

void GroupLink::hint(const Nodes& roster) {
  if (roster == hinted_) return;
  hinted_ = roster;
  term_ = {};
  set_rosters(roster, {});
}

void GroupLink::learn(NodeId from, const ReadReply& reply, Now now) {
  if (reply.term > term_ && !reply.roster.empty()) {
    term_ = reply.term;
    set_rosters(reply.roster, reply.next_roster);
  }
  if (reply.row) {
    rows_.add(*reply.row);
    if (reply.proxy != ProxyToken{} && reply.proxy == token()) proxies_.add(*reply.row);
    note_sums(*reply.row, reply.sums);
    note_trip(from, reply, now);
  }
  frontier_ = std::max(frontier_, reply.frontier);
  if (reply.crowded) crowded_until_ = now.steady + timing::crowd_remembered;
  if (reply.crowded && !reply.has_room) spread_until_ = now.steady + timing::spread_remembered;
  if (reply.answer) {
    auto last = std::ranges::find(last_answers_, from, &LastAnswer::node);
    if (last == last_answers_.end()) last = last_answers_.emplace(last);
    *last = {from, reply.id, now.steady};
  }
  if (reply.outcome != ReadReply::Outcome::news) return;
  const auto known = std::ranges::find(subscriptions_, from, &Subscription::node);
  if (known != subscriptions_.end()) known->heard_at = now.steady;
}

void GroupLink::note_sums(const Row& row, const std::optional<std::vector<RunningSum>>& sums) {
  auto known = std::ranges::find(sums_, row.from, &Sums::node);
  if (known == sums_.end()) known = sums_.insert(known, {row.from});
  if (row.epoch.term < known->term) return;
  if (row.epoch.term > known->term) *known = {row.from, row.epoch.term};
  known->has_none |= !sums;
  if (!sums) return;
  for (const RunningSum sum : *sums) {
    if (known->latest.empty() || known->latest.front() != sum) known->latest.push_front(sum);
  }
  if (known->latest.size() > sums_max) known->latest.resize(sums_max);
}

// During a replacement only the members are known to be a majority of each roster.
bool GroupLink::is_agreed(const Term& term, RunningSum sum) const {
  const auto agrees = [&](NodeId node) {
    const auto known = std::ranges::find(sums_, node, &Sums::node);
    return known != sums_.end() && known->term == term &&
           (known->has_none || std::ranges::find(known->latest, sum) != known->latest.end());
  };
  if (replicas_.size() > roster_.size())
    return std::ranges::all_of(rows_.latest_epoch()->view.members, agrees);
  return std::ranges::count_if(roster_, agrees) > std::ssize(roster_) / 2;
}

void GroupLink::set_rosters(const Nodes& roster, const Nodes& next_roster) {
  subscriptions_.clear();
  last_answers_.clear();
  roster_ = replicas_ = roster;
  for (const NodeId node : next_roster) {
    if (!contains(replicas_, node)) replicas_.push_back(node);
  }
}

bool GroupLink::is_member(NodeId node) const {
  const Epoch* epoch = rows_.latest_epoch();
  return epoch == nullptr || epoch->term < term_ || contains(epoch->view.members, node);
}

bool GroupLink::row_counts(NodeId node) const {
  if (is_member(node)) return true;
  const Row* own = rows_.latest_row(node);
  // One that has just been evicted is mostly back before the instant comes.
  if (own != nullptr && (own->epoch == *rows_.latest_epoch() ||
                         std::min(own->sealed, end_of_time) + timing::live_age_max > frontier_)) {
    return true;
  }
  const Row* row = rows_.latest_row(favourite());
  return row != nullptr && row->any_two;
}

NodeId GroupLink::favourite() const {
  if (favourite_ && contains(replicas_, *favourite_) && is_member(*favourite_)) return *favourite_;
  return first_member_from(spread_);
}

NodeId GroupLink::crowds_choice(Now now) const {
  return now.steady < spread_until_ ? favourite() : first_member_from(raw(group_));
}

// One answer may lose a race, but a front that this reader cannot reach would lose them all.
void GroupLink::note_crowds_answer(NodeId asked, NodeId winner, Now now) {
  if (winner != asked) favourite_ = winner;
  if (now.steady < spread_until_) return;
  front_avoided_for_ = winner == asked ? 0ns
                                       : std::clamp(2 * front_avoided_for_, timing::backoff_min,
                                                    timing::spread_remembered);
  spread_until_ = now.steady + front_avoided_for_;
}

NodeId GroupLink::first_member_from(std::uint64_t position) const {
  for (std::size_t i = 0; i < roster_.size(); ++i) {
    const NodeId node = roster_[(position + i) % roster_.size()];
    if (is_member(node)) return node;
  }
  return roster_.front();
}

Duration GroupLink::hedge_delay() const {
  return std::clamp(3 * round_trip_, timing::hedge_delay_min, timing::hedge_delay_max);
}

// One reply that was held up must not slow the hedges that follow, so a sample counts for no more
// than twice the present delay.
void GroupLink::note_round_trip(Duration taken) {
  round_trip_ += (std::min(taken, 2 * hedge_delay()) - round_trip_) / 8;
}

bool GroupLink::is_far() const {
  return far_trips_ >= far_trips_needed && part_size_ <= doubled_part_max;
}

void GroupLink::note_wanted(const Epoch& epoch, Now now) {
  if (std::exchange(wanted_, epoch) != Wanted(epoch)) wanted_at_ = now.steady;
}

void GroupLink::note_asked_again(ReadId read, NodeId node, Now now) {
  wanted_ = std::pair(read, node);
  wanted_at_ = now.steady;
}

void GroupLink::doubt_distance() { far_trips_ = std::max(far_trips_ - far_trips_per_other, 0); }

void GroupLink::note_trip(NodeId from, const ReadReply& reply, Now now) {
  if (reply.answer && reply.outcome == ReadReply::Outcome::provisional) {
    if (const auto* picture = std::get_if<PictureAnswer>(&reply.answer->body))
      part_size_ = picture->records.size();
  }
  if (wanted_at_ == never) return;
  const bool is_the_data = reply.answer && wanted_ == Wanted(std::pair(reply.id, from));
  if (!is_the_data && wanted_ != Wanted(reply.row->epoch)) return;
  const Duration taken = now.steady - std::exchange(wanted_at_, never);
  if (taken < timing::far_trip_min || taken > timing::far_trip_max) return doubt_distance();
  far_trips_ = std::min(far_trips_ + 1, far_trips_max);
}

// It settles where one answer in fifty takes longer. How much longer counts for nothing.
void GroupLink::note_lag(Duration lag) {
  const Duration step = std::max(usual_lag_ / 8, timing::lag_step_min);
  usual_lag_ =
      std::clamp(usual_lag_ + (lag > usual_lag_ ? step : -step / 49), 0ns, timing::usual_lag_max);
}

// Reads that were in flight together must not each double it.
void GroupLink::note_wasted_hedge(Duration leeway_given) {
  leeway_ = std::max(leeway_, std::min(2 * leeway_given + timing::leeway_step, timing::leeway_max));
}

void GroupLink::note_no_wasted_hedge() { leeway_ -= leeway_ / timing::leeway_decay; }

Uptime GroupLink::answered_earlier(NodeId node, ReadId read) const {
  const auto last = std::ranges::find(last_answers_, node, &LastAnswer::node);
  return last != last_answers_.end() && last->read < read ? last->at : long_ago;
}

Duration GroupLink::subscribe(NodeId node, Now now) {
  auto known = std::ranges::find(subscriptions_, node, &Subscription::node);
  if (known == subscriptions_.end()) known = subscriptions_.insert(known, Subscription{node});
  known->renewed_at = now.steady;
  return timing::subscription_lasts;
}

bool GroupLink::sends_news(NodeId node, Now now) const {
  const auto known = std::ranges::find(subscriptions_, node, &Subscription::node);
  return known != subscriptions_.end() && now.steady < known->renewed_at + timing::renew_after &&
         now.steady < known->heard_at + timing::news_overdue;
}

}  // namespace freezeframe::reads
