// A tier, opened as a backup of one dataset at a time.
#pragma once

#include "admin/backup/contents.h"
#include "admin/backup/lost_span.h"
#include "admin/backup/tier_objects.h"
#include "tier/restore_points.h"

namespace freezeframe::backup {

// Calls block.
class TierContents {
 public:
  // One cut of one branch of a dataset.
  struct Point {
    std::string name;
    Life life{};
    tier::BranchNumber branch_number{};
    std::optional<std::uint32_t> copy;  // Otherwise it is the latest.

    tier::Branch branch() const { return {life, branch_number}; }
  };

  static Result<TierContents> open(const std::string& url);

  // It leaves out each cut that has lost an object. Unless `thorough`, it reads only some of a long
  // history.
  Result<Outcome> list(bool thorough) const;
  Result<std::vector<Point>> choose(const Choice& choice) const;
  // Pins the files, and leaves them where they are.
  Result<Contents> take(const Point& point, bool salvage);
  // Empty if the store gives no dates.
  std::optional<TiersTime> time(const Point& point, const TierSource& source) const;
  // For a restore that has failed before the cluster knew of its pins.
  void give_back(const TierSource& source) const;

 private:
  struct Found {
    tier::Cuts cuts;
    bool is_given_up = false;
    std::vector<Life> sources;                // It was restored from the first of these,
    Instant restored_at = beginning_of_time;  // and began again here.
    std::vector<Instant> cuts_taken;          // By that restore, and by those of its sources.
  };

  // Its name; and its life and its number too, if those are needed to choose it.
  std::string label_of(const tier::Branch& branch) const;
  std::vector<tier::Branch> meant_by(const std::string& name) const;
  Result<Point> point_for(const std::string& name, std::optional<std::uint32_t> copy) const;
  Result<Instant> check(const tier::Branch& branch, std::optional<std::uint32_t> copy,
                        const Effort& effort, Checked& seen) const;
  Result<> fill(Contents& contents, const Point& point, bool salvage);

  std::string url_;
  std::shared_ptr<ObjectStore> store_;
  std::map<tier::Branch, Found> datasets_;
  std::optional<Error> unreadable_;  // Some dataset's cuts are lost, and its name with them.
  std::set<Life> unreadable_lives_;
};

}  // namespace freezeframe::backup
