#include "tier/restore_points.h"

#include <algorithm>

#include "tier/branches.h"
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

// A dataset that has had no cut yet has none to lose.
Result<> read_cuts(const std::shared_ptr<ObjectStore>& store, const Branch& branch,
                   Chain<Cuts>& cuts) {
  TRY(cuts.refresh());
  if (cuts.exists()) return {};
  const std::string folder = folder_of(branch);
  const std::vector<std::string> keys = TRY(store->list(folder, folder + "group", 1));
  if (keys.empty()) return {};
  const std::string group = keys.front().substr(0, keys.front().find('/', folder.size()));
  Chain<Manifest> manifests(store, group + "/manifests/");
  TRY(manifests.refresh());
  TRY(cuts.refresh());
  if (cuts.exists() || manifests.latest().cut == beginning_of_time) return {};
  return fail(ErrorCode::damaged, "every object in {} is missing", cuts_of(branch));
}

// Once a dropped dataset's grace is over, its folder keeps only what others have pinned.
bool has_a_cut(const Cuts& cuts) {
  return (cuts.latest || !cuts.earlier.empty()) &&
         cuts.count < cuts.purge_at.value_or(Duration::max());
}

// One request for each. The store may hold others' files too, which may be many or unreadable.
std::vector<Life> lives_with_folders(ObjectStore& store) {
  constexpr int strangers_max = 16;
  std::vector<Life> lives;
  std::string after;
  for (int strangers = 0; strangers < strangers_max && after < "g";) {
    const Result<std::vector<std::string>> keys = store.list("", after, 1);
    if (!keys || keys->empty() || keys->front() <= after) break;
    const std::size_t slash = keys->front().find('/');
    after = keys->front().substr(0, slash);
    const std::optional<Life> life = life_in_mark(std::string(lives_folder) + after);
    if (life && slash != std::string::npos) {
      lives.push_back(*life);
    } else {
      ++strangers;
    }
    if (slash != std::string::npos) after += "/~";
  }
  return lives;
}

}  // namespace

Result<std::map<Branch, ListedBranch>> list_datasets(const std::shared_ptr<ObjectStore>& store) {
  std::map<Branch, ListedBranch> found;
  const auto add = [&](Life life) -> Result<> {
    const Branches branches = TRY(search_for_branches(*store, life));
    for (const auto& [number, state] : branches) {
      if (state == BranchState::purged) continue;
      const Branch branch{life, number};
      const bool is_given_up =
          state == BranchState::given_up && count_in(branches, BranchState::open) > 0;
      Chain<Cuts> cuts(store, cuts_of(branch));
      const Result<> read = read_cuts(store, branch, cuts);
      if (!read && read.error().code != ErrorCode::damaged) return fail(read.error());
      if (!read && !is_given_up) found[branch] = {fail(read.error())};
      if (has_a_cut(cuts.latest())) found[branch] = {cuts.latest(), is_given_up};
    }
    return {};
  };
  const std::vector<std::string> marks = TRY(store->list(std::string(lives_folder), "", SIZE_MAX));
  for (const std::string& mark : marks) {
    if (const std::optional<Life> life = life_in_mark(mark)) TRY(add(*life));
  }
  // A mark may be lost.
  for (const Life life : lives_with_folders(*store)) {
    if (!std::ranges::binary_search(marks, mark_of(life))) std::ignore = add(life);
  }
  return found;
}

Result<> check_snapshot(const std::shared_ptr<ObjectStore>& store, const Branch& branch,
                        const Cut::Part& part) {
  const Home home{branch.life, part.group, branch.number};
  Chain<Manifest> manifests(store, home.manifests());
  TRY(manifests.refresh());
  const Manifest::Snapshot listed = TRY(find_snapshot(manifests.latest(), home, part.snapshot));
  TRY(get_piece(*store, home.snapshots(), listed.head));
  for (const Piece& piece : listed.log) TRY(get_piece(*store, home.snapshots(), piece));
  return {};
}

Result<std::vector<SharedBytes>> read_catalogue(ObjectStore& store, const Branch& branch,
                                                const Cut& cut) {
  std::vector<SharedBytes> entries;
  for (const Piece& piece : cut.catalogue) {
    const auto some = TRY(load_piece<std::vector<SharedBytes>>(store, catalogue_of(branch), piece));
    entries.insert(entries.end(), some.begin(), some.end());
  }
  return entries;
}

Result<PinnedSnapshot> pin_snapshot(const std::shared_ptr<ObjectStore>& store, const Home& home,
                                    const Piece& snapshot, std::uint64_t pin) {
  Chain<Manifest> manifests(store, home.manifests());
  PinnedSnapshot pinned{.head = TRY(load_piece<SnapshotHead>(*store, home.snapshots(), snapshot))};
  Manifest::Pin wanted = Manifest::Pin::of(pin, pinned.head.base);
  wanted.snapshot = snapshot;
  const auto put_pin = [&](Manifest& next) -> Result<> {
    pinned.listed = TRY(find_snapshot(next, home, snapshot));
    pinned.newest = next.snapshots.back().through;
    std::erase_if(next.pins, [pin](const Manifest::Pin& each) { return each.id == pin; });
    next.pins.push_back(wanted);
    return {};
  };
  TRY(manifests.refresh());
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
