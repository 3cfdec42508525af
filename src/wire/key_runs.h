// Sets of keys, as runs of consecutive numbers. A sensor counts up by one, so a minute of its
// records is usually one run.
#pragma once

#include <span>
#include <vector>

#include "freezeframe/ids.h"
#include "freezeframe/time.h"
#include "wire/epoch.h"

namespace freezeframe {

// `count` keys of one session, from `first` on.
struct KeyRun {
  Key first;
  std::uint64_t count = 1;

  Key last() const { return {first.sensor, first.session, first.seq + (count - 1)}; }
  bool is_followed_by(const Key& key) const {
    return key.sensor == first.sensor && key.session == first.session && key.seq > first.seq &&
           key.seq - first.seq == count;
  }
  bool operator==(const KeyRun&) const = default;
};

// In order of key, with no overlap.
using KeyRuns = std::vector<KeyRun>;

// In one request: ten seconds of a group at full load.
constexpr std::uint64_t keys_asked_max = 1 << 22;

// What a replica is to search for. None was stamped, or rejected, outside [since, until].
struct KeySought {
  KeyRuns keys;
  Instant since = beginning_of_time;
  Instant until = end_of_time;
  bool paced = false;  // Nothing live waits for it.
  bool with_fingerprints = false;
};

// Covers some of a sensor's rejections that have expired before their own times, as `future` does.
struct EarlyLapse {
  Key least;
  Key greatest;
  Hold times;
};

// What helps to tell whether a key that may have expired really has.
struct Retained {
  // A record may have been lifted out of a hold, but not past a later key of its session.
  struct Held {
    Hold span;
    std::vector<Key> latest;  // Of each sensor, at its end.
  };

  Instant after = end_of_time;    // The verdict of any record with a later time is still kept.
  std::vector<Held> held;         // The latest few holds before that.
  KeyRuns lapsed;                 // But these are known to have been rejected.
  Instant horizon = end_of_time;  // Keys are taken for expired by the records up to this.
  std::vector<EarlyLapse> early;  // A retry of one of these would not be found.
  KeyRuns unjudged;  // Of those that are called expired, a hold shows that these had no verdict.
};

// A key that is in neither has no verdict in the group.
struct FoundRuns {
  KeyRuns known;
  KeyRuns expired;  // Not found, but they may have had a verdict past retention.
  Retained retained;
  // If asked for: for each known run, the sum of `fingerprint_of` its records.
  std::vector<std::uint64_t> fingerprints;
};

// `key` must not be below any that `runs` has.
void append_key(KeyRuns& runs, const Key& key);

KeyRuns runs_of(std::span<const Key> sorted);

bool contains(const KeyRuns& runs, const Key& key);

template <class Keep>
KeyRuns keys_where(const KeyRuns& runs, Keep keep) {
  KeyRuns kept;
  for (const KeyRun& run : runs) {
    for (Key key = run.first; key.seq - run.first.seq < run.count; ++key.seq) {
      if (keep(key)) append_key(kept, key);
    }
  }
  return kept;
}

// Whether they are in order, with no overlap, and have at most `keys_asked_max` keys.
bool is_well_formed(const KeyRuns& runs);

}  // namespace freezeframe
