// Divides a gateway's spool, or its buffer, among its groups, so that a stuck group leaves room for
// the others. Each group has a reserve of its own, and the rest is common.
#pragma once

#include <algorithm>
#include <cstdint>

namespace freezeframe::gateway {

class Shares {
 public:
  // A lone group's reserve is the whole. The reserves of many come to half.
  Shares(std::uint64_t whole, std::uint64_t groups)
      : reserve_(whole / (2 * std::max<std::uint64_t>(groups, 1) - 1)),
        common_left_(whole - reserve_ * std::max<std::uint64_t>(groups, 1)) {}

  // Call it once for each group, before asking for room.
  void count(std::uint64_t used) { common_left_ -= std::min(common_left_, excess_of(used)); }

  // How much more a group may take that uses so much. Its last room leaves only the reserves.
  std::uint64_t room(std::uint64_t used) const { return own_room(used) + common_room(used); }
  std::uint64_t last_room(std::uint64_t used) const { return own_room(used) + common_left_; }
  std::uint64_t own_room(std::uint64_t used) const { return reserve_ - std::min(used, reserve_); }
  std::uint64_t common_room(std::uint64_t used) const {
    const std::uint64_t most = (excess_of(used) + common_left_) / common_parts * (common_parts - 1);
    return most - std::min(most, excess_of(used));
  }

 private:
  // A group leaves one of this many parts of the common room, since a busy group's reserve may not
  // last it through a short fault.
  static constexpr std::uint64_t common_parts = 5;

  std::uint64_t excess_of(std::uint64_t used) const { return used - std::min(used, reserve_); }

  std::uint64_t reserve_;
  std::uint64_t common_left_;
};

}  // namespace freezeframe::gateway
