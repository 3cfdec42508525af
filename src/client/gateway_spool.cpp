#include "client/gateway_spool.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cctype>
#include <charconv>
#include <mutex>

#include "formats/characters.h"
#include "gateway/spool/marker.h"
#include "gateway/spool/spool.h"
#include "runtime/clock.h"
#include "runtime/files/data_folder.h"
#include "runtime/files/whole_file.h"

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

// Not open if a gateway is using the folder.
Result<Descriptor> lock_folder(const fs::path& folder) {
  Descriptor lock(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock) return fail_errno("open", folder.string());
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno != EWOULDBLOCK) return fail_errno("lock", folder.string());
  return Descriptor();
}

// By serial number.
std::map<std::uint64_t, std::string> record_files_in(const fs::path& folder) {
  std::map<std::uint64_t, std::string> files;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(folder, error)) {
    const std::string name = entry.path().filename();
    std::uint64_t serial = 0;
    const char* rest = std::from_chars(name.data(), name.data() + name.size(), serial).ptr;
    if (*rest == '-' && name.ends_with(".spool")) files[serial] = name;
  }
  return files;
}

Result<> move_file(const fs::path& from, const fs::path& to) {
  if (::rename(from.c_str(), to.c_str()) == 0) return sync_names_in(to.parent_path());
  if (errno != EXDEV) return fail_errno("move", from.string());
  TRY(replace_whole_file(to, TRY(read_whole_file(from, SIZE_MAX)), Secrecy::owner_only));
  if (::unlink(from.c_str()) != 0) return fail_errno("remove", from.string());
  return {};
}

// What the markers of ended runs say.
struct Account {
  Instant lost_from = end_of_time;
  std::map<fs::path, Instant> heard_after;
};

// False if the folder has none, and should have none.
Result<bool> add_markers(Account& account, const fs::path& folder) {
  std::error_code error;
  std::optional<Marker> latest;
  for (const bool killed : {false, true}) {
    const fs::path path = folder / (killed ? Spool::marker_path : Spool::stopped_marker_path);
    if (!fs::exists(path, error) && !error) continue;
    const Marker& marker =
        latest.emplace(decode_marker(formats::as_bytes(TRY(read_whole_file(path))), real_now()));
    const auto size_of = [&](const std::string& name) -> std::uint64_t {
      const std::uint64_t size = fs::file_size(folder / name, error);
      return error ? 0 : size;
    };
    account.lost_from = std::min(account.lost_from, marker.lost_from(killed, size_of));
    for (const ListedFile& file : marker.files.value_or(std::vector<ListedFile>()))
      account.heard_after[folder / file.name] = file.heard_after;
  }
  const bool witnessed = fs::exists(folder / Spool::witness_path, error);
  if (witnessed && !is_whole(latest)) account.lost_from = any_time;
  return latest || witnessed;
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
  return replace_whole_file(folder / (owes ? Spool::marker_path : Spool::stopped_marker_path),
                            formats::as_text(encode_marker(statement.safe_through, statement)),
                            Secrecy::owner_only);
}

// The former markers go first, since they would take each file that has been moved for lost.
Result<> move_spool(const fs::path& from, const fs::path& to) {
  Account account;
  const bool marked = TRY(add_markers(account, from));
  if (marked) {
    TRY(add_markers(account, to));
    TRY(put_marker(account, to));
    for (const char* name : {Spool::witness_path, Spool::marker_path, Spool::stopped_marker_path})
      ::unlink((from / name).c_str());
  }
  const auto present = record_files_in(to);
  std::uint64_t serial = present.empty() ? 0 : present.rbegin()->first + 1;
  for (const auto& [former, name] : record_files_in(from)) {
    const fs::path path = to / fmt::format("{}{}", serial++, name.substr(name.find('-')));
    TRY(move_file(from / name, path));
    if (account.heard_after.contains(from / name))
      account.heard_after[path] = account.heard_after[from / name];
  }
  if (marked) TRY(put_marker(account, to));
  std::error_code error;
  fs::remove(from, error);
  return {};
}

// It takes its folder at the first use that can.
class SpoolDisk final : public Disk {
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

 private:
  Result<Disk*> disk() {
    const std::lock_guard guard(mutex_);
    for (int number = 0; !disk_ && number < folders_max; ++number) {
      const std::string folder = fmt::format("{}-{}", stem_, number);
      std::unique_ptr<Disk> opened = TRY(open_disk(folder));
      // What an earlier run left is found only at the start, and must not be written over later.
      if (tried_ && !TRY(opened->list("")).empty()) continue;
      lock_ = TRY(lock_folder(folder));
      if (lock_) disk_ = std::move(opened);
    }
    if (!disk_) return fail(ErrorCode::unsafe, "{} gateways are using {}", folders_max, stem_);
    return disk_.get();
  }

  std::string stem_;
  std::mutex mutex_;
  std::unique_ptr<Disk> disk_;
  Descriptor lock_;
  bool tried_ = false;
};

}  // namespace

std::string spool_stem(const GatewayOptions& options, std::string_view cluster) {
  return stem_of(options.spool, cluster, options.dataset, options.slot);
}

std::unique_ptr<Disk> open_spool(const GatewayOptions& options, std::string_view cluster) {
  return std::make_unique<SpoolDisk>(spool_stem(options, cluster));
}

Result<> take_over_spool(const GatewayOptions& former, const GatewayOptions& options,
                         std::string_view cluster) {
  const auto folder_of = [&](const GatewayOptions& run, int number) {
    return fmt::format("{}-{}", stem_of(run.spool, cluster, options.dataset, run.slot), number);
  };
  std::string own;
  Descriptor own_lock;
  for (int number = 0; !own_lock && number < folders_max; ++number) {
    TRY(make_folders(own = folder_of(options, number)));
    own_lock = TRY(lock_folder(own));
  }
  for (int number = 0; own_lock && number < folders_max; ++number) {
    const std::string folder = folder_of(former, number);
    if (const Result<Descriptor> lock = lock_folder(folder); lock && *lock)
      TRY(move_spool(folder, own));
  }
  return {};
}

std::vector<fs::path> unused_spools(const fs::path& spool) {
  std::vector<fs::path> folders;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(spool, error)) {
    if (record_files_in(entry).empty()) continue;
    if (const Result<Descriptor> lock = lock_folder(entry); lock && *lock) folders.push_back(entry);
  }
  return folders;
}

}  // namespace freezeframe::gateway
