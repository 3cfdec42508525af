#include "client/kept_doubts.h"

#include "base/codec.h"
#include "client/gateway_doubts.h"
#include "client/gateway_spool.h"
#include "client/timing.h"
#include "directory/scope.h"
#include "formats/characters.h"
#include "runtime/files/whole_file.h"

namespace freezeframe::gateway {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view doubts_extension = ".doubts";

fs::path file_for_doubts(const fs::path& stem, ByteSpan bytes) {
  return fmt::format("{}.{:016x}{}", stem.native(), checksum(bytes), doubts_extension);
}

Result<std::vector<ClockDoubt>> read_doubts(const fs::path& stem, const fs::path& file) {
  const std::string text = TRY(read_whole_file(file, SIZE_MAX));
  if (file_for_doubts(stem, formats::as_bytes(text)).filename() != file.filename())
    return fail(ErrorCode::damaged, "{} is damaged, so some values lack their mark", file.native());
  return deserialize<std::vector<ClockDoubt>>(formats::as_bytes(text));
}

}  // namespace

KeptDoubts::KeptDoubts(const GatewayOptions& options, Admin& admin)
    : admin_(admin),
      dataset_(options.dataset),
      stem_(options.spool.empty() ? "" : spool_stem(options, admin.cluster().id)) {}

void KeptDoubts::add(const std::vector<ClockDoubt>& doubts) {
  std::ranges::copy(doubts, std::back_inserter(untold_));
  std::ranges::copy(doubts, std::back_inserter(unstored_));
}

bool KeptDoubts::store() {
  if (unstored_.empty() || stem_.empty()) return unstored_.empty();
  const Bytes bytes = serialize(unstored_);
  const fs::path file = file_for_doubts(stem_, bytes);
  if (const Result<> stored = replace_whole_file(file, formats::as_text(bytes)); !stored) {
    log_spool_failure(stored.error());
    return false;
  }
  files_.insert(file);
  unstored_.clear();
  return true;
}

void KeptDoubts::read_files() {
  if (stem_.empty()) return;
  const std::string start = stem_.filename().string() + ".";
  for (const fs::path& file : paths_in(stem_.parent_path()).value_or(std::vector<fs::path>())) {
    if (file.extension() != doubts_extension || !file.filename().string().starts_with(start) ||
        files_.contains(file))
      continue;
    if (const Result<std::vector<ClockDoubt>> left = read_doubts(stem_, file)) {
      std::ranges::copy(*left, std::back_inserter(untold_));
      files_.insert(file);
    } else if (left.error().code != ErrorCode::not_found) {
      log_spool_failure(left.error());
    }
  }
}

bool KeptDoubts::tell() {
  read_files();
  if (untold_.empty() && files_.empty()) return true;
  if (admin_.stale()) return false;
  directory::Wish wish;
  for (const ClockDoubt& doubt : untold_) wish.ids.push_back(doubt.sensor);
  const Result<CatalogPtr> catalog = admin_.catalog_with(dataset_, wish, timing::refresh_wait);
  const Dataset* dataset = catalog ? (*catalog)->find(dataset_) : nullptr;
  if (dataset == nullptr) return false;
  std::erase_if(untold_, [&](const ClockDoubt& doubt) { return doubt.life != dataset->life; });
  tell_of_doubts(admin_, dataset_, untold_);
  if (!untold_.empty()) return false;
  unstored_.clear();
  // One that stays is only told again.
  std::error_code error;
  for (const fs::path& file : std::exchange(files_, {})) fs::remove(file, error);
  return true;
}

}  // namespace freezeframe::gateway
