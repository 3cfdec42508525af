// A sensor that changes class leaves its last record in its old class, whose pictures must stop
// showing it. The groups say which sensors have left them, so the reader learns of a departure from
// one picture, and asks for that and all later ones without the sensor.
#pragma once

#include <functional>
#include <set>

#include "wire/query.h"

namespace freezeframe::reads {

struct Part;

// In pictures past `from`, the group's record of the sensor counts only if it is past `through`.
struct Departure {
  GroupId group{};
  SensorId sensor{};
  Instant through;
  Instant from;
  auto operator<=>(const Departure&) const = default;
};

// Those that the answers show, and that their questions did not allow for. `is_outside` says which
// groups are of other classes.
std::vector<Departure> missed_departures(const std::vector<Part>& parts,
                                         const std::function<bool(GroupId)>& is_outside);

// Those that are known, for one set of classes.
class Departures {
 public:
  void add(const Departure& departure) { known_.insert(departure); }

  // Adds to the query's omissions.
  void omit(GroupId group, PictureQuery& query) const;

 private:
  std::set<Departure> known_;
};

}  // namespace freezeframe::reads
