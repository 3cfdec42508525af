#include "group/disk_vouching.h"

#include <algorithm>

#include "base/check.h"

namespace freezeframe::protocol {
namespace {

// One more than `may_have_been_succeeded` leaves out.
constexpr std::size_t incarnations_kept = 3;

}  // namespace

bool DiskVouching::may_have_been_succeeded(NodeId node, const Farewell& farewell,
                                           Incarnation heir) {
  return farewell.to != state_.incarnation ||
         std::ranges::any_of(named_[node], [&](const auto& named) {
           return named.first != farewell.from && named.first != heir &&
                  named.second > farewell.pledges.accepted;
         });
}

void DiskVouching::on_farewell(NodeId from, const Farewell& farewell) {
  if (may_have_been_succeeded(from, farewell, farewell.from)) return;
  const Term& promised = farewell.pledges.promised;
  const auto earlier = kept_.find(from);
  if (earlier != kept_.end() && earlier->second.pledges.promised >= promised) return;
  kept_[from] = {farewell.pledges, std::nullopt, farewell.from};
}

void DiskVouching::on_hello(NodeId from, const Hello& hello) {
  if (hello.crashed && !may_have_been_succeeded(from, *hello.crashed, hello.incarnation)) {
    RARE_PATH("replica: vouches for a peer that crashed");
    state_.send(peer_of(from), Vouch{hello.incarnation, hello.crashed->pledges});
  }
  if (!is_heir(from, hello.incarnation) || hello.verified) return;
  state_.send(peer_of(from), Vouch{hello.incarnation, kept_.at(from).pledges});
}

void DiskVouching::on_wedge(const Wedge& wedge) {
  for (const Name& name : wedge.names) {
    is_heir(name.node, name.incarnation);
    std::map<Incarnation, Term>& named = named_[name.node];
    named[name.incarnation] = std::max(named[name.incarnation], wedge.term);
    if (named.size() > incarnations_kept)
      named.erase(
          std::ranges::min_element(named, {}, [](const auto& each) { return each.second; }));
  }
}

bool DiskVouching::is_heir(NodeId node, Incarnation incarnation) {
  const auto kept = kept_.find(node);
  if (kept == kept_.end() || incarnation == kept->second.leaver) return false;
  std::optional<Incarnation>& heir = kept->second.heir;
  if (!heir) heir = incarnation;
  return heir == incarnation;
}

}  // namespace freezeframe::protocol
