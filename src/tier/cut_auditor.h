// Sees that a dataset's cuts can still be restored, and mends what the directory has the means to.
#pragma once

#include "tier/dataset_entries.h"
#include "tier/pieces.h"

namespace freezeframe::tier {

// Every piece of a catalogue that the cuts name.
std::set<Piece> catalogue_pieces(const Cuts& cuts);

class CutAuditor {
 public:
  CutAuditor(std::shared_ptr<ObjectStore> store, Branch branch)
      : store_(std::move(store)), branch_(branch) {}

  // Blocks. It looks at the catalogues, and at one more snapshot each time.
  Result<> run(const DatasetEntries& dataset, const Cuts& cuts);

  // Why one of these cuts cannot be restored. It is empty if none is known to have a flaw.
  std::string flaw_in(const Cuts& cuts) const;

 private:
  Result<> mend_catalogues(const DatasetEntries& dataset, const Cuts& cuts);
  Result<> check_next_snapshot(const Cuts& cuts);

  const std::shared_ptr<ObjectStore> store_;
  const Branch branch_;
  PieceWatch watch_;
  std::size_t turn_ = 0;
  Instant last_cut_ = beginning_of_time;
  std::map<Piece, std::string> flaws_;  // By the piece that a cut names.
};

}  // namespace freezeframe::tier
