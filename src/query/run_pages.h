// A page of a range as stored runs. The node only chooses the bytes, and the reader decodes them.
#pragma once

#include "history/tree.h"

namespace freezeframe::storage {

// For a range that starts beneath the base. Empty if one slice is too large for a message. Blocks.
Result<std::optional<RangeAnswer>> run_page(Tree& tree, const RangeQuery& query);

}  // namespace freezeframe::storage
