// One process of one node.
#pragma once

#include <cstdint>
#include <string>

#include "base/codec.h"

namespace freezeframe::tier {

struct Run {
  std::string place;  // Its address and its data folder. Only release 0.8.0 goes by that.
  std::uint64_t id = 0;

  std::uint64_t place_checksum() const { return checksum(serialize(place)); }
};

}  // namespace freezeframe::tier
