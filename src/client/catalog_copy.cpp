#include "client/catalog_copy.h"

#include "base/codec.h"
#include "client/gateway_spool.h"
#include "client/timing.h"
#include "formats/characters.h"
#include "runtime/whole_file.h"

namespace freezeframe::gateway {
namespace {

namespace fs = std::filesystem;

struct Stored {
  std::uint64_t checksum = 0;
  std::vector<SharedBytes> entries;
};

std::uint64_t checksum_of(const std::vector<SharedBytes>& entries) {
  std::uint64_t sum = entries.size();
  for (const SharedBytes& entry : entries) sum = checksum(entry.span(), sum);
  return sum;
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

// Past the grace it would save no stream, and its names might have changed.
CatalogCopy::CatalogCopy(const GatewayOptions& options, Admin& admin)
    : admin_(admin), fresh_for_(options.grace.value_or(0s) + timing::copy_fresh_for) {
  if (options.spool.empty() || options.slot.empty()) return;
  stem_ = spool_stem(options, admin.cluster().id);
  path_ = stem_ + ".catalogue";
  admin.keep_entries();
}

bool CatalogCopy::recall(bool directory_is_silent) {
  std::error_code error;
  const fs::file_time_type kept_at = fs::last_write_time(path_, error);
  if (error) return false;
  const bool is_fresh = std::chrono::abs(fs::file_time_type::clock::now() - kept_at) <= fresh_for_;
  if (!is_fresh && !(directory_is_silent && spool_holds_records(stem_))) return false;
  const Result<std::string> bytes = read_whole_file(path_, SIZE_MAX);
  if (!bytes) return false;
  const auto entries = decode_catalog_copy(formats::as_bytes(*bytes));
  return entries && admin_.recall(*entries, directory_is_silent ? 0s : timing::copy_used_after);
}

// Both of a pair may share it.
void CatalogCopy::keep() {
  if (path_.empty()) return;
  const std::uint64_t version = admin_.cached()->version;
  std::error_code error;
  fs::last_write_time(path_, fs::file_time_type::clock::now(), error);
  if (!error && version == version_) return;
  const Bytes bytes = encode_catalog_copy(admin_.entries());
  if (replace_whole_file(path_, formats::as_text(bytes), Secrecy::owner_only)) {
    version_ = version;
  } else {
    remove();
  }
}

void CatalogCopy::remove_unless_needed() {
  if (!path_.empty() && !spool_holds_records(stem_)) remove();
}

void CatalogCopy::remove() {
  std::error_code error;
  fs::remove(path_, error);
}

}  // namespace freezeframe::gateway
