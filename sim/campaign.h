// Many seeds, in child processes, so that a failed check ends one run and not the search.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

namespace freezeframe::sim {

struct Campaign {
  std::uint64_t first = 1;
  std::uint64_t count = 1000;
  unsigned jobs = 1;
  std::uint64_t failures_max = 10;  // It stops after this many.
  bool lists_rare_paths = false;
  std::string replay;  // The command that replays a seed, less the seed.

  // Runs one seed, and returns its fingerprint.
  std::function<std::uint64_t(std::uint64_t seed)> run;
};

// Prints each failure and a summary. True if every seed passed.
bool run_campaign(const Campaign& campaign);

}  // namespace freezeframe::sim
