// Keeps a tier that is silent from holding the threads that a node's other tiers need.
#pragma once

#include "base/object_store.h"
#include "runtime/object_stores/timing.h"

namespace freezeframe::runtime {

// Once a call has failed after `silence`, a thread of its own tries that URL until it answers.
// While it does not, the calls of every store of that URL fail at once.
OpenStore guard_against_outages(OpenStore open, Duration silence = store_timing::silence_max);

}  // namespace freezeframe::runtime
