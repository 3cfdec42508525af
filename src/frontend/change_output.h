// Writes a batch of changes out, in the same bytes for the command and for HTTP.
#pragma once

#include "freezeframe/changes.h"
#include "text/cells.h"

namespace freezeframe {

// The records as a range has them, and then a line with the cursor. It is JSON or a table.
Result<> write_batch(const ChangeBatch& batch, Notation notation, bool is_long,
                     const std::function<Result<>(std::string_view)>& write);

}  // namespace freezeframe
