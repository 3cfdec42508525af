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

std::uint64_t entries_in(const std::vector<Piece>& catalogue) {
  return catalogue.empty() ? 0 : catalogue.back().order;
}

// It may have records that the forced recovery lost.
bool was_given_up(const Cut& last, const Cut& next) {
  return std::ranges::any_of(last.parts, [&](const Cut::Part& part) {
    const auto later = std::ranges::find(next.parts, part.group, &Cut::Part::group);
    return part.branch && later != next.parts.end() && later->branch > part.branch;
  });
}

// A rule deletes while it is in force, even if it is taken back before the next cut. The rules are
// compared too, since a directory that has lost entries counts them anew.
bool was_shortened_since(const std::optional<Cut>& last, const DatasetEntries& dataset) {
  return dataset.shortened_by > (last ? entries_in(last->catalogue) : dataset.tiered_by) ||
         keeps_less(under_rules_of(dataset.head),
                    last ? *last : under_rules_of(dataset.when_tiered));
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
      cut.parts.push_back({group, covering->head, covering->branch});
    }
    if (cut.parts.size() == candidates.size()) return cut;
  }
  return std::nullopt;
}

// No wall clock and no object's date enters into it. Another writer may have counted less of an
// outage, and have begun a grace by its own count. So after its change, this one goes on from
// there.
Duration Cutter::count_to(Uptime now) {
  const Cuts& saved = cuts_.latest();
  if (!counter_ || saved.numbered != counter_->numbered ||
      (saved.count != counter_->read && saved.count != counter_->given))
    counter_ = {.began = now - saved.count, .numbered = saved.numbered};
  counter_->read = saved.count;
  return counter_->given = now - counter_->began;
}

GroupObjects& Cutter::objects_of(const DatasetHead& head, GroupId group) {
  const Settings settings = directory::settings_for(head, group);
  return groups_.try_emplace(group, store_, Home{life_, group}, settings.tier.sources)
      .first->second;
}

void Cutter::keep_for_grace(Cuts& cuts, Cut cut, Now now) {
  RARE_PATH("tier: a cut is kept for its grace");
  cuts.earlier.push_back({++cuts.numbered, std::move(cut), cuts.count + timing_.grace, now.wall});
  if (counter_ && counter_->numbered + 1 == cuts.numbered) counter_->numbered = cuts.numbered;
}

Result<> Cutter::check_branch(const Cuts& cuts) const {
  if (branch_ >= cuts.branch) return {};
  return fail(ErrorCode::unsafe, "a forced recovery has given up this directory");
}

Result<> Cutter::run(const DatasetEntries& dataset, Now now, Term branch,
                     const MayChange& may_change) {
  branch_ = branch;
  if (now.steady < rests_until_) return {};
  if (dataset.head.state == Dataset::State::dropped)
    return tend_dropped(dataset.head, may_change, now);
  if (dataset.head.restoring != 0) return {};
  TRY(read_cuts(dataset.head));
  TRY(check_branch(cuts_.latest()));
  if (!checked_) TRY(check_conditional_writes(*store_));
  checked_ = true;
  if (may_change && !TRY(may_change())) return {};
  // An earlier cut's trouble must not keep a new one from being made.
  Result<> audited;
  if (now.steady >= audit_due_) {
    audited = audit(dataset);
    if (audited) audit_due_ = now.steady + timing_.audit_every();
  }
  TRY(make_cut(dataset, now));
  return audited;
}

// If the cuts have vanished from a store that has the groups' manifests, it is the right store. The
// chain begins again, with those of its cuts whose snapshots are still there.
Result<> Cutter::read_cuts(const DatasetHead& head) {
  Result<> read = cuts_.refresh();
  if (read || !cuts_.has_vanished()) return read;
  for (const GroupId group : head.groups) {
    Chain<Manifest>& manifests = objects_of(head, group).manifests;
    manifests = {store_, Home{life_, group}.manifests()};
    TRY(manifests.refresh());
    if (!manifests.exists()) return read;
  }
  const auto is_gone = [&](const Cut& cut) {
    return std::ranges::any_of(cut.parts, [&](const Cut::Part& part) {
      return objects_of(head, part.group).manifest().find(part.snapshot) == nullptr;
    });
  };
  Chain<Cuts> afresh(store_, cuts_of(life_));
  TRY(afresh.change([&](Cuts& next) -> Result<> {
    if (afresh.exists()) return {};
    next = cuts_.latest();
    if (next.latest && is_gone(*next.latest)) next.latest.reset();
    std::erase_if(next.earlier, [&](const Cuts::Earlier& each) { return is_gone(each.cut); });
    return {};
  }));
  cuts_ = std::move(afresh);
  checked_ = false;
  audit_due_ = long_ago;
  return {};
}

Result<> Cutter::audit(const DatasetEntries& dataset) {
  if (!store_->get(mark_of(life_), {})) TRY(store_->create(mark_of(life_), {}));
  return auditor_.run(dataset, cuts_.latest());
}

// Its groups still store snapshots, so it was a clone of the cluster that dropped it.
bool Cutter::has_outlived_its_drop(const Cuts& cuts, const Cut& cut) const {
  return !cuts.earlier.empty() && cut.at - timing_.lull() > cuts.earlier.back().kept_since;
}

Result<> Cutter::make_cut(const DatasetEntries& dataset, Now now) {
  const std::vector<Piece> catalogue = TRY(upload_catalogue(dataset));
  std::optional<Cut> cut = TRY(next_cut(dataset));
  if (cut) cut->catalogue = catalogue;
  const std::set<Piece> named_before = catalogue_pieces(cuts_.latest());
  TRY(cuts_.change([&](Cuts& next) -> Result<> {
    TRY(check_branch(next));
    // The directory that was given up may have dropped the dataset.
    if (std::exchange(next.branch, branch_) < branch_) next.purge_at.reset();
    if (cut && has_outlived_its_drop(next, *cut)) next.purge_at.reset();
    if (next.purge_at) return {};
    next.follows = dataset.follows;
    next.name = dataset.head.name;
    const bool is_later = cut && (!next.latest || next.latest->at < cut->at);
    if (is_later || entries_in(catalogue) >= entries_in(next.catalogue)) {
      next.catalogue = catalogue;
      next.lateness = dataset.head.longest_lateness();
    }
    if (!cut || !is_later) return {};
    next.count = count_to(now.steady);
    if (!next.latest && !next.first_at) next.first_at = cut->at;
    std::erase_if(next.earlier,
                  [&](const Cuts::Earlier& each) { return each.until <= next.count; });
    // The first cut is the earliest, and so has the most of what was shortened before it.
    if (was_shortened_since(next.latest, dataset) ||
        (next.latest && was_given_up(*next.latest, *cut)))
      keep_for_grace(next, next.latest.value_or(*cut), now);
    next.latest = cut;
    return {};
  }));
  const std::set<Piece> named = catalogue_pieces(cuts_.latest());
  if (named == named_before) return {};
  return remove_pieces(*store_, catalogue_of(life_), dataset.entries.size(), named);
}

Result<std::optional<Cut>> Cutter::next_cut(const DatasetEntries& dataset) {
  const Dataset* whole = dataset.catalog.find(dataset.head.name);
  if (whole == nullptr || whole->state != Dataset::State::open) return std::nullopt;
  const std::optional<Cut>& last = cuts_.latest().latest;
  Candidates candidates;
  for (const GroupId group : whole->groups) {
    GroupObjects& objects = objects_of(*whole, group);
    TRY(objects.manifests.refresh());
    // One from before the dataset left this tier may need sources that it no longer names.
    const bool gave_up_sources = objects.manifest().borrowed && whole->tier_sources.empty();
    const std::uint64_t least_version = gave_up_sources ? dataset.when_tiered.settings_version : 0;
    std::ranges::copy_if(objects.manifest().snapshots, std::back_inserter(candidates[group]),
                         [&](const Snapshot& each) {
                           return (!last || each.through > last->at) &&
                                  !objects.manifest().is_past(each.branch) &&
                                  each.settings_version >= least_version &&
                                  goes_with(each, *whole, group);
                         });
    if (candidates[group].empty()) return std::nullopt;
  }
  std::optional<Cut> cut = choose_cut(candidates, !last && !knows_of_the_drop());
  if (!cut) return cut;
  RARE_PATH("tier: a cut is made");
  return under_rules_of(*whole, *cut);
}

// They are cut from the start, so all but the last stay the same.
Result<std::vector<Piece>> Cutter::upload_catalogue(const DatasetEntries& dataset) {
  const std::vector<SharedBytes>& entries = dataset.entries;
  std::vector<Piece> listed = cuts_.latest().catalogue;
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

Result<> Cutter::tend_dropped(const DatasetHead& head, const MayChange& may_change, Now now) {
  TRY(cuts_.refresh());
  TRY(check_branch(cuts_.latest()));
  count_to(now.steady);
  // With no objects at all it was purged already, or is of a restore that never got to its end.
  const bool has_objects = cuts_.exists() || !TRY(store_->list(folder_of(life_), "", 1)).empty();
  if (!has_objects) {
    // Nothing is deleted, since the folder may be mounted at any moment.
    for (const GroupId group : head.groups) {
      GroupObjects& objects = objects_of(head, group);
      objects.manifests = {store_, objects.home.manifests()};
      TRY(objects.manifests.refresh());
      if (!objects.manifests.exists()) TRY(objects.tend_pin(Need()));
    }
    rest_while_empty_ = std::min(2 * rest_while_empty_, timing_.grace / saves_per_grace);
    rests_until_ = now.steady + rest_while_empty_;
    return {};
  }
  if (!cuts_.latest().purge_at && may_change && !TRY(may_change())) return {};
  if (cuts_.latest().count < cuts_.latest().purge_at.value_or(Duration::max())) {
    TRY(cuts_.change([&](Cuts& next) -> Result<> {
      TRY(check_branch(next));
      next.branch = branch_;
      next.count = count_to(now.steady);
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
    TRY(objects.tend_pin(Need()));
    return true;
  }
  TRY(objects.manifests.change([](Manifest& next) -> Result<> {
    next.keep_only_pins();
    return {};
  }));
  if (TRY(deleters_[objects.home.group].step(*store_, objects.home, objects.manifests)))
    return false;
  TRY(remove_pieces(*store_, objects.home.snapshots(), UINT64_MAX, objects.manifest().pieces()));
  TRY(objects.tend_pin(objects.manifest().kept));
  return true;
}

}  // namespace freezeframe::tier
