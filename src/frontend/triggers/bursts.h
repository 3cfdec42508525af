// The firings that a node has found, and that the directory has yet to hear of.
#pragma once

#include <vector>

#include "freezeframe/events.h"
#include "wire/directory_messages.h"

namespace freezeframe::triggers {

using Bursts = std::vector<NoteFirings::Burst>;

// Events come in the order of their stamps.
void add_firing(const Event& event, const Trigger& trigger, Bursts& bursts);

// Whatever the trigger's progress. Events come in order.
void add_to_bursts(const Event& event, const Trigger& trigger, Bursts& bursts);

}  // namespace freezeframe::triggers
