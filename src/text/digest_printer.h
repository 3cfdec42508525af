// Prints a snapshot's digest, and compares those of the replicas.
#pragma once

#include "freezeframe/reader.h"
#include "text/cells.h"

namespace freezeframe {

std::string print_digest(Instant instant, const Digest& digest, Notation notation);

// Takes the hash alone, or the whole line that `digest` printed.
Result<std::string> parse_hash(const std::string& text);

using Digests = std::vector<Result<ReplicaDigest>>;

// `mismatch` if two differ, or one differs from `expected` where that is not empty. That matters
// more than a replica that did not answer, which fails with its own error.
Result<> compare_digests(const Digests& digests, const std::string& expected);

std::string print_comparison(Instant instant, const Digests& digests, bool agree,
                             Notation notation);

}  // namespace freezeframe
