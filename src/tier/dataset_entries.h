// The directory's log, sorted by dataset, for those that have a tier.
#pragma once

#include "directory/packing.h"
#include "tier/manifest.h"

namespace freezeframe::tier {

// The cut, with that head's retentions and holds.
Cut under_rules_of(const DatasetHead& head, Cut cut = {});
bool keeps_less(const Cut& cut, const Cut& before);

struct DatasetEntries {
  std::vector<SharedBytes> entries;  // Those that touch the dataset, with its edits alone.
  Catalog catalog;                   // What they come to.
  DatasetHead head;                  // The last, even if it was dropped.
  // As it was given this tier, or as a restore left it. Earlier settings never governed its
  // objects.
  DatasetHead when_tiered;
  // How many entries it had by then, and by the last that made it keep less than before.
  std::size_t tiered_by = 0;
  std::size_t shortened_by = 0;
  std::vector<Life> follows;  // The last few with a tier that had its name before it.
};

class TieredDatasets {
 public:
  void take(const SharedBytes& stored);

  const std::map<Life, DatasetEntries>& all() const { return tiered_; }
  // A restore is replaying old settings, and these must not be acted on.
  bool is_restoring() const { return restoring_; }

 private:
  struct Present {
    Life life{};
    std::vector<SharedBytes> unsorted;  // Until it has a tier. They are as they are stored.
    directory::EntryChains chains;
  };

  static void add(DatasetEntries& dataset, const std::string& name, const SharedBytes& encoded);
  static void start_afresh(DatasetEntries& dataset);

  directory::EntryChains chains_;
  std::map<std::string, Present> present_;
  std::map<Life, DatasetEntries> tiered_;
  std::map<std::string, std::vector<Life>> dropped_;
  bool restoring_ = false;
};

}  // namespace freezeframe::tier
