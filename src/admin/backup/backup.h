// Backups of a whole cluster, and restoring one into a new cluster. docs/backup.md tells how.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "admin/backup/manifest.h"
#include "freezeframe/error.h"

namespace freezeframe::backup {

struct Outcome {
  struct Dataset {
    std::string name;
    Instant at;  // It is whole up to here: the end of time, for an archive.
    std::optional<std::uint64_t> records;          // That the backup has, up to there.
    std::vector<std::uint32_t> holds;              // That a restore has added.
    std::optional<Instant> stalled_with_revision;  // As in a DatasetCut.
    std::optional<Instant> saved_through;          // Likewise.
    std::optional<Instant> lost_through;  // After a restore from a tier: from `at` to here is lost.
  };

  std::vector<Dataset> datasets;
  std::vector<EarlierCopy> earlier;  // That the folder has, and that were not restored.
  std::vector<EarlierCopy> changed;  // That were kept, pruned or restored this time.
  std::uint64_t bytes = 0;           // Of the whole folder, or of what was restored.
  std::uint64_t new_bytes = 0;       // That were written this time.
  std::vector<std::string> warnings;
  std::optional<Error> failure;  // A part of the work could not be done, and this is the rest.
};

// Makes the folder a backup of the cluster as it is now, copying only what it lacks. A dataset of
// which the last backup had more stays as an earlier copy. If it fails, the last backup stands.
// So it does for a dataset that cannot be copied at present, while the others are.
Result<Outcome> back_up(const std::string& cluster_file, const std::filesystem::path& to);

// What to restore. By default it is each dataset of the latest backup.
struct Choice {
  std::vector<std::string> datasets;  // Only these. A dropped one comes from its newest copy.
  std::vector<std::uint32_t> copies;  // Each takes the place of the latest of its name.
  std::string new_name;               // For the one dataset.
  bool salvage = false;  // From a tier: each group as far as it has uploaded, past the cut.
};

// Whether it names a tier, and not a backup's folder.
bool is_url(std::string_view place);

// `from` is a backup or a tier. Unless that is a tier or one dataset is chosen, the cluster must
// have no sensors, or a restore that was interrupted. Until this succeeds, the datasets that it
// restores can be neither read nor written.
Result<Outcome> restore(const std::string& cluster_file, const std::filesystem::path& from,
                        const Choice& choice = {});

// The rest need no cluster.
Result<Outcome> list(const std::filesystem::path& folder);

// Reads every byte. `mismatch` names a file that is damaged or missing.
Result<Outcome> check(const std::filesystem::path& folder);

// O9. Gives up every other branch of that dataset in a tier; or all, if the dataset `is_dropped`.
// Returns how many.
Result<std::size_t> confirm_branch(const std::string& url, const std::string& label,
                                   bool is_dropped);

// The earlier copies that meet every condition which is given.
struct Pruning {
  Choice choice;
  std::optional<Duration> older_than;  // Since it became an earlier copy.
};

// Deletes those, if there are any and `confirm` agrees. The latest backup always stays whole.
using Confirm = std::function<Result<>(const std::vector<EarlierCopy>&)>;
Result<Outcome> prune(const std::filesystem::path& folder, const Pruning& pruning,
                      const Confirm& confirm);

}  // namespace freezeframe::backup
