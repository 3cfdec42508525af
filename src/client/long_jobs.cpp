#include "client/long_jobs.h"

#include <utility>

#include "runtime/threads.h"

namespace freezeframe::reads {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t short_operations_max = 1 << 18;  // A few milliseconds at most.

}  // namespace

void LongJobs::run(std::size_t operations, std::function<void()> job) {
  if (operations > short_operations_max) {
    const std::scoped_lock lock(mutex_);
    running_.remove_if(
        [](auto& each) { return each.ended.wait_for(0s) == std::future_status::ready; });
    if (!closed_) {
      // Its records are freed when it ends, and not only with its future.
      const auto shared = std::make_shared<std::function<void()>>(std::move(job));
      std::promise<void> done;
      std::future<void> ended = done.get_future();
      Result<std::jthread> thread = start_thread([shared, done = std::move(done)]() mutable {
        std::exchange(*shared, {})();
        done.set_value();
      });
      if (thread) return running_.push_back({std::move(ended), std::move(*thread)});
      job = std::move(*shared);
    }
  }
  job();
}

void LongJobs::close() {
  std::list<Running> running;
  const std::scoped_lock lock(mutex_);
  closed_ = true;
  running.swap(running_);  // They are waited for once the lock is free.
}

}  // namespace freezeframe::reads
