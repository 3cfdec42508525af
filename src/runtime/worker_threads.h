// Workers with one thread for each lane, started when the lane is first used.
#pragma once

#include <array>

#include "base/host.h"
#include "runtime/mailbox.h"

namespace freezeframe::runtime {

class WorkerThreads final : public Workers {
 public:
  WorkerThreads(Mailbox& mailbox, bool log_lane_inline);
  ~WorkerThreads() override;

  void run(Lane lane, std::function<void()> job, std::function<void()> done) override;

  // Inline jobs run on the loop's thread, between turns. Where a write cannot block, that saves
  // two wake-ups for each batch.
  bool has_inline_jobs() const { return !inline_jobs_.empty(); }
  void run_inline_jobs();

  // Waits for the jobs that are running, and drops the rest.
  void stop();

 private:
  struct Job {
    std::function<void()> work;
    std::function<void()> done;
  };
  class Thread;

  Mailbox& mailbox_;
  bool log_lane_inline_;
  std::vector<Job> inline_jobs_;
  std::vector<Job> running_;
  std::array<std::unique_ptr<Thread>, raw(Lane::upkeep) + 1> threads_;
};

}  // namespace freezeframe::runtime
