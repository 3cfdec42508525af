#include "tier/tier_files.h"

#include "base/check.h"
#include "tier/branches.h"

namespace freezeframe::tier {
namespace {

constexpr std::uint64_t chunk_bytes = ChunkCache::chunk_bytes;
// A request reads on through what has been asked for ahead, up to 16 MB.
constexpr std::uint64_t chunks_ahead_max = 256;

}  // namespace

// For one thread. A picture needs a little of every band, and asks for them all ahead. One request
// for all that lies between is far quicker than one for each.
class TierFiles::Reader final : public File {
 public:
  Reader(std::shared_ptr<TierFiles> files, const FileRef& ref, bool cached)
      : files_(std::move(files)), ref_(ref), cached_(cached) {}

  Result<std::size_t> read(std::uint64_t offset, std::span<std::uint8_t> into) override {
    into = into.first(std::min(into.size(), ref_.size - std::min(offset, ref_.size)));
    if (into.empty() || read_cached(offset, into)) return into.size();
    const std::uint64_t first = offset / chunk_bytes;
    std::uint64_t last = (offset + into.size() - 1) / chunk_bytes;
    if (offset >= wanted_from_ && offset < wanted_to_)
      last = std::max(last, std::min((wanted_to_ - 1) / chunk_bytes, first + chunks_ahead_max));
    const std::uint64_t start = first * chunk_bytes;
    const Bytes bytes =
        TRY(files_->fetch(ref_, {start, std::min((last + 1) * chunk_bytes, ref_.size) - start}));
    std::ranges::copy(ByteSpan(bytes).subspan(offset - start, into.size()), into.begin());
    for (std::uint64_t at = 0; cached_ && at < bytes.size(); at += chunk_bytes) {
      const ByteSpan chunk = ByteSpan(bytes).subspan(at, std::min(chunk_bytes, bytes.size() - at));
      files_->cache_->add(ref_.name, first + at / chunk_bytes, SharedBytes(chunk));
    }
    return into.size();
  }

  bool read_cached(std::uint64_t offset, std::span<std::uint8_t> into) override {
    while (cached_ && !into.empty()) {
      const SharedBytes chunk = files_->cache_->find(ref_.name, offset / chunk_bytes);
      if (chunk.size() <= offset % chunk_bytes) return false;
      const ByteSpan rest = chunk.span().subspan(offset % chunk_bytes);
      const std::size_t size = std::min(rest.size(), into.size());
      std::ranges::copy(rest.first(size), into.begin());
      into = into.subspan(size);
      offset += size;
    }
    return into.empty();
  }

  void prefetch(std::uint64_t offset, std::uint64_t size) override {
    wanted_from_ = std::min(wanted_from_, offset);
    wanted_to_ = std::max(wanted_to_, offset + size);
  }

  Result<std::uint64_t> size() override { return ref_.size; }
  Result<> write(std::uint64_t /*offset*/, ByteSpan /*bytes*/) override { return read_only(); }
  Result<> sync() override { return read_only(); }
  Result<> resize(std::uint64_t /*size*/) override { return read_only(); }

 private:
  static Result<> read_only() { return fail(ErrorCode::failed, "an object never changes"); }

  const std::shared_ptr<TierFiles> files_;
  const FileRef ref_;
  const bool cached_;
  std::uint64_t wanted_from_ = UINT64_MAX;
  std::uint64_t wanted_to_ = 0;
};

std::shared_ptr<File> TierFiles::open(const FileRef& ref, bool cached) {
  return std::make_shared<Reader>(shared_from_this(), ref, cached);
}

std::optional<Error> TierFiles::outage() const {
  const std::lock_guard lock(mutex_);
  return outage_;
}

Error TierFiles::note_outage(std::string_view why) {
  const std::lock_guard lock(mutex_);
  return outage_.emplace(
      Error{ErrorCode::unavailable, fmt::format("the tier {} cannot be read: {}", url_, why)});
}

void TierFiles::forget_outage() {
  const std::lock_guard lock(mutex_);
  outage_.reset();
}

void TierFiles::note_manifest(const Need& kept) {
  const std::lock_guard lock(mutex_);
  outage_.reset();
  kept_ = kept;
}

Result<Bytes> TierFiles::fetch(const FileRef& ref, ObjectStore::Range range) {
  if (const std::optional<Error> known = outage()) return fail(*known);
  for (const Home& home : homes_) {
    Result<Bytes> bytes = store_->get(home.key_of(ref), range);
    if (!bytes && bytes.error().code == ErrorCode::not_found) continue;
    if (!bytes && bytes.error().code == ErrorCode::damaged)
      return fail(ErrorCode::unavailable, "in the tier {}, {}", url_, bytes.error().message);
    if (!bytes) return fail(note_outage(bytes.error().message));
    RARE_PATH("tier: a read fetches a range");
    if (bytes->size() == range.size) return bytes;
    return fail(ErrorCode::lost, "{}/{} is cut short", url_, home.key_of(ref));
  }
  return fail(explain_absence(ref));
}

// Only an object that was let go is gone for good. An operator may put any other back, so no span
// must be written off for it.
Error TierFiles::explain_absence(const FileRef& ref) {
  const auto manifests = manifests_of(store_, homes_.front().life, homes_.front().group);
  if (!manifests) return note_outage(manifests.error().message);
  if (manifests->empty()) return note_outage("it has nothing of this group. Is it mounted?");
  const std::lock_guard lock(mutex_);
  return {kept_.covers(ref) ? ErrorCode::lost : ErrorCode::not_found,
          fmt::format("{}/{} is missing", url_, homes_.front().key_of(ref))};
}

}  // namespace freezeframe::tier
