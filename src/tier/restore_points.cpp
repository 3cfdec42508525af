#include "tier/restore_points.h"

#include "tier/chain.h"
#include "tier/pieces.h"

namespace freezeframe::tier {

Result<std::map<Life, Cuts>> list_datasets(const std::shared_ptr<ObjectStore>& store) {
  std::map<Life, Cuts> found;
  const std::vector<std::string> marks = TRY(store->list(std::string(lives_folder), "", SIZE_MAX));
  for (const std::string& mark : marks) {
    const std::optional<Life> life = life_in_mark(mark);
    if (!life) continue;
    Chain<Cuts> cuts(store, cuts_of(*life));
    TRY(cuts.refresh());
    if (cuts.latest().latest || !cuts.latest().earlier.empty()) found[*life] = cuts.latest();
  }
  return found;
}

Result<std::vector<SharedBytes>> read_catalogue(ObjectStore& store, Life life, const Cut& cut) {
  std::vector<SharedBytes> entries;
  for (const Piece& piece : cut.catalogue) {
    const auto some = TRY(load_piece<std::vector<SharedBytes>>(store, catalogue_of(life), piece));
    entries.insert(entries.end(), some.begin(), some.end());
  }
  return entries;
}

// The snapshot is pinned first, which keeps its files too. So the pin is in two manifests, and
// outlives damage to the later.
Result<PinnedSnapshot> pin_snapshot(const std::shared_ptr<ObjectStore>& store, const Home& home,
                                    const Piece& snapshot, std::uint64_t pin) {
  Chain<Manifest> manifests(store, home.manifests());
  PinnedSnapshot pinned;
  Manifest::Pin wanted{.id = pin, .snapshot = snapshot};
  const auto put_pin = [&](Manifest& next) -> Result<> {
    const Manifest::Snapshot* listed = next.find(snapshot);
    if (listed == nullptr || next.closed_before == end_of_time) {
      return fail(ErrorCode::expired, "{} no longer has the snapshot that the cut names",
                  home.folder());
    }
    pinned.listed = *listed;
    std::erase_if(next.pins, [pin](const Manifest::Pin& each) { return each.id == pin; });
    next.pins.push_back(wanted);
    return {};
  };
  TRY(manifests.refresh());
  TRY(manifests.change(put_pin));
  pinned.head = TRY(load_piece<SnapshotHead>(*store, home.snapshots(), snapshot));
  const storage::Base& base = pinned.head.base;
  wanted.spans = storage::common(base.kept, {{beginning_of_time, base.at()}});
  wanted.late_files = base.late.refs();
  if (!base.rollups.roots.empty()) wanted.rollups = {{base.rollups.horizon, base.rollups.through}};
  TRY(manifests.change(put_pin));
  return pinned;
}

Result<> unpin(const std::shared_ptr<ObjectStore>& store, const Home& home, std::uint64_t pin) {
  Chain<Manifest> manifests(store, home.manifests());
  TRY(manifests.refresh());
  return manifests.change([pin](Manifest& next) -> Result<> {
    std::erase_if(next.pins, [pin](const Manifest::Pin& each) { return each.id == pin; });
    return {};
  });
}

}  // namespace freezeframe::tier
