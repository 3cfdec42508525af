// The directory's work for one branch of a dataset's tier: making cuts, keeping earlier ones for
// their grace, and purging the branch once it is dropped or given up and that has passed (O4).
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
  Cutter(const std::shared_ptr<ObjectStore>& store, Branch branch, const Timing& timing)
      : store_(store), branch_(branch), timing_(timing), cuts_(store, cuts_of(branch)) {}

  // These block. `recovery` is the term of the directory's latest forced one (O7).
  Result<> run(const DatasetEntries& dataset, Now now, Term recovery = {});
  // Unless it `is_keeper`, it only goes on with a drop that the branch has been told of.
  Result<> tend_dropped(const DatasetHead& head, Now now, Term recovery, bool is_keeper);
  Result<> tend_given_up(const DatasetHead& head, Now now);

  bool has_a_cut() const { return cuts_.latest().latest.has_value(); }
  bool knows_of_the_drop() const { return cuts_.latest().purge_at.has_value(); }
  // The last `tend_dropped` found objects, and was not allowed to tell of the drop.
  bool awaits_the_drop() const { return awaits_the_drop_; }
  bool rests(Uptime now) const { return now < rests_until_; }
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
  Result<> check_recovery(const Cuts& cuts) const;
  Result<> read_cuts(const DatasetHead& head);
  Result<> make_cut(const DatasetEntries& dataset, Now now);
  Result<> audit(const DatasetEntries& dataset);
  Result<std::optional<Cut>> next_cut(const DatasetEntries& dataset);
  Result<std::vector<Piece>> upload_catalogue(const DatasetEntries& dataset);
  void keep_for_grace(Cuts& cuts, Cut cut, Now now);
  Result<> rest_while_empty(const DatasetHead& head, Now now);
  Result<> count_the_grace(Now now);
  Result<> purge(const DatasetHead& head, Now now);
  Result<> remove_own_objects(const DatasetHead& head);
  // Returns whether all that can go has gone.
  Result<bool> purge(GroupObjects& objects);

  const std::shared_ptr<ObjectStore> store_;
  const Branch branch_;
  const Timing timing_;
  Chain<Cuts> cuts_;
  std::map<GroupId, GroupObjects> groups_;
  std::map<GroupId, Deleter> deleters_;
  std::optional<std::size_t> purging_;  // The place of a group in the dataset's list.
  CutAuditor auditor_{store_, branch_};
  Term recovery_;
  bool checked_ = false;
  bool awaits_the_drop_ = false;
  bool is_given_up_ = false;
  Uptime audit_due_ = long_ago;
  std::optional<Counter> counter_;
  std::pair<std::size_t, std::vector<Piece>> catalogue_;  // Of so many entries.
  Uptime rests_until_ = long_ago;
  Duration rest_while_empty_ = timing_.round_pause;
};

}  // namespace freezeframe::tier
