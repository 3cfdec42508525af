// The directory's work for one dataset's tier: making cuts, keeping earlier ones for their grace,
// and deleting the objects of a dropped dataset after that (O4).
#pragma once

#include "tier/cut_auditor.h"
#include "tier/deleter.h"
#include "tier/group_objects.h"
#include "tier/timing.h"

namespace freezeframe::tier {

// The whole snapshots of each group that go with the catalogue. Gives the earliest or the latest
// instant that they all cover.
using Candidates = std::map<GroupId, std::vector<Manifest::Snapshot>>;
std::optional<Cut> choose_cut(const Candidates& candidates, bool earliest);

class Cutter {
 public:
  Cutter(const std::shared_ptr<ObjectStore>& store, Life life, const Timing& timing)
      : store_(store), life_(life), timing_(timing), cuts_(store, cuts_of(life)) {}

  using MayChange =
      std::function<Result<bool>()>;  // O9. If it is empty, there is no other cluster.

  // Blocks. `branch` is the directory's.
  Result<> run(const DatasetEntries& dataset, Now now, Term branch = {},
               const MayChange& may_change = {});
  bool knows_of_the_drop() const { return cuts_.latest().purge_at.has_value(); }
  std::string flaw() const { return auditor_.flaw_in(cuts_.latest()); }
  // It has begun to delete, and should be run again at once.
  bool is_purging() const { return purging_.has_value(); }

 private:
  struct Counter {
    Uptime began;  // By this process's clock.
    // As the cuts have them, unless another writer has changed those.
    std::uint32_t numbered = 0;
    Duration read{};
    Duration given{};
  };

  Duration count_to(Uptime now);
  GroupObjects& objects_of(const DatasetHead& head, GroupId group);
  Result<> check_branch(const Cuts& cuts) const;
  Result<> read_cuts(const DatasetHead& head);
  Result<> make_cut(const DatasetEntries& dataset, Now now);
  bool has_outlived_its_drop(const Cuts& cuts, const Cut& cut) const;
  Result<> audit(const DatasetEntries& dataset);
  Result<std::optional<Cut>> next_cut(const DatasetEntries& dataset);
  Result<std::vector<Piece>> upload_catalogue(const DatasetEntries& dataset);
  void keep_for_grace(Cuts& cuts, Cut cut, Now now);
  Result<> tend_dropped(const DatasetHead& head, const MayChange& may_change, Now now);
  // Returns whether all that can go has gone.
  Result<bool> purge(GroupObjects& objects);

  const std::shared_ptr<ObjectStore> store_;
  const Life life_;
  const Timing timing_;
  Chain<Cuts> cuts_;
  std::map<GroupId, GroupObjects> groups_;
  std::map<GroupId, Deleter> deleters_;
  std::optional<std::size_t> purging_;  // The place of a group in the dataset's list.
  CutAuditor auditor_{store_, life_};
  Term branch_;
  bool checked_ = false;
  Uptime audit_due_ = long_ago;
  std::optional<Counter> counter_;
  std::pair<std::size_t, std::vector<Piece>> catalogue_;  // Of so many entries.
  Uptime rests_until_ = long_ago;
  Duration rest_while_empty_ = timing_.round_pause;
};

}  // namespace freezeframe::tier
