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

Result<std::vector<std::uint64_t>> Versions::newest(std::size_t count) {
  std::vector<std::uint64_t> numbers;
  for (std::string after; numbers.size() < count;) {
    const std::vector<std::string> keys = TRY(store_->list(folder_, after, count));
    for (const std::string& key : keys) {
      if (const auto number = number_in(key)) numbers.push_back(*number);
    }
    if (keys.size() < count) break;
    after = keys.back();
  }
  return numbers;
}

Result<std::optional<Bytes>> Versions::read_news() {
  const std::vector<std::uint64_t> first = TRY(newest(1));
  if (first.empty() && number_ > 0) {
    return fail(ErrorCode::unavailable, "{} is gone from it. Is it mounted, and the right one?",
                folder_);
  }
  if (first.empty() || first.front() == number_) return std::nullopt;
  const std::uint64_t latest = first.front();
  for (std::uint64_t back = 0; back < std::min(latest, versions_kept); ++back) {
    const Result<Bytes> bytes = store_->get(key_of_number(folder_, latest - back), {});
    if (!bytes && bytes.error().code != ErrorCode::not_found) return fail(bytes.error());
    if (!bytes) return fail(ErrorCode::unavailable, "{} has changed meanwhile", folder_);
    const Result<ByteSpan> payload = storage::unwrap(*bytes);
    if (payload) {
      number_ = latest;
      return Bytes(payload->begin(), payload->end());
    }
    if (payload.error().code != ErrorCode::damaged)
      return fail(payload.error().code, "{}: {}", folder_, payload.error().message);
  }
  return fail(ErrorCode::damaged, "every object in {} is damaged", folder_);
}

Result<bool> Versions::append(ByteSpan payload) {
  const std::uint64_t number = number_ + 1;
  if (!TRY(store_->create(key_of_number(folder_, number), storage::wrap(payload)))) return false;
  // After a long pause, the number may have been free only because its version was removed.
  const std::vector<std::uint64_t> first = TRY(newest(1));
  if (first.empty() || first.front() >= number + versions_kept) return false;
  number_ = number;
  // What is left over goes the next time.
  if (number % versions_kept == 0) std::ignore = prune();
  return true;
}

Result<> Versions::prune() {
  const std::string oldest_kept = key_of_number(folder_, number_ - versions_kept);
  const std::vector<std::string> keys = TRY(store_->list(folder_, oldest_kept, 4 * versions_kept));
  for (const std::string& key : keys) TRY(store_->remove(key));
  return {};
}

}  // namespace freezeframe::tier
