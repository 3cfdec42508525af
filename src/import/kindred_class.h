// The class of a sensor that an amendment registers.
#pragma once

#include <map>

#include "freezeframe/catalog.h"

namespace freezeframe {

// A writer that later brings such a sensor's live values leaves it in its class, where they would
// be late unless that suits its kind. So it goes by the sensors of its series, or else by the
// others that are amended, or else by those of its measurement. Of several classes it takes the
// slowest.
class KindredClass {
 public:
  KindredClass(const Dataset& dataset, const std::vector<std::string>& amended);

  std::string of(std::string_view name) const;

 private:
  void add(const Sensor& sensor, std::string_view& slowest) const;

  const Dataset& dataset_;
  std::map<std::string_view, std::string_view> by_series_;
  std::map<std::string_view, std::string_view> by_measurement_;
  std::string_view of_amended_;
};

}  // namespace freezeframe
