// Answers that are sums over the groups: the digest and the frontier.
#pragma once

#include "freezeframe/reader.h"
#include "reader/placement.h"

namespace freezeframe::reads {

Digest digest_of(const DigestSum& sum);

// From the answers to a DigestQuery.
Result<ReplicaDigest> add_digests(const Parts& parts);

// From the answers to a read whose terms were `frontier_only`.
Result<Instant> least_frontier(const Parts& parts);

}  // namespace freezeframe::reads
