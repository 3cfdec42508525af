// Watches the bucket. It fails if a node evicts a file that is not safe there, or if a cut could
// not restore what was delivered up to it.
#pragma once

#include "check/group_checker.h"
#include "tier/dataset_tier.h"
#include "world/bucket.h"
#include "world/world.h"

namespace freezeframe::sim {

class TierChecker {
 public:
  static constexpr Life life{1};
  static constexpr std::string_view url = "s3://bucket";
  static constexpr tier::Timing timing{.round_pause = 10ms, .snapshot_every = 50ms, .grace = 500ms};

  TierChecker(World& world, Bucket& bucket, const Truth& truth)
      : world_(world), bucket_(bucket), truth_(truth) {}

  // `path` is of a file on a node's disk, which a job of the tier is removing.
  void on_removed(const std::string& host, const std::string& path);
  // Damages or removes one object that no node has evicted, if there is any.
  void harm_an_object();
  // It stands in for the directory and for the operator who confirms a branch, and checks each cut
  // that is made or still kept. `replicas` are the statuses of the tiers of those that run.
  void make_cuts(const std::map<GroupId, GroupChecker>& groups,
                 const std::vector<std::pair<Voucher, TierStatus>>& replicas);
  Voucher voucher() const { return {directory_group, {}, runs_}; }
  Instant last_cut() const { return last_cut_; }
  // The group's manifest, for the report of a failure.
  std::string describe(GroupId group) const;

 private:
  void restart_the_directory();
  void check(const tier::Branch& branch, const tier::Cut& cut) const;
  void check_files(const tier::Home& home, const storage::Base& base,
                   const std::vector<storage::FileRef>& files) const;
  template <class T>
  T load(const std::string& key) const;

  World& world_;
  Bucket& bucket_;
  const Truth& truth_;
  std::shared_ptr<ObjectStore> store_ = bucket_.connect("directory");
  std::uint64_t runs_ = 0;
  std::optional<tier::DatasetTier> directory_;
  tier::Heard heard_;
  bool hears_keepers_ = true;
  Instant last_cut_ = beginning_of_time;
  std::set<std::string> evicted_;
  std::set<std::string> harmed_;
};

}  // namespace freezeframe::sim
