#include "runtime/object_stores/outage_guard.h"

#include <map>
#include <mutex>
#include <system_error>
#include <thread>

#include "runtime/clock.h"
#include "runtime/threads.h"

namespace freezeframe::runtime {
namespace {

class Outage {
 public:
  explicit Outage(std::function<Result<Bytes>()> probe) : probe_(std::move(probe)) {}

  Result<> check() {
    const std::lock_guard lock(mutex_);
    wanted_at_ = steady_now();
    return why_ ? fail(*why_) : Result<>();
  }

  void suspect() {
    const std::lock_guard lock(mutex_);
    if (is_probing_) return;
    Result<std::jthread> started = start_thread([this](const std::stop_token& stop) {
      while (!stop.stop_requested() && lasts())
        std::this_thread::sleep_for(store_timing::probe_pause);
    });
    is_probing_ = started.has_value();  // If not, the next call that fails tries again.
    if (started) prober_ = std::move(*started);
  }

 private:
  bool lasts() {
    const Result<Bytes> answer = probe_();
    const std::lock_guard lock(mutex_);
    is_probing_ = !answer && answer.error().code == ErrorCode::unavailable &&
                  steady_now() < wanted_at_ + store_timing::probed_unasked_max;
    why_ = is_probing_ ? std::optional(answer.error()) : std::nullopt;
    return is_probing_;
  }

  const std::function<Result<Bytes>()> probe_;
  std::mutex mutex_;
  std::optional<Error> why_;
  Uptime wanted_at_;
  bool is_probing_ = false;
  std::jthread prober_;
};

class GuardedStore final : public ObjectStore {
 public:
  GuardedStore(std::shared_ptr<ObjectStore> store, std::shared_ptr<Outage> outage, Duration silence)
      : store_(std::move(store)), outage_(std::move(outage)), silence_(silence) {}

  Result<Bytes> get(const std::string& key, std::optional<Range> range) override {
    return call<Bytes>([&] { return store_->get(key, range); });
  }
  Result<bool> create(const std::string& key, ByteSpan bytes) override {
    return call<bool>([&] { return store_->create(key, bytes); });
  }
  Result<> replace(const std::string& key, ByteSpan bytes) override {
    return call<void>([&] { return store_->replace(key, bytes); });
  }
  Result<> remove(const std::string& key) override {
    return call<void>([&] { return store_->remove(key); });
  }
  Result<std::vector<std::string>> list(const std::string& folder, const std::string& after,
                                        std::size_t count) override {
    return call<std::vector<std::string>>([&] { return store_->list(folder, after, count); });
  }
  Result<Dates> dates_of(const std::string& key) override {
    return call<Dates>([&] { return store_->dates_of(key); });
  }

 private:
  template <class T>
  Result<T> call(const std::function<Result<T>()>& work) {
    TRY(outage_->check());
    const Uptime began = steady_now();
    Result<T> result = work();
    if (!result && steady_now() - began >= silence_) outage_->suspect();
    return result;
  }

  const std::shared_ptr<ObjectStore> store_;
  const std::shared_ptr<Outage> outage_;
  const Duration silence_;
};

struct Outages {
  std::mutex mutex;
  std::map<std::string, std::shared_ptr<Outage>> by_url;
};

}  // namespace

OpenStore guard_against_outages(OpenStore open, Duration silence) {
  return [open = std::move(open), silence,
          outages = std::make_shared<Outages>()](const std::string& url) {
    const std::lock_guard lock(outages->mutex);
    std::shared_ptr<Outage>& outage = outages->by_url[url];
    // That there is no such object is an answer too.
    if (!outage)
      outage = std::make_shared<Outage>([open, url] { return open(url)->get("probe", {}); });
    return std::make_shared<GuardedStore>(open(url), outage, silence);
  };
}

}  // namespace freezeframe::runtime
