#include "runtime/object_stores/impatient_store.h"

#include <atomic>
#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "runtime/clock.h"
#include "runtime/object_stores/timing.h"
#include "runtime/threads.h"

namespace freezeframe::runtime {
namespace {

// Far more than a node or a command makes at once, so it bounds only those that hang.
constexpr int calls_max = 256;

struct Mount {
  std::atomic<int> calls = 0;
  std::atomic<Uptime> shunned_until = long_ago;
};

class ImpatientStore final : public ObjectStore {
 public:
  ImpatientStore(std::shared_ptr<ObjectStore> store, std::shared_ptr<Mount> mount)
      : store_(std::move(store)), mount_(std::move(mount)) {}

  Result<Bytes> get(const std::string& key, std::optional<Range> range) override {
    return call<Bytes>(0, [=](ObjectStore& store) { return store.get(key, range); });
  }

  Result<bool> create(const std::string& key, ByteSpan bytes) override {
    return call<bool>(bytes.size(), [key, own = SharedBytes(bytes)](ObjectStore& store) {
      return store.create(key, own.span());
    });
  }

  Result<> replace(const std::string& key, ByteSpan bytes) override {
    return call<void>(bytes.size(), [key, own = SharedBytes(bytes)](ObjectStore& store) {
      return store.replace(key, own.span());
    });
  }

  Result<> remove(const std::string& key) override {
    return call<void>(0, [=](ObjectStore& store) { return store.remove(key); });
  }

  Result<std::vector<std::string>> list(const std::string& folder, const std::string& after,
                                        std::size_t count) override {
    return call<std::vector<std::string>>(
        0, [=](ObjectStore& store) { return store.list(folder, after, count); });
  }

  Result<Dates> dates_of(const std::string& key) override {
    return call<Dates>(0, [=](ObjectStore& store) { return store.dates_of(key); });
  }

 private:
  template <class T>
  Result<T> call(std::size_t bytes, std::function<Result<T>(ObjectStore&)> work) {
    const auto hangs = [] { return fail(ErrorCode::unavailable, "its mount does not answer"); };
    if (steady_now() < mount_->shunned_until.load() || mount_->calls >= calls_max) return hangs();
    std::packaged_task<Result<T>(ObjectStore&)> task(std::move(work));
    std::future<Result<T>> result = task.get_future();
    TRY(start_detached([task = std::move(task), store = store_, mount = mount_]() mutable {
      ++mount->calls;
      task(*store);
      --mount->calls;
    }));
    const Duration patience = store_timing::mount_silence_max +
                              store_timing::mount_per_byte_max * static_cast<std::int64_t>(bytes);
    // It counts waits, so that a pause of this process is not blamed on the mount.
    for (Duration waited{}; waited < patience; waited += 1s) {
      if (result.wait_for(1s) == std::future_status::ready) return result.get();
    }
    mount_->shunned_until = steady_now() + store_timing::silence_max;
    return hangs();
  }

  const std::shared_ptr<ObjectStore> store_;
  const std::shared_ptr<Mount> mount_;
};

}  // namespace

std::shared_ptr<ObjectStore> impatient(std::shared_ptr<ObjectStore> store,
                                       const std::string& name) {
  static std::mutex mutex;
  static std::map<std::string, std::shared_ptr<Mount>> mounts;
  const std::lock_guard lock(mutex);
  const auto& mount = mounts.try_emplace(name, std::make_shared<Mount>()).first->second;
  return std::make_shared<ImpatientStore>(std::move(store), mount);
}

}  // namespace freezeframe::runtime
