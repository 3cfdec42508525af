#include "history/reading/sources.h"

#include "base/check.h"

namespace freezeframe::storage {

Result<Checkpoint> checkpoint_at(Sources& sources, BatchReader& reader, Instant at) {
  Checkpoint checkpoint = *TRY(sources.before.load(reader.may_block()));
  TRY(checkpoint.advance(at, sources.batches, reader));
  return checkpoint;
}

Result<DigestSum> digest_in_log(const Sources& sources, BatchReader& reader, Instant at) {
  std::optional<DigestSum> digest = TRY(sources.before.load(reader.may_block()))->digest;
  CHECK(digest, "P3: a digest is added to an earlier one");
  for (const BatchRef& batch : sources.batches)
    *digest += digest_of(*TRY(reader.view(batch)), sources.before.at, at);
  return *digest;
}

}  // namespace freezeframe::storage
