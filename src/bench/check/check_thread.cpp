#include "bench/check/check_thread.h"

#include <pthread.h>

#include "bench/report/cpu_time.h"

namespace freezeframe::bench {
namespace {

constexpr Duration nap = 5ms;

}  // namespace

CheckThread::CheckThread(AnswerChecker checker)
    : checker_(std::move(checker)), idle_thread_([this](const std::stop_token& stop) {
        const sched_param none{};
        ::pthread_setschedparam(::pthread_self(), SCHED_IDLE, &none);
        work_until_stopped(stop);
      }) {}

void CheckThread::open(Tasks tasks) {
  tasks_ = std::move(tasks);
  done_ = 0;
  busy_ = true;
}

void CheckThread::hurry() {
  if (normal_thread_.joinable()) return;
  normal_thread_ = std::jthread([this](const std::stop_token& stop) {
    idle_thread_ = {};
    work_until_stopped(stop);
  });
}

void CheckThread::work_until_stopped(const std::stop_token& stop) {
  const Duration before = cpu_time_;
  for (; !stop.stop_requested(); std::this_thread::sleep_for(nap)) {
    work(stop);
    cpu_time_ = before + cpu_time_of(CLOCK_THREAD_CPUTIME_ID);
  }
}

void CheckThread::work(const std::stop_token& stop) {
  if (!busy_) return;
  for (; done_ < tasks_.size() && !stop.stop_requested(); ++done_) tasks_[done_](checker_);
  busy_ = done_ < tasks_.size();
}

Findings CheckThread::finish(const Tasks& last) {
  normal_thread_ = {};
  idle_thread_ = {};
  work({});
  for (const auto& item : last) item(checker_);
  return checker_.finish();
}

}  // namespace freezeframe::bench
