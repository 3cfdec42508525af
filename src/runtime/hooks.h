// Where `bench` injects faults into the processes that it starts, and `gateway` adds its devices
// to what the library reports.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/host.h"

namespace freezeframe {

class Metrics;
struct Catalog;
namespace directory {
class Wishes;
}

// Stands between a loop and its machine: the loop's Machine, and the machine's Network. It may
// drop messages, or keep them until a later turn.
class Interposer : public Machine, public Network {
 public:
  Network* network = nullptr;  // Set before the first call.
  Machine* machine = nullptr;  // Set before the first message or turn.
};

struct Hooks {
  std::function<std::unique_ptr<Disk>(std::unique_ptr<Disk>)> disk;  // Nodes only.
  std::function<std::unique_ptr<Interposer>()> network;              // Called once for each loop.
  std::function<Instant(Instant)> wall_clock;  // From true time. Any thread may call it.
  std::function<int()> cpu;  // Where the loop's thread stays while it has real-time priority.
  std::function<void(Metrics&)> metrics;             // Gateways and nodes.
  std::function<std::vector<std::string>()> alarms;  // Likewise. Any thread may call it.
  // Gateways only. The longest that a sensor's records have lately taken to reach the gateway.
  std::function<std::optional<Duration>(SensorId)> path_delay;
  // Likewise. The source's earlier runs may have lost what they heard from this on.
  std::optional<Instant> lost_from;
  bool has_no_spool =
      false;  // Likewise. The only ground for that is that this cluster has no spool.
  // Likewise. Whether the other of its pair is known by now to have left no gap in this span.
  std::function<bool(Instant from, Instant to)> has_no_gap;
  // As `lost_from`, of those that have ended since it was last called; or `end_of_time`. From any
  // thread.
  std::function<Instant()> newly_lost_from;
  Uptime listens_since = never;  // Gateways only. The source has listened since then.
  bool has_successor = false;  // As it finishes: its sources go on to another gateway of its slot.
  bool directory_is_silent = false;  // Gateways only. The source has just waited for it.
  bool offers_no_effects = false;    // Likewise. None of its records has a cause.
  // Called in each turn with `Spool::safe_through`, and whether the clock is confirmed.
  std::function<void(Uptime, bool)> on_spool_safe;
  // Gateways only. Called as it comes to write a group, or to stand by for the other of its pair.
  std::function<void(GroupId, bool writes)> on_role;
  // Gateways only. Called before each turn. Once it fails, nothing more is stamped.
  std::function<Result<>()> check_right;
  // Gateways only. Called with sensors of which an earlier run's spool has records.
  std::function<void(std::span<const SensorId>)> on_leftovers;
  std::optional<std::string> host;  // Nodes only: the machine that it stands for.
  bool rewrites_all = false;        // Likewise. As in `HistoryShape`.
  // Nodes only. Called twice a second with the directory's catalogue, or null unless it is here.
  std::function<void(std::shared_ptr<const Catalog>)> on_catalog;
  // Gateways only. The source's own, so that both hold the same sensors.
  std::shared_ptr<directory::Wishes> wishes;
};

}  // namespace freezeframe
