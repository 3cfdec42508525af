#include "client/long_jobs.h"

#include <utility>

namespace freezeframe::reads {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t short_operations_max = 1 << 18;  // A few milliseconds at most.

}  // namespace

void LongJobs::run(std::size_t operations, std::function<void()> job) {
  if (operations > short_operations_max) {
    const std::scoped_lock lock(mutex_);
    running_.remove_if([](auto& each) { return each.wait_for(0s) == std::future_status::ready; });
    if (!closed_) {
      // Its records are freed when it ends, and not only with its future.
      running_.push_back(std::async(
          std::launch::async, [job = std::move(job)]() mutable { std::exchange(job, {})(); }));
      return;
    }
  }
  job();
}

void LongJobs::close() {
  std::list<std::future<void>> running;
  const std::scoped_lock lock(mutex_);
  closed_ = true;
  running.swap(running_);  // They are waited for once the lock is free.
}

}  // namespace freezeframe::reads
