// Eight numbers that are worked on at once, in a function that is VECTORISED.
#pragma once

#include <cstddef>
#include <cstdint>

// Such a function has inlined all that takes or gives these, so no calling convention matters.
#pragma GCC diagnostic ignored "-Wpsabi"

namespace freezeframe {

constexpr std::size_t lanes = 8;

using Lanes = std::uint64_t __attribute__((vector_size(lanes * 8)));
using SignedLanes = std::int64_t __attribute__((vector_size(lanes * 8)));
using DoubleLanes = double __attribute__((vector_size(lanes * 8)));
using NarrowLanes = std::uint32_t __attribute__((vector_size(lanes * 4)));
using SignedNarrowLanes = std::int32_t __attribute__((vector_size(lanes * 4)));
using FloatLanes = float __attribute__((vector_size(lanes * 4)));

}  // namespace freezeframe
