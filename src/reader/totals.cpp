#include "reader/totals.h"

#include "base/fail.h"
#include "reader/gatherer.h"

namespace freezeframe::reads {

Digest digest_of(const DigestSum& sum) {
  return {sum.records, fmt::format("{:016x}{:016x}", sum.high, sum.low)};
}

Result<ReplicaDigest> add_digests(const Parts& parts) {
  ReplicaDigest whole;
  DigestSum total;
  for (const auto& [question, answer] : parts) {
    const auto* sum = std::get_if<DigestSum>(&answer.content.body);
    if (sum == nullptr) return malformed(answer);
    total += *sum;
    whole.shares.push_back({question.group, answer.from, digest_of(*sum)});
  }
  whole.digest = digest_of(total);
  return whole;
}

Result<Instant> least_frontier(const Parts& parts) {
  Instant least = end_of_time - 1ns;  // The last instant, for a finished archive.
  for (const auto& [question, answer] : parts) {
    if (answer.frontier == beginning_of_time) {
      return fail(ErrorCode::unstable, "nothing is stable in group {}", raw(question.group));
    }
    least = std::min(least, answer.frontier);
  }
  return least;
}

}  // namespace freezeframe::reads
