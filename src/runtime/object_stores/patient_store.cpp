#include "runtime/object_stores/patient_store.h"

#include <atomic>
#include <thread>

#include "runtime/clock.h"

namespace freezeframe::runtime {
namespace {

class PatientStore final : public ObjectStore {
 public:
  PatientStore(std::shared_ptr<ObjectStore> store, Duration patience)
      : store_(std::move(store)), patience_(patience) {}

  Result<Bytes> get(const std::string& key, std::optional<Range> range) override {
    return repeat<Bytes>([&] { return store_->get(key, range); });
  }
  Result<std::vector<std::string>> list(const std::string& folder, const std::string& after,
                                        std::size_t count) override {
    return repeat<std::vector<std::string>>([&] { return store_->list(folder, after, count); });
  }
  Result<bool> create(const std::string& key, ByteSpan bytes) override {
    return store_->create(key, bytes);
  }
  Result<> replace(const std::string& key, ByteSpan bytes) override {
    return store_->replace(key, bytes);
  }
  Result<> remove(const std::string& key) override { return store_->remove(key); }
  Result<Dates> dates_of(const std::string& key) override { return store_->dates_of(key); }

 private:
  template <class T>
  Result<T> repeat(const std::function<Result<T>()>& call) {
    for (Uptime until = never;; std::this_thread::sleep_for(store_timing::outage_pause)) {
      Result<T> result = call();
      const bool is_down = !result && result.error().code == ErrorCode::unavailable;
      if (is_down) until = std::min(until, steady_now() + patience_);
      if (is_down && is_up_ && steady_now() < until) continue;
      is_up_ = !is_down;
      return result;
    }
  }

  const std::shared_ptr<ObjectStore> store_;
  const Duration patience_;
  std::atomic<bool> is_up_ = false;  // As the last call that ended found it.
};

}  // namespace

std::shared_ptr<ObjectStore> patient(std::shared_ptr<ObjectStore> store, Duration patience) {
  return std::make_shared<PatientStore>(std::move(store), patience);
}

}  // namespace freezeframe::runtime
