// D9. A writer passes rows from one replica to another, and must not be able to make one up. So
// each carries a tag, under a key that only the nodes know.
#pragma once

#include "wire/epoch.h"

namespace freezeframe::protocol {

// Covers all that the row says but its clock, which nobody takes from a relay.
RowTag tag_of(const Row& row, GroupId group, const RowKey& key);

}  // namespace freezeframe::protocol
