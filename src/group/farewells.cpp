#include "group/farewells.h"

namespace freezeframe::protocol {

// After a later promise, a term may have verified an incarnation that has since come and gone.
void Farewells::on_farewell(NodeId from, const Farewell& farewell) {
  const Term& promised = farewell.pledges.promised;
  if (farewell.to != state_.incarnation || promised != state_.vote.promised) return;
  const auto earlier = kept_.find(from);
  if (earlier != kept_.end() && earlier->second.pledges.promised >= promised) return;
  kept_[from] = {farewell.pledges, std::nullopt, farewell.from};
}

void Farewells::on_hello(NodeId from, const Hello& hello) {
  if (!is_heir(from, hello.incarnation) || hello.verified) return;
  state_.send(peer_of(from), Vouch{hello.incarnation, kept_.at(from).pledges});
}

void Farewells::on_wedge(const Wedge& wedge) {
  for (const Name& name : wedge.names) is_heir(name.node, name.incarnation);
}

bool Farewells::is_heir(NodeId node, Incarnation incarnation) {
  const auto kept = kept_.find(node);
  if (kept == kept_.end() || incarnation == kept->second.leaver) return false;
  std::optional<Incarnation>& heir = kept->second.heir;
  if (!heir) heir = incarnation;
  return heir == incarnation;
}

}  // namespace freezeframe::protocol
