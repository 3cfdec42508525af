#include "group/farewells.h"

namespace freezeframe::protocol {

// A later term that named another incarnation may have verified one that has since come and gone.
void Farewells::on_farewell(NodeId from, const Farewell& farewell) {
  const Term& promised = farewell.pledges.promised;
  const Named& named = named_[from];
  const Term another_in = named.incarnation == farewell.from ? named.another_in : named.in;
  if (farewell.to != state_.incarnation || another_in > farewell.pledges.accepted) return;
  const auto earlier = kept_.find(from);
  if (earlier != kept_.end() && earlier->second.pledges.promised >= promised) return;
  kept_[from] = {farewell.pledges, std::nullopt, farewell.from};
}

void Farewells::on_hello(NodeId from, const Hello& hello) {
  if (!is_heir(from, hello.incarnation) || hello.verified) return;
  state_.send(peer_of(from), Vouch{hello.incarnation, kept_.at(from).pledges});
}

void Farewells::on_wedge(const Wedge& wedge) {
  for (const Name& name : wedge.names) {
    is_heir(name.node, name.incarnation);
    Named& named = named_[name.node];
    if (name.incarnation != named.incarnation)
      named.another_in = std::max(named.another_in, std::min(named.in, wedge.term));
    if (wedge.term > named.in) named = {name.incarnation, wedge.term, named.another_in};
  }
}

bool Farewells::is_heir(NodeId node, Incarnation incarnation) {
  const auto kept = kept_.find(node);
  if (kept == kept_.end() || incarnation == kept->second.leaver) return false;
  std::optional<Incarnation>& heir = kept->second.heir;
  if (!heir) heir = incarnation;
  return heir == incarnation;
}

}  // namespace freezeframe::protocol
