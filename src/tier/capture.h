// All that a restore needs of one group, as a replica held it when its frontier passed an instant.
#pragma once

#include <map>

#include "history/replica_store.h"

namespace freezeframe::tier {

// Stored as it is.
struct SnapshotHead {
  Config config;  // Every stream is closed where the snapshot's log ends, but keeps its claims.
  storage::Base base;
};

inline std::optional<Term> recovery_of(const Config& config) {
  return config.recovery ? std::optional(config.recovery->term) : std::nullopt;
}

// It keeps its part of the log from being recycled. Any thread may read it.
struct Capture {
  struct Logged {
    StreamId stream{};
    std::uint64_t number = 0;
    storage::EntryPlace place;
  };

  // For the machine's thread. The late frontier is past `mark`, and the base is not.
  static Capture of(const storage::ReplicaStore& holdings, Config config, Instant mark, Uptime now);

  Instant mark;     // The multiple of `snapshot_every` that it is for.
  Instant through;  // It has every record and every revision up to here.
  Uptime taken_at;
  Config config;
  std::shared_ptr<const storage::Base> base;
  std::vector<Logged> batches;  // The delivered ones above the base.
  // Those that may not be in the tier yet. The next block may merge them away.
  std::map<FileName, std::shared_ptr<File>> late_files;
};

}  // namespace freezeframe::tier
