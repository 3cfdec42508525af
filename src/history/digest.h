// A snapshot's digest: the sum of a 128-bit hash of each record. docs/stored-formats.md defines it.
#pragma once

#include "wire/query.h"

namespace freezeframe::storage {

// Of the records stamped in (after, through].
DigestSum digest_of(const Records& records, Instant after, Instant through);

}  // namespace freezeframe::storage
