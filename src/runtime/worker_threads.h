// Workers with one thread for each lane, started when the lane is first used.
#pragma once

#include <atomic>

#include <array>

#include "base/host.h"
#include "runtime/mailbox.h"
#include "runtime/scheduling.h"

namespace freezeframe::runtime {

// Handing a sync to another thread and back costs two wake-ups, which is more than a quick disk
// takes. So the log lane runs inline, on the loop's thread between turns, until the disk is slow.
class WorkerThreads final : public Workers {
 public:
  // `of_gateway` gives the lanes of its spool the live priority.
  WorkerThreads(Mailbox& mailbox, bool disk_in_memory, bool of_gateway = false);
  ~WorkerThreads() override;

  void run(Lane lane, std::function<void()> job, std::function<void()> done) override;
  void share(std::size_t count, const std::function<void(std::size_t)>& work) override;

  bool has_inline_jobs() const { return !inline_jobs_.empty(); }
  bool inline_jobs_block() const { return !disk_in_memory_; }

  // Two steps, so that the loop can take in what arrived meanwhile before any `done` runs.
  void run_inline_jobs();
  void finish_inline_jobs();

  // Lends the loop's priority, if that is `held`, to a starved worker that must keep up
  // with the log. Gives the time by which to call it again.
  Uptime lend_priority(Uptime now, bool held);

  // At the limit on tasks a lane may have no thread. The loop then runs its jobs, one in each call,
  // except those that wait for an object store. Gives the time by which to call it again.
  Uptime stand_in(Uptime now) { return lacks_a_thread_ ? run_without_threads(now) : never; }

  // Waits for the jobs that are running, and drops the rest.
  void stop();

 private:
  struct Job {
    std::function<void()> work;
    std::function<void()> done;
  };
  class Thread;

  bool log_lane_is_inline();
  void run_on_thread(Lane lane, Job job);
  Uptime run_without_threads(Uptime now);
  void run_scan(const std::function<void()>& work);
  void run_timed(const std::function<void()>& work);

  Mailbox& mailbox_;
  bool disk_in_memory_;
  bool of_gateway_;
  std::vector<Job> inline_jobs_;
  std::vector<Job> finishing_;
  bool between_steps_ = false;
  bool inline_ = true;
  bool lacks_a_thread_ = false;
  std::size_t log_jobs_on_thread_ = 0;
  Duration usual_log_job_{};       // Written by the log lane, and read only while that is idle.
  std::size_t slow_in_a_row_ = 0;  // Likewise.
  std::atomic<std::uint64_t> log_jobs_ = 0;
  Uptime scans_rest_until_ = long_ago;  // Only their lane touches it.
  std::array<std::unique_ptr<Thread>, all_lanes.size()> threads_;
  std::vector<std::unique_ptr<Thread>> helpers_;  // Of the scan lane, whose thread starts them.
  std::vector<std::unique_ptr<Thread>> tier_helpers_;  // Likewise of the tier's.
};

}  // namespace freezeframe::runtime
