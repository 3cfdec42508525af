// Identifiers. Each has its own type, so that one cannot be passed for another.
#pragma once

#include <compare>
#include <cstdint>
#include <type_traits>

namespace freezeframe {

enum class NodeId : std::uint32_t {};
enum class GroupId : std::uint32_t {};   // Unique in the cluster, across datasets.
enum class SensorId : std::uint32_t {};  // Unique in its dataset, and never reused.

// Tells a cluster or a dataset from any other that has had its name and its ids: one that was
// dropped, lost or restored from. It is random and odd. Zero is unknown.
enum class Life : std::uint64_t {};

// The group that stores the catalogue.
constexpr GroupId directory_group{0xFFFF'FFFF};

// The number inside an id or any other enum.
template <class Enum>
constexpr auto raw(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

// Names one record for ever, so that a retry can be told from a new record.
struct Key {
  SensorId sensor{};
  std::uint32_t session = 0;  // Changes whenever the sensor's count restarts or wraps.
  std::uint64_t seq = 0;
  auto operator<=>(const Key&) const = default;
};

}  // namespace freezeframe
