// The coordinator's side of the gateways' connections. It passes their verdicts to the checker.
#pragma once

#include <list>

#include "bench/check/checker.h"
#include "bench/run/control_messages.h"

namespace freezeframe::bench {

struct GatewayFigures {
  Histogram ack;
  Histogram behind;  // How far the simulator trailed its sensors, sampled after the warm-up.
  std::uint64_t unanswered = 0;  // Offered to a process that ended before the verdict came.
  std::uint64_t interruptions = 0;
  // Verdicts on a backlog that a process may have given between its last report and its death.
  std::uint64_t unreported = 0;
  bool pushed_back = false;  // A gateway was full.
  Duration clock_error_bound{};
  std::string rejection;
};

// Thread-safe.
class VerdictReceiver {
 public:
  // Port zero takes any that is free.
  static Result<std::unique_ptr<VerdictReceiver>> listen(const Address& address, const Fleet& fleet,
                                                         Welcome welcome);
  ~VerdictReceiver();

  const Address& address() const { return address_; }

  // How many gateways, or how many standbys, are ready to start.
  std::uint32_t ready(bool standby) const;

  // Starts those that are ready, and any that join later.
  void start(Instant origin, Checker& checker);

  // Whether the second process of the gateway's pair is the one that writes.
  bool standby_writes(std::uint32_t gateway) const;

  bool all_done() const;
  Duration cpu_time() const { return cpu_time_; }

  GatewayFigures so_far() const;

  // It is called as a gateway's line closes, until it is replaced.
  void tell_of_deaths(std::function<void(const Death&)> listener);

  // Hangs up on all.
  GatewayFigures finish();

 private:
  struct Caller {
    std::unique_ptr<Line> line;
    std::optional<Join> who;
    bool ready = false;
    bool writing = false;
    bool done = false;
    std::uint64_t pending = 0;
    std::uint64_t unreported = 0;
    std::optional<Elapsed> reported_at;
    std::jthread thread;
  };

  VerdictReceiver(const Fleet& fleet, Welcome welcome)
      : fleet_(fleet), welcome_(std::move(welcome)) {}

  void accept_all();
  Result<> hear(Caller& caller);
  Result<> on_ready(Caller& caller);
  Result<> on_report(Caller& caller, VerdictReport report);
  void on_gone(Caller& caller);
  void on_successor(const Join& who, Elapsed now);

  const Fleet& fleet_;
  const Welcome welcome_;
  Address address_;
  Descriptor listener_;
  std::atomic<Duration> cpu_time_{};

  mutable std::mutex mutex_;
  std::optional<Instant> origin_;
  Checker* checker_ = nullptr;
  bool hanging_up_ = false;
  GatewayFigures figures_;
  std::list<Caller> callers_;
  std::function<void(const Death&)> tell_of_death_;
  std::vector<Death> deaths_;  // Of processes that have no successor yet.
  std::jthread acceptor_;
};

}  // namespace freezeframe::bench
