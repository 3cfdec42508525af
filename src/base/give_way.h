// Lets a live thread have the core during a long job. Each call on a file does so too.
#pragma once

namespace freezeframe {

// NOLINTNEXTLINE(*-avoid-non-const-global-variables): a worker sets it, if it may outrank others.
inline thread_local void (*way_giver)() = nullptr;

inline void give_way() {
  if (way_giver != nullptr) way_giver();
}

}  // namespace freezeframe
