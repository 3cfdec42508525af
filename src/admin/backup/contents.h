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

  // `invalid` if no backup was ever completed there.
  static Result<Contents> open(const std::filesystem::path& path,
                               BackupFolder::Use use = BackupFolder::Use::read);

  // Makes this what a backup of only the chosen copies would be. Gives the earlier ones among them.
  Result<std::vector<EarlierCopy>> choose(const Choice& choice);
};

Outcome outcome_of(const BackupFolder& folder, const Manifest& manifest, const Catalog& catalog);

}  // namespace freezeframe::backup
