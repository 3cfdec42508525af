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

// Past the grace it would save no stream, and its names might have changed.
CatalogCopy::CatalogCopy(const GatewayOptions& options, Admin& admin)
    : admin_(admin), fresh_for_(options.grace.value_or(0s) + timing::copy_fresh_for) {
  if (options.spool.empty() || options.slot.empty()) return;
  path_ = spool_stem(options, admin.cluster().id) + ".catalogue";
  admin.keep_entries();
}

bool CatalogCopy::recall(bool directory_is_silent) {
  std::error_code error;
  const fs::file_time_type kept_at = fs::last_write_time(path_, error);
  if (error || std::chrono::abs(fs::file_time_type::clock::now() - kept_at) > fresh_for_)
    return false;
  const Result<std::string> bytes = read_whole_file(path_, SIZE_MAX);
  if (!bytes) return false;
  const Result<Stored> stored = deserialize<Stored>(formats::as_bytes(*bytes));
  return stored && stored->checksum == checksum_of(stored->entries) &&
         admin_.recall(stored->entries, directory_is_silent ? 0s : timing::copy_used_after);
}

// Both of a pair may share it.
void CatalogCopy::keep() {
  if (path_.empty()) return;
  const std::uint64_t version = admin_.cached()->version;
  std::error_code error;
  fs::last_write_time(path_, fs::file_time_type::clock::now(), error);
  if (!error && version == version_) return;
  Stored stored{.entries = admin_.entries()};
  stored.checksum = checksum_of(stored.entries);
  if (replace_whole_file(path_, formats::as_text(serialize(stored)), Secrecy::owner_only)) {
    version_ = version;
  } else {
    remove();
  }
}

void CatalogCopy::remove() {
  std::error_code error;
  fs::remove(path_, error);
}

}  // namespace freezeframe::gateway
