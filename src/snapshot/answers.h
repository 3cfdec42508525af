// How each query is answered, from the log above the base and the tree beneath it.
#pragma once

#include "snapshot/tree.h"

namespace freezeframe::storage {

// What one query may read. Nothing in it changes or is recycled meanwhile, so any thread may use
// it.
struct Sources {
  Tree tree;
  CheckpointRef before;                // For an instant above the base: the last at or before it,
  std::optional<CheckpointRef> after;  // and the first after it.
  std::vector<BatchRef> batches;       // Those that matter.
  Ring::Tables tables;            // For an instant above the edge: in place of the wide batches.
  Instant through = end_of_time;  // `batches` may lack records stamped after this.
};

// If the reader must stay in memory and cannot, these fail as `overloaded`.
Result<Records> picture_at(Sources& sources, BatchReader& reader, const PictureQuery& query);
Result<Checkpoint> checkpoint_at(Sources& sources, BatchReader& reader, Instant at);

using AnswerBody = decltype(QueryAnswer::body);
Result<AnswerBody> answer(Sources& sources, BatchReader& reader, const PictureQuery& query);
Result<AnswerBody> answer(Sources& sources, BatchReader& reader, const DigestQuery& query);
Result<AnswerBody> answer(Sources& sources, BatchReader& reader, const RangeQuery& query);
Result<AnswerBody> answer(Sources& sources, BatchReader& reader, const LateQuery& query);
Result<AnswerBody> answer(Sources& sources, BatchReader& reader, const SummaryQuery& query);

// `keys` are sorted and distinct.
Result<FoundKeys> search_keys(Sources& sources, BatchReader& reader, const std::vector<Key>& keys,
                              TimeSpan span);

}  // namespace freezeframe::storage
