// Waits for descriptors and timers. One thread makes all calls.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <map>

#include "base/host.h"
#include "runtime/descriptor.h"

namespace freezeframe::runtime {

class Poller {
 public:
  using Handler = std::function<void(std::uint32_t events)>;

  static Result<std::unique_ptr<Poller>> create();

  // Replaces any earlier watch of `fd`. A handler may watch or unwatch anything, itself included.
  Result<> watch(int fd, std::uint32_t events, Handler handler);
  void change(int fd, std::uint32_t events);
  void unwatch(int fd);

  // While input comes often on such descriptors, it ends no wait. It is handled after each wait
  // that ends for another reason, and within `timing::input_gathers_for`. A `change` undoes this.
  void let_gather(int fd, bool gathers);

  void at(Uptime when, std::function<void()> due) { timers_.emplace(when, std::move(due)); }

  // Blocks until a descriptor is ready, a timer is due or it is `until`. It may return earlier.
  void wait(Uptime until);

  // The same, but no descriptor ends the wait unless it is one of these two, and readable.
  void wait_for_either(const Descriptor& one, const Descriptor& other, Uptime until);

  // Calls the handlers and timers that the last `wait` found ready.
  void dispatch(Uptime now);

 private:
  struct Watch {
    std::shared_ptr<Handler> handler;
    std::uint32_t serial = 0;  // Tells events of this watch from those of a closed descriptor.
    std::uint32_t events = 0;
    bool gathers = false;
  };

  explicit Poller(Descriptor epoll) : epoll_(std::move(epoll)) {}
  int control(int operation, int fd, std::uint32_t events);
  int collect(Uptime until);
  bool open_gathering_queue();
  void collect_gathered();

  Descriptor epoll_;
  Descriptor gathering_queue_;  // It is in `epoll_`, but is not watched there while it is busy.
  Uptime gathered_input_at_ = long_ago;
  Uptime gather_by_ = never;  // While it is busy.
  bool has_fine_timeouts_ = true;
  std::vector<Watch> watches_;  // By descriptor.
  std::multimap<Uptime, std::function<void()>> timers_;
  std::array<epoll_event, 1024> events_{};
  std::size_t ready_ = 0;
};

}  // namespace freezeframe::runtime
