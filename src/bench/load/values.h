// The channels of simulated sensors, and their values: noisy like real measurements, and a pure
// function of one draw for each record.
#pragma once

#include <span>

#include "bench/load/scenario.h"
#include "freezeframe/catalog.h"

namespace freezeframe::bench {

std::vector<Channel> channels_of(const SensorClass& kind);

// Fills `kind.values_size()` bytes for each draw, with no gaps.
void fill_values(const SensorClass& kind, std::uint64_t draw, std::uint8_t* into);
void fill_values(const SensorClass& kind, std::span<const std::uint64_t> draws, std::uint8_t* into);

}  // namespace freezeframe::bench
