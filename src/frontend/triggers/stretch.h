// How far a watcher reads at once.
#pragma once

#include <algorithm>

#include "freezeframe/catalog.h"
#include "frontend/triggers/timing.h"

namespace freezeframe::triggers {

// A read goes by the names and tags of its last instant, so none may change before that. A change
// that has no instant yet is waited for, but not for as long as its group may be out.
inline Instant end_of_stretch(const Dataset& dataset, Instant from, Instant stable) {
  Instant to = std::clamp(stable, from, from + timing::stretch_max);
  if (dataset.has_labels_of(from)) return to;
  for (const LabelChange& change : dataset.label_changes) {
    if (change.after > from) to = std::min(to, *change.after);
    if (!change.after && stable < change.asked_at + timing::patience)
      to = std::clamp(change.not_before, from, to);
  }
  return to;
}

}  // namespace freezeframe::triggers
