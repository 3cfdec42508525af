// Which part of a merged history comes from where. A replica keeps all that is sound in its own,
// and takes the rest from a peer, whose blocks may be cut elsewhere.
#pragma once

#include "history/tree.h"

namespace freezeframe::storage {

// Whether it is one of them, or an index above one.
bool has_any(const FileRef& ref, std::span<const FileRef> files);

// But for those that it has let expire, or has yet to make.
bool has_all_rollups_of(const Base& base, const Base& other);

struct MergeGoal {
  std::shared_ptr<const Base> peers;
  // The merged base is at the peer's instant, as for catching up. In a repair it stays where it is.
  bool rises = false;
  Spans own;     // What is to stay of this replica's history. Above its base, the log has that.
  Spans wanted;  // Deleted here, and to be taken back from the peer, though the base does not rise.
  std::vector<FileRef> damaged;
  Instant logged_through;          // It has every entry that was logged up to here.
  bool log_has_entries = false;    // Rejected records, in batches that are beneath the peer's base.
  bool absent_never_came = false;  // E7. So a damaged file that is absent is in no tier either.
};

// What no source has any more, in sound form.
struct Losses {
  Spans records;
  Spans late_view;
};

struct MergePlan {
  bool rises = false;
  Spans kept;
  std::vector<FileRef> sound;    // Of this replica, oldest first. They stay as they are.
  std::vector<FileRef> damaged;  // Those of the goal, and any that were found beside them.
  std::vector<std::pair<FileRef, Spans>> from_damaged_blocks;
  Spans from_log;
  std::shared_ptr<const Base> from_peer;  // Its base, cut down to the files that are needed.

  // The late log is the peer's if the base rises, and otherwise this replica's.
  LateFiles late;
  std::vector<LateRef> late_sources;  // The other's files, which may have entries that it lacks.
  // Those that matter, beneath any indexes among them.
  Tree::Wanted needs_late = [](const FileRef&) { return true; };
  std::optional<Instant> late_from;  // Set if entries that were logged up to here may be missing.

  Rollups rollups;

  Losses losses;
  Spans better_elsewhere;  // Another peer that keeps some of this would leave less missing.
};

// Blocks. Fails as `unavailable` if something sound would be lost, or something that the disk will
// not read for now.
Result<MergePlan> plan_merge(const Tree& own, const MergeGoal& goal);

}  // namespace freezeframe::storage
