// Backups of a whole cluster, and restoring one into a new cluster. docs/backup.md tells how.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "freezeframe/error.h"
#include "freezeframe/time.h"

namespace freezeframe::backup {

struct Outcome {
  struct Dataset {
    std::string name;
    Instant at;  // It is whole up to here: the end of time, for an archive.
    std::optional<std::uint64_t> records;          // Saved by then, as its digest counts them.
    std::optional<std::uint32_t> hold;             // That a restore has added.
    std::optional<Instant> stalled_with_revision;  // As in a DatasetCut.
    std::optional<Instant> saved_through;          // Likewise.
  };

  std::vector<Dataset> datasets;
  std::uint64_t bytes = 0;      // Of the whole backup.
  std::uint64_t new_bytes = 0;  // That were written this time.
};

// Makes the folder a backup of the cluster as it is now, copying only what it lacks. If that fails,
// the backup that was there stands.
Result<Outcome> back_up(const std::string& cluster_file, const std::filesystem::path& to);

// The cluster must have no sensors, or a restore that was interrupted. Until this succeeds, its
// datasets can be neither read nor written.
Result<Outcome> restore(const std::string& cluster_file, const std::filesystem::path& from);

// Reads every byte, with no cluster. `mismatch` names a file that is damaged or missing.
Result<Outcome> check(const std::filesystem::path& folder);

}  // namespace freezeframe::backup
