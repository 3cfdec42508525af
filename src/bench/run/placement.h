// Which machine each process of a run is on, and which core if that machine is crowded.
#pragma once

#include "bench/faults/fault_switches.h"
#include "bench/load/fleet.h"

namespace freezeframe::bench {

// The host of each process. Each group is beside the gateway that feeds it, so that little of the
// load crosses the network until a spare takes a replica's place. The spares are dealt round.
std::vector<std::uint32_t> deal_to_hosts(const Fleet& fleet, std::size_t hosts);

// Gives the cores equal work, with each gateway beside the nodes that it feeds. Does nothing if the
// machine has cores enough for the kernel to place the processes itself. The work of each process
// is as `measured`, or else estimated from the scenario.
void share_out_cores(const Fleet& fleet, const FaultSwitches& board,
                     std::span<const Duration> measured = {});

}  // namespace freezeframe::bench
