// A node's disk, slowed, filled or robbed of its power as its switches say.
#pragma once

#include <list>
#include <map>
#include <mutex>
#include <shared_mutex>

#include "bench/faults/fault_switches.h"
#include "bench/load/random.h"

namespace freezeframe::bench {

class FaultyDisk : public Disk {
 public:
  // `real` is on `folder`. Only with `remember_unsynced` can the power fail: each change then first
  // saves what it replaces, until a sync makes it durable.
  FaultyDisk(std::unique_ptr<Disk> real, std::filesystem::path folder, const Switches& switches,
             bool remember_unsynced);

  Result<std::shared_ptr<File>> open(const std::string& path) override;
  Result<std::shared_ptr<File>> create(const std::string& path) override;
  Result<> rename(const std::string& from, const std::string& to) override;
  Result<> remove(const std::string& path) override;
  Result<> sync_folder(const std::string& folder) override;
  Result<std::vector<std::string>> list(const std::string& folder) override;
  Result<std::uint64_t> free_bytes() override;
  BootId boot() const override { return real_->boot(); }

  // From now on no sync returns, so that unsynced writes gather.
  void stall_syncs() { stalled_ = true; }

  // Drops or tears what was not synced. No change gets through while the lock is held.
  [[nodiscard]] std::unique_lock<std::shared_mutex> lose_power(Dice dice);

 private:
  class FaultyFile;

  // What a name stood for before it was changed: a file kept under another link, or nothing.
  struct FormerName {
    std::string path;
    std::optional<std::filesystem::path> kept;
  };
  using NameChange = std::vector<FormerName>;

  Result<> refuse_if_full(const std::string& path) const;
  void wait_as_a_sync() const;
  std::shared_ptr<File> wrap(const std::string& path, std::shared_ptr<File> real, bool is_new);
  void remember_names(std::initializer_list<std::string> paths);

  std::unique_ptr<Disk> real_;
  std::filesystem::path folder_;
  const Switches& switches_;
  bool remember_unsynced_;
  std::atomic<bool> stalled_ = false;

  std::shared_mutex power_;  // Shared by each change while it is made.
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<FaultyFile>> files_;
  std::list<NameChange> name_changes_;
  std::uint64_t links_made_ = 0;
};

}  // namespace freezeframe::bench
