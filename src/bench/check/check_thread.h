// One judge on a thread of its own, at idle priority.
#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "bench/check/answer_checker.h"

namespace freezeframe::bench {

// On a busy machine an idle thread may be held up for seconds at any point. So it takes no lock
// that another thread needs, and frees nothing of theirs: one clerk hands it a session at a time,
// and takes that back when it is done.
class CheckThread {
 public:
  using Session = std::vector<std::function<void(AnswerChecker&)>>;

  explicit CheckThread(AnswerChecker judge);

  // ---- For the clerk's thread ----

  bool in_session() const { return in_session_; }
  void open(Session session);

  // Only between sessions.
  const Findings& so_far() const { return judge_.so_far(); }

  // Moves to normal priority, for good. A thread may not do that without privilege, so another
  // takes over from it.
  void hurry();

  // Runs what is left of the session, and then `last`, on this thread.
  Findings finish(const Session& last);

  // ---- For any thread ----

  Duration cpu_time() const { return cpu_time_; }

 private:
  void sit(const std::stop_token& stop);
  void work(const std::stop_token& stop);

  AnswerChecker judge_;
  Session session_;
  std::size_t done_ = 0;
  std::atomic<bool> in_session_ = false;
  std::atomic<Duration> cpu_time_{};
  std::jthread idle_thread_;
  std::jthread normal_thread_;
};

}  // namespace freezeframe::bench
