// What the log comes to. Every replica keeps this up to date, so that a new writer starts at once.
#pragma once

#include "directory/entry_log.h"
#include "directory/losses.h"

namespace freezeframe::directory {

// Its copies share all that grows with the log or the sensors.
struct Replay : CatalogState {
  // Takes about a millisecond's worth of the entries that it lacks. One that fails is left for a
  // writer to report: the replica must go on storing the log.
  void take_some(const EntryLog& log);

  // The caller sees to `chains` and `trace`.
  Result<> take(const Entry& entry);

  // `none` unless the log has an entry for it.
  Changed::Trace trace_of(RequestId request) const;

  NumberMap served;  // The trace of each request.
  Losses losses;     // It has heard no group.
  bool has_had_a_tier = false;
  bool has_failed = false;
};
using ReplayPtr = std::shared_ptr<const Replay>;

}  // namespace freezeframe::directory
