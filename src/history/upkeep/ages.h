// How long each instant has been stable, at least. No wall clock enters into it: an instant may be
// misnamed, and its age is still right.
#pragma once

#include <vector>

#include "base/host.h"

namespace freezeframe::storage {

struct Ages {
  // For the instants after the mark before, up to `through`.
  struct Mark {
    Instant through;
    Duration count{};  // They were all stable by then.
    Instant knee;      // One beneath this is older still, by as much as it is beneath.
    // The most that `count` and `knee` could have claimed for any of them. These only weigh a join.
    Duration first_count{};
    Instant best_knee;
  };

  Duration count{};  // Time that has really passed, over all the replica's runs.
  std::vector<Mark> marks;
  // The count went on under these settings, so earlier ones may not delete by it.
  std::uint64_t settings_version = 0;

  // For a base of a release that kept no ages: its instants are taken at their word.
  static Ages of_base_at(Instant at);

  Instant through() const { return marks.empty() ? beginning_of_time : marks.back().through; }

  // Everything up to `stable` is stable now.
  void note(Instant stable);

  // The latest instant up to which all are at least this old.
  Instant older_than(Duration age) const;
};

}  // namespace freezeframe::storage
