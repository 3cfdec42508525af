// What a restore needs of a tier: the datasets that are there, and pins on their files (O5).
#pragma once

#include "base/object_store.h"
#include "tier/capture.h"
#include "tier/manifest.h"

namespace freezeframe::tier {

// Every call blocks.

struct ListedBranch {
  Result<Cuts> cuts;
  bool is_given_up = false;  // An operator has confirmed another, which is still open.
};

// Those that have a cut, or whose cuts are all damaged or missing.
Result<std::map<Branch, ListedBranch>> list_datasets(const std::shared_ptr<ObjectStore>& store);

Result<std::vector<SharedBytes>> read_catalogue(ObjectStore& store, const Branch& branch,
                                                const Cut& cut);

// Reads all that a restore would of that part of a cut.
Result<> check_snapshot(const std::shared_ptr<ObjectStore>& store, const Branch& branch,
                        const Cut::Part& part);

// Whether such a call has failed because the tier lacks something, and not because it is down.
inline bool is_a_loss(const Error& error) {
  return error.code == ErrorCode::damaged || error.code == ErrorCode::expired;
}

struct PinnedSnapshot {
  Manifest::Snapshot listed;
  SnapshotHead head;
  Instant newest;  // How far the group's latest snapshot goes.
};

// From then on the tier keeps the snapshot and its files. Fails as `expired` if the group has let
// it go, as it does once there is a later cut.
Result<PinnedSnapshot> pin_snapshot(const std::shared_ptr<ObjectStore>& store, const Home& home,
                                    const Piece& snapshot, std::uint64_t pin);
Result<> unpin(const std::shared_ptr<ObjectStore>& store, const Home& home, std::uint64_t pin);

}  // namespace freezeframe::tier
