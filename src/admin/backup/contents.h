// A whole backup, opened for reading.
#pragma once

#include "admin/backup/backup.h"
#include "admin/backup/backup_folder.h"
#include "directory/edit.h"

namespace freezeframe::backup {

struct Contents {
  std::unique_ptr<BackupFolder> folder;
  Manifest manifest;
  std::vector<directory::Entry> entries;
  Catalog catalog;  // What those come to.
  // Set if it is one dataset of that tier, whose files stay where they are.
  std::string tier;
  TierSource source;
  Instant uploaded_through = beginning_of_time;  // Some group's frontier had passed this.
  std::vector<std::string> warnings;

  // `invalid` if no backup was ever completed there.
  static Result<Contents> open(const std::filesystem::path& path,
                               BackupFolder::Use use = BackupFolder::Use::read);

  Result<> add_entries(const std::vector<SharedBytes>& encoded);
  // Cuts the catalogue back for the datasets that were left behind, and leaves out any whose own
  // restore had not ended.
  Result<> trim();
  // Whether the manifest and the catalogue each have all that the other needs.
  bool is_consistent() const;

  // Makes this what a backup of only the chosen copies would be. Gives the earlier ones among them.
  Result<std::vector<EarlierCopy>> choose(const Choice& choice);
};

// How many entries come before the one that made the dataset.
std::size_t entries_before(const Dataset& dataset, const std::vector<directory::Entry>& entries);

Outcome outcome_of(const BackupFolder& folder, const Manifest& manifest, const Catalog& catalog);

}  // namespace freezeframe::backup
