#include "admin/backup/backup_folder.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/version.h"
#include "node/hosted_group.h"
#include "runtime/clock.h"
#include "runtime/files/data_folder.h"
#include "runtime/files/whole_file.h"
#include "tier/keys.h"

namespace freezeframe::backup {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view manifest_name = "manifest";

// Without a manifest no file could be restored, and the next backup would delete the earlier
// copies.
constexpr std::string_view twin_name = "manifest.twin";

// It is the lock, and tells a backup from a folder of someone else's files.
constexpr std::string_view mark_name = "freezeframe-backup";

// A prune that finds no room for a manifest leaves empty files, which need none: `pruned-ID.N` for
// each copy, and then `pruned-ID`, without which those do not count.
constexpr std::string_view pruned_prefix = "pruned-";

std::string mark_of_pruned(const std::string& prune, const EarlierCopy& copy) {
  return fmt::format("{}.{}", prune, copy.number);
}

bool has_other_files(const fs::path& path) {
  std::error_code ignored;
  return std::ranges::any_of(fs::directory_iterator(path, ignored), [](const auto& entry) {
    return entry.path().filename() != "lost+found";
  });
}

// A copy by hard links shares the mark, so each folder locks a byte of its own there.
bool take_lock(const Descriptor& mark, const fs::path& path, bool exclusive) {
  struct stat folder = {};
  if (::stat(path.c_str(), &folder) != 0) return false;
  const struct flock byte = {.l_type = static_cast<short>(exclusive ? F_WRLCK : F_RDLCK),
                             .l_start = static_cast<off_t>(folder.st_ino % INT32_MAX),
                             .l_len = 1};
  return ::fcntl(mark.get(), F_OFD_SETLK, &byte) == 0;
}

Result<> delete_all_but(const storage::Folder& folder, const std::set<std::string>& names) {
  const Result<std::vector<std::string>> present = folder.disk->list(folder.path);
  if (!present)
    return present.error().code == ErrorCode::not_found ? Result<>() : fail(present.error());
  for (const std::string& name : *present) {
    if (!names.contains(name)) TRY(folder.disk->remove(folder.path_of(name)));
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<BackupFolder>> BackupFolder::open(const fs::path& path, Use use) {
  const fs::path mark = path / mark_name;
  if (std::error_code ignored; !fs::exists(mark, ignored)) {
    if (use != Use::write && fs::exists(path / tier::tier_marker, ignored)) {
      return fail(ErrorCode::usage, "{} is a tier; name it as file://{}", path.native(),
                  fs::absolute(path, ignored).lexically_normal().native());
    }
    if (use != Use::write) return fail(ErrorCode::not_found, "{} holds no backup", path.native());
    if (has_other_files(path)) {
      return fail(ErrorCode::unsafe, "{} is neither empty nor a backup", path.native());
    }
    TRY(make_folders(path));
  }
  const bool writes = use != Use::read;
  const int mode = writes ? O_RDWR | O_CREAT : O_RDONLY;
  Descriptor lock(::open(mark.c_str(), mode | O_CLOEXEC, 0644));
  if (!lock) return fail_errno("open", mark.native());
  if (!take_lock(lock, path, writes)) {
    return fail(ErrorCode::unsafe, "{} is in use by another backup or restore", path.native());
  }
  std::unique_ptr<Disk> disk = writes ? TRY(open_disk(path)) : read_only_disk(path);
  return std::unique_ptr<BackupFolder>(new BackupFolder(path, std::move(lock), std::move(disk)));
}

Result<std::optional<Manifest>> BackupFolder::manifest() const {
  std::optional<Manifest> found = TRY(load_manifest(manifest_name));
  if (!found) found = TRY(load_manifest(twin_name));
  const std::vector<std::string> names = TRY(disk_->list(""));
  for (const std::string& prune : names) {
    if (!found || !prune.starts_with(pruned_prefix)) continue;
    std::erase_if(found->earlier, [&](const EarlierCopy& copy) {
      return std::ranges::binary_search(names, mark_of_pruned(prune, copy));
    });
  }
  return found;
}

Result<> BackupFolder::check_twin() const {
  TRY(load_manifest(twin_name));
  return {};
}

Result<std::optional<Manifest>> BackupFolder::load_manifest(std::string_view name) const {
  Result<Manifest> loaded = storage::Folder{disk_.get(), "."}.load<Manifest>(name);
  if (!loaded && loaded.error().code == ErrorCode::not_found) return std::nullopt;
  if (!loaded) {
    const ErrorCode code = loaded.error().code;
    return fail(code == ErrorCode::damaged ? ErrorCode::mismatch : code, "in {}, {}",
                path_.native(), loaded.error().message);
  }
  if (loaded->version == 0 || loaded->version > Manifest::latest_version) {
    return fail(ErrorCode::invalid, "{} has format {}, and this program reads up to format {}",
                path_.native(), loaded->version, Manifest::latest_version);
  }
  if (release_in(loaded->release) > release_in(release_version())) {
    return fail(ErrorCode::invalid, "{} was written by a release later than {}; use that one",
                path_.native(), release_version());
  }
  return std::move(*loaded);
}

Result<> BackupFolder::commit(Manifest manifest) {
  manifest.version = Manifest::latest_version;
  manifest.release = release_version();
  const storage::Folder top{disk_.get(), "."};
  TRY(top.save(manifest_name, manifest));
  TRY(top.save(twin_name, manifest));
  const std::vector<std::string> names = TRY(disk_->list(""));
  for (const std::string& name : names) {
    if (name.starts_with(pruned_prefix)) TRY(disk_->remove(name));
  }
  return {};
}

Result<> BackupFolder::renew_twin() {
  const storage::Folder top{disk_.get(), "."};
  if (!TRY(load_manifest(manifest_name))) return {};
  const Bytes bytes = TRY(top.read(manifest_name));
  if (top.read(twin_name).value_or(Bytes()) == bytes) return {};
  Result<> renewed = top.replace(twin_name, bytes);
  if (renewed || renewed.error().code != ErrorCode::no_space) return renewed;
  return disk_->remove(std::string(twin_name));
}

Result<> BackupFolder::mark_as_pruned(const std::vector<EarlierCopy>& copies) {
  const std::string prune = fmt::format("{}{:016x}", pruned_prefix, random_seed());
  for (const EarlierCopy& copy : copies) TRY(disk_->create(mark_of_pruned(prune, copy)));
  TRY(disk_->sync_folder("."));
  TRY(disk_->create(prune));
  return disk_->sync_folder(".");
}

Result<> BackupFolder::drop_groups(const std::function<bool(GroupId)>& is_wanted) {
  const std::vector<std::string> names = TRY(disk_->list(""));
  for (const std::string& name : names) {
    const std::optional<GroupId> group = group_in(name);
    std::error_code ignored;
    if (group && group != directory_group && !is_wanted(*group))
      fs::remove_all(path_ / name, ignored);
  }
  return {};
}

Result<std::uint64_t> BackupFolder::bytes_of(const GroupCopy& copy) const {
  std::set<FileName> seen;
  std::uint64_t bytes = 0;
  const auto count = [&](const auto& file) -> Result<> {
    TRY(check_has(copy.id, {file.name, file.size}));
    if (seen.insert(file.name).second) bytes += file.size;
    return {};
  };
  TRY(count(copy.base));
  for (const LogPiece& piece : copy.log) TRY(count(piece.file));
  TRY(walk(copy.id, TRY(load<storage::Base>(copy.id, copy.base)), count));
  return bytes;
}

storage::Folder BackupFolder::of(GroupId group) const { return {disk_.get(), folder_of(group)}; }

bool BackupFolder::has(GroupId group, const Piece& file) const {
  const auto opened = disk_->open(of(group).path_of(storage::file_name(file.name)));
  return opened && (*opened)->size().value_or(0) == file.size;
}

Result<> BackupFolder::check_has(GroupId group, const Piece& file) const {
  if (has(group, file)) return {};
  return blame(of(group), file.name, "it is not whole");
}

bool BackupFolder::has_twin(const Piece& piece) const {
  return disk_->open(twins().path_of(storage::file_name(piece.name))).has_value();
}

Result<Bytes> BackupFolder::get_twin(const Piece& piece) const {
  return read_piece(twins(), piece);
}

Result<> BackupFolder::keep_twice(GroupId group, const Piece& piece) const {
  const Result<Bytes> first = get(group, piece);
  const Result<Bytes> twin = get_twin(piece);
  if (first && !twin) return twins().replace(storage::file_name(piece.name), *first);
  if (twin && !first) return of(group).replace(storage::file_name(piece.name), *twin);
  return {};
}

Result<> BackupFolder::keep_only_twins(const std::set<std::string>& names) const {
  return delete_all_but(twins(), names);
}

Result<> BackupFolder::keep_only(GroupId group, const std::set<std::string>& names) const {
  return delete_all_but(of(group), names);
}

Result<> BackupFolder::write(GroupId group, FileName name, ByteSpan bytes) {
  TRY(of(group).replace(storage::file_name(name), bytes));
  bytes_written_ += bytes.size();
  return {};
}

Result<Piece> BackupFolder::put(GroupId group, ByteSpan bytes) {
  const Piece piece{FileName{checksum(bytes)}, bytes.size()};
  if (!get(group, piece)) TRY(write(group, piece.name, bytes));
  return piece;
}

tl::unexpected<Error> BackupFolder::blame(const storage::Folder& folder, FileName name,
                                          std::string_view why) const {
  return fail(ErrorCode::mismatch, "{} is damaged or missing: {}",
              (path_ / folder.path_of(storage::file_name(name))).native(), why);
}

std::unique_ptr<BackupFolder> BackupFolder::over(Fetch fetch) {
  std::unique_ptr<BackupFolder> folder(new BackupFolder({}, {}, nullptr));
  folder->fetch_ = std::move(fetch);
  return folder;
}

Result<Bytes> BackupFolder::get(GroupId group, const Piece& piece) const {
  if (fetch_) return fetch_(group, piece);
  return read_piece(of(group), piece);
}

Result<Bytes> BackupFolder::read_piece(const storage::Folder& folder, const Piece& piece) const {
  Result<Bytes> bytes = folder.read(storage::file_name(piece.name));
  if (!bytes) return blame(folder, piece.name, bytes.error().message);
  if (FileName{checksum(*bytes)} == piece.name) return bytes;
  return blame(folder, piece.name, "its checksum does not match");
}

Result<Bytes> BackupFolder::get(GroupId group, const storage::FileRef& file) const {
  Result<Bytes> bytes = of(group).read(storage::file_name(file.name));
  const Result<> checked = bytes ? storage::TreeFile::check(file, *bytes) : fail(bytes.error());
  if (!checked) return blame(of(group), file.name, checked.error().message);
  return bytes;
}

Result<> BackupFolder::walk(GroupId group, const storage::Base& base, const Prepare& prepare,
                            const std::set<FileName>& skipped) const {
  // The oldest go last, since they are the likeliest to expire and be needed no more.
  std::vector<storage::FileRef> left = base.all_roots();
  while (!left.empty()) {
    const storage::FileRef file = left.back();
    left.pop_back();
    if (!base.keeps(file) || skipped.contains(file.name)) continue;
    TRY(prepare(file));
    if (!file.has_children() || !base.keeps(file)) continue;  // `prepare` may have given it up.
    const Result<storage::TreeFile> index = storage::TreeFile::open(of(group), file);
    if (!index) return blame(of(group), file.name, index.error().message);
    std::ranges::copy(index->contents().children, std::back_inserter(left));
  }
  return {};
}

}  // namespace freezeframe::backup
