// Collectors are addressed like nodes, by ids from the top of the range.
#pragma once

#include "freezeframe/ids.h"

namespace freezeframe {

constexpr std::uint32_t collectors_max = 256;
constexpr std::uint32_t first_collector = UINT32_MAX - 2 * collectors_max + 1;

constexpr NodeId collector_id(std::uint32_t number) { return NodeId{first_collector + number}; }
constexpr bool is_collector(NodeId id) { return raw(id) - first_collector < collectors_max; }

// The id that the cluster file gives a node or a collector.
constexpr std::uint32_t number_of(NodeId id) {
  return is_collector(id) ? raw(id) - first_collector : raw(id);
}

}  // namespace freezeframe
