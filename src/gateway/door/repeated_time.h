// What becomes of a device's frame whose key stands for another frame. Two gateways may hear
// different frames, but they see the same entry in the group, so only that moves a frame.
#pragma once

#include "gateway/records/draft.h"

namespace freezeframe::gateway {

// Whether `first`, which has the frame's key, is another frame.
bool is_another_frame(const Context& context, const Offer& frame, Instant base,
                      const Arrival& arrival, const Judged& first);

// Gives it its content key, under which it is judged like any record. If `first` has its time and
// instant too, that stands, and this one is marked to be logged as a `conflict`.
void give_way(Offer& frame, Instant base, const Judged& first);

}  // namespace freezeframe::gateway
