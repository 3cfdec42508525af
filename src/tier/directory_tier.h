// Runs a cutter for each dataset that has a tier, while this node is the directory's writer.
#pragma once

#include "log/jobs.h"
#include "tier/host.h"
#include "tier/warrant.h"
#include "wire/group_messages.h"

namespace freezeframe::tier {

class DirectoryTier {
 public:
  DirectoryTier(const Host& host, Network& network, Workers& workers);

  // O9. It notes the keepers, and tells any other replica of them.
  void on_status(NodeId from, GroupId group, const ReplicaStatus& status);

  // `entries` only ever grows. Two writers at once do no harm, since cuts are conditional writes.
  Uptime on_turn(const std::vector<SharedBytes>& entries, bool is_writer, Term branch, Now now);

  // Set while a dataset's cuts cannot be made, or one of them cannot be restored.
  const std::optional<TierStatus>& trouble() const { return trouble_; }

 private:
  class Cutters;

  const Host& host_;
  Network& network_;
  storage::Jobs jobs_;
  std::shared_ptr<Cutters> cutters_;  // Only the job touches it.
  Heard heard_;
  std::size_t entries_taken_ = 0;
  bool has_tiers_ = false;
  std::optional<TierStatus> trouble_;
  bool busy_ = false;
  bool was_writer_ = false;
  Uptime due_ = long_ago;
};

}  // namespace freezeframe::tier
