#include "client/gateway_spool.h"

#include <unistd.h>

#include <cctype>
#include <charconv>
#include <mutex>

#include "base/fail.h"
#include "formats/characters.h"
#include "gateway/spool/marker.h"
#include "runtime/clock.h"
#include "runtime/descriptor.h"
#include "runtime/files/data_folder.h"
#include "runtime/files/whole_file.h"
#include "runtime/monitoring/log.h"

namespace freezeframe::gateway {
namespace {

namespace fs = std::filesystem;

// Both of a pair may share a machine, and so may a gateway and its former self.
constexpr int folders_max = 16;

std::string file_name_of(std::string_view text) {
  std::string name;
  for (const unsigned char each : text) {
    const bool plain = std::isalnum(each) != 0 || each == '_' || each == '-';
    name += plain ? std::string(1, static_cast<char>(each)) : fmt::format("%{:02x}", each);
  }
  return name;
}

std::string stem_of(const std::string& spool, std::string_view cluster, std::string_view dataset,
                    std::string_view slot) {
  return fmt::format("{}/{}-{}-{}", spool, file_name_of(cluster), file_name_of(dataset),
                     file_name_of(slot));
}

// By serial number.
using RecordFiles = std::map<std::uint64_t, std::string>;

Result<RecordFiles> record_files_in(const fs::path& folder) {
  RecordFiles files;
  for (const fs::path& path : TRY(paths_in(folder))) {
    const std::string name = path.filename();
    std::uint64_t serial = 0;
    const char* rest = std::from_chars(name.data(), name.data() + name.size(), serial).ptr;
    if (*rest == '-' && name.ends_with(".spool")) files[serial] = name;
  }
  return files;
}

// One that cannot be listed may have some.
bool has_records(const fs::path& folder) {
  const Result<RecordFiles> files = record_files_in(folder);
  return !files || !files->empty();
}

Result<> copy_spool_file(const fs::path& from, const fs::path& to) {
  return replace_whole_file(to, TRY(read_whole_file(from, SIZE_MAX)), Secrecy::owner_only);
}

Result<> move_file(const fs::path& from, const fs::path& to) {
  if (::rename(from.c_str(), to.c_str()) == 0) return sync_names_in(to.parent_path());
  if (errno != EXDEV) return fail_errno("move", from.string());
  TRY(copy_spool_file(from, to));
  if (::unlink(from.c_str()) != 0) return fail_errno("remove", from.string());
  return {};
}

std::string renumbered(const std::string& name, std::uint64_t serial) {
  return fmt::format("{}{}", serial, name.substr(name.find('-')));
}

Result<> remove_markers_in(const fs::path& folder) {
  return MarkerFiles(*TRY(open_disk(folder))).remove();
}

bool has_leftovers(const fs::path& folder) {
  std::error_code error;
  const auto has = [&](const char* name) { return fs::exists(folder / name, error); };
  return fs::exists(folder, error) && (has(MarkerFiles::running) || has(MarkerFiles::stopped) ||
                                       has(MarkerFiles::witness) || has_records(folder));
}

// What the markers of ended runs say.
struct Account {
  Instant lost_from = end_of_time;
  std::map<fs::path, Instant> heard_after;
  std::optional<Marker> killed;
};

// False if the folder has none, and should have none.
Result<bool> add_markers(Account& account, const fs::path& folder) {
  const std::unique_ptr<Disk> disk = read_only_disk(folder);
  const LastMarkers last = MarkerFiles(*disk).read(TRY(disk->list("")), real_now());
  TRY(last.read);
  const auto size_of = [&](const std::string& name) -> std::uint64_t {
    std::error_code error;
    const std::uint64_t size = fs::file_size(folder / name, error);
    return error ? 0 : size;
  };
  if (last.killed) account.killed = last.killed;
  account.lost_from = std::min(account.lost_from, last.lost_from(size_of));
  for (const ListedFile& file : last.files())
    account.heard_after[folder / file.name] = file.heard_after;
  return last.any();
}

Result<> put_marker(const Account& account, const fs::path& folder) {
  const bool owes = account.lost_from != end_of_time;
  Statement statement{owes ? account.lost_from : wall_now()};
  for (const auto& [path, heard_after] : account.heard_after) {
    std::error_code error;
    const std::uint64_t size = fs::file_size(path, error);
    if (!error && path.parent_path() == folder)
      statement.files.push_back({path.filename(), size, heard_after});
  }
  return replace_whole_file(folder / (owes ? MarkerFiles::running : MarkerFiles::stopped),
                            formats::as_text(encode_marker(statement.safe_through, statement)),
                            Secrecy::owner_only);
}

// The former markers go first, since they would take each file that has been moved for lost.
Result<> move_spool(const fs::path& from, const fs::path& to) {
  const RecordFiles present = TRY(record_files_in(to));
  const RecordFiles moving = TRY(record_files_in(from));
  Account account;
  const bool marked = TRY(add_markers(account, from));
  if (marked) {
    TRY(add_markers(account, to));
    TRY(put_marker(account, to));
    TRY(remove_markers_in(from));
  }
  std::uint64_t serial = present.empty() ? 0 : present.rbegin()->first + 1;
  for (const auto& [former, name] : moving) {
    const fs::path path = to / renumbered(name, serial++);
    TRY(move_file(from / name, path));
    if (account.heard_after.contains(from / name))
      account.heard_after[path] = account.heard_after[from / name];
  }
  if (marked) TRY(put_marker(account, to));
  return {};
}

// Its marker is left with no list of files, since it would take each that has been moved for lost.
Result<EndedSpool> read_ended_spool(const fs::path& folder, FolderLock lock) {
  Account account;
  TRY(add_markers(account, folder));
  if (account.lost_from == end_of_time) {
    TRY(remove_markers_in(folder));
  } else {
    TRY(put_marker({account.lost_from}, folder));
    const fs::path stopped = folder / MarkerFiles::stopped;
    if (::unlink(stopped.c_str()) != 0 && errno != ENOENT)
      return fail_errno("remove", stopped.string());
  }
  EndedSpool ended{folder, std::move(lock), {}, std::move(account.killed), account.lost_from};
  for (const auto& [serial, name] : TRY(record_files_in(folder))) ended.files.push_back(name);
  return ended;
}

// It takes its folder at the first use that can.
class SpoolDisk final : public SpoolFolder {
 public:
  explicit SpoolDisk(std::string stem) : stem_(std::move(stem)) {
    std::ignore = disk();
    tried_ = true;
  }

  Result<std::shared_ptr<File>> open(const std::string& path) override {
    return TRY(disk())->open(path);
  }
  Result<std::shared_ptr<File>> create(const std::string& path) override {
    return TRY(disk())->create(path);
  }
  Result<> rename(const std::string& from, const std::string& to) override {
    return TRY(disk())->rename(from, to);
  }
  Result<> remove(const std::string& path) override { return TRY(disk())->remove(path); }
  Result<> sync_folder(const std::string& folder) override {
    return TRY(disk())->sync_folder(folder);
  }
  Result<std::vector<std::string>> list(const std::string& folder) override {
    return TRY(disk())->list(folder);
  }
  Result<std::uint64_t> free_bytes() override { return TRY(disk())->free_bytes(); }
  BootId boot() const override { return this_boot(); }

  Others look_at_others() override {
    Others others;
    const fs::path own = folder();
    for (int number = 0; !own.empty() && number < folders_max; ++number) {
      const fs::path other = fmt::format("{}-{}", stem_, number);
      if (other == own || !has_leftovers(other)) continue;
      Result<FolderLock> lock = FolderLock::take(other);
      if (!lock) continue;
      if (*lock) {
        Result<EndedSpool> ended = read_ended_spool(other, std::move(*lock));
        if (ended) {
          others.ended.push_back(std::move(*ended));
          continue;
        }
        log_spool_failure(ended.error());  // On a full disk its files can still be borrowed.
      }
      for (const auto& [serial, name] : record_files_in(other).value_or(RecordFiles()))
        others.in_use.push_back(other / name);
    }
    return others;
  }

  Result<std::string> bring(const fs::path& file, std::uint64_t serial) override {
    std::string name = renumbered(file.filename(), serial);
    TRY(move_file(file, folder() / name));
    return name;
  }

  Result<std::string> borrow(const fs::path& file, std::uint64_t serial) override {
    std::string name = renumbered(file.filename(), serial);
    if (::link(file.c_str(), (folder() / name).c_str()) != 0)
      TRY(copy_spool_file(file, folder() / name));
    return name;
  }

  void let_go() override {
    const std::lock_guard guard(mutex_);
    has_let_go_ = true;
    lock_ = FolderLock();
  }

 private:
  fs::path folder() {
    const std::lock_guard guard(mutex_);
    return folder_;
  }

  Result<Disk*> disk() {
    const std::lock_guard guard(mutex_);
    if (has_let_go_) return fail(ErrorCode::usage, "the gateway has finished");
    for (int number = 0; !disk_ && number < folders_max; ++number) {
      const std::string folder = fmt::format("{}-{}", stem_, number);
      std::unique_ptr<Disk> opened = TRY(open_disk(folder));
      // What an earlier run left is found only at the start, and must not be written over later.
      if (tried_ && !TRY(opened->list("")).empty()) continue;
      FolderLock lock = TRY(FolderLock::take(folder));
      if (!lock) continue;
      TRY(sync_names_in(fs::path(folder).parent_path()));
      disk_ = std::move(opened);
      folder_ = folder;
      lock_ = std::move(lock);
    }
    if (!disk_) return fail(ErrorCode::unsafe, "{} gateways are using {}", folders_max, stem_);
    return disk_.get();
  }

  std::string stem_;
  std::mutex mutex_;
  fs::path folder_;
  std::unique_ptr<Disk> disk_;
  FolderLock lock_;
  bool tried_ = false;
  bool has_let_go_ = false;
};

}  // namespace

std::string spool_stem(const GatewayOptions& options, std::string_view cluster) {
  return stem_of(options.spool, cluster, options.dataset, options.slot);
}

void EndedSpool::remove_markers() const {
  if (const Result<> removed = remove_markers_in(folder); !removed)
    log_spool_failure(removed.error());
}

void log_spool_failure(const Error& error) {
  log_event(Level::error, "spool_failed", {{"why", error.message}});
}

std::unique_ptr<SpoolFolder> open_spool(const GatewayOptions& options, std::string_view cluster) {
  // What stays is tried again later.
  if (const Result<> taken = take_over_spool(options, options, cluster); !taken)
    log_spool_failure(taken.error());
  return std::make_unique<SpoolDisk>(spool_stem(options, cluster));
}

Result<> take_over_spool(const GatewayOptions& former, const GatewayOptions& options,
                         std::string_view cluster) {
  const auto folder_of = [&](const GatewayOptions& run, int number) {
    return fmt::format("{}-{}", stem_of(run.spool, cluster, options.dataset, run.slot), number);
  };
  std::string own;
  FolderLock own_lock;
  for (int number = 0; !own_lock && number < folders_max; ++number) {
    TRY(make_folders(own = folder_of(options, number)));
    own_lock = TRY(FolderLock::take(own));
  }
  for (int number = 0; own_lock && number < folders_max; ++number) {
    const std::string folder = folder_of(former, number);
    const Result<FolderLock> lock = FolderLock::take(folder);
    if (!lock || !*lock) continue;
    TRY(move_spool(folder, own));
    // Another run of this slot may be about to lock it.
    std::error_code error;
    if (folder != folder_of(options, number)) fs::remove(folder, error);
  }
  return {};
}

Result<std::vector<fs::path>> paths_in(const fs::path& folder) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    paths.push_back(*entry);
  }
  if (!error) return paths;
  errno = error.value();
  return fail_errno("list", folder.string());
}

namespace {

bool is_unused_spool(const fs::path& folder) {
  if (record_files_in(folder).value_or(RecordFiles()).empty()) return false;
  const Result<FolderLock> lock = FolderLock::take(folder);
  return lock && *lock;
}

}  // namespace

std::vector<fs::path> unused_spools(const fs::path& spool) {
  std::vector<fs::path> folders = paths_in(spool).value_or(std::vector<fs::path>());
  std::erase_if(folders, std::not_fn(is_unused_spool));
  return folders;
}

std::string describe_unused_spool(const fs::path& folder) {
  return fmt::format(
      "{} holds records that no gateway is sending: run one with the cluster, dataset, slot "
      "and spool that they were heard under; or `import` any *.spool files, and remove it",
      folder.string());
}

std::vector<std::string> describe_other_spools(const GatewayOptions& options,
                                               std::string_view cluster) {
  const std::string own = fs::path(spool_stem(options, cluster)).filename();
  std::vector<std::string> sentences;
  for (const fs::path& folder : paths_in(options.spool).value_or(std::vector<fs::path>())) {
    const std::string name = folder.filename();
    if (name.substr(0, name.rfind('-')) != own && is_unused_spool(folder))
      sentences.push_back(describe_unused_spool(folder));
  }
  return sentences;
}

}  // namespace freezeframe::gateway
