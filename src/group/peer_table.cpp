#include "group/peer_table.h"

#include <algorithm>

#include "group/heartbeat.h"
#include "group/row_tag.h"
#include "group/unfetched.h"

namespace freezeframe::protocol {

// A Wedge of release 0.8.0 looks like one of an earlier release, so only its sender's Hello tells.
bool PeerTable::keeps_out(NodeId from, const GroupMessage& message) {
  const FeatureLevel needed = state_.latest() != nullptr ? state_.latest()->level : FeatureLevel{};
  if (const auto* hello = std::get_if<Hello>(&message)) {
    if (hello->knows_tolerances) admitted_[from] = hello->incarnation;
    return !hello->knows_tolerances || hello->level < needed;
  }
  const auto* wedge = std::get_if<Wedge>(&message);
  if (wedge == nullptr) return false;
  const auto admitted = admitted_.find(from);
  const bool has_greeted =
      admitted != admitted_.end() && admitted->second == wedge->term.incarnation;
  return wedge->level < needed || (wedge->level == FeatureLevel::release_0_8 && !has_greeted);
}

// T9. To name a dead process for a stray Hello would cost the live one its vote. So another takes
// the place of a named one only by going on greeting, while that one does not.
bool PeerTable::may_be_a_stray(NodeId from, Entry& peer, Incarnation incarnation, Now now) const {
  const Incarnation known = name_for(from, peer);
  const Term term = state_.latest() != nullptr ? state_.latest()->term : Term{};
  const std::pair contest(known, incarnation);
  if (std::exchange(peer.contest, contest) != contest) peer.greets_since = now.steady;
  if (incarnation != known && state_.latest() != nullptr &&
      has_name(state_.latest()->names, from, known)) {
    const Duration greeted_for = now.steady - peer.greets_since;
    const bool is_another = incarnation != peer.hello.incarnation;
    if (is_another && std::ranges::count(peer.former, incarnation) != 0 &&
        greeted_for < timing::presence) {
      return true;
    }
    if (!(peer.cut_off && is_another) && greeted_for < timing::urgent_heartbeat / 2) return true;
  }
  if (incarnation != peer.hello.incarnation)
    peer.former.at(peer.changes++ % peer.former.size()) = peer.hello.incarnation;
  peer.hello_in = term;
  return false;
}

// A config that has come since the last Hello knows better.
Incarnation PeerTable::name_for(NodeId node, const Entry& peer) const {
  const Config* config = state_.latest();
  if (config == nullptr || config->term == peer.hello_in) return peer.hello.incarnation;
  const auto name = std::ranges::find(config->names, node, &Name::node);
  return name != config->names.end() ? name->incarnation : peer.hello.incarnation;
}

void PeerTable::on_hello(NodeId from, const Hello& hello, Now now) {
  Entry& peer = entries_[from];
  if (may_be_a_stray(from, peer, hello.incarnation, now)) return answer(from, hello);
  peer.hello = hello;
  peer.hello_at = now.steady;
  peer.cut_off = false;
  unheard_.erase(std::remove(unheard_.begin(), unheard_.end(), from), unheard_.end());
  distance_.on_hello(from, hello, now);
  answer(from, hello);
}

Duration PeerTable::round_trip(Now now) {
  distance_.set_time(now);
  return distance_.round_trip();
}

void PeerTable::answer(NodeId from, const Hello& hello) const {
  const Term mine = state_.committed_term();
  if (hello.committed < mine && state_.latest()->shares_branch(*state_.committed)) {
    state_.send(peer_of(from), Committed{*state_.committed});  // T6
  }
  if (hello.answer_wanted || hello.committed > mine) greet(from);
}

void PeerTable::on_clock(NodeId from, Instant clock, Now now) {
  if (clock <= beginning_of_time || clock >= end_of_time) return;
  Entry& peer = entries_[from];
  peer.clock_ahead_of_uptime = clock.time_since_epoch() - now.steady.time_since_epoch();
}

void PeerTable::on_client_heard(Peer client, Now now) {
  const auto lagging = lags_until_.find(client);
  if (lagging == lags_until_.end() || now.steady >= lagging->second) client_heard_at_ = now.steady;
}

void PeerTable::on_client_lagging(Peer client, Now now) {
  std::erase_if(lags_until_, [&](const auto& each) { return each.second <= now.steady; });
  lags_until_[client] = now.steady + timing::heartbeat;
}

void PeerTable::on_any_message(NodeId from, Now now) { entries_[from].heard_at = now.steady; }

Uptime PeerTable::on_turn(Duration answers_wanted_in, Now now) {
  if (!state_.in_roster() && !state_.has_left) return never;
  const bool wanted = answers_wanted_in <= 0ns;
  if (wanted && !answers_wanted_) greet_all_now();
  answers_wanted_ = wanted;
  const bool urgent = (!state_.working() || wanted) && !state_.has_left;
  const auto next = [&] {
    const Uptime soon = greeted_at_ + timing::urgent_heartbeat;
    return urgent ? Heartbeat{soon, soon} : Heartbeat::after(greeted_at_, state_.group);
  };
  if (now.steady >= next().due) {
    greeted_at_ = now.steady;
    unheard_.clear();
    std::ranges::copy_if(replicas(), std::back_inserter(unheard_),
                         [&](NodeId node) { return node != state_.self && !is_up(node, now); });
    greet_all(urgent || state_.has_left);
    watch_for_limps(now);
  }
  return std::min(next().overdue, wanted ? never : now.steady + answers_wanted_in);
}

void PeerTable::watch_for_limps(Now now) {
  limps_.note(left_out(now), now);
  for (const auto& [node, peer] : entries_) {
    if (has_unfetched(peer.hello)) limps_.excuse(node);
  }
}

// Only a member judges. One that is down, full or still starting has another ailment.
Nodes PeerTable::left_out(Now now) const {
  const Epoch* epoch = state_.rows.latest_epoch();
  if (!state_.working() || epoch == nullptr || !contains(epoch->view.members, state_.self))
    return {};
  Nodes nodes;
  for (const auto& [node, peer] : entries_) {
    if (contains(state_.current->roster, node) && !contains(epoch->view.members, node) &&
        peer.hello.verified && !peer.hello.full &&
        now.steady < peer.heard_at + timing::unheard_after)
      nodes.push_back(node);
  }
  return nodes;
}

Hello PeerTable::own_hello() const {
  const bool proposes = state_.latest() != nullptr && may_propose(*state_.latest(), state_.self);
  Hello hello{state_.incarnation,
              state_.committed_term(),
              state_.trusted() && !state_.has_left,
              state_.intact(),
              false,
              proposes ? Term{} : state_.vote.promised};
  // Release 0.8.0 reads these.
  hello.knows_side_streams = hello.knows_wide_rows = true;
  hello.knows_given_way = hello.knows_tolerances = true;
  hello.level = own_level;
  hello.row_key = state_.row_key;
  hello.settings_version = state_.latest() != nullptr ? state_.latest()->settings.version : 0;
  hello.keeping = state_.store.keeping(state_.has_left ? &*state_.committed : nullptr);
  hello.has_left = state_.has_left;
  hello.full = is_full(state_.self);
  hello.branch = state_.vote.origin.branch;
  hello.accepted = state_.accepted_term();
  hello.unheard = unheard_;
  return hello;
}

void PeerTable::greet(NodeId node, bool answer_wanted) const {
  Hello hello = own_hello();
  hello.answer_wanted = answer_wanted;
  for (const Name& witness : crash_note_.witnesses) {
    if (witness.node == node && !state_.trusted())
      hello.crashed = {crash_note_.writer.incarnation, witness.incarnation, crash_note_.pledges,
                       crash_note_.covers, contains(crash_note_.leaving, node)};
  }
  distance_.tell(node, hello);
  silence_.tell(hello);
  clock_.tell(hello);
  state_.send(peer_of(node), std::move(hello));
}

void PeerTable::greet_all(bool answer_wanted) const {
  for (const NodeId node : replicas()) {
    if (node != state_.self) greet(node, answer_wanted);
  }
}

Nodes PeerTable::replicas() const {
  Nodes nodes = state_.latest() != nullptr ? state_.latest()->replicas() : Nodes();
  for (const NodeId node : rumoured_) {
    if (!contains(nodes, node)) nodes.push_back(node);
  }
  return nodes;
}

Voters PeerTable::present(Now now) const {
  Voters voters{{state_.self, state_.trusted(), state_.intact()}};
  for (const auto& [node, peer] : entries_) {
    if (now.steady < peer.hello_at + timing::presence) {
      voters.push_back({node, peer.hello.verified, peer.hello.intact});
    }
  }
  return voters;
}

bool PeerTable::hears_majority(Now now) const {
  Nodes heard{state_.self};
  for (const auto& [node, peer] : entries_) {
    if (now.steady < peer.hello_at + timing::presence) heard.push_back(node);
  }
  return state_.latest() != nullptr && state_.latest()->is_majority(heard);
}

bool PeerTable::is_alone(Now now) const {
  Nodes heard{state_.self};
  for (const auto& [node, peer] : entries_) {
    if (!peer.cut_off && is_up(node, now)) heard.push_back(node);
  }
  return state_.latest() == nullptr || !state_.latest()->is_majority(heard);
}

Duration PeerTable::out_of_touch_for(Now now) const {
  Uptime all_heard_at = now.steady;
  for (const NodeId node : replicas()) {
    if (node != state_.self) all_heard_at = std::min(all_heard_at, heard_at(node));
  }
  return now.steady - std::max(all_heard_at, client_heard_at_);
}

Names PeerTable::names() const {
  Names names;
  for (const NodeId node : replicas()) {
    const auto peer = entries_.find(node);
    if (node == state_.self) {
      names.push_back({node, state_.incarnation});
    } else if (peer != entries_.end() && peer->second.hello_at != long_ago) {
      names.push_back({node, name_for(node, peer->second)});
    }
  }
  return names;
}

Nodes PeerTable::upgraded() const {
  Nodes nodes{state_.self};
  for (const auto& [node, peer] : entries_) {
    if (peer.hello.level >= own_level) nodes.push_back(node);
  }
  return nodes;
}

// The commands of release 0.8.0 use some features only if these lists have every replica.
void PeerTable::describe(ReplicaStatus& status) const {
  Nodes nodes{state_.self};
  for (const auto& [node, incarnation] : admitted_) nodes.push_back(node);
  status.know_wide_rows = status.know_given_way = status.know_tolerances = nodes;
  limps_.describe(status);
}

bool PeerTable::has_stranger(const Config& config, Now now) const {
  const Nodes replicas = config.replicas();
  return !has_name(config.names, state_.self, state_.incarnation) ||
         std::ranges::any_of(entries_, [&](const auto& entry) {
           const auto& [node, peer] = entry;
           return contains(replicas, node) && now.steady < peer.hello_at + timing::presence &&
                  (!has_name(config.names, node, name_for(node, peer)) ||
                   peer.hello.awaited > config.term);
         });
}

bool PeerTable::is_left_to_others(Term term, Now now) const {
  return std::ranges::none_of(present(now), &Voter::verified) &&
         std::ranges::any_of(entries_, [&](const auto& entry) {
           const Entry& peer = entry.second;
           return now.steady < peer.hello_at + timing::presence && peer.hello.awaited > term;
         });
}

void PeerTable::on_disconnect(NodeId node) {
  if (const auto peer = entries_.find(node); peer != entries_.end()) peer->second.cut_off = true;
}

// The last Hello may be from a peer that has just died, or that hears nothing.
std::optional<Name> PeerTable::keeper_of_farewell(const Names& witnesses, Now now) const {
  std::optional<Name> keeper;
  std::tuple best(false, false, false, long_ago);
  const Epoch* epoch = state_.rows.latest_epoch();
  for (const auto& [node, peer] : entries_) {
    const std::tuple rank(!peer.cut_off, !contains(peer.hello.unheard, state_.self),
                          epoch != nullptr && contains(epoch->view.members, node), peer.heard_at);
    const bool may_keep_it =
        may_propose(*state_.latest(), node) || std::ranges::count(witnesses, node, &Name::node) > 0;
    if (!peer.hello.verified || rank <= best || peer.hello_at <= now.steady - timing::presence ||
        !may_keep_it) {
      continue;
    }
    keeper = {node, peer.hello.incarnation};
    best = rank;
  }
  return keeper;
}

// With no majority nothing is stable anyway, so then it costs nothing to wait.
bool PeerTable::any_has_history(Now now) const {
  return is_alone(now) || std::ranges::any_of(entries_, [&](const auto& entry) {
           const auto& [node, peer] = entry;
           return contains(state_.latest()->roster, node) && peer.hello.intact &&
                  !has_unfetched(peer.hello) &&
                  now.steady < peer.hello_at + timing::history_awaited;
         });
}

bool PeerTable::may_copy_from(NodeId node) const {
  const Config* config = state_.offered ? &*state_.offered : state_.latest();
  if (config == nullptr || !config->recovery || config->recovery->term == Term{}) return true;
  const auto peer = entries_.find(node);
  return peer != entries_.end() && peer->second.hello_at != long_ago &&
         config->continues({node, peer->second.hello.accepted}, peer->second.hello.branch);
}

bool PeerTable::is_genuine(const Row& row) const {
  const auto peer = entries_.find(row.from);
  if (peer == entries_.end()) return false;
  const std::optional<RowKey>& key = peer->second.hello.row_key;
  return key && tag_of(row, state_.group, *key) == row.tag;
}

Uptime PeerTable::heard_at(NodeId node) const {
  const auto peer = entries_.find(node);
  return peer != entries_.end() ? peer->second.heard_at : long_ago;
}

Uptime PeerTable::last_heard_a_peer() const {
  Uptime last = long_ago;
  for (const auto& [node, peer] : entries_) last = std::max(last, peer.heard_at);
  return last;
}

std::optional<Instant> PeerTable::Entry::clock(Now now) const {
  if (!clock_ahead_of_uptime || now.steady >= heard_at + timing::presence) return std::nullopt;
  return Instant{now.steady.time_since_epoch() + *clock_ahead_of_uptime};
}

Instant PeerTable::latest_clock(Now now) const {
  Instant latest = beginning_of_time;
  for (const auto& [node, peer] : entries_)
    latest = std::max(latest, peer.clock(now).value_or(latest));
  return latest;
}

Duration PeerTable::lead_over(Instant clock, Now now) const {
  Instant earliest = latest_clock(now);
  for (const auto& [node, peer] : entries_)
    earliest = std::min(earliest, peer.clock(now).value_or(earliest));
  return earliest > clock && clock > beginning_of_time ? earliest - clock : 0ns;
}

bool PeerTable::confirm_settings(std::uint64_t version, Now now) const {
  Voters voters = present(now);
  std::erase_if(voters, [&](const Voter& voter) {
    if (voter.node == state_.self) return state_.latest()->settings.version > version;
    const Hello& hello = entries_.at(voter.node).hello;
    return hello.settings_version > version || hello.committed > state_.committed_term();
  });
  return is_quorum(*state_.latest(), voters, false);
}

bool PeerTable::is_full(NodeId node) const {
  if (node == state_.self) return state_.store.room() == Store::Room::none;
  const auto found = entries_.find(node);
  return found != entries_.end() && found->second.hello.full;
}

bool PeerTable::is_up(NodeId node, Now now) const {
  const auto peer = entries_.find(node);
  return peer != entries_.end() && now.steady < peer->second.hello_at + timing::presence;
}

const Hello* PeerTable::last_hello(NodeId node) const {
  const auto peer = entries_.find(node);
  return peer != entries_.end() && peer->second.hello_at != long_ago ? &peer->second.hello
                                                                     : nullptr;
}

bool PeerTable::lack_room(Now now) const {
  const auto says_full = [](const auto& entry) { return entry.second.hello.full; };
  if (!state_.committed || std::ranges::none_of(entries_, says_full)) return false;
  Nodes roomy{state_.self};
  bool some_are_full = false;
  for (const auto& [node, peer] : entries_) {
    if (!contains(state_.committed->roster, node)) continue;
    some_are_full |= peer.hello.full;
    if (!peer.hello.full && now.steady < peer.hello_at + timing::presence) roomy.push_back(node);
  }
  return some_are_full && roomy.size() <= state_.committed->roster.size() / 2;
}

}  // namespace freezeframe::protocol
