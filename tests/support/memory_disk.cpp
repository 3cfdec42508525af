#include "support/memory_disk.h"

#include <algorithm>
#include <random>
#include <set>

#include "base/fail.h"

namespace freezeframe {
namespace {

std::string folder_of(const std::string& path) {
  const std::size_t slash = path.rfind('/');
  return slash == std::string::npos ? "" : path.substr(0, slash);
}

void overwrite(Bytes& file, std::uint64_t offset, ByteSpan bytes) {
  file.resize(std::max<std::size_t>(file.size(), offset + bytes.size()));
  std::ranges::copy(bytes, file.data() + offset);
}

}  // namespace

class MemoryDisk::MemoryFile : public File {
 public:
  MemoryFile(MemoryDisk& disk, const Bytes& bytes) : disk_(disk), bytes_(bytes), synced_(bytes) {}

  Result<std::size_t> read(std::uint64_t offset, std::span<std::uint8_t> into) override {
    if (offset >= bytes_.size()) return 0;
    const std::size_t size = std::min<std::size_t>(into.size(), bytes_.size() - offset);
    std::copy_n(bytes_.data() + offset, size, into.data());
    disk_.bytes_read_ += size;
    return size;
  }

  bool read_cached(std::uint64_t offset, std::span<std::uint8_t> into) override {
    return disk_.is_cached() && read(offset, into) == into.size();
  }

  Result<std::size_t> read_from_disk(std::uint64_t offset, std::span<std::uint8_t> into) override {
    ++reads_from_disk;
    const std::size_t size = TRY(read(offset, into));
    if (hidden_damage && *hidden_damage - offset < size) into[*hidden_damage - offset] ^= 1U;
    return size;
  }

  void drop_cached() override {
    if (!hidden_damage) return;
    synced_.at(*hidden_damage) = bytes_.at(*hidden_damage) ^= 1U;
    hidden_damage.reset();
  }

  Result<> write(std::uint64_t offset, ByteSpan bytes) override {
    TRY(disk_.allow_change(growth_to(offset + bytes.size())));
    overwrite(bytes_, offset, bytes);
    unsynced_.emplace_back(offset, bytes.size());
    return {};
  }

  Result<> sync() override {
    TRY(disk_.allow_change());
    synced_.resize(bytes_.size());
    for (const auto& [offset, size] : unsynced_) make_durable(offset, size);
    unsynced_.clear();
    return {};
  }

  Result<std::uint64_t> size() override { return bytes_.size(); }

  Result<> resize(std::uint64_t size) override {
    TRY(disk_.allow_change(growth_to(size)));
    if (size < synced_.size()) unsynced_.emplace_back(size, synced_.size() - size);
    bytes_.resize(size);
    return {};
  }

  void lose_power(std::mt19937_64* tearing) {
    for (auto [offset, size] : unsynced_) {
      while (tearing != nullptr && size > 0) {
        const std::size_t piece = (*tearing)() % 2 == 0 ? size : 1 + (*tearing)() % size;
        if ((*tearing)() % 2 == 0) make_durable(offset, piece);
        offset += piece;
        size -= piece;
      }
    }
    unsynced_.clear();
    bytes_ = synced_;
  }

  const Bytes& bytes() const { return bytes_; }

  std::optional<std::size_t> hidden_damage;  // An offset.
  std::size_t reads_from_disk = 0;

 private:
  std::uint64_t growth_to(std::uint64_t size) const {
    return size - std::min<std::uint64_t>(size, bytes_.size());
  }

  void make_durable(std::size_t offset, std::size_t size) {
    if (offset >= bytes_.size()) return;
    size = std::min(size, bytes_.size() - offset);
    overwrite(synced_, offset, ByteSpan(bytes_).subspan(offset, size));
  }

  MemoryDisk& disk_;
  Bytes bytes_;
  Bytes synced_;
  std::vector<std::pair<std::size_t, std::size_t>> unsynced_;  // Offsets and sizes.
};

Result<std::shared_ptr<File>> MemoryDisk::open(const std::string& path) {
  const auto found = files_.find(path);
  if (found == files_.end()) return fail(ErrorCode::not_found, "{}: no such file", path);
  return found->second;
}

Result<std::shared_ptr<File>> MemoryDisk::create(const std::string& path) {
  TRY(allow_change());
  return files_[path] = std::make_shared<MemoryFile>(*this, Bytes());
}

Result<> MemoryDisk::rename(const std::string& from, const std::string& to) {
  TRY(open(from));
  TRY(allow_change());
  auto moved = files_.extract(from);
  files_[to] = moved.mapped();
  return {};
}

Result<> MemoryDisk::remove(const std::string& path) {
  TRY(open(path));
  TRY(allow_change());
  files_.erase(path);
  return {};
}

Result<> MemoryDisk::sync_folder(const std::string& folder) {
  TRY(allow_change());
  std::erase_if(durable_, [&](const auto& file) { return folder_of(file.first) == folder; });
  for (const auto& file : files_) {
    if (folder_of(file.first) == folder) durable_.insert(file);
  }
  return {};
}

Result<std::vector<std::string>> MemoryDisk::list(const std::string& folder) {
  const std::string prefix = folder.empty() ? "" : folder + "/";
  std::set<std::string> names;
  for (const auto& [path, file] : files_) {
    if (!path.starts_with(prefix)) continue;
    names.insert(path.substr(prefix.size(), path.find('/', prefix.size()) - prefix.size()));
  }
  return std::vector(names.begin(), names.end());
}

Result<std::uint64_t> MemoryDisk::free_bytes() {
  return capacity_ - std::min(capacity_, used_bytes());
}

void MemoryDisk::lose_power(std::optional<std::uint64_t> tearing_seed) {
  std::mt19937_64 tearing(tearing_seed.value_or(0));
  reboot();
  files_ = durable_;
  for (const auto& [path, file] : files_) file->lose_power(tearing_seed ? &tearing : nullptr);
}

void MemoryDisk::fail_after(std::uint64_t changes, ErrorCode code) {
  changes_left_ = changes;
  failure_ = code;
}

std::map<std::string, Bytes> MemoryDisk::files() const {
  std::map<std::string, Bytes> all;
  for (const auto& [path, file] : files_) all[path] = file->bytes();
  return all;
}

void MemoryDisk::put(const std::string& path, Bytes bytes) {
  durable_[path] = files_[path] = std::make_shared<MemoryFile>(*this, std::move(bytes));
}

void MemoryDisk::damage_beneath_cache(const std::string& path, std::size_t offset) {
  files_.at(path)->hidden_damage = offset;
}

std::size_t MemoryDisk::reads_from_disk(const std::string& path) const {
  return files_.at(path)->reads_from_disk;
}

std::uint64_t MemoryDisk::used_bytes() const {
  std::uint64_t used = 0;
  for (const auto& [path, file] : files_) used += file->bytes().size();
  return used;
}

Result<> MemoryDisk::allow_change(std::uint64_t growth) {
  if (growth > 0 && used_bytes() + growth > capacity_) {
    return fail(ErrorCode::no_space, "the disk is full");
  }
  if (!changes_left_) return {};
  if (*changes_left_ == 0) return fail(failure_, "the disk has failed");
  --*changes_left_;
  return {};
}

}  // namespace freezeframe
