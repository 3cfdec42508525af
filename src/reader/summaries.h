// Merges the groups' pages of a summary, one sensor at a time.
#pragma once

#include "freezeframe/reader.h"
#include "reader/choice.h"
#include "reader/placement.h"

namespace freezeframe::reads {

using AskPages = std::function<Result<std::vector<Answer>>(const std::vector<Question>&)>;

// `parts` has each group's first page, and `ask` gets further ones, side by side.
Result<> merge_summaries(Parts parts, const Choice& choice, const AskPages& ask,
                         const std::function<Result<>(const Summary&)>& each);

// One sensor's cells as the caller gets them.
Result<Summary> present(const SensorSummary& summary, const SummaryQuery& query,
                        const Choice& choice);

}  // namespace freezeframe::reads
