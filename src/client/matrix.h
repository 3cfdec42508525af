// For a caller that must be able to end a long read.
#pragma once

#include "freezeframe/matrix.h"

namespace freezeframe {

// `on_step` is called for each page of records.
Result<Matrix> read_matrix(Reader& reader, Instant from, Instant to, double rate,
                           const ReadOptions& options, const std::function<void()>& on_step);

}  // namespace freezeframe
