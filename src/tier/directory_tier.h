// Runs a cutter for each dataset that has a tier, while this node is the directory's writer.
#pragma once

#include "log/jobs.h"
#include "tier/host.h"
#include "wire/epoch.h"
#include "wire/tier_facts.h"

namespace freezeframe::tier {

class DirectoryTier {
 public:
  DirectoryTier(const Host& host, NodeId node, Workers& workers);

  // A dropped dataset has no group left, so it goes by the nodes that once had one.
  void on_run_heard(NodeId node, std::uint64_t run) { sponsors_[node] = run; }

  // `entries` only ever grows. Two writers at once do no harm, since cuts are conditional writes.
  Uptime on_turn(const std::vector<SharedBytes>& entries, bool is_writer, Term branch, Now now);

  // Set while a dataset's cuts cannot be made, or one of them cannot be restored.
  const std::optional<TierStatus>& trouble() const { return trouble_; }

 private:
  class Cutters;

  const Host& host_;
  storage::Jobs jobs_;
  std::shared_ptr<Cutters> cutters_;  // Only the job touches it.
  Sponsors sponsors_;
  std::size_t entries_taken_ = 0;
  bool has_tiers_ = false;
  std::optional<TierStatus> trouble_;
  bool busy_ = false;
  bool was_writer_ = false;
  Uptime due_ = long_ago;
};

}  // namespace freezeframe::tier
