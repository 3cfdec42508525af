#include "client/catalog_copy.h"

#include "base/codec.h"
#include "client/gateway_spool.h"
#include "client/timing.h"
#include "formats/characters.h"
#include "runtime/files/whole_file.h"

namespace freezeframe::gateway {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view extension = ".catalogue";

struct Stored {
  std::uint64_t checksum = 0;
  std::vector<SharedBytes> entries;
};

std::uint64_t checksum_of(const std::vector<SharedBytes>& entries) {
  std::uint64_t sum = entries.size();
  for (const SharedBytes& entry : entries) sum = checksum(entry.span(), sum);
  return sum;
}

bool are_of_one_log(const std::vector<SharedBytes>& one, const std::vector<SharedBytes>& other) {
  const auto [left, right] = std::ranges::mismatch(one, other, [](const auto& a, const auto& b) {
    return std::ranges::equal(a.span(), b.span());
  });
  return left == one.end() || right == other.end();
}

}  // namespace

Bytes encode_catalog_copy(const std::vector<SharedBytes>& entries) {
  return serialize(Stored{checksum_of(entries), entries});
}

std::optional<std::vector<SharedBytes>> decode_catalog_copy(ByteSpan bytes) {
  Result<Stored> stored = deserialize<Stored>(bytes);
  if (!stored || stored->checksum != checksum_of(stored->entries)) return std::nullopt;
  return std::move(stored->entries);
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
  const std::vector<SharedBytes> entries = admin_.entries();
  if (const auto former = version_ == 0 ? read_catalog_copy(path_) : std::nullopt;
      former && !are_of_one_log(*former, entries))
    set_aside();
  if (replace_whole_file(path_, formats::as_text(encode_catalog_copy(entries)),
                         Secrecy::owner_only))
    version_ = version;
}

void CatalogCopy::set_aside() {
  const auto entries = read_catalog_copy(path_);
  if (!entries) return;
  std::error_code error;
  fs::rename(path_, fmt::format("{}.{:016x}{}", stem_, checksum_of(*entries), extension), error);
}

}  // namespace freezeframe::gateway
