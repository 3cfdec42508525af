#include "history/reading/sources.h"

namespace freezeframe::storage {

Result<Checkpoint> checkpoint_at(Sources& sources, BatchReader& reader, Instant at) {
  Checkpoint checkpoint = *TRY(sources.before.load(reader.may_block()));
  TRY(checkpoint.advance(at, sources.batches, reader));
  return checkpoint;
}

}  // namespace freezeframe::storage
