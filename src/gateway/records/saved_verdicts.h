// Tells a gateway's listeners what an acked batch has saved, straight from the batch's streaks.
#pragma once

#include "gateway/context.h"
#include "wire/batch_view.h"

namespace freezeframe::gateway {

// `tickets` are in the batch's order. `seal` is the one that the records were judged against.
void report_saved(Context& context, GroupId group, Instant seal, const BatchView& batch,
                  std::span<const std::uint64_t> tickets);

}  // namespace freezeframe::gateway
