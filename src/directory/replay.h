// What the log comes to. Every replica keeps this up to date, so that a new writer starts at once.
#pragma once

#include "directory/losses.h"
#include "directory/packing.h"

namespace freezeframe::directory {

struct Replay {
  // Takes about a millisecond's worth of the entries that it lacks. One that fails is left for a
  // writer to report: the replica must go on storing the log.
  void take_some(std::span<const SharedBytes> log);

  Result<> take(const Entry& entry);

  Catalog catalog;
  std::map<RequestId, Changed::Trace> served;
  Losses losses;  // It has heard no group.
  EntryChains chains;
  bool has_failed = false;
};

}  // namespace freezeframe::directory
