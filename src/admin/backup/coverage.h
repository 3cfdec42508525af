// What a backup really has of a dataset. A digest also counts the records that have expired.
#pragma once

#include "admin/backup/backup_folder.h"
#include "freezeframe/catalog.h"

namespace freezeframe::backup {

// Those stamped up to `at`. Empty if a group has no digest, or a file cannot be read.
std::optional<std::uint64_t> count_records(const BackupFolder& folder, const Manifest& manifest,
                                           const Dataset& dataset, Instant at);

// The spans that the copy keeps, up to `reach`. They are all of time if its base cannot be read.
storage::Spans spans_of(const BackupFolder& folder, const GroupCopy& copy, Instant reach);

// False only if `later` keeps every instant that `copy` does, and so every saved or late record.
bool may_have_more(const BackupFolder& folder, const GroupCopy& copy, Instant reach,
                   const GroupCopy& later);

}  // namespace freezeframe::backup
