// The saved records that come with sensors' tails, by sensor and key.
#pragma once

#include <boost/container/small_vector.hpp>

#include "gateway/sensors.h"

namespace freezeframe::gateway {

class Recent {
 public:
  // Adds the records of the sensors that are loading. False if they are malformed.
  bool add(const Tails& tails, const Sensors& sensors);

  // Gives the stamper those of the sensor's records that a new one may have to fit between.
  void tell(std::uint32_t index, Instant seal, Stamper& stamper) const;

  // Finding nothing proves nothing.
  std::optional<std::size_t> find(std::uint32_t index, const Key& key) const;
  Record operator[](std::size_t row) const { return records_[row]; }

 private:
  using Rows = boost::container::small_vector<std::uint32_t, 14>;  // By rank.

  Records records_;
  std::vector<Rows> rows_;  // For each sensor.
};

}  // namespace freezeframe::gateway
