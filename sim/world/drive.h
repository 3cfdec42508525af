// A disk in memory that knows what has been synced, and can lose, tear or damage the rest.
#pragma once

#include <map>
#include <optional>

#include "world/world.h"

namespace freezeframe::sim {

class Drive final : public Disk {
 public:
  // A file's bytes. Those from `written.size()` up to `size` are zeros, and take no memory.
  struct Content {
    Bytes written;
    std::uint64_t size = 0;

    void write(std::uint64_t offset, ByteSpan bytes);
    void resize(std::uint64_t new_size);
  };
  using Image = std::map<std::string, Content>;

  explicit Drive(World& world) : world_(world) {}

  Result<std::shared_ptr<File>> open(const std::string& path) override;
  Result<std::shared_ptr<File>> create(const std::string& path) override;
  Result<> rename(const std::string& from, const std::string& to) override;
  Result<> remove(const std::string& path) override;
  Result<> sync_folder(const std::string& folder) override;
  Result<std::vector<std::string>> list(const std::string& folder) override;
  Result<std::uint64_t> free_bytes() override;
  BootId boot() const override { return boot_; }

  // Each unsynced sector is kept or lost by itself. Each folder keeps a prefix of its changes. The
  // machine boots again.
  void lose_power();

  // What a backup taken now would hold, and a disk with only that on it.
  Image image() const;
  void restore(const Image& image);

  // Flips one stored bit, if there is any. It counts as damage until it is overwritten or removed.
  // Damage to the last writes of a log looks like a torn tail, so those may be spared.
  void flip_a_bit(bool spares_last_writes);
  bool damaged() const;

  // The process dies just before its `count`-th change from now: none reaches the disk any more.
  void halt_after(std::uint64_t count) {
    changes_left_ = count;
    troubled_ = true;
  }
  bool halted() const { return changes_left_ == 0; }
  // A call to an object store counts as a change too.
  void count_a_change() {
    if (changes_left_ > 0) --*changes_left_;
  }
  void cancel_halt() { changes_left_.reset(); }

  void fail_one_in(std::uint64_t odds) {
    failure_odds_ = odds;
    troubled_ |= odds > 0;
  }
  void set_full(bool full) {
    full_ = full;
    troubled_ |= full;
  }

  bool refuses() const { return full_ || failure_odds_ > 0; }

  // Whether it has ever been full, given errors, lost power or been halted.
  bool troubled() const { return troubled_; }

  std::function<void(const std::string& path)> on_removed;

 private:
  struct Inode;
  class Handle;
  using Names = std::map<std::string, std::shared_ptr<Inode>>;

  // A create, a rename or a remove. Either path may be empty.
  struct NameChange {
    std::string removed;
    std::string added;
    std::shared_ptr<Inode> inode;

    void apply(Names& names) const;
  };

  Result<> begin_change(bool needs_space);
  Result<> rename_folder(const std::string& from, const std::string& to);
  void change_name(NameChange change);
  bool is_in_last_writes(const std::string& path, std::uint64_t offset) const;

  World& world_;
  BootId boot_{1};
  Names visible_;
  Names durable_;
  std::map<std::string, std::vector<NameChange>> unsynced_;  // By folder.
  std::optional<std::uint64_t> changes_left_;
  std::uint64_t failure_odds_ = 0;
  std::uint64_t syncs_ = 0;
  bool full_ = false;
  bool troubled_ = false;
  bool ever_flipped_ = false;
};

}  // namespace freezeframe::sim
