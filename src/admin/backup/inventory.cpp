#include "admin/backup/inventory.h"

#include <thread>

#include "admin/backup/node_calls.h"

namespace freezeframe::backup {

// Takes each file of one group once, however many copies have it.
class Inventory::Lister {
 public:
  Lister(const BackupFolder& folder, GroupId group, bool reads)
      : folder_(folder), group_(group), reads_(reads) {}

  Result<> add_copy(const GroupCopy& copy) {
    TRY(add(copy.base));
    for (const LogPiece& piece : copy.log) TRY(add(piece.file));
    const storage::Base base = TRY(folder_.load<storage::Base>(group_, copy.base));
    std::set<FileName> whole;
    const auto add_file = [&](const storage::FileRef& file) {
      if (file.level > 0 && base.keeps(file.from, file.to)) whole.insert(file.name);
      return add(file);
    };
    TRY(folder_.walk(group_, base, add_file, complete_));
    complete_.merge(whole);
    return {};
  }

  Result<> add_stored_copy(const Piece& piece) {
    TRY(add(piece));
    return add_copy(TRY(folder_.load<GroupCopy>(group_, piece)));
  }

  const std::set<std::string>& names() const { return names_; }
  std::uint64_t bytes() const { return bytes_; }

 private:
  Result<> add(const auto& file) {
    if (!names_.insert(storage::file_name(file.name)).second) return {};
    bytes_ += file.size;
    if (reads_) TRY(folder_.get(group_, file));
    return {};
  }

  const BackupFolder& folder_;
  GroupId group_;
  bool reads_;
  std::set<std::string> names_;
  std::uint64_t bytes_ = 0;
  std::set<FileName> complete_;  // Indexes that have been taken with all that is beneath them.
};

Inventory::Inventory(BackupFolder& folder, const Manifest& manifest)
    : folder_(folder), manifest_(manifest) {
  for (const GroupCopy& group : manifest.groups) groups_[group.id].latest = &group;
  for (const EarlierCopy& copy : manifest.earlier) {
    for (const EarlierCopy::Part& part : copy.parts)
      groups_[part.group].earlier.emplace_back(copy.number, part.copy);
  }
}

Result<> Inventory::list(GroupId group, Lister& lister) const {
  const Copies& copies = groups_.at(group);
  if (copies.latest != nullptr) TRY(lister.add_copy(*copies.latest));
  for (const auto& [number, piece] : copies.earlier) {
    const Result<> added = lister.add_stored_copy(piece);
    if (!added) return fail(added.error().code, "in copy {}, {}", number, added.error().message);
  }
  return {};
}

std::uint64_t Inventory::entries_bytes() const {
  std::uint64_t bytes = 0;
  for (const Piece& piece : manifest_.entries) bytes += piece.size;
  return bytes;
}

std::uint64_t Inventory::bytes() const {
  std::uint64_t bytes = entries_bytes();
  for (const auto& [group, copies] : groups_) {
    Lister lister(folder_, group, false);
    std::ignore = list(group, lister);
    bytes += lister.bytes();
  }
  return bytes;
}

Result<std::uint64_t> Inventory::read_through() const {
  std::vector<GroupId> groups;
  groups.reserve(groups_.size());
  for (const auto& [group, copies] : groups_) groups.push_back(group);
  std::atomic<std::uint64_t> bytes = entries_bytes();
  TRY(in_parallel(groups.size(), std::max(1U, std::thread::hardware_concurrency()),
                  [&](std::size_t i) -> Result<> {
                    Lister lister(folder_, groups[i], true);
                    TRY(list(groups[i], lister));
                    bytes += lister.bytes();
                    return {};
                  }));
  return bytes.load();
}

Result<std::uint64_t> Inventory::delete_the_rest() const {
  TRY(folder_.drop_groups([this](GroupId group) { return has(group); }));
  std::uint64_t bytes = entries_bytes();
  for (const auto& [group, copies] : groups_) {
    Lister lister(folder_, group, false);
    if (list(group, lister)) TRY(folder_.keep_only(group, lister.names()));
    bytes += lister.bytes();
  }
  std::set<std::string> names;
  for (const Piece& piece : manifest_.entries) names.insert(storage::file_name(piece.name));
  if (!names.empty()) TRY(folder_.keep_only(directory_group, names));
  return bytes;
}

}  // namespace freezeframe::backup
