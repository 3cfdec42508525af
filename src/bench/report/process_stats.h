// How the processes of a run are faring, on one machine or on all.
#pragma once

#include <string>
#include <vector>

#include "base/host.h"

namespace freezeframe::bench {

struct Usage {
  Duration node_cpu{};
  Duration gateway_cpu{};
  Duration collector_cpu{};
  Duration simulator_cpu{};  // The part of `gateway_cpu` that stands in for sensors.
  std::uint64_t node_messages = 0;

  void add(const Usage& other, int sign = 1) {
    node_cpu += sign * other.node_cpu;
    gateway_cpu += sign * other.gateway_cpu;
    collector_cpu += sign * other.collector_cpu;
    simulator_cpu += sign * other.simulator_cpu;
    node_messages += sign * other.node_messages;
  }
};

// In bytes of resident memory. A log on tmpfs is not counted.
struct Memory {
  std::uint64_t largest_node = 0;  // At its peak.
  std::uint64_t largest_gateway = 0;
  std::uint64_t nodes = 0;  // Together, now.
  std::uint64_t total = 0;  // With the gateways and the process that started them.
};

// What a host reports of its share.
struct ProcessStats {
  Usage usage;
  Memory memory;
  std::string storage;
  std::string scheduling;
  Duration clock_error_bound{};
  std::string mishap;  // A process has ended unasked since the last report.
};

// The nodes and gateways of a run, wherever they are. One thread makes all calls but `memory`.
class Processes {
 public:
  virtual ~Processes() = default;

  // Fails, with its last words, if a process has ended unasked. Gateways may once `sensors_done`.
  virtual Result<> check_alive(bool sensors_done) = 0;

  virtual Usage usage() const = 0;
  virtual Memory memory() const = 0;

  // "tmpfs" or "disk".
  virtual std::string storage() const = 0;

  // What the kernel granted the nodes: "ordinary", "real-time" or "real-time and pinned".
  virtual std::string scheduling() const = 0;
};

}  // namespace freezeframe::bench
