#include "bench/faults/faulty_disk.h"

#include <algorithm>
#include <deque>
#include <thread>

#include "base/fail.h"

namespace freezeframe::bench {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t sector_size = 512;
constexpr const char* kept_folder = ".unsynced";

}  // namespace

class FaultyDisk::FaultyFile : public File {
 public:
  FaultyFile(FaultyDisk& disk, std::string path, std::shared_ptr<File> real)
      : disk_(disk), path_(std::move(path)), real_(std::move(real)) {}

  Result<std::size_t> read(std::uint64_t offset, std::span<std::uint8_t> into) override {
    return real_->read(offset, into);
  }
  Result<std::size_t> read_from_disk(std::uint64_t offset, std::span<std::uint8_t> into) override {
    return real_->read_from_disk(offset, into);
  }
  void drop_cached() override { real_->drop_cached(); }
  Result<std::uint64_t> size() override { return real_->size(); }

  Result<> write(std::uint64_t offset, ByteSpan bytes) override {
    TRY(disk_.refuse_if_full(path_));
    const std::shared_lock powered(disk_.power_);
    if (disk_.remember_unsynced_) TRY(remember(offset, bytes.size()));
    return real_->write(offset, bytes);
  }

  Result<> resize(std::uint64_t size) override {
    const std::uint64_t former_size = TRY(real_->size());
    if (size > former_size) TRY(disk_.refuse_if_full(path_));
    const std::shared_lock powered(disk_.power_);
    if (disk_.remember_unsynced_) TRY(remember(size, former_size - std::min(size, former_size)));
    return real_->resize(size);
  }

  Result<> sync() override {
    std::unique_lock lock(mutex_);
    const std::uint64_t covered = changes_made_;
    lock.unlock();
    disk_.wait_as_a_sync();
    TRY(real_->sync());
    const std::shared_lock powered(disk_.power_);
    lock.lock();
    while (changes_made_ - unsynced_.size() < covered) unsynced_.pop_front();
    return {};
  }

  // Half the time all unsynced changes are gone; otherwise each sector of each fares by itself.
  Result<> lose_power(Dice& dice) {
    const bool all = dice.below(2) == 0;
    for (std::size_t left = unsynced_.size(); left > 0; --left) {
      const Change& change = unsynced_[left - 1];
      for (std::uint64_t done = 0, length = 0; done < change.former.size(); done += length) {
        length = std::min(sector_size - (change.offset + done) % sector_size,
                          change.former.size() - done);
        if (!all && dice.below(2) == 0) continue;
        TRY(real_->write(change.offset + done, ByteSpan(change.former).subspan(done, length)));
      }
    }
    return all && !unsynced_.empty() ? real_->resize(unsynced_.front().former_size) : Result<>{};
  }

 private:
  struct Change {
    std::uint64_t offset;
    Bytes former;  // Zeros past the end of the file.
    std::uint64_t former_size;
  };

  Result<> remember(std::uint64_t offset, std::size_t length) {
    Change change{offset, Bytes(length), TRY(real_->size())};
    TRY(real_->read(offset, change.former));
    const std::lock_guard lock(mutex_);
    unsynced_.push_back(std::move(change));
    ++changes_made_;
    return {};
  }

  FaultyDisk& disk_;
  std::string path_;
  std::shared_ptr<File> real_;
  std::mutex mutex_;
  std::deque<Change> unsynced_;
  std::uint64_t changes_made_ = 0;

  friend class FaultyDisk;
};

FaultyDisk::FaultyDisk(std::unique_ptr<Disk> real, fs::path folder, const Switches& switches,
                       bool remember_unsynced)
    : real_(std::move(real)),
      folder_(std::move(folder)),
      switches_(switches),
      remember_unsynced_(remember_unsynced) {
  std::error_code ignored;
  fs::remove_all(folder_ / kept_folder, ignored);
  if (remember_unsynced) fs::create_directory(folder_ / kept_folder, ignored);
}

Result<> FaultyDisk::refuse_if_full(const std::string& path) const {
  if (switches_.disk_full == 0) return {};
  return fail(ErrorCode::no_space, "cannot write {}: No space left on device", path);
}

void FaultyDisk::wait_as_a_sync() const {
  std::this_thread::sleep_for(Duration{switches_.sync_delay_ns});
  while (stalled_) std::this_thread::sleep_for(1s);
}

// All who open a file share one wrapper, since a sync by any of them covers the writes of all.
std::shared_ptr<File> FaultyDisk::wrap(const std::string& path, std::shared_ptr<File> real,
                                       bool is_new) {
  const std::lock_guard lock(mutex_);
  std::erase_if(files_, [](const auto& entry) {
    return entry.second.use_count() == 1 && entry.second->unsynced_.empty();
  });
  std::shared_ptr<FaultyFile>& file = files_[path];
  if (is_new || !file) file = std::make_shared<FaultyFile>(*this, path, std::move(real));
  return file;
}

void FaultyDisk::remember_names(std::initializer_list<std::string> paths) {
  if (!remember_unsynced_) return;
  const std::lock_guard lock(mutex_);
  NameChange& change = name_changes_.emplace_back();
  for (const std::string& path : paths) {
    const fs::path kept = folder_ / kept_folder / std::to_string(++links_made_);
    std::error_code absent;
    fs::create_hard_link(folder_ / path, kept, absent);
    change.push_back({path, absent ? std::nullopt : std::optional(kept)});
  }
}

Result<std::shared_ptr<File>> FaultyDisk::open(const std::string& path) {
  return wrap(path, TRY(real_->open(path)), false);
}

Result<std::shared_ptr<File>> FaultyDisk::create(const std::string& path) {
  TRY(refuse_if_full(path));
  const std::shared_lock powered(power_);
  remember_names({path});
  return wrap(path, TRY(real_->create(path)), true);
}

Result<> FaultyDisk::rename(const std::string& from, const std::string& to) {
  const std::shared_lock powered(power_);
  remember_names({from, to});
  TRY(real_->rename(from, to));
  const std::lock_guard lock(mutex_);
  files_.erase(to);
  if (auto moved = files_.extract(from)) files_[to] = std::move(moved.mapped());
  return {};
}

Result<> FaultyDisk::remove(const std::string& path) {
  const std::shared_lock powered(power_);
  remember_names({path});
  TRY(real_->remove(path));
  const std::lock_guard lock(mutex_);
  files_.erase(path);
  return {};
}

Result<> FaultyDisk::sync_folder(const std::string& folder) {
  wait_as_a_sync();
  const std::shared_lock powered(power_);
  NameChange synced;
  {
    const std::lock_guard lock(mutex_);
    const fs::path wanted = (fs::path(folder) / "any").parent_path();
    std::erase_if(name_changes_, [&](NameChange& change) {
      if (fs::path(change.back().path).parent_path() != wanted) return false;
      synced.insert(synced.end(), change.begin(), change.end());
      return true;
    });
  }
  std::error_code ignored;
  for (const FormerName& name : synced) {
    if (name.kept) fs::remove(*name.kept, ignored);
  }
  return real_->sync_folder(folder);
}

Result<std::vector<std::string>> FaultyDisk::list(const std::string& folder) {
  return real_->list(folder);
}

Result<std::uint64_t> FaultyDisk::free_bytes() {
  return switches_.disk_full > 0 ? Result<std::uint64_t>{0} : real_->free_bytes();
}

std::unique_lock<std::shared_mutex> FaultyDisk::lose_power(Dice dice) {
  std::unique_lock dark(power_);
  const std::lock_guard lock(mutex_);
  // A write that cannot be undone has survived, which a power loss also allows.
  for (const auto& [path, file] : files_) std::ignore = file->lose_power(dice);

  std::error_code ignored;
  for (std::size_t left = dice.below(name_changes_.size() + 1); left > 0; --left) {
    for (const FormerName& name : name_changes_.back()) {
      fs::remove(folder_ / name.path, ignored);
      if (name.kept) fs::rename(*name.kept, folder_ / name.path, ignored);
    }
    name_changes_.pop_back();
  }
  return dark;
}

}  // namespace freezeframe::bench
