#include "runtime/worker_threads.h"

#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <latch>
#include <optional>
#include <thread>

#include "runtime/clock.h"
#include "runtime/scheduling.h"
#include "runtime/threads.h"
#include "runtime/timing.h"

namespace freezeframe::runtime {
namespace {

constexpr int jobs_averaged = 16;
constexpr std::size_t slow_by_chance_max = 3;

// Eight reads at once keep a disk busy, and a node's other cores are left to the live path.
constexpr std::size_t sharing_threads_max = 8;

thread_local Lane lane_of_this_thread = Lane::scan;

// A helper may wake after the work is all done, and then touches nothing but `next`.
struct SharedWork {
  SharedWork(std::size_t count, const std::function<void(std::size_t)>& work)
      : count(count), work(work), unfinished(static_cast<std::ptrdiff_t>(count)) {}

  void take_part() {
    for (std::size_t number = next++; number < count; number = next++) {
      work(number);
      unfinished.count_down();
    }
  }

  const std::size_t count;
  const std::function<void(std::size_t)>& work;
  std::atomic<std::size_t> next = 0;
  std::latch unfinished;
};

}  // namespace

class WorkerThreads::Thread {
 public:
  Thread(Lane lane, Mailbox& mailbox, bool must_be_heard = false)
      : lane_(lane), mailbox_(mailbox), must_be_heard_(must_be_heard), loan_(lane) {}

  // Returns whether it is running.
  bool start() {
    if (!thread_.joinable()) thread_ = start_thread([this] { serve(); }).value_or(std::jthread());
    return thread_.joinable();
  }

  bool has_jobs() const { return unfinished_ > 0; }

  // It must have a job, and must not be running.
  void run_one_here() {
    if (std::optional<Job> job = next()) run(*job);
  }

  ~Thread() {
    {
      const std::lock_guard lock(mutex_);
      stopping_ = true;
    }
    changed_.notify_one();
  }

  Uptime review_loan(Uptime now, bool may_lend) {
    return loan_.review(now, may_lend && unfinished_ > 0);
  }

  void add(Job job) {
    ++unfinished_;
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

  void run(Job& job) {
    job.work();
    job.work = nullptr;  // Here, since closing a removed file can take long.
    if (job.done) mailbox_.post(std::move(job.done));
    --unfinished_;
  }

  void serve() {
    lane_of_this_thread = lane_;
    schedule_as_lane(lane_, must_be_heard_);
    loan_.begin();
    std::optional<LivePriority> priority;
    if (lane_ == Lane::log || must_be_heard_) priority.emplace(nullptr, must_be_heard_);
    while (std::optional<Job> job = next()) {
      const Uptime began = priority ? steady_now() : never;
      run(*job);
      if (priority) priority->review(began);
    }
  }

  const Lane lane_;
  Mailbox& mailbox_;
  const bool must_be_heard_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Job> jobs_;
  bool stopping_ = false;
  std::atomic<std::size_t> unfinished_ = 0;
  PriorityLoan loan_;
  std::jthread thread_;
};

WorkerThreads::WorkerThreads(Mailbox& mailbox, bool disk_in_memory, bool of_gateway)
    : mailbox_(mailbox), disk_in_memory_(disk_in_memory), of_gateway_(of_gateway) {}

WorkerThreads::~WorkerThreads() { stop(); }

// It changes only while the lane is empty, so that its jobs stay in order.
bool WorkerThreads::log_lane_is_inline() {
  if (inline_jobs_.empty() && !between_steps_ && log_jobs_on_thread_ == 0) {
    inline_ = usual_log_job_ < (inline_ ? timing::slow_log_job : timing::quick_log_job);
  }
  return inline_;
}

void WorkerThreads::run(Lane lane, std::function<void()> job, std::function<void()> done) {
  if (!done) done = [] {};
  if (lane == Lane::scan) job = [this, work = std::move(job)] { run_scan(work); };
  if (lane != Lane::log) return run_on_thread(lane, {std::move(job), std::move(done)});
  log_jobs_.fetch_add(1, std::memory_order_relaxed);
  if (log_lane_is_inline()) return inline_jobs_.push_back({std::move(job), std::move(done)});
  ++log_jobs_on_thread_;
  run_on_thread(lane, {[this, job = std::move(job)] { run_timed(job); },
                       [this, done = std::move(done)] {
                         --log_jobs_on_thread_;
                         done();
                       }});
}

void WorkerThreads::share(std::size_t count, const std::function<void(std::size_t)>& work) {
  static const std::size_t cores = std::thread::hardware_concurrency();
  const Lane lane = lane_of_this_thread;
  auto& helpers = lane == Lane::tier_scan ? tier_helpers_ : helpers_;
  const auto shared = std::make_shared<SharedWork>(count, work);
  for (std::size_t helper = 0; helper + 1 < std::min({count, cores, sharing_threads_max});
       ++helper) {
    if (helper == helpers.size()) helpers.push_back(std::make_unique<Thread>(lane, mailbox_));
    if (!helpers[helper]->start()) break;
    helpers[helper]->add({[shared] { shared->take_part(); }, {}});
  }
  shared->take_part();
  shared->unfinished.wait();
}

void WorkerThreads::run_on_thread(Lane lane, Job job) {
  std::unique_ptr<Thread>& thread = threads_.at(static_cast<std::size_t>(lane));
  // Starved, they would leave a backlog in memory. They also share locks with the gateway's thread,
  // those of the heaps among them, and it would seem silent while it waited for one.
  const bool spools = of_gateway_ && (lane == Lane::archive || lane == Lane::lookup);
  if (!thread) thread = std::make_unique<Thread>(lane, mailbox_, spools);
  thread->add(std::move(job));
  lacks_a_thread_ |= !thread->start();
}

Uptime WorkerThreads::run_without_threads(Uptime now) {
  Uptime next = never;
  for (const Lane lane : all_lanes) {
    const std::unique_ptr<Thread>& thread = threads_.at(static_cast<std::size_t>(lane));
    if (!thread || !thread->has_jobs() || thread->start()) continue;
    const bool may_hang = lane >= Lane::tier;
    if (!may_hang) thread->run_one_here();
    next = std::min(next, may_hang ? now + timing::start_thread_again_after : now);
  }
  lacks_a_thread_ = next != never;
  return next;
}

// The rest comes before the next job, so a short read that comes alone never has one.
void WorkerThreads::run_scan(const std::function<void()>& work) {
  const std::uint64_t log_jobs_before = log_jobs_;
  std::this_thread::sleep_until(scans_rest_until_);
  const Contention contention;
  work();
  const bool live = log_jobs_ != log_jobs_before;
  if (live)
    scans_rest_until_ = steady_now() + std::min(contention.rest_due(), timing::scan_rest_max);
}

void WorkerThreads::run_timed(const std::function<void()>& work) {
  const Uptime began = steady_now();
  work();
  const Duration took = steady_now() - began;
  slow_in_a_row_ = took > timing::slow_log_job ? slow_in_a_row_ + 1 : 0;
  // With a disk in memory, a job that is a little slow now and then has only been kept from its
  // core.
  const bool counts =
      !disk_in_memory_ || took > 25 * timing::slow_log_job || slow_in_a_row_ > slow_by_chance_max;
  usual_log_job_ += ((counts ? took : 0ns) - usual_log_job_) / jobs_averaged;
}

void WorkerThreads::run_inline_jobs() {
  finishing_.swap(inline_jobs_);
  between_steps_ = true;
  for (const Job& job : finishing_) run_timed(job.work);
}

void WorkerThreads::finish_inline_jobs() {
  between_steps_ = false;
  for (const Job& job : finishing_) job.done();
  finishing_.clear();
}

Uptime WorkerThreads::lend_priority(Uptime now, bool held) {
  Uptime next = never;
  for (const Lane lane : {Lane::archive, Lane::query, Lane::upkeep, Lane::keys}) {
    const std::unique_ptr<Thread>& thread = threads_.at(static_cast<std::size_t>(lane));
    if (thread) next = std::min(next, thread->review_loan(now, held));
  }
  return next;
}

void WorkerThreads::stop() {
  for (std::unique_ptr<Thread>& thread : threads_) thread.reset();
  helpers_.clear();
  tier_helpers_.clear();
  inline_jobs_.clear();
}

}  // namespace freezeframe::runtime
