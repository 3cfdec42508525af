// A snapshot's digest: the sum of a 128-bit hash of each record. docs/stored-formats.md defines it.
#pragma once

#include "log/batch_index.h"
#include "wire/batch_view.h"
#include "wire/query.h"

namespace freezeframe::storage {

// Of the records stamped in (after, through].
DigestSum digest_of(const Records& records, Instant after, Instant through);
DigestSum digest_of(const BatchView& batch, Instant after, Instant through);

// The same; but a whole batch that the edge has hashed is not hashed again.
DigestSum digest_of(const BatchRef& ref, const BatchView& batch, Instant after, Instant through);

DigestSum digest_of(std::span<const Streak> streaks);

}  // namespace freezeframe::storage
