#include "client/gateway_spool.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cctype>
#include <mutex>

#include "runtime/data_folder.h"

namespace freezeframe::gateway {
namespace {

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

 private:
  Result<Disk*> disk() {
    const std::lock_guard guard(mutex_);
    for (int number = 0; !disk_ && number < folders_max; ++number) {
      const std::string folder = fmt::format("{}-{}", stem_, number);
      std::unique_ptr<Disk> opened = TRY(open_disk(folder));
      // What an earlier run left is found only at the start, and must not be written over later.
      if (tried_ && !TRY(opened->list("")).empty()) continue;
      Descriptor lock(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
      if (!lock) return fail_errno("open", folder);
      if (::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) {
        std::tie(disk_, lock_) = std::pair(std::move(opened), std::move(lock));
      } else if (errno != EWOULDBLOCK) {
        return fail_errno("lock", folder);
      }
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

std::unique_ptr<Disk> open_spool(const GatewayOptions& options, std::string_view cluster) {
  return std::make_unique<SpoolDisk>(
      fmt::format("{}/{}-{}-{}", options.spool, file_name_of(cluster),
                  file_name_of(options.dataset), file_name_of(options.slot)));
}

}  // namespace freezeframe::gateway
