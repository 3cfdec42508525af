// O9. Tells a run for which nobody vouches whether any other cluster is using the tier.
#pragma once

#include <optional>

#include "base/object_store.h"
#include "tier/manifest.h"
#include "tier/timing.h"

namespace freezeframe::tier {

class Lull {
 public:
  explicit Lull(const Timing& timing) : timing_(timing) {}

  // The tier has just been seen to have snapshots or cuts up to `reach`.
  void see(Instant reach, Uptime now);
  bool has_seen_use() const { return used_for_ > Duration(); }
  // A copy that has long run beside its original must not take a restart of that for its end.
  bool has_lasted() const { return unused_for_ >= timing_.lull() + 10 * used_for_; }
  void forget_use() { used_for_ = {}; }

 private:
  const Timing timing_;
  std::optional<Uptime> seen_at_;
  Instant reach_ = beginning_of_time;
  Duration used_for_{};
  Duration unused_for_{};
};

// Blocks. Cuts that are lost are as good as none.
Result<Cuts> cuts_if_any(const std::shared_ptr<ObjectStore>& store, Life life);

}  // namespace freezeframe::tier
