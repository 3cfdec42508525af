// Tends the tier of each dataset that has one, while this node is the directory's writer.
#pragma once

#include "directory/entry_log.h"
#include "log/jobs.h"
#include "tier/dataset_tier.h"
#include "tier/host.h"
#include "wire/group_messages.h"

namespace freezeframe::tier {

class DirectoryTier {
 public:
  DirectoryTier(const Host& host, NodeId node, Network& network, Workers& workers);

  // O9. It notes the keepers, and tells the other replicas of them.
  void on_status(NodeId from, GroupId group, const ReplicaStatus& status, Uptime now);
  // From the directory's writer, so that this node can take over its branches.
  void on_vouchers(std::span<const Voucher> vouchers);

  // It reads the whole log once it `is_writer`, so say that only if there has ever been a tier. Two
  // writers at once do no harm, since cuts are conditional writes.
  Uptime on_turn(directory::EntryLog& log, bool is_writer, Term recovery, Now now);

  // Set while a dataset's cuts cannot be made or restored, or its branch is not confirmed.
  const std::optional<TierStatus>& trouble() const { return trouble_; }

 private:
  class Cutters;

  void read_on(directory::EntryLog& log, Uptime now);
  void vouch(NodeId to, GroupId group, Life life, std::vector<Voucher> vouchers);

  const Host& host_;
  const Voucher own_;
  Network& network_;
  storage::Jobs jobs_;
  std::shared_ptr<Cutters> cutters_;  // Only the job touches it.
  std::map<Life, Heard> heard_;
  std::vector<Voucher> former_writers_;
  std::set<Life> branched_;  // Datasets with more than one open branch.
  std::uint64_t entries_taken_ = 0;
  std::vector<SharedBytes> news_;  // The last of those, which the job has yet to be given.
  std::uint64_t restarts_ = 0;     // Of the log.
  bool is_reading_ = false;
  Uptime read_at_ = long_ago;
  bool has_tiers_ = false;
  std::optional<TierStatus> trouble_;
  bool busy_ = false;
  bool was_writer_ = false;
  Uptime due_ = long_ago;
};

}  // namespace freezeframe::tier
