// P10. A new sensor's first records wait in a script's caller until the directory has answered, and
// the gateway cannot see them. So its seals stay where they were when the caller began to wait.
#pragma once

#include <algorithm>

#include "gateway/seal_holds.h"

namespace freezeframe::gateway {

class Registrations {
 public:
  // Call these around each of a caller's waits for the directory. Several may overlap.
  void begin(Instant clock, Uptime now) {
    // A run of quick ones must not hold the seals for as long as it lasts.
    if (!is_active(now) ||
        (under_way_ == 0 && now >= slow_until_ && now >= began_at_ + slow_after)) {
      waiting_since_ = clock;
      began_at_ = now;
    }
    ++under_way_;
  }

  void end(Uptime began_at, Uptime now) {
    --under_way_;
    const Uptime handed_on_by = now + std::min(now - began_at, handed_on_within);
    until_ = std::max(until_, handed_on_by);
    if (now >= began_at + slow_after) slow_until_ = until_;
  }

  bool is_active(Uptime now) const { return under_way_ > 0 || now < until_; }

  // When it turns out that the directory is in trouble.
  Uptime slow_at(Uptime now) const { return is_active(now) ? began_at_ + slow_after : never; }

  // No record that still waits came before its instant.
  SealHold hold() const {
    return {HoldReason::registration, waiting_since_, under_way_ > 0 ? never : until_};
  }

 private:
  static constexpr Duration slow_after = 20ms;

  // A caller has as long again as it has waited, up to this, to append or to ask for more.
  static constexpr Duration handed_on_within = 500ms;

  int under_way_ = 0;
  Instant waiting_since_;
  Uptime began_at_;
  Uptime until_ = long_ago;
  Uptime slow_until_ = long_ago;
};

}  // namespace freezeframe::gateway
