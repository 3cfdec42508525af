// What a copy of a group must have. A replica may be verified and yet lack what the group has
// confirmed, as when its disk is full or it was away. So the measure is taken from a majority.
#pragma once

#include "directory/health.h"
#include "history/base.h"

namespace freezeframe::backup {

class Yardstick {
 public:
  // `status` has the replicas that are verified.
  Yardstick(const GroupStatus& status, std::size_t roster_size);

  // Whether that replica is shown to have every batch that had been acked.
  bool has_all_acked(const ReplicaStatus& source) const;

  // An open archive has no instant to go by, so it is `unavailable` otherwise.
  Result<> check_archive(const ReplicaStatus& source) const;

  // `unavailable` if it lacks a held span that some replica may have.
  Result<> check_holds(const storage::Base& base) const;

  // `unavailable` if a member keeps more of a retention that has been lengthened, or if the source
  // has yet to fetch history that another may have.
  Result<> check_history(const ReplicaStatus& source) const;

  // Every replica has answered, and each has yet to fetch some of the history.
  bool are_all_fetching() const { return are_all_fetching_; }

 private:
  bool of_majority_;
  bool are_all_fetching_ = false;
  Term term_;
  std::map<StreamId, std::uint64_t> acked_;  // At most.
  storage::Spans held_;
  std::optional<Keeping> fullest_;  // Of the members that lack no more of the holds than others.
};

}  // namespace freezeframe::backup
