// What a record's flags say of its sensor's clock.
#pragma once

#include <optional>

#include "freezeframe/records.h"

namespace freezeframe::gateway {

class ClockClaim {
 public:
  ClockClaim() = default;
  explicit ClockClaim(std::uint32_t flags)
      : bits_(flags & (flag::unlocked | flag::clock_quality_mask)) {}

  bool unlocked() const { return (bits_ & flag::unlocked) != 0; }

  // How far an unlocked clock says that it may be off, if it says.
  std::optional<Duration> bound() const {
    constexpr std::uint32_t code_max = 11;
    const std::uint32_t code = bits_ >> flag::clock_quality_shift;
    if (!unlocked() || code == 0 || code > code_max) return std::nullopt;
    Duration bound{1};
    for (std::uint32_t step = 1; step < code; ++step) bound *= 10;
    return bound;
  }

  bool operator==(const ClockClaim&) const = default;

 private:
  std::uint32_t bits_ = 0;
};

}  // namespace freezeframe::gateway
