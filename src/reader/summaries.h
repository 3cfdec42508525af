// Merges the groups' pages of a summary, one sensor at a time.
#pragma once

#include "freezeframe/reader.h"
#include "reader/choice.h"
#include "reader/placement.h"

namespace freezeframe::reads {

// Asks for a page, and gives the call that waits for it.
using AwaitPage = std::function<Result<Answer>()>;
using AskPage = std::function<AwaitPage(const Question&, NodeId first_choice)>;

// `parts` has each group's first page, and `ask` gets further ones, side by side.
Result<> merge_summaries(Parts parts, const Choice& choice, const AskPage& ask,
                         const std::function<Result<>(const Summary&)>& each);

// One sensor's cells as the caller gets them.
Result<Summary> present(const SensorSummary& summary, const SummaryQuery& query,
                        const Choice& choice);

}  // namespace freezeframe::reads
