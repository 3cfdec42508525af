// Writing the files of a merged history.
#pragma once

#include "history/repair/merge_plan.h"
#include "history/upkeep/base_change.h"

namespace freezeframe::storage {

struct MergeInputs {
  HistoryShape shape;
  MergeGoal goal;
  std::shared_ptr<const MergePlan> plan;
  Sources sources;                   // Of this replica.
  std::vector<Sources> log;          // For each span of `from_log`, from its start to its end.
  std::vector<BatchRef> rejections;  // Delivered, and beneath the peer's base.
  Lapses lapses;
};

// Blocks. The files that the plan needs of the peer must be here. The new ones are durable when it
// returns, but no base lists them yet. The tree of the sources names any damaged file that it met.
Result<Base> merge(MergeInputs& inputs);

}  // namespace freezeframe::storage
