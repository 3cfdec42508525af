#include "client/catalog_copy.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/codec.h"
#include "client/gateway_spool.h"
#include "client/timing.h"
#include "directory/follower.h"
#include "formats/characters.h"
#include "runtime/descriptor.h"
#include "runtime/files/whole_file.h"

namespace freezeframe::gateway {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view extension = ".catalogue";

using directory::KeptLog;

struct Part {
  std::uint64_t checksum = 0;
  std::vector<SharedBytes> entries;
  std::uint64_t first = 0;  // Release 0.8.0 writes one part, without this.
  // These two stand for the entries before `first`, in the first part of a file.
  std::vector<SharedBytes> snapshot;
  directory::LogTrace trace;
};

std::uint64_t checksum_of(const Part& part) {
  std::uint64_t sum = part.entries.size() + (part.first << 32);
  for (const SharedBytes& entry : part.entries) sum = checksum(entry.span(), sum);
  for (const SharedBytes& piece : part.snapshot) sum = checksum(piece.span(), sum);
  return part.snapshot.empty() ? sum : checksum(serialize(part.trace), sum);
}

Bytes encode(const KeptLog& log, std::uint64_t first, const directory::StatePtr& base) {
  const auto skipped = static_cast<std::ptrdiff_t>(first - log.first());
  Part part{.entries{log.entries.begin() + skipped, log.entries.end()}, .first = first};
  if (base) {
    part.snapshot = directory::snapshot_of(base);
    part.trace = base->trace;
  }
  part.checksum = checksum_of(part);
  return serialize(part);
}

// Some parts of a file, of which the earlier ones come to the first `skipped` entries.
struct Parts {
  Parts(ByteSpan bytes, std::uint64_t skipped) : first(skipped) {
    for (codec::Reader reader(bytes); !reader.at_end(); used = bytes.size() - reader.left()) {
      Part part = reader.next<Part>();
      if (!reader.ok() || part.checksum != checksum_of(part)) break;
      if (end() == 0 && !part.snapshot.empty()) {
        first = part.first;
        snapshot = std::move(part.snapshot);
        trace = part.trace;
      }
      if (part.first != end()) break;
      std::ranges::move(part.entries, std::back_inserter(entries));
    }
  }

  // For the parts of a whole file. The snapshot need not be loaded for this.
  bool contradict(const KeptLog& log) const {
    const directory::CatalogState outline{.catalog{.version = first}, .trace = trace};
    return log.contradicts({std::make_shared<directory::CatalogState>(outline), entries});
  }

  std::uint64_t end() const { return first + entries.size(); }

  // A packed entry cannot follow on from the plain forms of those before it.
  bool are_stored_as(const KeptLog& log) const {
    for (std::uint64_t place = std::max(first, log.first()); place < std::min(end(), log.end());
         ++place) {
      if (!std::ranges::equal(entries[place - first].span(),
                              log.entries[place - log.first()].span()))
        return false;
    }
    return true;
  }

  std::vector<SharedBytes> snapshot;
  directory::LogTrace trace;
  std::uint64_t first;
  std::vector<SharedBytes> entries;
  std::size_t used = 0;  // Of the bytes.
};

// A snapshot has no dataset that was dropped, and no sensor that the directory has lost.
bool may_have_more(const KeptLog& former, const Catalog& catalog, const std::string& dataset) {
  directory::Follower earlier;
  earlier.recall(former);
  const Dataset* was = earlier.catalog().find(dataset);
  const Dataset* is = catalog.find(dataset);
  return was != nullptr &&
         (is == nullptr || is->life != was->life || is->sensors.size() < was->sensors.size() ||
          is->lost_labels.size() != was->lost_labels.size());
}

Result<std::string> read_if_there(const fs::path& path) {
  Result<std::string> bytes = read_whole_file(path, SIZE_MAX);
  return bytes || bytes.error().code != ErrorCode::not_found ? bytes : std::string();
}

}  // namespace

Bytes encode_catalog_copy(const KeptLog& log) { return encode(log, log.first(), log.base); }

Bytes encode_further_part(const KeptLog& log, std::uint64_t first) {
  return encode(log, first, nullptr);
}

std::optional<KeptLog> decode_catalog_copy(ByteSpan bytes) {
  Parts parts(bytes, 0);
  if (parts.end() == 0) return std::nullopt;  // Zeros read as a sound part with no entries.
  if (parts.snapshot.empty()) return KeptLog{nullptr, std::move(parts.entries)};
  Result<directory::CatalogState> base = directory::load_snapshot(parts.snapshot);
  if (!base || base->catalog.version != parts.first) return std::nullopt;
  return KeptLog{std::make_shared<directory::CatalogState>(std::move(*base)),
                 std::move(parts.entries)};
}

std::optional<KeptLog> read_catalog_copy(const fs::path& path) {
  const Result<std::string> bytes = read_whole_file(path, SIZE_MAX);
  return bytes ? decode_catalog_copy(formats::as_bytes(*bytes)) : std::nullopt;
}

std::vector<fs::path> catalog_copies_in(const fs::path& spool) {
  std::vector<fs::path> copies;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(spool, error)) {
    if (entry.path().extension() == extension) copies.push_back(entry);
  }
  return copies;
}

bool has_catalog_copy(const GatewayOptions& options, std::string_view cluster) {
  const std::string start = fs::path(spool_stem(options, cluster)).filename().string() + ".";
  return std::ranges::any_of(catalog_copies_in(options.spool), [&](const fs::path& copy) {
    return copy.filename().string().starts_with(start);
  });
}

// Past the grace it would save no stream, and its names might have changed.
CatalogCopy::CatalogCopy(const GatewayOptions& options, Admin& admin)
    : admin_(admin),
      dataset_(options.dataset),
      fresh_for_(options.grace.value_or(0s) + timing::copy_fresh_for) {
  if (options.spool.empty() || options.slot.empty()) return;
  stem_ = spool_stem(options, admin.cluster().id);
  path_ = stem_ + std::string(extension);
  admin.keep_copy();
}

bool CatalogCopy::recall(bool directory_is_silent) {
  std::error_code error;
  const fs::file_time_type kept_at = fs::last_write_time(path_, error);
  if (error) return false;
  const bool is_fresh = std::chrono::abs(fs::file_time_type::clock::now() - kept_at) <= fresh_for_;
  if (!is_fresh && !directory_is_silent) return false;
  const auto log = read_catalog_copy(path_);
  return log && admin_.recall(*log, directory_is_silent ? 0s : timing::copy_used_after);
}

// Both of a pair may share it. One that cannot be brought up to date is left to grow old.
Result<> CatalogCopy::keep() {
  if (path_.empty()) return {};
  const CatalogPtr catalog = admin_.cached();
  if (std::exchange(kept_, catalog) == catalog && catalog->version == version_) {
    std::error_code error;
    fs::last_write_time(path_, fs::file_time_type::clock::now(), error);
    if (!error) return {};
  }
  const KeptLog log = admin_.copy();
  if (log.base == base_ && append(log)) return {};
  inode_ = size_ = version_ = 0;  // The next call reads it back, since its partner may replace it.
  const std::string bytes = TRY(read_if_there(path_));
  const bool is_first_snapshot = log.base && !base_;
  const auto former =
      is_first_snapshot ? decode_catalog_copy(formats::as_bytes(bytes)) : std::nullopt;
  if (Parts(formats::as_bytes(bytes), 0).contradict(log) ||
      (former && may_have_more(*former, *catalog, dataset_)))
    TRY(set_aside());
  TRY(replace_whole_file(path_, formats::as_text(encode_catalog_copy(log)), Secrecy::owner_only));
  base_ = log.base;
  return {};
}

bool CatalogCopy::append(const KeptLog& log) {
  const Descriptor file(::open(path_.c_str(), O_RDWR | O_APPEND | O_CLOEXEC));
  struct stat facts {};
  if (!file) return false;
  if (::flock(file.get(), LOCK_EX | LOCK_NB) != 0) return errno == EWOULDBLOCK;
  if (::fstat(file.get(), &facts) != 0) return false;
  const bool is_known = inode_ != 0;
  const auto size = static_cast<std::uint64_t>(facts.st_size);
  if (std::exchange(inode_, facts.st_ino) != facts.st_ino || size < size_) size_ = version_ = 0;
  Bytes added(size - size_);
  if (::pread(file.get(), added.data(), added.size(), static_cast<off_t>(size_)) !=
      std::ssize(added))
    return false;
  const Parts theirs(added, version_);
  if (theirs.used != added.size() || theirs.end() < log.first() || !theirs.are_stored_as(log) ||
      (version_ == 0 && theirs.contradict(log)))
    return false;
  // Its partner is ahead. But at a start, the directory may have lost the rest.
  if (theirs.end() > log.end()) return is_known;
  size_ = size;
  version_ = theirs.end();
  if (version_ == log.end()) return ::futimens(file.get(), nullptr) == 0;
  const Bytes part = encode_further_part(log, version_);
  if (::write(file.get(), part.data(), part.size()) != std::ssize(part) ||
      ::fdatasync(file.get()) != 0)
    return false;
  size_ += part.size();
  version_ = log.end();
  return true;
}

Result<> CatalogCopy::set_aside() {
  const std::string bytes = TRY(read_if_there(path_));
  const auto log = decode_catalog_copy(formats::as_bytes(bytes));
  if (!log) return {};
  const std::uint64_t mark = checksum_of({.entries = log->entries, .first = log->first()}) ^
                             (log->base ? log->base->trace.last_checksum : 0);
  const std::string aside = fmt::format("{}.{:016x}{}", stem_, mark, extension);
  if (::rename(path_.c_str(), aside.c_str()) != 0) return fail_errno("set aside", path_.native());
  return sync_names_in(path_.parent_path());
}

}  // namespace freezeframe::gateway
