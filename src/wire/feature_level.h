// What a replica understands, as one number. A group uses a newer message, rule or format only once
// its config has the level that brought it (U1 of docs/protocol.md).
#pragma once

#include <cstdint>

namespace freezeframe {

enum class FeatureLevel : std::uint16_t {
  release_0_8,  // That release sends no level, which reads as this.
  release_0_9,
  release_0_10,
  release_0_11,
};

constexpr FeatureLevel own_level = FeatureLevel::release_0_11;

}  // namespace freezeframe
