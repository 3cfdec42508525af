#include "world/bucket.h"

namespace freezeframe::sim {

class Bucket::Client final : public ObjectStore {
 public:
  Client(Bucket& bucket, std::string host, std::function<bool()> is_alive)
      : bucket_(bucket), host_(std::move(host)), is_alive_(std::move(is_alive)) {}

  Result<Bytes> get(const std::string& key, std::optional<Range> range) override {
    TRY(pass(key));
    const auto found = bucket_.objects.find(key);
    if (found == bucket_.objects.end()) return fail(ErrorCode::not_found, "there is no {}", key);
    ByteSpan bytes = found->second.bytes;
    if (range) {
      bytes = bytes.subspan(std::min(range->offset, bytes.size()));
      bytes = bytes.first(std::min(range->size, bytes.size()));
    } else {
      found->second.seen_by.insert(host_);
    }
    return Bytes(bytes.begin(), bytes.end());
  }

  Result<bool> create(const std::string& key, ByteSpan bytes) override {
    TRY(pass(key));
    if (bucket_.objects.contains(key) && !bucket_.weather.ignores_conditions) return false;
    TRY(put(key, bytes));
    return true;
  }

  Result<> replace(const std::string& key, ByteSpan bytes) override {
    TRY(pass(key));
    return put(key, bytes);
  }

  Result<> remove(const std::string& key) override {
    TRY(pass(key));
    bucket_.objects.erase(key);
    return pass();
  }

  Result<std::vector<std::string>> list(const std::string& folder, const std::string& after,
                                        std::size_t count) override {
    TRY(pass());
    std::vector<std::string> keys;
    for (auto next = bucket_.objects.upper_bound(std::max(folder, after));
         next != bucket_.objects.end() && next->first.starts_with(folder) && keys.size() < count;
         ++next) {
      keys.push_back(next->first);
    }
    return keys;
  }

 private:
  Result<> pass(const std::string& key = {}) const {
    if ((is_alive_ && !is_alive_()) || bucket_.weather.down || bucket_.failing_keys.contains(key) ||
        bucket_.random_.one_in(2 * bucket_.weather.failure_odds)) {
      return fail(ErrorCode::unavailable, "the bucket does not answer");
    }
    return {};
  }

  Result<> put(const std::string& key, ByteSpan bytes) {
    if (bucket_.weather.full) return fail(ErrorCode::no_space, "the bucket has no room");
    Object& object = bucket_.objects[key] = {{bytes.begin(), bytes.end()}, false, {host_}};
    if (is_file(key) && bucket_.random_.one_in(bucket_.weather.garble_odds)) bucket_.damage(object);
    return pass();
  }

  Bucket& bucket_;
  const std::string host_;
  const std::function<bool()> is_alive_;
};

std::shared_ptr<ObjectStore> Bucket::connect(std::string host, std::function<bool()> is_alive) {
  return std::make_shared<Client>(*this, std::move(host), std::move(is_alive));
}

bool Bucket::is_file(const std::string& key) {
  const auto has = [&](std::string_view part) { return key.find(part) != std::string::npos; };
  return (has("/history/") || has("/late/")) && !has(".");
}

void Bucket::damage(Object& object) {
  if (!std::exchange(object.damaged, true)) random_.pick(object.bytes) ^= 1U << random_.below(8);
}

}  // namespace freezeframe::sim
