// What a restore needs of a tier: the datasets that are there, and pins on their files (O5).
#pragma once

#include "base/object_store.h"
#include "tier/capture.h"
#include "tier/manifest.h"

namespace freezeframe::tier {

// Every call blocks.

// Those that have a cut, by life.
Result<std::map<Life, Cuts>> list_datasets(const std::shared_ptr<ObjectStore>& store);

Result<std::vector<SharedBytes>> read_catalogue(ObjectStore& store, Life life, const Cut& cut);

struct PinnedSnapshot {
  Manifest::Snapshot listed;
  SnapshotHead head;
};

// From then on the tier keeps the snapshot and its files. Fails as `expired` if the group has let
// it go, as it does once there is a later cut.
Result<PinnedSnapshot> pin_snapshot(const std::shared_ptr<ObjectStore>& store, const Home& home,
                                    const Piece& snapshot, std::uint64_t pin);
Result<> unpin(const std::shared_ptr<ObjectStore>& store, const Home& home, std::uint64_t pin);

}  // namespace freezeframe::tier
