#include "runtime/poller.h"

#include <poll.h>

#include <algorithm>

#include "base/check.h"
#include "runtime/clock.h"
#include "runtime/timing.h"

namespace freezeframe::runtime {
namespace {

timespec time_until(Uptime until) {
  const std::int64_t left =
      std::max(std::clamp(until, long_ago, never) - steady_now(), 0ns).count();
  return {left / std::nano::den, left % std::nano::den};
}

}  // namespace

Result<std::unique_ptr<Poller>> Poller::create() {
  Descriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  if (!epoll) return fail_errno("create", "an event queue");
  return std::unique_ptr<Poller>(new Poller(std::move(epoll)));
}

int Poller::control(int operation, int fd, std::uint32_t events) {
  const auto index = static_cast<std::uint32_t>(fd);
  epoll_event event{events, {.u64 = std::uint64_t{watches_[index].serial} << 32 | index}};
  watches_[index].events = events;
  return epoll_ctl((watches_[index].gathers ? gathering_queue_ : epoll_).get(), operation, fd,
                   &event);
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
  let_gather(fd, false);
  CHECK(control(EPOLL_CTL_MOD, fd, events) == 0, "only a watched descriptor can be changed");
}

void Poller::unwatch(int fd) {
  const auto index = static_cast<std::size_t>(fd);
  if (index >= watches_.size() || !watches_[index].handler) return;
  control(EPOLL_CTL_DEL, fd, 0);
  watches_[index] = {.serial = watches_[index].serial + 1};
}

bool Poller::open_gathering_queue() {
  if (gathering_queue_) return true;
  Descriptor queue(epoll_create1(EPOLL_CLOEXEC));
  if (!queue || !watch(queue.get(), EPOLLIN, [](std::uint32_t) {})) return false;
  gathering_queue_ = std::move(queue);
  return true;
}

// It only saves work, so if the kernel has no room for the move, the descriptor stays where it is.
void Poller::let_gather(int fd, bool gathers) {
  const auto index = static_cast<std::size_t>(fd);
  if (watches_[index].gathers == gathers) return;
  if (gathers && (watches_[index].events != EPOLLIN || !open_gathering_queue())) return;
  watches_[index].gathers = gathers;
  if (control(EPOLL_CTL_ADD, fd, watches_[index].events) == 0) {
    epoll_ctl((gathers ? epoll_ : gathering_queue_).get(), EPOLL_CTL_DEL, fd, nullptr);
  } else {
    watches_[index].gathers = !gathers;
  }
}

void Poller::collect_gathered() {
  const bool was_busy = gather_by_ != never;
  const auto is_of_the_queue = [this](const epoll_event& event) {
    return static_cast<int>(event.data.u64 & UINT32_MAX) == gathering_queue_.get();
  };
  if (!was_busy && std::ranges::none_of(std::span(events_).first(ready_), is_of_the_queue)) return;
  const std::span room = std::span(events_).subspan(ready_);
  const int count =
      epoll_wait(gathering_queue_.get(), room.data(), static_cast<int>(room.size()), 0);
  const Uptime now = steady_now();
  const bool is_busy = now < gathered_input_at_ + (was_busy ? 2 : 1) * timing::input_gathers_for;
  if (count > 0) {
    ready_ += static_cast<std::size_t>(count);
    gathered_input_at_ = now;
  }
  gather_by_ = is_busy ? now + timing::input_gathers_for : never;
  if (is_busy != was_busy) change(gathering_queue_.get(), is_busy ? 0U : std::uint32_t{EPOLLIN});
}

int Poller::collect(Uptime until) {
  const timespec time_left = time_until(until);
  const timespec* timeout = until < never ? &time_left : nullptr;
  const auto room = static_cast<int>(events_.size());
  if (has_fine_timeouts_) {
    const int count = epoll_pwait2(epoll_.get(), events_.data(), room, timeout, nullptr);
    has_fine_timeouts_ = count >= 0 || (errno != ENOSYS && errno != EPERM);
    if (has_fine_timeouts_) return count;
  }
  // Before Linux 5.11, and under valgrind, epoll's own timeout is in whole milliseconds.
  pollfd queue{epoll_.get(), POLLIN};
  if (::ppoll(&queue, 1, timeout, nullptr) < 0) return -1;
  return epoll_wait(epoll_.get(), events_.data(), room, 0);
}

void Poller::wait(Uptime until) {
  if (!timers_.empty()) until = std::min(until, timers_.begin()->first);
  until = std::min(until, gather_by_);
  int count = collect(until);
  // SIGCONT interrupts a wait. Whatever arrived during the pause must come before the next turn.
  while (count < 0 && errno == EINTR) count = collect(until);
  CHECK(count >= 0, "the event queue failed");
  ready_ = static_cast<std::size_t>(count);
  if (gathering_queue_) collect_gathered();
}

void Poller::wait_for_either(const Descriptor& one, const Descriptor& other, Uptime until) {
  if (!timers_.empty()) until = std::min(until, timers_.begin()->first);
  std::array<pollfd, 2> watched{{{one.get(), POLLIN}, {other.get(), POLLIN}}};
  const timespec time_left = time_until(until);
  ::ppoll(watched.data(), watched.size(), &time_left, nullptr);
  wait(long_ago);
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
