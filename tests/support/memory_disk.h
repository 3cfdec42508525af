// A Disk in memory that knows what was synced. For one thread.
#pragma once

#include <map>
#include <optional>

#include "base/host.h"

namespace freezeframe {

class MemoryDisk : public Disk {
 public:
  Result<std::shared_ptr<File>> open(const std::string& path) override;
  Result<std::shared_ptr<File>> create(const std::string& path) override;
  Result<> rename(const std::string& from, const std::string& to) override;
  Result<> remove(const std::string& path) override;
  Result<> sync_folder(const std::string& folder) override;
  Result<std::vector<std::string>> list(const std::string& folder) override;
  Result<std::uint64_t> free_bytes() override;
  BootId boot() const override { return boot_; }

  // The machine boots again, with all that was written.
  void reboot() { boot_ = BootId{raw(boot_) + 1}; }

  // Undoes what was not synced, and reboots. With a seed, a random half of those writes survive, in
  // pieces.
  void lose_power(std::optional<std::uint64_t> tearing_seed = {});

  // Lets this many more writes, syncs and other changes succeed; all later ones fail with `code`.
  void fail_after(std::uint64_t changes, ErrorCode code = ErrorCode::failed);
  void heal() { changes_left_.reset(); }
  void set_capacity(std::uint64_t bytes) { capacity_ = bytes; }

  // For tests that damage, compare or carry over files. What `put` stores is durable.
  std::map<std::string, Bytes> files() const;
  void put(const std::string& path, Bytes bytes);

  // Flips a bit on the disk, while the cache keeps a sound copy.
  void damage_beneath_cache(const std::string& path, std::size_t offset);
  // How many reads of that file have gone past the cache.
  std::size_t reads_from_disk(const std::string& path) const;

  std::uint64_t used_bytes() const;
  std::uint64_t bytes_read() const { return bytes_read_; }

  // Asked at each read that must not wait.
  std::function<bool()> is_cached = [] { return false; };

 private:
  class MemoryFile;
  using Files = std::map<std::string, std::shared_ptr<MemoryFile>>;

  Result<> allow_change(std::uint64_t growth = 0);

  BootId boot_{1};
  Files files_;
  Files durable_;
  std::optional<std::uint64_t> changes_left_;
  ErrorCode failure_ = ErrorCode::failed;
  std::uint64_t capacity_ = std::uint64_t{1} << 40;
  std::uint64_t bytes_read_ = 0;
};

}  // namespace freezeframe
