// A process's network, cut, slowed or narrowed as its switches say. It also writes the process's
// trace.
#pragma once

#include "bench/faults/fault_switches.h"
#include "runtime/hooks.h"

namespace freezeframe::bench {

// `self` is set for a node, whose messages to itself cross no link. A link that `may_narrow`
// measures its traffic, which costs CPU.
std::unique_ptr<Interposer> make_faulty_link(Switches& switches, std::optional<NodeId> self,
                                             bool may_narrow);

}  // namespace freezeframe::bench
