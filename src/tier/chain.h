// A small value that several processes change, with no lock: each version is an object with the
// next number, which a conditional write gives to only one of them.
#pragma once

#include "base/codec.h"
#include "base/object_store.h"

namespace freezeframe::tier {

// Fails as `unsafe` if the store lets a conditional write replace an object. Blocks.
Result<> check_conditional_writes(ObjectStore& store);

// The versions, as bytes. Each is stored twice, since the one before it lacks a change that
// somebody relies on. Every call blocks.
class Versions {
 public:
  Versions(std::shared_ptr<ObjectStore> store, std::string folder)
      : store_(std::move(store)), folder_(std::move(folder)) {}

  // Zero if there is none yet.
  std::uint64_t number() const { return number_; }
  // The latest, unless it has been given already. The one before stands in if both copies are
  // damaged. Fails if there was one and now is none, as when a folder is no longer mounted.
  // `rereads` does not go by the number, which a folder that is mounted over another may repeat.
  Result<std::optional<Bytes>> read_news(bool rereads);
  // Gives false if another process has come first.
  Result<bool> append(ByteSpan payload);

  // Whether that is why `read_news` has failed.
  bool has_vanished() const { return has_vanished_; }
  // Once: the key of a version for which an earlier one has stood in.
  std::string take_lost() { return std::exchange(lost_, {}); }
  // Once: whether the latest has been an earlier one, as when the store is put back from a copy.
  bool take_went_back() { return std::exchange(went_back_, false); }

 private:
  Result<std::uint64_t> newest();
  Result<std::optional<Bytes>> read(std::uint64_t number);
  Result<> prune();

  std::shared_ptr<ObjectStore> store_;
  std::string folder_;
  std::uint64_t number_ = 0;
  bool has_vanished_ = false;
  bool went_back_ = false;
  std::string lost_;
};

template <class T>
class Chain {
 public:
  Chain(std::shared_ptr<ObjectStore> store, std::string folder)
      : versions_(std::move(store), std::move(folder)) {}

  bool exists() const { return versions_.number() > 0; }
  // As of the last `refresh` or `change`.
  const T& latest() const { return latest_; }

  bool has_vanished() const { return versions_.has_vanished(); }
  std::string take_lost() { return versions_.take_lost(); }
  bool take_went_back() { return versions_.take_went_back(); }

  // What stands for the latest, and what `change` edits, until there is a version.
  void start_from(T first) {
    if (!exists()) latest_ = std::move(first);
  }

  Result<> refresh() { return take_news(false); }

  // `edit` may be called several times, each on a later version, which may have its change already.
  Result<> change(const std::function<Result<>(T&)>& edit) {
    constexpr int attempts_max = 32;
    TRY(readable_);
    for (int attempt = 0; attempt < attempts_max; ++attempt) {
      T next = latest_;
      TRY(edit(next));
      const Bytes before = serialize(latest_);
      const Bytes bytes = serialize(next);
      if (bytes == before) return {};
      TRY(take_news(true));
      if (serialize(latest_) == before && TRY(versions_.append(bytes))) {
        latest_ = std::move(next);
        return {};
      }
    }
    return fail(ErrorCode::unavailable, "its listings do not show the objects that it has");
  }

 private:
  Result<> take_news(bool rereads) {
    const std::optional<Bytes> news = TRY(versions_.read_news(rereads));
    if (!news) return readable_;
    Result<T> parsed = deserialize<T>(*news);
    if (!parsed) return readable_ = fail(parsed.error());
    latest_ = std::move(*parsed);
    return readable_ = {};
  }

  Versions versions_;
  T latest_;
  Result<> readable_;
};

}  // namespace freezeframe::tier
