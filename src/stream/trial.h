// For one commit only: picks a rival design, to be measured against the default.
//
//   FREEZEFRAME_TRIAL=mesh      rows go to both peers at once, and replicas answer when final
//   FREEZEFRAME_TRIAL=gateway   rows go through the gateway, and replicas answer when final
//   FREEZEFRAME_TRIAL=term      a straggler is dropped by a term instead of a view
//   FREEZEFRAME_TRIAL=majority  nobody is evicted, and any two rows deliver
#pragma once

#include <cstdlib>
#include <string_view>

namespace freezeframe {

inline bool on_trial(std::string_view design) {
  static const char* const chosen = std::getenv("FREEZEFRAME_TRIAL");
  return chosen != nullptr && design == chosen;
}

}  // namespace freezeframe
