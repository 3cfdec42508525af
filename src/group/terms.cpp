#include "group/terms.h"

#include "base/check.h"
#include "base/codec.h"
#include "group/span_exchange.h"
#include "wire/message.h"

namespace freezeframe::protocol {
namespace {

// Of all the streams in a report, at 16 bytes each. A replica that has just started knows of little
// that is delivered; any other lists two or three.
constexpr std::size_t sums_max = 4096;
constexpr std::size_t sums_of_a_split_max = 16384;

}  // namespace

Terms::Terms(ReplicaState& state, PeerTable& peers, const Silence& silence, Proposer& proposer,
             const Canvass& canvass, const GroupClock& clock)
    : state_(state),
      peers_(peers),
      silence_(silence),
      proposer_(proposer),
      canvass_(canvass),
      clock_(clock) {
  // A vote that cannot be read is an empty disk, which has promised nothing (S2).
  state_.vote = deserialize<Vote>(state_.store.vote()).value_or(Vote{});
  const Life unknown = state_.vote.accepted ? from_before_lives : no_config_yet;
  state_.shown_life = is_known(state_.vote.origin.life) ? state_.vote.origin.life : unknown;
}

void Terms::on_create(const Config& config) {
  // The first term's Wedge may have come first. Its promise stands.
  const bool blank = state_.latest() == nullptr;
  if (!blank || config.term != Term{} || !contains(config.roster, state_.self)) return;
  state_.vote.accepted = config;
  // A restore brings its streams from a backup, which has moved their cuts.
  for (Stream& stream : state_.vote.accepted->streams) stream.cut_sum = unknown_sum;
  save_vote();
}

void Terms::on_wedge(const Wedge& wedge, Now now) {
  if (!has_name(wedge.names, state_.self, state_.incarnation)) {
    RARE_PATH("wedge: for an earlier incarnation");
    peers_.greet(wedge.term.proposer);
  } else if (wedge.term > state_.vote.promised) {
    state_.vote.promised = wedge.term;
    save_vote();
    report_owed_ = true;
    proposer_.on_promised(now);
  } else if (wedge.term < state_.vote.promised) {
    RARE_PATH("wedge: refused");
    state_.send(peer_of(wedge.term.proposer), Nack{state_.vote.promised});
  }
}

// Rows stopped when the promise was made, so `held` is now at least what any of them said.
void Terms::report(Now now) {
  CHECK(state_.vote_synced, "a report waits until its promise is on disk");
  Report report{state_.vote.promised, state_.trusted(), state_.intact(), state_.vote.accepted};
  report.base = state_.store.base();
  report.retired_in = state_.retired_in;
  report.branch = state_.vote.origin.branch;
  report.settled = state_.store.settled();
  report.clock = std::max(clock_.steadied(now).wall, clock_.kept(now));
  report.uptime = now.steady - state_.started_at;
  canvass_.tell(report);
  report_was_early_ = canvass_.is_open();
  if (report.accepted) {
    const Store::Final kept = state_.store.final_under(*report.accepted);
    report.final_through = kept.through;
    report.revisions_final_before = kept.revisions_before;
    for (Stream& stream : report.accepted->streams) {
      const bool folded = stream.closed && state_.store.beneath_base(stream.id) >= stream.cut.count;
      const bool own = report.term.proposer == state_.self;
      const Duration silent_for = own ? silence_.of(stream.id) : silence_.unheard_for(stream.id);
      report.entries.push_back(
          {stream.id, state_.held(stream), silent_for, folded, state_.store.reach(stream.id)});
      stream.split |= state_.split.contains(stream.id);
      if (stream.slot == clock_slot || folded) continue;
      const std::size_t count_max =
          stream.split ? sums_of_a_split_max : sums_max / report.accepted->streams.size() + 16;
      stream.reported = state_.store.last_batches(stream.id, count_max, stream.split);
    }
  }
  const NodeId proposer = report.term.proposer;
  if (proposer == state_.self) {
    on_report(proposer, std::move(report), now);
  } else {
    state_.send(peer_of(proposer), std::move(report));
  }
}

void Terms::on_report(NodeId from, Report report, Now now) {
  const std::optional<Config> config = proposer_.on_report(from, std::move(report), now);
  if (!config) return;
  state_.send_to_others(config->replicas(), Install{*config});
  on_install(*config);
}

void Terms::on_install(const Config& config) {
  if (!has_name(config.names, state_.self, state_.incarnation)) return;
  if (!contains(config.replicas(), state_.self)) return;
  if (config.term < state_.vote.promised || config.term < state_.committed_term()) return;
  if ((state_.offered && config.term <= state_.offered->term) || !can_follow(config)) return;
  state_.offered = config;
  if (!state_.vote.accepted) join_branch_of(config);
  // A commit that it was still catching up with may be one that the recovery gives up.
  if (state_.committed && !state_.committed->shares_branch(config))
    state_.committed = state_.current;
}

// I4. A config of a branch that this replica has left is lower than its own, and is ignored.
bool Terms::can_follow(const Config& config) {
  const Term branch = state_.vote.origin.branch;
  if (!config.recovery || config.recovery->term == branch) return true;
  if (config.term < std::max(state_.accepted_term(), branch)) return false;
  // It may have gone on by the old branch since it was heard, with no config to show for that.
  const bool was_heard = config.continues({state_.self, state_.accepted_term()}, branch) &&
                         state_.store.settled() <= config.recovery->bound;
  if (was_heard || state_.store.blank()) return true;
  RARE_PATH("replica: its branch was abandoned");
  abandoned_ = true;
  return false;
}

// The store writes in order, so this is on disk before any batch of that branch.
void Terms::join_branch_of(const Config& config) {
  if (!config.recovery || state_.vote.origin.branch == config.recovery->term) return;
  state_.vote.origin.branch = config.recovery->term;
  save_origin();
}

void Terms::on_committed(const Config& config, Now now) {
  if (config.term <= state_.committed_term() || !can_follow(config)) return;
  join_branch_of(config);
  const bool was_in_roster = state_.in_roster();
  state_.committed = config;
  Nodes peers = config.replicas();
  peers.erase(std::remove(peers.begin(), peers.end(), state_.self), peers.end());
  state_.store.learn(config.settings, peers);
  state_.has_left = (was_in_roster || state_.has_left) && !state_.in_roster();
  if (state_.has_left) {
    RARE_PATH("replica: retired");
    peers_.greet_all_now();
  }
  for (const Stream& stream : config.streams) {
    if (!stream.closed || state_.store.appended(stream.id).count <= stream.cut.count) continue;
    RARE_PATH("commit: batches past an end discarded");
    const Stream* accepted = state_.vote.accepted ? state_.vote.accepted->find(stream.id) : nullptr;
    if (accepted != nullptr && accepted->cut.count > stream.cut.count) {
      // Noted first, or after a restart the batches would seem to be missing through damage.
      RARE_PATH("commit: an accepted cut is overruled");
      state_.vote.overruled = true;
      save_vote();
    }
    state_.store.discard_after(stream.id, stream.cut);
  }
  on_install(config);
  proposer_.on_committed(now);
}

void Terms::advance(Now now) {
  if (!state_.vote_synced) state_.vote_synced = state_.store.vote() == vote_bytes_;
  const Life life = state_.vote.origin.life;
  if (is_known(life) && state_.shown_life != life && state_.store.vote() == vote_bytes_) {
    state_.shown_life = life;
  }
  if (state_.vote.promised <= std::max(state_.accepted_term(), state_.committed_term()))
    report_was_early_ = false;
  report_owed_ = report_owed_ || (report_was_early_ && !canvass_.is_open());
  if (state_.vote_synced && std::exchange(report_owed_, false)) report(now);
  notice_commit(state_.vote.accepted, now);
  notice_commit(state_.offered, now);
  if (state_.committed && (!state_.current || state_.current->term < state_.committed_term()))
    drop_void_batches(*state_.committed);
  if (state_.offered) drop_void_batches(*state_.offered);
  if (state_.offered) accept_offered(now);
  if (state_.committed) make_current();
}

// W5. Until the config has committed, this replica may be one of the two that hold a delivered
// batch. It then drops only what is named, unless it has never sent a row of that stream.
void Terms::drop_void_batches(const Config& config) {
  for (const Stream& stream : config.streams) {
    std::optional<std::uint64_t> sound;
    for (const BatchSum& batch : stream.void_batches) {
      if (state_.store.sum_at(stream.id, batch.number) == batch.sum)
        sound = std::min(sound.value_or(UINT64_MAX), batch.number - 1);
    }
    if (!sound && state_.differs_from_cut(stream)) {
      state_.split.insert(stream.id);
      const bool sent_rows = state_.vote.accepted && state_.vote.accepted->find(stream.id);
      if (config.term == state_.committed_term() || !sent_rows) sound = 0;
    }
    if (!sound || !state_.store.rewind(stream.id, *sound)) continue;
    RARE_PATH("term: batches that no majority has are dropped");
    state_.split.insert(stream.id);
    ++state_.rewinds;
  }
}

void Terms::accept_offered(Now now) {
  const Config& config = *state_.offered;
  const Vote& vote = state_.vote;
  if (config.term < std::max(vote.promised, state_.committed_term()) ||
      (vote.accepted && config.term <= vote.accepted->term)) {
    state_.offered.reset();
    return;
  }
  const bool is_first = contains(config.first_members, state_.self);
  const bool may_accept = is_first || config.term == state_.committed_term();
  // Fetch first. Whoever reports this config later vouches for its cuts.
  if (!may_accept || !holds_all_of(config)) return;
  // E5. Its disk may have been one of the majority that kept a hold.
  if (!is_first && !state_.intact() && may_lack_a_span(state_, peers_, state_.self, config, now))
    return;
  if (state_.store.damaged()) state_.store.mark_repaired();
  if (config.term > vote.promised) report_owed_ = false;
  Origin origin = vote.origin;
  if (config.recovery) origin.branch = config.recovery->term;
  state_.vote = {config.term, std::exchange(state_.offered, std::nullopt), false, origin};
  save_vote();
}

// T6. A later view proves a commit too, since only a committed term has any (V1).
void Terms::notice_commit(const std::optional<Config>& config, Now now) {
  if (!config || config->term <= state_.committed_term()) return;
  const Epoch* epoch = state_.rows.latest_epoch();
  const bool moved_on = epoch != nullptr && epoch->term == config->term && epoch->view.number > 0;
  if (!moved_on && !state_.rows.in_force(config->term)) return;
  const Config& committed = *config;
  on_committed(committed, now);
  for (const Name& name : committed.names) {
    if (name.node != state_.self && !contains(committed.first_members, name.node)) {
      state_.send(peer_of(name.node), Committed{committed});
    }
  }
  peers_.greet_all_now();  // A newcomer has no name yet, and learns of the group from a Hello.
}

void Terms::make_current() {
  const Config& committed = *state_.committed;
  CHECK(!state_.current || state_.current->term <= committed.term,
        "only a committed config is current");
  if (!state_.current || state_.current->term < committed.term) {
    if (!state_.in_roster() || !holds_all_of(committed)) return;
    state_.current = committed;
    std::erase_if(state_.split, [&](StreamId id) {
      const Stream* stream = committed.find(id);
      return stream == nullptr || stream->closed;
    });
    state_.store.configure(committed);
    proposer_.review_soon();
  }
  if (!state_.verified && state_.working()) {
    state_.verified = true;
    peers_.greet_all_now();
  }
}

bool Terms::holds_all_of(const Config& config) const {
  return state_.store.late_settled() >= config.forgotten && state_.holds_cuts(config);
}

Uptime Terms::on_turn(Now now) {
  if (const std::optional<Wedge> wedge = proposer_.on_turn(now)) {
    on_wedge(*wedge, now);
    state_.send_to_others(peers_.replicas(), *wedge);
  }
  return proposer_.next_turn();
}

void Terms::save_vote() {
  CHECK(!state_.vote.overruled || state_.vote.accepted, "only an accepted config is overruled");
  state_.vote_synced = false;
  save_origin();
}

void Terms::save_origin() {
  vote_bytes_ = serialize(state_.vote);
  state_.store.save_vote(vote_bytes_);
}

}  // namespace freezeframe::protocol
