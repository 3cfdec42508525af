#include "tier/cutter.h"

#include "base/check.h"
#include "directory/decide.h"
#include "tier/pieces.h"

namespace freezeframe::tier {
namespace {

using Snapshot = Manifest::Snapshot;

// The last piece is uploaded again whenever the catalogue has grown.
constexpr std::size_t catalogue_piece_bytes = 1 << 20;
// The count of a dropped dataset is saved so many times in its grace: once an hour.
constexpr int saves_per_grace = 168;

Cut under_rules_of(const DatasetHead& head, Cut cut = {}) {
  cut.retention = head.retention;
  cut.holds = directory::settings_for(head, head.groups.front()).holds;
  cut.rollups_last = directory::rollups_last(head);
  return cut;
}

bool keeps_less(const Cut& cut, const Cut& before) {
  return cut.retention.value_or(Duration::max()) < before.retention.value_or(Duration::max()) ||
         cut.rollups_last < before.rollups_last ||
         !storage::without(storage::merged(before.holds), storage::merged(cut.holds)).empty();
}

// A change of a name that the group has heard of may be in force before the cut. Until the
// directory has logged its instant, a restored dataset would give it another.
bool goes_with(const Snapshot& snapshot, const Dataset& dataset, GroupId group) {
  const auto is_heard = [&](std::size_t place) {
    const LabelChange& change = dataset.label_changes[place];
    return dataset.find(change.sensor)->home() == group &&
           snapshot.labels_version >= change.version;
  };
  return snapshot.awaited.empty() && snapshot.settings_version <= dataset.settings_version &&
         snapshot.sensors <= dataset.sensors.size() &&
         std::ranges::none_of(dataset.unfixed_changes, is_heard);
}

}  // namespace

std::optional<Cut> choose_cut(const Candidates& candidates, bool earliest) {
  std::vector<Instant> instants;
  for (const auto& [group, snapshots] : candidates)
    std::ranges::transform(snapshots, std::back_inserter(instants), &Snapshot::through);
  std::ranges::sort(instants);
  if (!earliest) std::ranges::reverse(instants);
  for (const Instant at : instants) {
    Cut cut{at};
    for (const auto& [group, snapshots] : candidates) {
      const auto covering = std::ranges::find_if(
          snapshots, [&](const Snapshot& each) { return each.base <= at && at <= each.through; });
      if (covering == snapshots.end()) break;
      cut.parts.push_back({group, covering->head});
    }
    if (cut.parts.size() == candidates.size()) return cut;
  }
  return std::nullopt;
}

// A count that has been read was true by then. No wall clock and no object's date enters into it.
Duration Cutter::count_to(Uptime now) {
  count_began_ = std::min(count_began_.value_or(never), now - cuts_.latest().count);
  return now - *count_began_;
}

GroupObjects& Cutter::objects_of(const DatasetHead& head, GroupId group) {
  const Settings settings = directory::settings_for(head, group);
  return groups_.try_emplace(group, store_, Home{life_, group}, settings.tier.sources)
      .first->second;
}

void Cutter::keep_for_grace(Cuts& cuts, Cut cut, Now now) const {
  RARE_PATH("tier: a cut is kept for its grace");
  cuts.earlier.push_back({++cuts.numbered, std::move(cut), cuts.count + timing_.grace, now.wall});
}

Result<> Cutter::run(const DatasetEntries& dataset, Now now) {
  if (now.steady < rests_until_) return {};
  TRY(cuts_.refresh());
  if (dataset.head.state == Dataset::State::dropped) return tend_dropped(dataset.head, now);
  if (!marked_) {
    TRY(check_conditional_writes(*store_));
    TRY(store_->create(mark_of(life_), {}));
    marked_ = true;
  }

  const std::optional<Cut> cut = TRY(next_cut(dataset));
  const bool has_new_catalogue =
      cut && cut->catalogue != cuts_.latest().latest.value_or(Cut()).catalogue;
  TRY(cuts_.change([&](Cuts& next) -> Result<> {
    next.name = dataset.head.name;
    if (!cut || next.purge_at || (next.latest && next.latest->at >= cut->at)) return {};
    next.count = count_to(now.steady);
    std::erase_if(next.earlier,
                  [&](const Cuts::Earlier& each) { return each.until <= next.count; });
    // The first cut is the earliest, and so has the most of what was shortened before it.
    if (keeps_less(*cut, next.latest ? *next.latest : under_rules_of(dataset.when_tiered))) {
      keep_for_grace(next, next.latest.value_or(*cut), now);
    }
    next.latest = cut;
    return {};
  }));
  return has_new_catalogue ? remove_old_catalogues(dataset.entries.size()) : Result<>();
}

Result<std::optional<Cut>> Cutter::next_cut(const DatasetEntries& dataset) {
  const Dataset* whole = dataset.catalog.find(dataset.head.name);
  if (whole == nullptr || whole->state != Dataset::State::open) return std::nullopt;
  const std::optional<Cut>& last = cuts_.latest().latest;
  Candidates candidates;
  for (const GroupId group : whole->groups) {
    GroupObjects& objects = objects_of(*whole, group);
    TRY(objects.manifests.refresh());
    std::ranges::copy_if(objects.manifest().snapshots, std::back_inserter(candidates[group]),
                         [&](const Snapshot& each) {
                           return (!last || each.through > last->at) &&
                                  goes_with(each, *whole, group);
                         });
    if (candidates[group].empty()) return std::nullopt;
  }
  std::optional<Cut> cut = choose_cut(candidates, !last);
  if (!cut) return cut;
  RARE_PATH("tier: a cut is made");
  cut->catalogue = TRY(upload_catalogue(dataset));
  return under_rules_of(*whole, *cut);
}

// They are cut from the start, so all but the last stay the same.
Result<std::vector<Piece>> Cutter::upload_catalogue(const DatasetEntries& dataset) {
  const std::vector<SharedBytes>& entries = dataset.entries;
  std::vector<Piece> listed = cuts_.latest().latest.value_or(Cut()).catalogue;
  if (catalogue_ == std::pair(entries.size(), listed)) return listed;
  std::vector<Piece> pieces;
  for (std::size_t next = 0; next < entries.size();) {
    std::vector<SharedBytes> some;
    for (std::size_t size = 0; next < entries.size() && size < catalogue_piece_bytes; ++next)
      size += some.emplace_back(entries[next]).size();
    const Bytes bytes = serialize(some);
    pieces.push_back({next, checksum(bytes)});
    if (std::ranges::count(listed, pieces.back()) == 0)
      TRY(put_piece(*store_, catalogue_of(life_), next, bytes));
  }
  catalogue_ = {entries.size(), pieces};
  return pieces;
}

Result<> Cutter::remove_old_catalogues(std::uint64_t entries) {
  const std::vector<Piece> latest = cuts_.latest().latest.value_or(Cut()).catalogue;
  std::set<Piece> kept(latest.begin(), latest.end());
  for (const Cuts::Earlier& each : cuts_.latest().earlier)
    kept.insert(each.cut.catalogue.begin(), each.cut.catalogue.end());
  return remove_pieces(*store_, catalogue_of(life_), entries, kept);
}

Result<> Cutter::tend_dropped(const DatasetHead& head, Now now) {
  const Duration count = count_to(now.steady);
  // With no objects at all it was purged already, or is of a restore that never got to its end.
  const bool has_objects = cuts_.exists() || !TRY(store_->list(folder_of(life_), "", 1)).empty();
  if (has_objects && cuts_.latest().count < cuts_.latest().purge_at.value_or(Duration::max())) {
    TRY(cuts_.change([&](Cuts& next) -> Result<> {
      next.count = std::max(next.count, count);
      if (next.latest) keep_for_grace(next, *std::exchange(next.latest, std::nullopt), now);
      if (!next.purge_at) next.purge_at = next.count + timing_.grace;
      return {};
    }));
    rests_until_ = now.steady + timing_.grace / saves_per_grace;
    return {};
  }

  for (purging_ = purging_.value_or(0); *purging_ < head.groups.size(); ++*purging_) {
    if (!TRY(purge(objects_of(head, head.groups[*purging_])))) return {};
  }
  purging_.reset();
  rests_until_ = now.steady + timing_.grace / saves_per_grace;
  const auto is_pinned = [](const auto& each) { return !each.second.manifest().pins.empty(); };
  if (std::ranges::any_of(groups_, is_pinned)) return {};
  RARE_PATH("tier: a dropped dataset is purged");
  TRY(store_->remove(mark_of(life_)));
  // The cuts come first in a listing, and go last.
  std::vector<std::string> keys = TRY(store_->list(folder_of(life_), "", SIZE_MAX));
  groups_.clear();
  for (; !keys.empty(); keys.pop_back()) TRY(store_->remove(keys.back()));
  rests_until_ = never;
  return {};
}

Result<bool> Cutter::purge(GroupObjects& objects) {
  TRY(objects.manifests.refresh());
  if (!objects.manifests.exists()) {
    TRY(objects.tend_pins(Need()));
    return true;
  }
  TRY(objects.manifests.change([](Manifest& next) -> Result<> {
    next.keep_only_pins();
    return {};
  }));
  if (TRY(deleters_[objects.home.group].step(*store_, objects.home, objects.manifests)))
    return false;
  TRY(remove_pieces(*store_, objects.home.snapshots(), UINT64_MAX, objects.manifest().pieces()));
  TRY(objects.tend_pins(objects.manifest().kept));
  return true;
}

}  // namespace freezeframe::tier
