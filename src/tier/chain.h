// A small value that several processes change, with no lock: each version is an object with the
// next number, which a conditional write gives to only one of them.
#pragma once

#include "base/codec.h"
#include "base/object_store.h"

namespace freezeframe::tier {

// Fails as `unsafe` if the store lets a conditional write replace an object. Blocks.
Result<> check_conditional_writes(ObjectStore& store);

// The versions, as bytes. Every call blocks.
class Versions {
 public:
  Versions(std::shared_ptr<ObjectStore> store, std::string folder)
      : store_(std::move(store)), folder_(std::move(folder)) {}

  // Zero if there is none yet.
  std::uint64_t number() const { return number_; }
  // The latest, unless it has been given already. The one before stands in for a damaged one.
  // Fails if there was one and now is none, as when a folder is no longer mounted.
  Result<std::optional<Bytes>> read_news();
  // Gives false if another process has come first.
  Result<bool> append(ByteSpan payload);

 private:
  Result<std::vector<std::uint64_t>> newest(std::size_t count);
  Result<> prune();

  std::shared_ptr<ObjectStore> store_;
  std::string folder_;
  std::uint64_t number_ = 0;
};

template <class T>
class Chain {
 public:
  Chain(std::shared_ptr<ObjectStore> store, std::string folder)
      : versions_(std::move(store), std::move(folder)) {}

  bool exists() const { return versions_.number() > 0; }
  // As of the last `refresh` or `change`.
  const T& latest() const { return latest_; }

  Result<> refresh() {
    const std::optional<Bytes> news = TRY(versions_.read_news());
    if (!news) return readable_;
    Result<T> parsed = deserialize<T>(*news);
    if (!parsed) return readable_ = fail(parsed.error());
    latest_ = std::move(*parsed);
    return readable_ = {};
  }

  // `edit` may be called several times, each on a later version, which may have its change already.
  Result<> change(const std::function<Result<>(T&)>& edit) {
    constexpr int attempts_max = 32;
    TRY(readable_);
    for (int attempt = 0; attempt < attempts_max; ++attempt) {
      T next = latest_;
      TRY(edit(next));
      const Bytes bytes = serialize(next);
      if (bytes == serialize(latest_) || TRY(versions_.append(bytes))) {
        latest_ = std::move(next);
        return {};
      }
      TRY(refresh());
    }
    return fail(ErrorCode::unavailable, "its listings do not show the objects that it has");
  }

 private:
  Versions versions_;
  T latest_;
  Result<> readable_;
};

}  // namespace freezeframe::tier
