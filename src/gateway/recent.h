// The saved records that come with sensors' tails, by sensor and key.
#pragma once

#include <boost/container/small_vector.hpp>

#include "gateway/sensors.h"

namespace freezeframe::gateway {

class Recent {
 public:
  // Adds the records of the sensors that are loading. False if they are malformed.
  bool add(const Tails& tails, const Sensors& sensors);

  // Gives the stamper the sensor's records.
  void tell(std::uint32_t index, Stamper& stamper) const;

  // Finding nothing proves nothing.
  std::optional<Record> find(std::uint32_t index, const Key& key) const;

 private:
  using Rows = boost::container::small_vector<std::uint32_t, 14>;  // By rank.

  Records records_;
  std::vector<Rows> rows_;  // For each sensor.
};

}  // namespace freezeframe::gateway
