#include "admin/backup/inventory.h"

#include <mutex>
#include <thread>

#include "admin/backup/node_calls.h"

namespace freezeframe::backup {

// Takes each file of one group once, however many copies have it.
class Inventory::Lister {
 public:
  enum class Checks : std::uint8_t { nothing, sizes, bytes };

  Lister(const BackupFolder& folder, GroupId group, Checks checks = Checks::nothing)
      : folder_(folder), group_(group), checks_(checks) {}

  Result<> add_copy(const GroupCopy& copy) {
    TRY(add_with_twin(copy.base));
    for (const LogPiece& piece : copy.log) TRY(add(piece.file));
    const storage::Base base = TRY(folder_.load<storage::Base>(group_, copy.base));
    std::set<FileName> whole;
    const auto add_file = [&](const storage::FileRef& file) {
      if (file.has_children() && storage::covers(base.kept_beside(file), span_of(file)))
        whole.insert(file.name);
      return add(file);
    };
    TRY(folder_.walk(group_, base, add_file, complete_));
    complete_.merge(whole);
    return {};
  }

  Result<> add_stored_copy(const Piece& piece) {
    TRY(add_with_twin(piece));
    return add_copy(TRY(folder_.load<GroupCopy>(group_, piece)));
  }

  const std::set<std::string>& names() const { return names_; }
  std::uint64_t bytes() const { return bytes_; }
  const std::map<std::string, std::uint64_t>& twins() const { return twins_; }  // With their sizes.

 private:
  Result<> add(const auto& file) {
    const std::string name = storage::file_name(file.name);
    if (names_.contains(name)) return {};
    if (checks_ == Checks::sizes) TRY(folder_.check_has(group_, {file.name, file.size}));
    if (checks_ == Checks::bytes) TRY(folder_.get(group_, file));
    names_.insert(name);
    bytes_ += file.size;
    return {};
  }

  Result<> add_with_twin(const Piece& piece) {
    TRY(add(piece));
    if (!folder_.has_twin(piece)) return {};
    twins_[storage::file_name(piece.name)] = piece.size;
    if (checks_ == Checks::bytes) TRY(folder_.get_twin(piece));
    return {};
  }

  const BackupFolder& folder_;
  GroupId group_;
  Checks checks_;
  std::set<std::string> names_;
  std::map<std::string, std::uint64_t> twins_;
  std::uint64_t bytes_ = 0;
  std::set<FileName> complete_;  // Indexes that have been taken with all that is beneath them.
};

// Groups whose bases are the same share a twin.
class Inventory::Total {
 public:
  explicit Total(const Manifest& manifest) {
    for (const Piece& piece : manifest.entries) bytes_ += piece.size;
  }

  void add(const Lister& lister) {
    const std::scoped_lock lock(mutex_);
    bytes_ += lister.bytes();
    for (const auto& [name, size] : lister.twins()) bytes_ += twins_.insert(name).second ? size : 0;
  }

  std::uint64_t bytes() const { return bytes_; }
  const std::set<std::string>& twins() const { return twins_; }

 private:
  std::mutex mutex_;
  std::uint64_t bytes_ = 0;
  std::set<std::string> twins_;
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

std::uint64_t Inventory::bytes() const {
  Total total(manifest_);
  for (const auto& [group, copies] : groups_) {
    Lister lister(folder_, group);
    std::ignore = list(group, lister);
    total.add(lister);
  }
  return total.bytes();
}

Result<std::uint64_t> Inventory::read_through() const {
  std::vector<GroupId> groups;
  groups.reserve(groups_.size());
  for (const auto& [group, copies] : groups_) groups.push_back(group);
  Total total(manifest_);
  TRY(in_parallel(groups.size(), std::max(1U, std::thread::hardware_concurrency()),
                  [&](std::size_t i) -> Result<> {
                    Lister lister(folder_, groups[i], Lister::Checks::bytes);
                    TRY(list(groups[i], lister));
                    total.add(lister);
                    return {};
                  }));
  return total.bytes();
}

std::map<std::uint32_t, std::string> Inventory::find_flaws() const {
  std::map<std::uint32_t, std::string> flaws;
  const auto note = [&](std::uint32_t number, const Result<>& listed) {
    if (listed) return;
    flaws[number] = fmt::format("{} cannot be restored: {}.",
                                number == 0 ? "The latest backup" : fmt::format("Copy {}", number),
                                listed.error().message);
  };
  for (const auto& [group, copies] : groups_) {
    Lister lister(folder_, group, Lister::Checks::sizes);
    if (copies.latest != nullptr) note(0, lister.add_copy(*copies.latest));
    for (const auto& [number, piece] : copies.earlier) note(number, lister.add_stored_copy(piece));
  }
  return flaws;
}

Result<std::uint64_t> Inventory::delete_the_rest(const std::set<GroupId>& spared) const {
  TRY(folder_.drop_groups([&](GroupId group) { return has(group) || spared.contains(group); }));
  bool lists_all = true;
  Total total(manifest_);
  for (const auto& [group, copies] : groups_) {
    Lister lister(folder_, group);
    const bool is_listed = list(group, lister).has_value();
    lists_all = lists_all && is_listed;
    if (is_listed && !spared.contains(group)) TRY(folder_.keep_only(group, lister.names()));
    total.add(lister);
  }
  std::set<std::string> names;
  for (const Piece& piece : manifest_.entries) names.insert(storage::file_name(piece.name));
  if (lists_all) TRY(folder_.keep_only_twins(total.twins()));
  if (!names.empty()) TRY(folder_.keep_only(directory_group, names));
  return total.bytes();
}

}  // namespace freezeframe::backup
