// T3: whose word is enough to start a new term.
#pragma once

#include "wire/epoch.h"

namespace freezeframe::protocol {

struct Voter {
  NodeId node{};
  bool verified = false;
  bool intact = false;
};
using Voters = std::vector<Voter>;

// Whether one of these voters is sure to hold all that the config's rosters have delivered.
// `trust_disks` is an operator's word that an intact disk is not an old one.
bool is_quorum(const Config& config, const Voters& voters, bool trust_disks);

bool has_a_vote(const Config& config, NodeId node);

// Whether the node may propose a term on top of this config. It must be in every roster, so that
// no lower term can pass without it. Otherwise a voter could report, lose its disk and with it the
// promise, and help a lower term to commit behind the report's back.
bool may_propose(const Config& config, NodeId node);

// S4, S5. Whether that peer can vouch for the disk of a replica which has accepted this config, and
// promised that term. No term may verify the replica's next incarnation behind the peer's back. The
// peer that is leaving stays in every quorum until the replica has accepted the joint config. After
// that, only the term which drops the peer is sure to need it, and only if the replica had no part.
bool may_vouch(const Config& accepted, Term promised, NodeId peer);

}  // namespace freezeframe::protocol
