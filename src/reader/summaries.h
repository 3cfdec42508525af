// Merges the groups' pages of a summary, one sensor at a time.
#pragma once

#include "freezeframe/reader.h"
#include "reader/choice.h"
#include "reader/placement.h"

namespace freezeframe::reads {

// `parts` has each group's first page, and `ask` gets a further one. Only a page of each group is
// held at once.
Result<> merge_summaries(Parts parts, const Choice& choice,
                         const std::function<Result<Answer>(const Question&)>& ask,
                         const std::function<Result<>(const Summary&)>& each);

// One sensor's cells as the caller gets them.
Result<Summary> present(const SensorSummary& summary, const SummaryQuery& query,
                        const Choice& choice);

}  // namespace freezeframe::reads
