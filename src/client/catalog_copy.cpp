#include "client/catalog_copy.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/codec.h"
#include "client/gateway_spool.h"
#include "client/timing.h"
#include "directory/packing.h"
#include "formats/characters.h"
#include "runtime/descriptor.h"
#include "runtime/files/whole_file.h"

namespace freezeframe::gateway {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view extension = ".catalogue";

struct Part {
  std::uint64_t checksum = 0;
  std::vector<SharedBytes> entries;
  std::uint64_t first = 0;  // Release 0.8.0 writes one part, without this.
};

std::uint64_t checksum_of(const std::vector<SharedBytes>& entries, std::uint64_t first = 0) {
  std::uint64_t sum = entries.size() + (first << 32);
  for (const SharedBytes& entry : entries) sum = checksum(entry.span(), sum);
  return sum;
}

// Adds the entries of each sound part, where they follow on from `first`. Returns the bytes used.
std::size_t take_parts(ByteSpan bytes, std::uint64_t first, std::vector<SharedBytes>& entries) {
  codec::Reader reader(bytes);
  std::size_t used = 0;
  while (!reader.at_end()) {
    Part part = reader.next<Part>();
    if (!reader.ok() || part.first != first + entries.size() ||
        part.checksum != checksum_of(part.entries, part.first))
      break;
    std::ranges::move(part.entries, std::back_inserter(entries));
    used = bytes.size() - reader.left();
  }
  return used;
}

bool are_of_one_log(std::span<const SharedBytes> one, std::span<const SharedBytes> other) {
  const auto [left, right] = std::ranges::mismatch(one, other, {}, directory::checksum_of_entry,
                                                   directory::checksum_of_entry);
  return left == one.end() || right == other.end();
}

// A packed entry cannot follow on from the plain forms of those before it.
bool are_stored_alike(std::span<const SharedBytes> one, std::span<const SharedBytes> other) {
  const std::size_t common = std::min(one.size(), other.size());
  return std::ranges::equal(one.first(common), other.first(common), std::ranges::equal,
                            &SharedBytes::span, &SharedBytes::span);
}

}  // namespace

Bytes encode_catalog_copy(const std::vector<SharedBytes>& entries, std::uint64_t first) {
  Part part{.entries{entries.begin() + static_cast<std::ptrdiff_t>(first), entries.end()},
            .first = first};
  part.checksum = checksum_of(part.entries, first);
  return serialize(part);
}

std::optional<std::vector<SharedBytes>> decode_catalog_copy(ByteSpan bytes) {
  std::vector<SharedBytes> entries;
  take_parts(bytes, 0, entries);
  if (entries.empty()) return std::nullopt;  // Zeros read as a sound part with no entries.
  return entries;
}

std::optional<std::vector<SharedBytes>> read_catalog_copy(const fs::path& path) {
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
    : admin_(admin), fresh_for_(options.grace.value_or(0s) + timing::copy_fresh_for) {
  if (options.spool.empty() || options.slot.empty()) return;
  stem_ = spool_stem(options, admin.cluster().id);
  path_ = stem_ + std::string(extension);
  admin.keep_entries();
}

bool CatalogCopy::recall(bool directory_is_silent) {
  std::error_code error;
  const fs::file_time_type kept_at = fs::last_write_time(path_, error);
  if (error) return false;
  const bool is_fresh = std::chrono::abs(fs::file_time_type::clock::now() - kept_at) <= fresh_for_;
  if (!is_fresh && !directory_is_silent) return false;
  const auto entries = read_catalog_copy(path_);
  return entries && admin_.recall(*entries, directory_is_silent ? 0s : timing::copy_used_after);
}

// Both of a pair may share it. One that cannot be brought up to date is left to grow old.
void CatalogCopy::keep() {
  if (path_.empty()) return;
  const std::uint64_t version = admin_.cached()->version;
  if (version == version_) {
    std::error_code error;
    fs::last_write_time(path_, fs::file_time_type::clock::now(), error);
    if (!error) return;
  }
  const std::vector<SharedBytes> entries = admin_.stored_entries();
  if (append(entries)) return;
  if (const auto former = read_catalog_copy(path_); former && !are_of_one_log(*former, entries))
    set_aside();
  inode_ = size_ = version_ = 0;  // The next call reads it back, since its partner may replace it.
  std::ignore = replace_whole_file(path_, formats::as_text(encode_catalog_copy(entries)),
                                   Secrecy::owner_only);
}

bool CatalogCopy::append(const std::vector<SharedBytes>& entries) {
  const Descriptor file(::open(path_.c_str(), O_RDWR | O_APPEND | O_CLOEXEC));
  struct stat facts {};
  if (!file) return false;
  if (::flock(file.get(), LOCK_EX | LOCK_NB) != 0) return errno == EWOULDBLOCK;
  if (::fstat(file.get(), &facts) != 0) return false;
  const bool is_known = inode_ != 0;
  const auto size = static_cast<std::uint64_t>(facts.st_size);
  if (std::exchange(inode_, facts.st_ino) != facts.st_ino || size < size_) size_ = version_ = 0;
  Bytes added(size - size_);
  std::vector<SharedBytes> theirs;
  if (::pread(file.get(), added.data(), added.size(), static_cast<off_t>(size_)) !=
          std::ssize(added) ||
      take_parts(added, version_, theirs) != added.size() ||
      !are_stored_alike(theirs, std::span(entries).subspan(version_)))
    return false;
  // Its partner is ahead. But at a start, the directory may have lost the rest.
  if (version_ + theirs.size() > entries.size()) return is_known;
  size_ = size;
  version_ += theirs.size();
  if (version_ == entries.size()) return ::futimens(file.get(), nullptr) == 0;
  const Bytes part = encode_catalog_copy(entries, version_);
  if (::write(file.get(), part.data(), part.size()) != std::ssize(part) ||
      ::fdatasync(file.get()) != 0)
    return false;
  size_ += part.size();
  version_ = entries.size();
  return true;
}

void CatalogCopy::set_aside() {
  const auto entries = read_catalog_copy(path_);
  if (!entries) return;
  std::error_code error;
  fs::rename(path_, fmt::format("{}.{:016x}{}", stem_, checksum_of(*entries), extension), error);
}

}  // namespace freezeframe::gateway
