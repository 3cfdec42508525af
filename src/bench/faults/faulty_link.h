// A process's network, cut or slowed as its switches say. It also writes the process's trace.
#pragma once

#include "bench/faults/fault_switches.h"
#include "runtime/hooks.h"

namespace freezeframe::bench {

// `self` is set for a node, whose messages to itself cross no link.
std::unique_ptr<Interposer> make_faulty_link(Switches& switches, std::optional<NodeId> self);

}  // namespace freezeframe::bench
