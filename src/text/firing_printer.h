// Prints the firings of a dataset's triggers, the newest first, with one row for each.
#pragma once

#include <map>

#include "freezeframe/catalog.h"
#include "text/cells.h"

namespace freezeframe {

// Gives a firing's sensor the name that it had then, as a read of that instant does.
class FiringNames {
 public:
  explicit FiringNames(const Dataset& dataset);  // It must outlive this.
  const std::string& of(const Firing& firing) const;

 private:
  const Dataset& dataset_;
  std::multimap<SensorId, const LabelChange*> changes_;
};

// The details are what a read needs in order to show a firing again: the present name of its
// sensor, and its trigger's derived channels.
enum class FiringColumns : bool { usual, with_details };

std::string print_firings(const Dataset& dataset, Notation notation, std::size_t most = SIZE_MAX,
                          FiringColumns columns = FiringColumns::usual);

}  // namespace freezeframe
