#include "bench/check/check_thread.h"

#include <pthread.h>

#include "bench/report/cpu_time.h"

namespace freezeframe::bench {
namespace {

constexpr Duration nap = 5ms;

}  // namespace

CheckThread::CheckThread(AnswerChecker judge)
    : judge_(std::move(judge)), idle_thread_([this](const std::stop_token& stop) {
        const sched_param none{};
        ::pthread_setschedparam(::pthread_self(), SCHED_IDLE, &none);
        sit(stop);
      }) {}

void CheckThread::open(Session session) {
  session_ = std::move(session);
  done_ = 0;
  in_session_ = true;
}

void CheckThread::hurry() {
  if (normal_thread_.joinable()) return;
  normal_thread_ = std::jthread([this](const std::stop_token& stop) {
    idle_thread_ = {};
    sit(stop);
  });
}

void CheckThread::sit(const std::stop_token& stop) {
  const Duration before = cpu_time_;
  for (; !stop.stop_requested(); std::this_thread::sleep_for(nap)) {
    work(stop);
    cpu_time_ = before + cpu_time_of(CLOCK_THREAD_CPUTIME_ID);
  }
}

void CheckThread::work(const std::stop_token& stop) {
  if (!in_session_) return;
  for (; done_ < session_.size() && !stop.stop_requested(); ++done_) session_[done_](judge_);
  in_session_ = done_ < session_.size();
}

Findings CheckThread::finish(const Session& last) {
  normal_thread_ = {};
  idle_thread_ = {};
  work({});
  for (const auto& item : last) item(judge_);
  return judge_.finish();
}

}  // namespace freezeframe::bench
