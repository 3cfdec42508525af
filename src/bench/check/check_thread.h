// One checker on a thread of its own, at idle priority.
#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "bench/check/answer_checker.h"

namespace freezeframe::bench {

// On a busy machine an idle thread may be held up for seconds at any point. So it takes no lock
// that another thread needs, and frees nothing of theirs: one dispatcher hands it a list of tasks
// at a time, and takes that back when it is done.
class CheckThread {
 public:
  using Tasks = std::vector<std::function<void(AnswerChecker&)>>;

  explicit CheckThread(AnswerChecker checker);

  // ---- For the dispatcher's thread ----

  bool busy() const { return busy_; }
  void open(Tasks tasks);

  // Only while it is not busy.
  const Findings& so_far() const { return checker_.so_far(); }

  // Moves to normal priority, for good. A thread may not do that without privilege, so another
  // takes over from it.
  void hurry();

  // Runs the tasks that are left, and then `last`, on this thread.
  Findings finish(const Tasks& last);

  // ---- For any thread ----

  Duration cpu_time() const { return cpu_time_; }

 private:
  void work_until_stopped(const std::stop_token& stop);
  void work(const std::stop_token& stop);

  AnswerChecker checker_;
  Tasks tasks_;
  std::size_t done_ = 0;
  std::atomic<bool> busy_ = false;
  std::atomic<Duration> cpu_time_{};
  std::jthread idle_thread_;
  std::jthread normal_thread_;
};

}  // namespace freezeframe::bench
