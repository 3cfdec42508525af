#include "tier/chain.h"

#include "base/check.h"
#include "tier/keys.h"

namespace freezeframe::tier {
namespace {

// A version is removed only once it is this far behind.
constexpr std::uint64_t versions_kept = 16;

}  // namespace

Result<> check_conditional_writes(ObjectStore& store) {
  const std::string key(tier_marker);
  const Bytes bytes = storage::wrap({});
  if (!TRY(store.create(key, bytes)) || !TRY(store.create(key, bytes))) return {};
  return fail(ErrorCode::unsafe,
              "the server ignores If-None-Match, so two nodes could overwrite each other's "
              "manifests. Nothing is stored there");
}

Result<std::uint64_t> Versions::newest() {
  for (std::string after;;) {
    const std::vector<std::string> keys = TRY(store_->list(folder_, after, 1));
    if (keys.empty()) return 0;
    if (const auto number = number_in(keys.front())) return *number;
    after = keys.front();
  }
}

// Empty if it is damaged. A copy that the store will not give may yet be sound.
Result<std::optional<Bytes>> Versions::read(std::uint64_t number) {
  const std::string first = key_of_number(folder_, number);
  std::optional<Error> withheld;
  bool is_damaged = false;
  for (const std::string& key : {first, twin_of(first)}) {
    const Result<Bytes> bytes = store_->get(key, {});
    if (!bytes) {
      if (bytes.error().code == ErrorCode::not_found) continue;
      if (bytes.error().code != ErrorCode::damaged) return fail(bytes.error());
      withheld = bytes.error();
      continue;
    }
    const Result<ByteSpan> payload = storage::unwrap(*bytes);
    if (payload) return Bytes(payload->begin(), payload->end());
    if (payload.error().code != ErrorCode::damaged)
      return fail(payload.error().code, "{}: {}", folder_, payload.error().message);
    is_damaged = true;
  }
  if (number == number_ || (is_damaged && !withheld)) return std::nullopt;
  if (withheld) return fail(*withheld);
  return fail(ErrorCode::unavailable, "{} has changed meanwhile", folder_);
}

Result<std::optional<Bytes>> Versions::read_news(bool rereads) {
  has_vanished_ = false;
  const std::uint64_t latest = TRY(newest());
  has_vanished_ = latest == 0 && number_ > 0;
  if (has_vanished_) {
    return fail(ErrorCode::unavailable, "{} is gone from it. Is it mounted, and the right one?",
                folder_);
  }
  went_back_ |= latest < number_;
  if (latest == 0 || (latest == number_ && !rereads)) return std::nullopt;
  for (std::uint64_t back = 0; back < std::min(latest, versions_kept); ++back) {
    std::optional<Bytes> payload = TRY(read(latest - back));
    if (!payload && latest - back != number_) continue;
    if (back > 0) lost_ = key_of_number(folder_, latest);
    number_ = latest;
    return payload;
  }
  return fail(ErrorCode::damaged, "every object in {} is damaged", folder_);
}

Result<bool> Versions::append(ByteSpan payload) {
  const std::uint64_t number = number_ + 1;
  const std::string key = key_of_number(folder_, number);
  const Bytes bytes = storage::wrap(payload);
  if (!TRY(store_->create(key, bytes))) return false;
  // After a long pause, the number may have been free only because its version was removed.
  const std::uint64_t latest = TRY(newest());
  if (latest == 0 || latest >= number + versions_kept) return false;
  TRY(store_->replace(twin_of(key), bytes));
  number_ = number;
  // What is left over goes the next time.
  if (number % versions_kept == 0) std::ignore = prune();
  return true;
}

Result<> Versions::prune() {
  const std::string oldest_kept = key_of_number(folder_, number_ - versions_kept);
  const std::vector<std::string> keys = TRY(store_->list(folder_, oldest_kept, 8 * versions_kept));
  for (const std::string& key : keys) TRY(store_->remove(key));
  return {};
}

}  // namespace freezeframe::tier
