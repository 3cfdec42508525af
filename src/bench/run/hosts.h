// The coordinator's side of the connections from the machines that run its nodes and gateways. It
// tells them the scenario and the time. What to do, and when, each works out for itself.
#pragma once

#include <list>
#include <thread>

#include "bench/run/control_messages.h"
#include "bench/run/schedule.h"

namespace freezeframe::bench {

class Hosts : public Processes {
 public:
  // Waits at `address` until `count` have joined, and leaves that address free for the gateways.
  static Result<std::unique_ptr<Hosts>> gather(const Address& address, std::uint32_t count,
                                               const Interruptions& interruptions);
  ~Hosts() override;

  // Those from which they came, in order.
  std::vector<std::string> addresses() const;

  // Each then starts its share of the processes.
  Result<> assign(Assignment assignment);
  bool ready() const;
  Result<> start(Instant origin);

  Result<> check_alive(bool sensors_done) override;
  Usage usage() const override;
  Memory memory() const override;
  std::string storage() const override;
  std::string scheduling() const override;
  Duration clock_error_bound() const;

 private:
  struct Host {
    std::string address;
    std::unique_ptr<Line> line;
    std::optional<ProcessStats> stats;
    std::jthread thread;
  };

  Result<> admit(const Descriptor& listener);
  Result<> hear(Host& host);

  mutable std::mutex mutex_;
  std::list<std::string> mishaps_;
  Duration clock_error_bound_{};
  std::list<Host> hosts_;
};

}  // namespace freezeframe::bench
