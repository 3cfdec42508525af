// The files that a manifest needs, for its latest backup and its earlier copies, which share them.
#pragma once

#include "admin/backup/backup_folder.h"

namespace freezeframe::backup {

// The folder and the manifest must outlive it. Each call gives the size of all those files.
class Inventory {
 public:
  Inventory(BackupFolder& folder, const Manifest& manifest);

  bool has(GroupId group) const { return groups_.contains(group); }

  std::uint64_t bytes() const;

  // `mismatch` names a file that is damaged or missing.
  Result<std::uint64_t> read_through() const;

  // Why each earlier copy that lacks a file cannot be restored, by its number. The latest backup
  // has the number 0. It goes by the files' sizes.
  std::map<std::uint32_t, std::string> find_flaws() const;

  // A group whose files cannot all be listed loses none, since any may be needed.
  Result<std::uint64_t> delete_the_rest(const std::set<GroupId>& spared = {}) const;

 private:
  struct Copies {
    const GroupCopy* latest = nullptr;
    std::vector<std::pair<std::uint32_t, Piece>> earlier;  // With their numbers.
  };
  class Lister;
  class Total;

  Result<> list(GroupId group, Lister& lister) const;

  BackupFolder& folder_;
  const Manifest& manifest_;
  std::map<GroupId, Copies> groups_;
};

}  // namespace freezeframe::backup
