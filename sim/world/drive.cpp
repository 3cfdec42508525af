#include "world/drive.h"

#include <algorithm>
#include <deque>
#include <set>

#include "base/check.h"
#include "base/fail.h"

namespace freezeframe::sim {
namespace {

constexpr std::uint64_t sector_size = 512;

// Only an entry made after a write was synced vouches for it. That leaves the last two writes in
// doubt, and each may lie in two segments.
constexpr std::size_t syncs_in_doubt = 4;

std::string folder_of(const std::string& path) {
  const std::size_t slash = path.rfind('/');
  return slash == std::string::npos ? "" : path.substr(0, slash);
}

}  // namespace

void Drive::Content::write(std::uint64_t offset, ByteSpan bytes) {
  if (written.size() < offset + bytes.size()) written.resize(offset + bytes.size());
  std::ranges::copy(bytes, written.data() + offset);
  size = std::max<std::uint64_t>(size, written.size());
}

void Drive::Content::resize(std::uint64_t new_size) {
  if (written.size() > new_size) written.resize(new_size);
  size = new_size;
}

struct Drive::Inode {
  // A write, or a resize to `offset` if it has no bytes.
  struct Change {
    std::uint64_t offset = 0;
    Bytes bytes;

    void apply(Content& content) const {
      bytes.empty() ? content.resize(offset) : content.write(offset, bytes);
    }
  };

  struct Synced {
    std::uint64_t serial = 0;
    std::uint64_t from = 0;  // Its lowest offset.
  };

  Content visible;
  Content durable;
  std::deque<Synced> last_syncs;
  std::vector<Change> unsynced;
  std::vector<std::uint64_t> flipped;

  void change(Change change) {
    const std::uint64_t end =
        change.bytes.empty() ? UINT64_MAX : change.offset + change.bytes.size();
    std::erase_if(flipped, [&](std::uint64_t at) { return at >= change.offset && at < end; });
    change.apply(visible);
    unsynced.push_back(std::move(change));
  }

  void tear(Random& random) {
    if (unsynced.empty()) return;
    const auto keep_odds = random.pick<std::uint64_t>({0, 0, 1, 2, 2});
    for (const Change& change : unsynced) {
      if (change.bytes.empty() && random.one_in(keep_odds)) change.apply(durable);
      for (std::uint64_t done = 0; done < change.bytes.size();) {
        const std::uint64_t at = change.offset + done;
        const auto size = std::min(sector_size - at % sector_size, change.bytes.size() - done);
        if (random.one_in(keep_odds)) durable.write(at, ByteSpan(change.bytes).subspan(done, size));
        done += size;
      }
    }
    RARE_PATH("sim: unsynced writes torn");
    unsynced.clear();
    visible = durable;
  }
};

class Drive::Handle final : public File {
 public:
  Handle(Drive& drive, std::shared_ptr<Inode> inode) : drive_(drive), inode_(std::move(inode)) {}

  Result<std::size_t> read(std::uint64_t offset, std::span<std::uint8_t> into) override {
    const Content& content = inode_->visible;
    if (offset >= content.size) return 0;
    into = into.first(std::min(into.size(), content.size - offset));
    const ByteSpan rest =
        ByteSpan(content.written).subspan(std::min(offset, content.written.size()));
    const auto copied =
        std::ranges::copy(rest.first(std::min(rest.size(), into.size())), into.begin());
    std::fill(copied.out, into.end(), 0);
    return into.size();
  }

  bool read_cached(std::uint64_t offset, std::span<std::uint8_t> into) override {
    return !drive_.world_.random().one_in(3) && read(offset, into) == into.size();
  }

  Result<> write(std::uint64_t offset, ByteSpan bytes) override {
    Result<> allowed = drive_.begin_change(offset + bytes.size() > inode_->visible.size);
    if (drive_.halted() || bytes.empty()) return allowed;
    if (!allowed) bytes = bytes.first(drive_.world_.random().below(bytes.size()));
    if (!bytes.empty()) inode_->change({offset, Bytes(bytes.begin(), bytes.end())});
    return allowed;
  }

  // A sync that fails has lost some of the writes, so trying it again proves nothing.
  Result<> sync() override {
    Result<> allowed = drive_.begin_change(false);
    if (drive_.halted()) return allowed;
    if (!allowed) inode_->tear(drive_.world_.random());
    if (!inode_->unsynced.empty()) {
      const auto first = std::ranges::min_element(inode_->unsynced, {}, &Inode::Change::offset);
      inode_->last_syncs.push_back({++drive_.syncs_, first->offset});
      if (inode_->last_syncs.size() > syncs_in_doubt) inode_->last_syncs.pop_front();
    }
    for (const Inode::Change& change : inode_->unsynced) change.apply(inode_->durable);
    inode_->unsynced.clear();
    return allowed;
  }

  Result<std::uint64_t> size() override { return inode_->visible.size; }

  Result<> resize(std::uint64_t size) override {
    TRY(drive_.begin_change(size > inode_->visible.size));
    inode_->change({size, {}});
    return {};
  }

 private:
  Drive& drive_;
  std::shared_ptr<Inode> inode_;
};

Result<> Drive::begin_change(bool needs_space) {
  if (changes_left_ > 0) --*changes_left_;
  if (halted()) return fail(ErrorCode::failed, "the process is dead");
  if (full_ && needs_space) return fail(ErrorCode::no_space, "the disk is full");
  if (world_.random().one_in(failure_odds_)) return fail(ErrorCode::failed, "input/output error");
  return {};
}

void Drive::NameChange::apply(Names& names) const {
  names.erase(removed);
  if (inode) names[added] = inode;
}

void Drive::change_name(NameChange change) {
  change.apply(visible_);
  unsynced_[folder_of(change.inode ? change.added : change.removed)].push_back(std::move(change));
}

Result<std::shared_ptr<File>> Drive::open(const std::string& path) {
  const auto found = visible_.find(path);
  if (found == visible_.end()) return fail(ErrorCode::not_found, "{}: no such file", path);
  return std::make_shared<Handle>(*this, found->second);
}

Result<std::shared_ptr<File>> Drive::create(const std::string& path) {
  TRY(begin_change(true));
  change_name({"", path, std::make_shared<Inode>()});
  return open(path);
}

Result<> Drive::rename(const std::string& from, const std::string& to) {
  TRY(begin_change(false));
  if (!TRY(list(from)).empty()) return rename_folder(from, to);
  TRY(open(from));
  change_name({from, to, visible_.at(from)});
  return {};
}

// As in a journal, the changes beneath it become durable with it.
Result<> Drive::rename_folder(const std::string& from, const std::string& to) {
  for (const auto& [folder, changes] : std::exchange(unsynced_, {})) {
    for (const NameChange& change : changes) change.apply(durable_);
  }
  for (const auto& [path, inode] : Names(durable_)) {
    if (!path.starts_with(from + "/")) continue;
    NameChange{path, to + path.substr(from.size()), inode}.apply(durable_);
  }
  visible_ = durable_;
  return {};
}

Result<> Drive::remove(const std::string& path) {
  TRY(begin_change(false));
  if (!visible_.contains(path)) return {};
  if (on_removed) on_removed(path);
  change_name({path, "", nullptr});
  return {};
}

Result<> Drive::sync_folder(const std::string& folder) {
  TRY(begin_change(false));
  for (const NameChange& change : unsynced_[folder]) change.apply(durable_);
  unsynced_.erase(folder);
  return {};
}

Result<std::vector<std::string>> Drive::list(const std::string& folder) {
  const std::string prefix = folder.empty() ? "" : folder + "/";
  std::set<std::string> names;
  for (const auto& [path, inode] : visible_) {
    if (!path.starts_with(prefix)) continue;
    const std::string rest = path.substr(prefix.size());
    names.insert(rest.substr(0, rest.find('/')));
  }
  return std::vector(names.begin(), names.end());
}

Result<std::uint64_t> Drive::free_bytes() { return full_ ? 0 : std::uint64_t{1} << 40; }

void Drive::lose_power() {
  boot_ = BootId{raw(boot_) + 1};
  troubled_ = true;
  for (const auto& [folder, changes] : std::exchange(unsynced_, {})) {
    const std::size_t kept = world_.random().below(changes.size() + 1);
    for (const NameChange& change : std::span(changes).first(kept)) change.apply(durable_);
  }
  for (const auto& [path, inode] : durable_) inode->tear(world_.random());
  visible_ = durable_;
}

Drive::Image Drive::image() const {
  Image image;
  for (const auto& [path, inode] : durable_) image[path] = inode->durable;
  return image;
}

void Drive::restore(const Image& image) {
  unsynced_.clear();
  durable_.clear();
  for (const auto& [path, content] : image) {
    durable_[path] = std::make_shared<Inode>(Inode{content, content});
  }
  visible_ = durable_;
}

bool Drive::is_in_last_writes(const std::string& path, std::uint64_t offset) const {
  const std::string segments = folder_of(path) + "/log-";
  std::map<std::uint64_t, bool, std::greater<>> covers;  // By serial.
  for (const auto& [name, inode] : visible_) {
    if (!name.starts_with(segments) || inode->durable.written.empty()) continue;
    for (const auto& [serial, from] : inode->last_syncs) {
      covers[serial] = name == path && offset >= from;
    }
  }
  const auto end = std::next(covers.begin(), std::min<int>(std::ssize(covers), syncs_in_doubt));
  return std::any_of(covers.begin(), end, [](const auto& each) { return each.second; });
}

void Drive::flip_a_bit(bool spares_last_writes) {
  if (visible_.empty()) return;
  const auto& [path, inode] = world_.random().pick(visible_);
  const std::size_t size = std::min(inode->visible.written.size(), inode->durable.written.size());
  if (size == 0) return;
  const std::uint64_t at = world_.random().below(size);
  const auto bit = static_cast<std::uint8_t>(1U << world_.random().below(8));
  if (spares_last_writes && is_in_last_writes(path, at)) return;
  world_.note("  byte {} of {} in {}", at, size, path);
  inode->visible.written[at] ^= bit;
  inode->durable.written[at] ^= bit;
  inode->flipped.push_back(at);
  ever_flipped_ = true;
}

bool Drive::damaged() const {
  const auto flipped = [](const auto& entry) { return !entry.second->flipped.empty(); };
  return ever_flipped_ &&
         (std::ranges::any_of(visible_, flipped) || std::ranges::any_of(durable_, flipped));
}

}  // namespace freezeframe::sim
