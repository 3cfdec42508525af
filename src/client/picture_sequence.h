// Many pictures, one after another.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe {

// Gives `each` the picture at `instant_of(nth)`, or why there is none, for each `nth` below `count`
// in order. An error from `each` ends the read, and is returned.
Result<> read_picture_sequence(
    Reader& reader, std::int64_t count, const std::function<Instant(std::int64_t)>& instant_of,
    const ReadOptions& options,
    const std::function<Result<>(std::int64_t, const Result<Picture>&)>& each);

}  // namespace freezeframe
