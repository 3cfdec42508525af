#include "wire/key_runs.h"

#include <algorithm>

namespace freezeframe {

void append_key(KeyRuns& runs, const Key& key) {
  if (!runs.empty() && runs.back().is_followed_by(key)) {
    ++runs.back().count;
  } else if (runs.empty() || runs.back().last() != key) {
    runs.push_back({key});
  }
}

KeyRuns runs_of(std::span<const Key> sorted) {
  KeyRuns runs;
  for (const Key& key : sorted) append_key(runs, key);
  return runs;
}

bool contains(const KeyRuns& runs, const Key& key) {
  const auto past = std::ranges::upper_bound(runs, key, {}, &KeyRun::first);
  return past != runs.begin() && key <= std::prev(past)->last();
}

bool is_well_formed(const KeyRuns& runs) {
  std::uint64_t keys = 0;
  for (const KeyRun& run : runs) {
    if (run.count == 0 || run.count > keys_asked_max - keys || run.last() < run.first) return false;
    keys += run.count;
  }
  const auto overlap = [](const KeyRun& a, const KeyRun& b) { return a.last() >= b.first; };
  return std::ranges::adjacent_find(runs, overlap) == runs.end();
}

}  // namespace freezeframe
