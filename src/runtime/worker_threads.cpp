#include "runtime/worker_threads.h"

#include <condition_variable>
#include <deque>
#include <optional>
#include <thread>

#include "runtime/clock.h"
#include "runtime/scheduling.h"

namespace freezeframe::runtime {

class WorkerThreads::Thread {
 public:
  Thread(Lane lane, Mailbox& mailbox)
      : thread_([this, lane, &mailbox] {
          schedule_as_lane(lane);
          serve(lane, mailbox);
        }) {}

  ~Thread() {
    {
      const std::lock_guard lock(mutex_);
      stopping_ = true;
    }
    changed_.notify_one();
    thread_.join();
  }

  void add(Job job) {
    {
      const std::lock_guard lock(mutex_);
      jobs_.push_back(std::move(job));
    }
    changed_.notify_one();
  }

 private:
  std::optional<Job> next() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return stopping_ || !jobs_.empty(); });
    if (stopping_) return std::nullopt;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    return job;
  }

  void serve(Lane lane, Mailbox& mailbox) {
    std::optional<LivePriority> priority;
    if (lane == Lane::log) priority.emplace();
    while (std::optional<Job> job = next()) {
      job->work();
      job->work = nullptr;  // Here, since closing a removed file can take long.
      mailbox.post(job->done ? std::move(job->done) : [] {});
      if (priority) priority->review(steady_now());
    }
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Job> jobs_;
  bool stopping_ = false;
  std::thread thread_;
};

WorkerThreads::WorkerThreads(Mailbox& mailbox, bool log_lane_inline)
    : mailbox_(mailbox), log_lane_inline_(log_lane_inline) {}

WorkerThreads::~WorkerThreads() = default;

void WorkerThreads::run(Lane lane, std::function<void()> job, std::function<void()> done) {
  if (lane == Lane::log && log_lane_inline_) {
    inline_jobs_.push_back({std::move(job), std::move(done)});
    return;
  }
  std::unique_ptr<Thread>& thread = threads_.at(static_cast<std::size_t>(lane));
  if (!thread) thread = std::make_unique<Thread>(lane, mailbox_);
  thread->add({std::move(job), std::move(done)});
}

void WorkerThreads::run_inline_jobs() {
  running_.swap(inline_jobs_);
  for (const Job& job : running_) {
    job.work();
    if (job.done) job.done();
  }
  running_.clear();
}

void WorkerThreads::stop() {
  for (std::unique_ptr<Thread>& thread : threads_) thread.reset();
  inline_jobs_.clear();
}

}  // namespace freezeframe::runtime
