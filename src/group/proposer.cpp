#include "group/proposer.h"

#include <algorithm>

#include "base/check.h"
#include "group/span_exchange.h"
#include "group/unfetched.h"

namespace freezeframe::protocol {
namespace {

constexpr Duration review_gap = 500us;

// A term waits for each first member to fetch its cuts, which one that is full or far behind may
// not do for long. With little else to write, it is also the quickest to report.
bool awaits_a_better_member(const Config& config, const Reports& reports, const PeerTable& peers,
                            const Voters& present) {
  const auto is_slow_to_accept = [&](NodeId node) {
    const Report& report = reports.at(node);
    return batches_lacking(report, config) > 0 &&
           (peers.is_full(node) || report.settled < config.bound - 2 * timing::far_behind);
  };
  const auto may_yet_report = [&](const Voter& voter) {
    return voter.verified && !reports.contains(voter.node) && !peers.is_full(voter.node) &&
           contains(config.roster, voter.node);
  };
  return std::ranges::any_of(config.first_members, is_slow_to_accept) &&
         std::ranges::any_of(present, may_yet_report);
}

}  // namespace

Proposer::Proposer(const ReplicaState& state, PeerTable& peers, const Silence& silence,
                   std::uint64_t seed)
    : state_(state), peers_(peers), silence_(silence), random_(seed) {
  requests_.allow([&state, &silence](StreamId stream) {
    return std::max(state.allowance(), silence.usual_pause_of(stream));  // V6
  });
}

void Proposer::on_promised(Now now) {
  if (proposal_ && proposal_->term < state_.vote.promised) proposal_.reset();
  // Only a term that has had its time shows that the timeout is too short. Wedges that come out of
  // a queue, or from a replica that keeps restarting, would raise it to seconds at once.
  if (promises_since_commit_ == 0 || now.steady >= promised_at_ + timeout() / 2)
    ++promises_since_commit_;
  promised_at_ = now.steady;
  propose_at_ = never;
  review_soon();
}

void Proposer::on_committed(Now now) {
  peers_.hear_of({});
  finds_disks_old_ = false;
  barred_until_ = long_ago;
  if (state_.committed_term() >= state_.vote.promised) {
    if (std::exchange(promises_since_commit_, 0) > 0) {
      usual_timeout_ = std::clamp<Duration>(2 * (now.steady - promised_at_),
                                            timing::term_timeout_min, timing::heartbeat);
    }
    proposal_.reset();
    propose_at_ = never;
  }
  review_soon();
}

void Proposer::on_nack(const Nack& nack) {
  counter_seen_ = std::max(counter_seen_, nack.promised.counter);
}

std::optional<Config> Proposer::on_report(NodeId from, Report report, Now now) {
  unanswered_.erase(from);
  if (!proposal_ || report.term != proposal_->term) return std::nullopt;
  CHECK(state_.latest() != nullptr, "a replica with an empty disk proposes nothing");
  counter_seen_ = std::max(counter_seen_, report.retired_in.counter);
  reports_[from] = std::move(report);
  if (const Config* base = base_of(reports_)) {
    peers_.hear_of(base->replicas());
    // Each try would restart the others' timeouts, which may be far longer than this replica's.
    // One that expected to be barred goes by the whole roster's reports only.
    const bool settled =
        may_propose(*state_.latest(), state_.self) ||
        std::ranges::all_of(base->roster, [this](NodeId node) { return reports_.contains(node); });
    if (settled && !may_propose(*base, state_.self))
      barred_until_ = now.steady + 2 * timing::term_timeout_max;
  }

  // Trust stands in for replicas that are gone, never for one that is only slower to report.
  Circumstances known = circumstances(now);
  known.upgraded = upgraded_;
  const bool trust =
      forcing_ && requests_.trusts_disks(now) &&
      std::ranges::all_of(known.present, [&](const Voter& voter) {
        return reports_.contains(voter.node) || !contains(peers_.replicas(), voter.node);
      });
  std::optional<Config> config =
      next_config(*proposal_, reports_, requests_, known, trust, &undecided_);
  finds_disks_old_ = !config && (finds_disks_old_ || show_an_old_disk(reports_));
  // One whose disk hangs, or that is deaf, goes on greeting.
  std::erase_if(known.present, [this](const Voter& voter) { return unanswered_[voter.node] > 2; });
  if (!config || awaits_a_better_member(*config, reports_, peers_, known.present)) return {};
  undecided_.clear();
  proposal_.reset();  // T4: never a second config for a term.
  note_overruled_silences(*config, now);
  return config;
}

// The others count a silence only while the group works, so term after term would keep them from
// ever agreeing.
void Proposer::note_overruled_silences(const Config& config, Now now) {
  for (const Stream& stream : config.streams) {
    const Duration patience = requests_.patience_with(stream);
    if (stream.closed || silence_.of(stream.id) < patience) continue;
    const Duration agreed = agreed_silence(reports_, state_.self, stream.id);
    if (agreed < patience) overruled_until_[stream.id] = now.steady + (patience - agreed) / 2;
  }
}

std::optional<Wedge> Proposer::on_turn(Now now) {
  if (now.steady >= std::min(next_turn(), first_silence_due())) review(now);
  if (now.steady < propose_at_) return std::nullopt;
  if (promises_since_commit_ > 0) RARE_PATH("term: retried after a timeout");
  counter_seen_ =
      1 + std::max({counter_seen_, state_.vote.promised.counter, state_.committed_term().counter});
  // I4. It must outrank whatever terms the missing replicas had, those of other recoveries too.
  forcing_ = requests_.trusts_disks(now) && needs_force(now);
  if (forcing_) {
    const std::int64_t clock = std::max<std::int64_t>(now.wall.time_since_epoch() / 1ms, 0);
    counter_seen_ = std::max<std::uint64_t>(counter_seen_ + timing::forced_term_leap, clock);
  }
  proposal_ =
      Wedge{{counter_seen_, state_.self, state_.incarnation}, peers_.names(), true, own_level};
  upgraded_ = peers_.upgraded();
  reports_.clear();
  for (const Name& name : proposal_->names) ++unanswered_[name.node];
  return proposal_;
}

Uptime Proposer::watch_silences(Now now) {
  for (Watched& each : watched_) {
    const Duration left = each.asked_about_after - silence_.of(each.stream);
    if (left > 0ns)
      each.review_at = now.steady + std::max(left + silence_.rest_left(each.stream), review_gap);
  }
  return first_silence_due();
}

Uptime Proposer::first_silence_due() const {
  Uptime first = never;
  for (const Watched& each : watched_) first = std::min(first, each.review_at);
  return first;
}

void Proposer::review(Now now) {
  watched_.clear();
  if (!proposal_ || now.steady >= promised_at_ + timeout()) requests_.expire(now);
  review_at_ = now.steady + timing::heartbeat;
  std::erase_if(overruled_until_, [&](const auto& entry) { return entry.second <= now.steady; });
  // I4. The operator agreed to one recovery, and not to another after a further failure.
  if (requests_.trusts_disks(now) && state_.latest() != nullptr && !needs_force(now))
    requests_.end_trust();
  greet_stand_ins(now);
  if (now.steady < barred_until_ || !may_try(now) || !needs_a_term(now)) {
    propose_at_ = never;
  } else if (propose_at_ == never) {
    const Uptime free_at = promises_since_commit_ > 0 ? promised_at_ + timeout() : long_ago;
    propose_at_ = std::max(now.steady, free_at) + stagger(now);
    if (!may_propose(*state_.latest(), state_.self) || !has_quorum(now))
      propose_at_ += timing::term_timeout_max / 2;
  }
  if (!state_.committed) return;
  if (!state_.committed->next_roster.empty()) review_at_ = now.steady + timing::urgent_heartbeat;
  for (const auto& [stream, until] : overruled_until_) review_at_ = std::min(review_at_, until);
  for (const Stream& stream : state_.committed->streams) {
    if (stream.closed || stream.slot == clock_slot || !is_in_the_way(stream)) continue;
    const Duration patience = requests_.patience_with(stream);
    const Duration left = patience - silence_.of(stream.id);
    // The last quarter is for the round trip that vouches for the silence.
    const Duration until_asking = left - patience / 4;
    if (until_asking <= 0ns && vouchable_silence(stream.id, now) < patience) peers_.ask_all();
    if (left <= 0ns) continue;
    const Duration wait = until_asking > 0ns ? until_asking : left;
    const Uptime at = now.steady + std::clamp(wait, review_gap, timing::heartbeat);
    if (patience < stream.grace) {
      watched_.push_back({stream.id, patience - patience / 4, at});
    } else {
      review_at_ = std::min(review_at_, at);
    }
  }
}

std::optional<Nodes> Proposer::roster_with_stand_ins(Now now) const {
  if (state_.latest() == nullptr || !requests_.trusts_disks(now)) return std::nullopt;
  const Nodes roster = requests_.with_stand_ins(*state_.latest(), peers_.present(now)).roster;
  return roster == state_.latest()->roster ? std::nullopt : std::optional(roster);
}

// I5. They are in no roster yet, so they speak only when asked.
void Proposer::greet_stand_ins(Now now) {
  const std::optional<Nodes> roster = roster_with_stand_ins(now);
  if (!roster) return;
  peers_.hear_of(*roster);
  if (now.steady < greet_stand_ins_at_) return;
  greet_stand_ins_at_ = now.steady + timing::heartbeat / 2;
  peers_.ask_all();
}

// A replica that cannot gather a quorum keeps quiet: its Wedge would only stop the others. But
// after restarts its config may be old, and only the reports show who may propose, with whom. So
// one that takes itself for the leaver, or that a peer waits for, tries too if nobody else has for
// long.
bool Proposer::may_try(Now now) const {
  if (state_.latest() == nullptr) return false;
  const Config& config = *state_.latest();
  if (peers_.is_left_to_others(config.term, now) && state_.in_roster()) return true;
  Voters hearers = peers_.present(now);
  std::erase_if(hearers, [this](const Voter& voter) {
    const Hello* hello = peers_.last_hello(voter.node);
    return hello != nullptr && contains(hello->unheard, state_.self);
  });
  if (!is_quorum_now(hearers, now)) return false;
  if (may_propose(config, state_.self)) return true;
  return contains(config.roster, state_.self) && !has_verified_majority(now);
}

bool Proposer::has_verified_majority(Now now) const {
  Nodes verified;
  for (const Voter& voter : peers_.present(now)) {
    if (voter.verified) verified.push_back(voter.node);
  }
  return state_.latest()->is_majority(verified);
}

bool Proposer::needs_force(Now now) const {
  return !has_verified_majority(now) || !state_.split.empty();
}

bool Proposer::has_quorum(Now now) const { return is_quorum_now(peers_.present(now), now); }

bool Proposer::is_quorum_now(const Voters& present, Now now) const {
  if (state_.latest() == nullptr) return false;
  if (!requests_.trusts_disks(now)) return is_quorum(*state_.latest(), present, false);
  return is_quorum(requests_.with_stand_ins(*state_.latest(), present), present, true);
}

bool Proposer::needs_a_term(Now now) const {
  if (!state_.committed || state_.vote.promised > state_.committed->term) return true;
  if (peers_.has_stranger(*state_.committed, now) || roster_with_stand_ins(now)) return true;
  if (!state_.working()) return false;  // It is catching up, and the others see the same requests.
  Config changed = *state_.committed;
  for (Stream& stream : changed.streams) stream.split |= state_.split.contains(stream.id);
  Circumstances known = circumstances(now);
  known.upgraded = peers_.upgraded();
  known.silent_for = [&](StreamId stream) {
    const Stream* open = state_.committed->find(stream);  // Unless this very term would open it.
    const bool counts =
        open != nullptr && is_in_the_way(*open) && !overruled_until_.contains(stream);
    return counts ? std::min(silence_.of(stream), vouchable_silence(stream, now)) : 0ns;
  };
  return requests_.apply(changed, known);
}

// A term stops the group for two syncs. So a silent side stream that nobody waits for is left for
// the next term to close.
bool Proposer::is_in_the_way(const Stream& stream) const {
  return !stream.side || state_.held(stream).seal <= state_.revision_awaited;
}

// To a replica whose own link has stalled, every writer is silent, and its term would only stop the
// others. So it must have heard a peer in the second half of the silence.
Duration Proposer::vouchable_silence(StreamId stream, Now now) const {
  const Duration silence = silence_.of(stream);
  const Duration deaf_for = std::min(silence, now.steady - peers_.last_heard_a_peer());
  return 2 * (silence - deaf_for);
}

Circumstances Proposer::circumstances(Now now) const {
  Circumstances known{state_.self, peers_.present(now),
                      [this](StreamId stream) { return silence_.of(stream); }};
  known.is_directory = state_.group == directory_group;
  known.sensors_listed = state_.listing.last().sensors;
  if (state_.committed && std::ranges::all_of(state_.committed->next_roster, [&](NodeId node) {
        const Config& config = *state_.committed;
        const Row* row = state_.rows.latest_row(node);
        if (row == nullptr || row->epoch.term != config.term) return false;
        if (contains(config.roster, node)) return true;
        // In a quiet group even a full disk catches up. The directory then tries another spare.
        if (!config.joint && peers_.is_full(node)) return false;
        if (may_lack_a_span(state_, peers_, node, config, now)) return false;  // E5
        const Hello* hello = peers_.last_hello(node);
        return hello == nullptr || !has_unfetched(*hello) || requests_.is_needed_at_once(node);
      })) {
    known.accepted_by_next_roster = state_.committed->term;
  }
  return known;
}

Duration Proposer::timeout() const {
  const unsigned doublings = std::min(std::max(promises_since_commit_, 1U) - 1, 10U);
  const Duration usual = std::max({usual_timeout_, timing::term_timeout_min + 3 * state_.round_trip,
                                   timing::patiences_per_term * (patience_ - state_.allowance())});
  return std::min(usual * (1 << doublings), timing::term_timeout_max);
}

// The first member goes at once, and the others only if it does not. A learner is likely to be
// slow, and would keep the group wedged for long, so it goes last. After a term has failed they
// take turns, because its proposer may be one that can never succeed.
Duration Proposer::stagger(Now now) {
  const Epoch* epoch = state_.rows.latest_epoch();
  const Term& promised = state_.vote.promised;
  const bool failed = promised > state_.committed_term();
  const auto place = [&](const Voter& voter) {
    const bool member = epoch != nullptr && contains(epoch->view.members, voter.node);
    const bool has_had_its_turn = failed && voter.node <= promised.proposer;
    return std::tuple(!failed && !(member && voter.verified), has_had_its_turn, voter.node);
  };
  const Voters present = peers_.present(now);
  CHECK(present.front().node == state_.self, "a replica lists itself first");
  const auto mine = place(present.front());
  std::int64_t rank = 0;
  for (const Voter& voter : present) {
    if (place(voter) >= mine || !may_propose(*state_.latest(), voter.node)) continue;
    rank += std::get<0>(place(voter)) == std::get<0>(mine) ? 1 : 6;
  }
  const Duration step = timeout() / 3;
  const bool contested = promises_since_commit_ > 1;
  return rank * step + (contested ? Duration(random_() % (2 * step.count())) : 0ns);
}

}  // namespace freezeframe::protocol
