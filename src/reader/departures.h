// A sensor that changed class with no instant, as up to release 0.8.0, left its last record in its
// old class, whose pictures must stop showing it. The groups say which sensors have left them, so
// the reader learns of a departure from one picture, and asks for that and all later ones without
// the sensor.
#pragma once

#include <functional>
#include <set>

#include "reader/membership.h"

namespace freezeframe::reads {

// In pictures past `from`, the group's record of the sensor counts only if it is past `through`.
struct Departure {
  GroupId group{};
  SensorId sensor{};
  Instant through;
  Instant from;
  auto operator<=>(const Departure&) const = default;
};

// Those that the answers show, and that their questions did not allow for. `is_outside` says which
// groups are of other classes. Here and below, the sensors that the `roll` lists have none.
std::vector<Departure> missed_departures(const Parts& parts, const ClassHistory::Roll* roll,
                                         const std::function<bool(GroupId)>& is_outside);

// A run of retired sensors that has this one is split around it.
void add_omission(std::vector<Omission>& omissions, SensorId sensor, Instant through);

// Those that are known, for one set of classes.
class Departures {
 public:
  void add(const Departure& departure) { known_.insert(departure); }

  // Adds to the query's omissions.
  void omit(GroupId group, const ClassHistory::Roll* roll, PictureQuery& query) const;

 private:
  std::set<Departure> known_;
};

}  // namespace freezeframe::reads
