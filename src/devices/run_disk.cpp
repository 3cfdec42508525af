#include "devices/run_disk.h"

#include <fcntl.h>
#include <sys/file.h>

#include <charconv>
#include <map>
#include <set>

#include "runtime/clock.h"
#include "runtime/files/data_folder.h"
#include "runtime/files/whole_file.h"

namespace freezeframe::devices {
namespace {

namespace fs = std::filesystem;

class RunFolders final : public RunDisk {
 public:
  explicit RunFolders(const std::vector<fs::path>& folders)
      : own_folder_(folders.back()), former_(folders.begin(), folders.end()) {
    former_.erase(own_folder_);
  }

  bool take(const std::string& name) override {
    if (locks_.contains(name)) return false;
    const fs::path path = folder_of(name) / name;
    Descriptor lock(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (lock ? ::flock(lock.get(), LOCK_EX | LOCK_NB) != 0 : errno == ENOENT) return false;
    // Its run may have removed or renamed it as it ended.
    if (std::error_code error; !fs::exists(path, error) && !error) return false;
    locks_[name].descriptor = std::move(lock);
    return true;
  }

  // Another run's file is only read, so its folder may be on a disk that takes no writes.
  Result<std::shared_ptr<File>> open(const std::string& name) override {
    const auto lock = locks_.find(name);
    if (lock != locks_.end() && lock->second.made_here) return own_->open(name);
    return read_only_disk(folder_of(name))->open(name);
  }

  // It is locked before it has its name, lest a gateway that is starting take it.
  Result<std::shared_ptr<File>> create(const std::string& name) override {
    TRY(make_folders(own_folder_));
    if (!own_) own_ = TRY(open_disk(own_folder_));
    const std::string path = own_folder_ / name;
    const std::string draft = path + ".new";
    Descriptor lock(::open(draft.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    if (!lock || ::flock(lock.get(), LOCK_EX) != 0 || ::rename(draft.c_str(), path.c_str()) != 0)
      return fail_errno("create", path);
    locks_[name] = {std::move(lock), true};
    return open(name);
  }

  Result<> rename(const std::string& from, const std::string& to) override {
    TRY(own_->rename(from, to));
    locks_[to] = std::move(locks_.extract(from).mapped());
    return {};
  }

  Result<> remove(const std::string& name) override {
    const fs::path path = folder_of(name) / name;
    if (::unlink(path.c_str()) != 0 && errno != ENOENT) return fail_errno("remove", path.string());
    locks_.erase(name);
    return {};
  }

  // A former folder may be gone.
  Result<> sync_folder(const std::string& /*top*/) override {
    for (const fs::path& folder : former_) std::ignore = sync_names_in(folder);
    return sync_names_in(own_folder_);
  }

  // A folder that cannot be listed does not hide the others.
  Result<std::vector<std::string>> list(const std::string& /*top*/) override {
    std::vector<std::string> names;
    const auto add = [&](const fs::path& folder) {
      if (const auto more = read_only_disk(folder)->list(""))
        names.insert(names.end(), more->begin(), more->end());
    };
    std::ranges::for_each(former_, add);
    add(own_folder_);
    std::ranges::sort(names);
    return names;
  }

  Result<std::uint64_t> free_bytes() override { return read_only_disk(own_folder_)->free_bytes(); }
  BootId boot() const override { return this_boot(); }

 private:
  struct Lock {
    Descriptor descriptor;  // Not open if the file cannot be.
    bool made_here = false;
  };

  const fs::path& folder_of(const std::string& name) const {
    for (const fs::path& folder : former_) {
      if (std::error_code error; fs::exists(folder / name, error)) return folder;
    }
    return own_folder_;
  }

  fs::path own_folder_;
  std::set<fs::path> former_;
  std::unique_ptr<Disk> own_;  // From its first file on.
  std::map<std::string, Lock> locks_;
};

}  // namespace

std::unique_ptr<RunDisk> open_run_disk(const std::vector<fs::path>& folders) {
  return std::make_unique<RunFolders>(folders);
}

std::string new_stem() {
  return fmt::format("{}-{}.", wall_now().time_since_epoch().count(), getpid());
}

Instant made_at(const std::string& name) {
  std::int64_t count = 0;
  std::from_chars(name.data(), name.data() + name.size(), count);
  return std::clamp(Instant{Duration{count}}, Instant{}, end_of_time);
}

bool is_in_use(const fs::path& file) {
  const Descriptor opened(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  return opened ? ::flock(opened.get(), LOCK_SH | LOCK_NB) != 0 : errno == ENOENT;
}

}  // namespace freezeframe::devices
