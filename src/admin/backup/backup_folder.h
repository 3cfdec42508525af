// A backup's files. Each is written once and whole, and counts only when the manifest lists it. So
// an interrupted backup leaves the last one as it was, and its files save the next one work.
#pragma once

#include <atomic>
#include <filesystem>
#include <set>

#include "admin/backup/manifest.h"
#include "runtime/descriptor.h"

namespace freezeframe::backup {

// Calls block. Threads may use different groups at once.
class BackupFolder {
 public:
  enum class Use { read, write, prune };

  // `unsafe` if a backup is being written there, or if it is to be written and holds other things.
  static Result<std::unique_ptr<BackupFolder>> open(const std::filesystem::path& path, Use use);

  // One that has only pieces, which `fetch` gives and checks. Only `get` and `load` may be called.
  using Fetch = std::function<Result<Bytes>(GroupId, const Piece&)>;
  static std::unique_ptr<BackupFolder> over(Fetch fetch);
  bool has_history_files() const { return !fetch_; }

  // Empty if no backup has been completed. Its twin stands in for one that has been deleted.
  Result<std::optional<Manifest>> manifest() const;
  Result<> check_twin() const;

  // Makes this the backup. It deletes nothing.
  Result<> commit(Manifest manifest);
  // A command that was killed may have left the twin behind the manifest. Call it before deleting.
  Result<> renew_twin();
  // Needs no room. From then on `manifest` leaves these out.
  Result<> mark_as_pruned(const std::vector<EarlierCopy>& copies);

  // Deletes the folders of groups that are not wanted.
  Result<> drop_groups(const std::function<bool(GroupId)>& is_wanted);

  // The directory's log is kept under `directory_group`.
  storage::Folder of(GroupId group) const;
  bool has(GroupId group, const Piece& file) const;  // By its size alone.
  Result<> check_has(GroupId group, const Piece& file) const;
  Result<> keep_only(GroupId group, const std::set<std::string>& names) const;

  Result<> write(GroupId group, FileName name, ByteSpan bytes);
  Result<Piece> put(GroupId group, ByteSpan bytes);

  // No other file of a copy can be used without its base, and the cluster does not keep that. So it
  // has a twin. This writes whichever of the two is unsound, from the other.
  Result<> keep_twice(GroupId group, const Piece& piece) const;
  bool has_twin(const Piece& piece) const;
  Result<Bytes> get_twin(const Piece& piece) const;
  Result<> keep_only_twins(const std::set<std::string>& names) const;

  // These fail with `mismatch`, and name the file, unless every byte is right.
  Result<Bytes> get(GroupId group, const Piece& piece) const;
  Result<Bytes> get(GroupId group, const storage::FileRef& file) const;

  template <class T>
  Result<T> load(GroupId group, const Piece& piece) const {
    return deserialize<T>(TRY(get(group, piece)));
  }

  // The blocks, indexes and files of the late log beneath the base, parents first. `prepare` is
  // called for each before it is looked into. Those in `skipped` are left out, with all beneath.
  using Prepare = std::function<Result<>(const storage::FileRef&)>;
  Result<> walk(GroupId group, const storage::Base& base, const Prepare& prepare,
                const std::set<FileName>& skipped = {}) const;

  // The size of all the files of the copy. It fails if one is missing.
  Result<std::uint64_t> bytes_of(const GroupCopy& copy) const;

  std::uint64_t bytes_written() const { return bytes_written_; }

 private:
  BackupFolder(std::filesystem::path path, Descriptor lock, std::unique_ptr<Disk> disk)
      : path_(std::move(path)), lock_(std::move(lock)), disk_(std::move(disk)) {}

  Result<std::optional<Manifest>> load_manifest(std::string_view name) const;
  storage::Folder twins() const { return {disk_.get(), "twins"}; }
  tl::unexpected<Error> blame(const storage::Folder& folder, FileName name,
                              std::string_view why) const;
  Result<Bytes> read_piece(const storage::Folder& folder, const Piece& piece) const;

  std::filesystem::path path_;
  Descriptor lock_;
  std::unique_ptr<Disk> disk_;
  Fetch fetch_;
  std::atomic<std::uint64_t> bytes_written_ = 0;
};

}  // namespace freezeframe::backup
