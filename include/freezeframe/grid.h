// Reads on the clock's grid, whose instants are the multiples of a step since 1970.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe {

// Gives `each` the picture at every instant of the grid in (from, to], in order. Sensors are chosen
// by their names at `to`, so `Reader::catalog_at(to)` goes with all the pictures. It fails as a
// range does.
Result<> pictures_every(Reader& reader, Instant from, Instant to, Duration step,
                        const ReadOptions& options,
                        const std::function<Result<>(const Picture&)>& each);

// As `Reader::summary`, with windows that end on the grid. The first and last are cut to the span.
Result<> summary_every(Reader& reader, Instant from, Instant to, Duration step,
                       const ReadOptions& options,
                       const std::function<Result<>(const Summary&)>& each);

}  // namespace freezeframe
