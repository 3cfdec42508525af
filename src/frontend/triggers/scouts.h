// While one class holds a trigger's watcher up, these check each class by itself. They log firings
// but no progress, so the watcher still finds whatever they leave.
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

 private:
  struct Scout {
    std::unique_ptr<reads::EventWalk> walk;
    Bursts bursts;
  };

  // The trigger has only that scout's class.
  Result<> go_on(Scout& scout, const Trigger& trigger, const std::stop_token& stop);
  Result<> tell(Scout& scout, const Trigger& trigger);

  Connection& connection_;
  std::map<std::string, Scout> scouts_;  // By class.
  Instant position_ = beginning_of_time;
  Uptime due_ = never;
};

}  // namespace freezeframe::triggers
