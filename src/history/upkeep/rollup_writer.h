// Making rollups from the blocks that are about to expire, and letting old rollups go.
//
// Files end on a grid of the clock. So replicas write the same ones, whenever each gets there.
#pragma once

#include "history/tree.h"
#include "wire/epoch.h"

namespace freezeframe::storage {

// The totals so far of a leaf that is too long for one job. A restart only begins it again.
struct BegunLeaf;

struct RollupStep {
  Duration every{};  // Zero if none are to be made.
  Instant through;   // The end of a leaf, at or beneath the base. It may stop at an earlier one.
  Instant horizon;
  bool ends_them = false;         // They have been turned off, and any later ones start afresh.
  Spans held;                     // These stay, though the horizon passes them.
  std::optional<Duration> reach;  // It stops so long after its first record, even within a leaf.
  bool with_late = false;         // Every replica can read the bands of the late log.
  bool awaits_files = false;      // Earlier rollups that are missing are yet to be fetched.
  std::vector<FileRef> beyond_repair;  // What cannot be read of these gets no rollup.
  std::shared_ptr<const BegunLeaf> begun;
};

// Sixty steps, or fewer if they would pass a minute. Records outlive their retention by up to this.
Duration leaf_span(Duration every);

Instant round_down(Instant at, Duration step);
inline Instant round_up(Instant at, Duration step) { return round_down(at - 1ns, step) + step; }

// The steps that a group has had, each with the instant at which the next one begins. A leaf is
// made whole once its first record is due, so that is the end of the last leaf that may have been
// begun.
std::vector<FormerRollup> ends_of_former_steps(std::vector<FormerRollup> former);

// These block. The new files are durable when they return, but no base lists them yet.

// `picture` has every sensor. Returns the files that have expired. The next step goes on from
// `step.begun`.
Result<std::vector<FileRef>> roll_up(Tree& tree, RollupStep& step, const Records& picture,
                                     Rollups& rollups);

// Puts a file over the roots of each span of the grid that `rollups.through` has passed. If one
// of those is damaged they stay roots, and `tree` names it.
Result<> index_rollups(Tree& tree, Duration every, Rollups& rollups);

}  // namespace freezeframe::storage
