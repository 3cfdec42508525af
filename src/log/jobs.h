// Jobs that give a result, on behalf of an owner that may be gone by the time they finish.
#pragma once

#include <optional>

#include "base/host.h"

namespace freezeframe::storage {

class Jobs {
 public:
  explicit Jobs(Workers& workers) : workers_(workers) {}
  Jobs(const Jobs&) = delete;
  Jobs& operator=(const Jobs&) = delete;
  ~Jobs() { abandon(); }

  // Calls `done(job())`. The job must own all that it touches; `done` may use the owner.
  template <class Job, class Done>
  void run(Lane lane, Job job, Done done) {
    struct Task {
      std::optional<Job> job;
      std::optional<Done> done;
      std::optional<std::invoke_result_t<Job&>> result;
    };
    auto task = std::make_shared<Task>(Task{std::move(job), std::move(done), {}});
    workers_.run(
        lane, [task] { task->result.emplace((*task->job)()); },
        [task, wanted = wanted_] {
          // What the job shared is let go here, so that the owner can trust a use count.
          task->job.reset();
          if (*wanted) (*task->done)(std::move(*task->result));
          task->done.reset();
        });
  }

  // No `done` runs after this.
  void abandon() { *wanted_ = false; }

 private:
  Workers& workers_;
  std::shared_ptr<bool> wanted_ = std::make_shared<bool>(true);
};

}  // namespace freezeframe::storage
