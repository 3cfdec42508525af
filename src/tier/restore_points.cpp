#include "tier/restore_points.h"

#include "tier/chain.h"
#include "tier/pieces.h"

namespace freezeframe::tier {
namespace {

Result<Manifest::Snapshot> find_snapshot(const Manifest& manifest, const Home& home,
                                         const Piece& head) {
  const Manifest::Snapshot* listed = manifest.find(head);
  if (listed != nullptr && manifest.closed_before != end_of_time) return *listed;
  return fail(ErrorCode::expired, "{} no longer has the snapshot that the cut names",
              home.folder());
}

}  // namespace

Result<std::map<Life, Result<Cuts>>> list_datasets(const std::shared_ptr<ObjectStore>& store) {
  std::map<Life, Result<Cuts>> found;
  const std::vector<std::string> marks = TRY(store->list(std::string(lives_folder), "", SIZE_MAX));
  for (const std::string& mark : marks) {
    const std::optional<Life> life = life_in_mark(mark);
    if (!life) continue;
    Chain<Cuts> cuts(store, cuts_of(*life));
    const Result<> read = cuts.refresh();
    if (!read && read.error().code != ErrorCode::damaged) return fail(read.error());
    if (!read) found[*life] = fail(read.error());
    if (cuts.latest().latest || !cuts.latest().earlier.empty()) found[*life] = cuts.latest();
  }
  return found;
}

Result<> check_snapshot(const std::shared_ptr<ObjectStore>& store, Life life,
                        const Cut::Part& part) {
  const Home home{life, part.group};
  Chain<Manifest> manifests(store, home.manifests());
  TRY(manifests.refresh());
  const Manifest::Snapshot listed = TRY(find_snapshot(manifests.latest(), home, part.snapshot));
  TRY(get_piece(*store, home.snapshots(), listed.head));
  for (const Piece& piece : listed.log) TRY(get_piece(*store, home.snapshots(), piece));
  return {};
}

Result<std::vector<SharedBytes>> read_catalogue(ObjectStore& store, Life life, const Cut& cut) {
  std::vector<SharedBytes> entries;
  for (const Piece& piece : cut.catalogue) {
    const auto some = TRY(load_piece<std::vector<SharedBytes>>(store, catalogue_of(life), piece));
    entries.insert(entries.end(), some.begin(), some.end());
  }
  return entries;
}

Result<PinnedSnapshot> pin_snapshot(const std::shared_ptr<ObjectStore>& store, const Home& home,
                                    const Piece& snapshot, std::uint64_t pin) {
  Chain<Manifest> manifests(store, home.manifests());
  PinnedSnapshot pinned{.head = TRY(load_piece<SnapshotHead>(*store, home.snapshots(), snapshot))};
  const storage::Base& base = pinned.head.base;
  Manifest::Pin wanted{pin, storage::common(base.kept, {{beginning_of_time, base.at()}}),
                       base.late.refs(), snapshot};
  if (!base.rollups.roots.empty()) wanted.rollups = {{base.rollups.horizon, base.rollups.through}};
  const auto put_pin = [&](Manifest& next) -> Result<> {
    pinned.listed = TRY(find_snapshot(next, home, snapshot));
    pinned.newest = next.snapshots.back().through;
    std::erase_if(next.pins, [pin](const Manifest::Pin& each) { return each.id == pin; });
    next.pins.push_back(wanted);
    return {};
  };
  TRY(manifests.refresh());
  TRY(manifests.change(put_pin));
  TRY(manifests.repeat());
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
