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
  static Result<Contents> open(const std::filesystem::path& path);
};

Outcome outcome_of(const Manifest& manifest, const Catalog& catalog);

}  // namespace freezeframe::backup
