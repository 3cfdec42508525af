// Writes a batch of changes out, in the same bytes for the command and for HTTP.
#pragma once

#include "freezeframe/changes.h"
#include "frontend/doubt_notice.h"
#include "text/cells.h"

namespace freezeframe {

DoubtNotice doubts_in(const ChangeBatch& batch, const Reader& reader);

// The records as a range has them, and then a line with the cursor. It is JSON or a table. In JSON
// that line also names the sensors of the `doubts`.
Result<> write_batch(const ChangeBatch& batch, const DoubtNotice& doubts, Notation notation,
                     bool is_long, const std::function<Result<>(std::string_view)>& write);

}  // namespace freezeframe
