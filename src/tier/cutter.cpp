#include "tier/cutter.h"

#include "base/check.h"
#include "directory/decide.h"
#include "tier/branches.h"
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
    return part.recovery && later != next.parts.end() && later->recovery > part.recovery;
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
      cut.parts.push_back({group, covering->head, covering->recovery});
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
  return groups_
      .try_emplace(group, store_, Home{branch_.life, group, branch_.number}, settings.tier.sources)
      .first->second;
}

void Cutter::keep_for_grace(Cuts& cuts, Cut cut, Now now) {
  RARE_PATH("tier: a cut is kept for its grace");
  cuts.earlier.push_back({++cuts.numbered, std::move(cut), cuts.count + timing_.grace, now.wall});
  if (counter_ && counter_->numbered + 1 == cuts.numbered) counter_->numbered = cuts.numbered;
}

Result<> Cutter::check_recovery(const Cuts& cuts) const {
  if (recovery_ >= cuts.recovery) return {};
  return fail(ErrorCode::unsafe, "a forced recovery has given up this directory");
}

Result<> Cutter::run(const DatasetEntries& dataset, Now now, Term recovery) {
  recovery_ = recovery;
  TRY(read_cuts(dataset.head));
  TRY(check_recovery(cuts_.latest()));
  if (!checked_) TRY(check_conditional_writes(*store_));
  checked_ = true;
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
    manifests = {store_, objects_of(head, group).home.manifests()};
    TRY(manifests.refresh());
    if (!manifests.exists()) return read;
  }
  const auto is_gone = [&](const Cut& cut) {
    return std::ranges::any_of(cut.parts, [&](const Cut::Part& part) {
      return objects_of(head, part.group).manifest().find(part.snapshot) == nullptr;
    });
  };
  Chain<Cuts> afresh(store_, cuts_of(branch_));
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
  if (!store_->get(mark_of(branch_.life), {})) TRY(store_->create(mark_of(branch_.life), {}));
  return auditor_.run(dataset, cuts_.latest());
}

Result<> Cutter::make_cut(const DatasetEntries& dataset, Now now) {
  const std::vector<Piece> catalogue = TRY(upload_catalogue(dataset));
  std::optional<Cut> cut = TRY(next_cut(dataset));
  if (cut) cut->catalogue = catalogue;
  const std::set<Piece> named_before = catalogue_pieces(cuts_.latest());
  TRY(cuts_.change([&](Cuts& next) -> Result<> {
    TRY(check_recovery(next));
    // The directory that was given up may have dropped the dataset.
    if (std::exchange(next.recovery, recovery_) < recovery_) next.purge_at.reset();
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
  return remove_pieces(*store_, catalogue_of(branch_), dataset.entries.size(), named);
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
                                  !objects.manifest().is_past(each.recovery) &&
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
      TRY(put_piece(*store_, catalogue_of(branch_), next, bytes));
  }
  catalogue_ = {entries.size(), pieces};
  return pieces;
}

Result<> Cutter::tend_dropped(const DatasetHead& head, Now now, Term recovery, bool is_keeper) {
  if (rests(now.steady)) return {};
  recovery_ = recovery;
  awaits_the_drop_ = false;
  TRY(cuts_.refresh());
  count_to(now.steady);
  if (!cuts_.exists() && TRY(store_->list(folder_of(branch_.life), "", 1)).empty())
    return rest_while_empty(head, now);
  awaits_the_drop_ = !is_keeper && !knows_of_the_drop();
  if (awaits_the_drop_) return {};
  // O7. Another cluster's forced recoveries say nothing of this directory.
  if (!is_keeper) recovery_ = std::max(recovery_, cuts_.latest().recovery);
  TRY(check_recovery(cuts_.latest()));
  const bool is_over = cuts_.latest().count >= cuts_.latest().purge_at.value_or(Duration::max());
  return is_over ? purge(head, now) : count_the_grace(now);
}

Result<> Cutter::tend_given_up(const DatasetHead& head, Now now) {
  is_given_up_ = true;
  if (rests(now.steady)) return {};
  // A purge that was cut short may have removed them.
  if (!cuts_.refresh() && cuts_.has_vanished()) cuts_ = {store_, cuts_of(branch_)};
  return tend_dropped(head, now, cuts_.latest().recovery, true);
}

// With no objects at all it was purged already, or is of a restore that never got to its end.
// Nothing is deleted, since the folder may be mounted at any moment.
Result<> Cutter::rest_while_empty(const DatasetHead& head, Now now) {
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

Result<> Cutter::count_the_grace(Now now) {
  TRY(cuts_.change([&](Cuts& next) -> Result<> {
    TRY(check_recovery(next));
    next.recovery = recovery_;
    next.count = count_to(now.steady);
    if (next.latest) keep_for_grace(next, *std::exchange(next.latest, std::nullopt), now);
    if (!next.purge_at) next.purge_at = next.count + timing_.grace;
    return {};
  }));
  rests_until_ = now.steady + timing_.grace / saves_per_grace;
  return {};
}

Result<> Cutter::purge(const DatasetHead& head, Now now) {
  for (purging_ = purging_.value_or(0); *purging_ < head.groups.size(); ++*purging_) {
    if (!TRY(purge(objects_of(head, head.groups[*purging_])))) return {};
  }
  purging_.reset();
  rests_until_ = now.steady + timing_.grace / saves_per_grace;
  const auto is_pinned = [](const auto& each) { return !each.second.manifest().pins.empty(); };
  if (std::ranges::any_of(groups_, is_pinned)) return {};
  RARE_PATH("tier: a branch is purged");
  // Its keepers' notes are about to go, and any directory must be able to finish this.
  TRY(mark_branch(*store_, branch_, BranchState::given_up));
  groups_.clear();
  TRY(remove_own_objects(head));
  TRY(mark_branch(*store_, branch_, BranchState::purged));
  TRY(remove_if_purged(*store_, branch_.life));
  rests_until_ = never;
  return {};
}

// The cuts go last, since they show that the grace is over.
Result<> Cutter::remove_own_objects(const DatasetHead& head) {
  std::vector<std::string> folders{keepers_of(branch_), catalogue_of(branch_)};
  for (const GroupId group : head.groups) {
    const Home home{branch_.life, group, branch_.number};
    folders.insert(folders.end(), {home.snapshots(), home.manifests()});
  }
  folders.push_back(cuts_of(branch_));
  // Another cluster's branch may have groups that this one does not know of.
  folders.push_back(branch_.number == first_branch ? copies_of(branch_.life) : folder_of(branch_));
  for (const std::string& folder : folders) {
    std::vector<std::string> keys = TRY(store_->list(folder, "", SIZE_MAX));
    for (; !keys.empty(); keys.pop_back()) TRY(store_->remove(keys.back()));
  }
  return {};
}

Result<bool> Cutter::purge(GroupObjects& objects) {
  TRY(objects.manifests.refresh());
  if (!objects.manifests.exists()) {
    TRY(objects.tend_pin(Need()));
    return true;
  }
  TRY(objects.manifests.change([this](Manifest& next) -> Result<> {
    // The operator has confirmed that no copy of the cluster still needs the tier.
    if (is_given_up_)
      std::erase_if(next.pins, [](const auto& pin) { return !pin.copy_at.empty(); });
    next.keep_only_pins();
    return {};
  }));
  if (TRY(deleters_[objects.home.group].step(store_, objects.home, objects.manifests)))
    return false;
  TRY(remove_pieces(*store_, objects.home.snapshots(), UINT64_MAX, objects.manifest().pieces()));
  TRY(objects.tend_pin(objects.manifest().kept));
  return true;
}

}  // namespace freezeframe::tier
