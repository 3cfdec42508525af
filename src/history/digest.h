// A snapshot's digest: the sum of a 128-bit hash of each record. docs/stored-formats.md defines it.
#pragma once

#include "wire/batch_view.h"
#include "wire/query.h"

namespace freezeframe::storage {

struct RunColumns;

// Of the records stamped in (after, through].
DigestSum digest_of(const Records& records, Instant after, Instant through);
DigestSum digest_of(const BatchView& batch, Instant after, Instant through);

// Of its own records. It has yet to be packed.
DigestSum digest_of(const RunColumns& run);

}  // namespace freezeframe::storage
