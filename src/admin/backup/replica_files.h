// Makes a replica's folder from the backup of a group.
#pragma once

#include "admin/backup/backup_folder.h"
#include "wire/copy_messages.h"
#include "wire/counts.h"

namespace freezeframe::backup {

// A restored group takes an id that its new cluster has never used.
struct Renumbering {
  std::uint32_t offset = 0;

  GroupId operator()(GroupId group) const {
    return group == directory_group ? group : GroupId{raw(group) + offset};
  }
};

using FirstStamps = std::map<SensorId, Instant>;

// What is left out of the log.
struct Cut {
  Instant at;               // Later records.
  std::size_t sensors = 0;  // Those of sensors that the catalogue lacks.
  // A sensor that has moved is cut back in all its groups together.
  std::map<SensorId, Counts> moved;  // How far each has got without those records.
  std::vector<Key> moved_left_out;
  FirstStamps first_of_moved;  // As `first_left_out`, for all the groups, if any sensor has moved.
};

// Fills in the cut for the sensors that `cut.moved` names, from all the groups of their dataset.
Result<> count_moved(const BackupFolder& folder, const std::vector<const GroupCopy*>& groups,
                     Cut& cut);

// Of each sensor's records that the cut leaves out.
Result<FirstStamps> first_left_out(const BackupFolder& folder, const GroupCopy& group,
                                   const Cut& cut);

using FileSink = std::function<Result<>(SeedFile, ByteSpan)>;

// The base comes last.
Result<> make_replica_files(const BackupFolder& folder, const GroupCopy& group, const Cut& cut,
                            Renumbering renumber, const FileSink& sink);

}  // namespace freezeframe::backup
