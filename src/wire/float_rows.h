// Adding up several channels at once, from records as they lie.
#pragma once

#include <span>

#include "wire/aggregate.h"

namespace freezeframe {

// As `Aggregate::add`, for channels of type float32 that lie side by side in each record. It may
// read 28 bytes past the last of them.
void add_float_rows(std::span<Aggregate> channels, const std::uint8_t* first, std::size_t stride,
                    std::size_t records);

}  // namespace freezeframe
