#include "tier/lull.h"

#include <algorithm>
#include <utility>

#include "tier/chain.h"
#include "tier/restore_points.h"

namespace freezeframe::tier {

// Time in which it could not look does not count, since nobody else may have reached the tier.
void Lull::see(Instant reach, Uptime now) {
  if (seen_at_) unused_for_ += std::min(now - *seen_at_, timing_.stagger());
  if (reach > reach_) used_for_ += std::exchange(unused_for_, {});
  reach_ = std::max(reach_, reach);
  seen_at_ = now;
}

Result<Cuts> cuts_if_any(const std::shared_ptr<ObjectStore>& store, Life life) {
  Chain<Cuts> cuts(store, cuts_of(life));
  if (const Result<> read = cuts.refresh(); !read && !is_a_loss(read.error()))
    return fail(read.error());
  return cuts.latest();
}

}  // namespace freezeframe::tier
