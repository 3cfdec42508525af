// Which core each process of a crowded run stays on.
#pragma once

#include "bench/fleet.h"
#include "bench/switchboard.h"

namespace freezeframe::bench {

// Gives the cores equal work, with each gateway beside the nodes that it feeds. Does nothing if the
// machine has cores enough for the kernel to place the processes itself.
void share_out_cores(const Fleet& fleet, const Switchboard& board);

}  // namespace freezeframe::bench
