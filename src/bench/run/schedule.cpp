#include "bench/run/schedule.h"

#include "base/fail.h"
#include "runtime/clock.h"

namespace freezeframe::bench {

Interruptions::Interruptions() {
  ::sigemptyset(&signals_);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) ::sigaddset(&signals_, signal);
  ::pthread_sigmask(SIG_BLOCK, &signals_, &former_);
}

// `timeout` sends its signal twice, and the second must not end a stop before its report is out.
Interruptions::~Interruptions() {
  while (taken_ && !sleep(0ns)) {
  }
  ::pthread_sigmask(SIG_SETMASK, &former_, nullptr);
}

int Interruptions::next(Duration span) const {
  span = std::max(span, 0ns);
  const timespec timeout{span / 1s, (span % 1s).count()};
  const int signal = ::sigtimedwait(&signals_, nullptr, &timeout);
  if (signal < 0) return 0;
  taken_ = true;
  return signal;
}

Result<> Interruptions::sleep(Duration span) const {
  if (next(span) == 0) return {};
  return fail(ErrorCode::failed, "interrupted");
}

bool Interruptions::have_come() const {
  sigset_t pending{};
  ::sigpending(&pending);
  ::sigandset(&pending, &pending, &signals_);
  return taken_ || ::sigisemptyset(&pending) == 0;
}

Result<bool> Interruptions::wait_for(Duration patience,
                                     const std::function<Result<bool>()>& condition) const {
  for (const Uptime deadline = steady_now() + patience; !TRY(condition());) {
    if (steady_now() > deadline) return false;
    TRY(sleep(10ms));
  }
  return true;
}

Elapsed Schedule::now() const { return clock_.now() - origin_; }

void Schedule::every(Duration period, const Item& item) {
  at(now() + period, [=, this] {
    every(period, item);
    return item();
  });
}

Result<> Schedule::run_until(Elapsed end) {
  while (true) {
    const bool more = !items_.empty() && items_.begin()->first <= end;
    const Elapsed next = more ? items_.begin()->first : end;
    while (now() < next) TRY(interruptions_.sleep(next - now()));
    if (!more) return {};
    TRY(items_.extract(items_.begin()).mapped()());
  }
}

}  // namespace freezeframe::bench
