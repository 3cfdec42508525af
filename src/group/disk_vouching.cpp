#include "group/disk_vouching.h"

#include <algorithm>

#include "base/check.h"

namespace freezeframe::protocol {
namespace {

// More than `may_have_been_succeeded` leaves out.
constexpr std::size_t incarnations_kept = CrashNote::covers_max + 3;

bool covers(const Farewell& farewell, Incarnation incarnation) {
  return incarnation == farewell.from || std::ranges::count(farewell.covers, incarnation) > 0;
}

}  // namespace

bool DiskVouching::has_lapsed(const Farewell& farewell) const {
  const Term latest = std::max(state_.vote.promised, state_.committed_term());
  return farewell.lasts_one_term && latest > farewell.pledges.accepted;
}

bool DiskVouching::may_have_been_succeeded(NodeId node, const Farewell& farewell,
                                           Incarnation heir) {
  return farewell.to != state_.incarnation || has_lapsed(farewell) ||
         std::ranges::any_of(named_[node], [&](const auto& named) {
           return !covers(farewell, named.first) && named.first != heir &&
                  named.second > farewell.pledges.accepted;
         });
}

void DiskVouching::on_farewell(NodeId from, const Farewell& farewell) {
  if (may_have_been_succeeded(from, farewell, farewell.from) ||
      !take_note_of(from, farewell.pledges)) {
    return;
  }
  std::optional<Farewell>& kept = kept_[from].farewell;
  if (!kept || kept->pledges.promised < farewell.pledges.promised) kept = farewell;
}

void DiskVouching::on_hello(NodeId from, const Hello& hello) {
  if (hello.crashed && is_heir_by_note(from, *hello.crashed, hello.incarnation)) {
    RARE_PATH("replica: vouches for a peer that crashed");
    state_.send(peer_of(from), Vouch{hello.incarnation, hello.crashed->pledges});
  }
  if (!is_heir_by_farewell(from, hello.incarnation) || hello.verified) return;
  if (const Farewell& farewell = *kept_.at(from).farewell; !has_lapsed(farewell))
    state_.send(peer_of(from), Vouch{hello.incarnation, farewell.pledges});
}

void DiskVouching::on_wedge(const Wedge& wedge) {
  for (const Name& name : wedge.names) {
    is_heir_by_farewell(name.node, name.incarnation);
    std::map<Incarnation, Term>& named = named_[name.node];
    named[name.incarnation] = std::max(named[name.incarnation], wedge.term);
    if (named.size() > incarnations_kept)
      named.erase(
          std::ranges::min_element(named, {}, [](const auto& each) { return each.second; }));
  }
}

bool DiskVouching::take_note_of(NodeId node, const Pledges& pledges) {
  Kept& kept = kept_[node];
  if (pledges.accepted > kept.accepted) kept = {pledges.accepted};
  return pledges.accepted == kept.accepted;
}

bool DiskVouching::is_heir_by_farewell(NodeId node, Incarnation incarnation) {
  Kept& kept = kept_[node];
  return kept.farewell && incarnation != kept.farewell->from &&
         kept.heirs.try_emplace(kept.farewell->from, incarnation).first->second == incarnation;
}

// After a clean stop there are both a farewell and a note, which must not each have an heir.
bool DiskVouching::is_heir_by_note(NodeId node, const Farewell& note, Incarnation incarnation) {
  if (may_have_been_succeeded(node, note, incarnation) || !take_note_of(node, note.pledges))
    return false;
  Incarnation& heir = kept_[node].heirs.try_emplace(note.from, incarnation).first->second;
  if (covers(note, heir)) heir = incarnation;
  return heir == incarnation;
}

}  // namespace freezeframe::protocol
