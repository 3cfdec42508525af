#include "runtime/poller.h"

#include <sys/timerfd.h>

#include "base/check.h"
#include "runtime/clock.h"

namespace freezeframe::runtime {
namespace {

// An alarm that would ring too early is left alone until it is this near: a little over a batch
// period, so that a busy node is sure to have another turn in which to move it.
constexpr Duration alarm_near = 1500us;

}  // namespace

Result<std::unique_ptr<Poller>> Poller::create() {
  Descriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  if (!epoll) return fail_errno("create", "an event queue");
  Descriptor alarm(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK));
  if (!alarm) return fail_errno("create", "a timer");
  std::unique_ptr<Poller> poller(new Poller(std::move(epoll), std::move(alarm)));
  // Edge-triggered, so that it never has to be read.
  TRY(poller->watch(poller->alarm_.get(), EPOLLIN | EPOLLET, [](std::uint32_t) {}));
  return poller;
}

int Poller::control(int operation, int fd, std::uint32_t events) {
  const auto index = static_cast<std::uint32_t>(fd);
  epoll_event event{events, {.u64 = std::uint64_t{watches_[index].serial} << 32 | index}};
  return epoll_ctl(epoll_.get(), operation, fd, &event);
}

Result<> Poller::watch(int fd, std::uint32_t events, Handler handler) {
  CHECK(fd >= 0, "only an open descriptor can be watched");
  const auto index = static_cast<std::size_t>(fd);
  if (index >= watches_.size()) watches_.resize(index + 1);
  unwatch(fd);
  if (control(EPOLL_CTL_ADD, fd, events) != 0) return fail_errno("watch", "a descriptor");
  watches_[index].handler = std::make_shared<Handler>(std::move(handler));
  return {};
}

void Poller::change(int fd, std::uint32_t events) {
  CHECK(control(EPOLL_CTL_MOD, fd, events) == 0, "only a watched descriptor can be changed");
}

void Poller::unwatch(int fd) {
  const auto index = static_cast<std::size_t>(fd);
  if (index >= watches_.size() || !watches_[index].handler) return;
  control(EPOLL_CTL_DEL, fd, 0);
  watches_[index] = {.serial = watches_[index].serial + 1};
}

// A machine's deadline mostly slides ahead of it and is never reached. Setting a kernel timer for
// each wait would then cost more than the rest of the wait, so the alarm moves only when it must.
void Poller::set_alarm(Uptime until, Uptime now) {
  if (alarm_time_ <= now) alarm_time_ = never;
  if (until == alarm_time_ || (until > alarm_time_ && alarm_time_ - now > alarm_near)) return;
  alarm_time_ = until;
  const std::int64_t nanoseconds = until.time_since_epoch().count();
  const itimerspec when{.it_value = {nanoseconds / std::nano::den, nanoseconds % std::nano::den}};
  CHECK(timerfd_settime(alarm_.get(), TFD_TIMER_ABSTIME, &when, nullptr) == 0, "no alarm");
}

void Poller::wait(Uptime until) {
  if (!timers_.empty()) until = std::min(until, timers_.begin()->first);
  int count = -1;
  // SIGCONT interrupts a wait. Whatever arrived during the pause must come before the next turn.
  do {
    const Uptime now = steady_now();
    if (until > now) set_alarm(std::min(until, never), now);
    count = epoll_wait(epoll_.get(), events_.data(), static_cast<int>(events_.size()),
                       until > now ? -1 : 0);
  } while (count < 0 && errno == EINTR);
  CHECK(count >= 0, "the event queue failed");
  ready_ = static_cast<std::size_t>(count);
}

void Poller::dispatch(Uptime now) {
  for (const epoll_event& event : std::span(events_).first(std::exchange(ready_, 0))) {
    const Watch watch = watches_[static_cast<std::uint32_t>(event.data.u64)];
    if (watch.handler && watch.serial == event.data.u64 >> 32) (*watch.handler)(event.events);
  }
  // Taken out first, so that a timer which sets itself again waits for the next turn.
  std::vector<std::function<void()>> due;
  while (!timers_.empty() && timers_.begin()->first <= now) {
    due.push_back(std::move(timers_.extract(timers_.begin()).mapped()));
  }
  for (const auto& timer : due) timer();
}

}  // namespace freezeframe::runtime
