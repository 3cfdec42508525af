// While other groups hold a trigger's watcher up, these check each class, or the devices that it
// names, by themselves. They log firings but no progress, so the watcher finds whatever they leave.
#pragma once

#include <map>
#include <memory>
#include <stop_token>
#include <string>

#include "base/host.h"
#include "frontend/triggers/bursts.h"

namespace freezeframe::reads {
class EventWalk;
}  // namespace freezeframe::reads

namespace freezeframe::triggers {

class Connection;

class Scouts {
 public:
  explicit Scouts(Connection& connection);
  ~Scouts();

  // It does nothing while the watcher's `position` moves.
  void take_turn(const Dataset& dataset, const Trigger& trigger, Instant position,
                 const std::stop_token& stop);

  // For a watcher that has checked all that is stable, but waits for groups which only might have a
  // new sensor of one of its devices.
  void check_named(const Trigger& trigger, Instant position, const std::stop_token& stop);

 private:
  struct Scout {
    std::unique_ptr<reads::EventWalk> walk;
    Bursts bursts;
  };

  // The trigger has only the classes that the scout checks.
  Result<> go_on(Scout& scout, const Trigger& trigger, const std::stop_token& stop);
  Result<> tell(Scout& scout, const Trigger& trigger);

  Connection& connection_;
  std::map<std::string, Scout> scouts_;  // By class.
  Instant position_ = beginning_of_time;
  Uptime due_ = never;
  Scout of_named_;
  Uptime named_due_ = long_ago;
};

}  // namespace freezeframe::triggers
