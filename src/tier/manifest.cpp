#include "tier/manifest.h"

namespace freezeframe::tier {
namespace {

using namespace storage;

// While one group stalls, the next cut is either just past the last or, once it resumes, at the
// present. So the others keep this many snapshots at each end.
constexpr std::size_t snapshots_at_each_end = 8;
// A slow replica may still add a snapshot after this many later ones.
constexpr std::ptrdiff_t snapshots_under_way_max = 2;

template <class Item, class Key>
const Item* find_in(const std::vector<Item>& items, const Key& key, Key Item::*field) {
  const auto found = std::ranges::find(items, key, field);
  return found != items.end() ? &*found : nullptr;
}

void shrink(Need& kept, Need needed) {
  needed.spans = common(kept.spans, needed.spans);
  needed.rollups = common(kept.rollups, needed.rollups);
  needed.late_after = std::max(kept.late_after, needed.late_after);
  kept = std::move(needed);
}

}  // namespace

Manifest::Pin Manifest::Pin::of(std::uint64_t id, const Base& base) {
  Pin pin{id, common(base.kept, {{beginning_of_time, base.at()}}), base.late.refs()};
  if (!base.rollups.roots.empty())
    pin.rollups = common(base.rollups.kept(), {{beginning_of_time, base.rollups.through}});
  return pin;
}

Need Manifest::Pin::need() const {
  Need need{.spans = spans, .rollups = rollups};
  for (const FileRef& file : late_files) need.add_late(file);
  return need;
}

void Manifest::Pin::narrow_to(const Need& kept) {
  spans = common(spans, kept.spans);
  rollups = common(rollups, kept.rollups);
  // Any file that is named may be one that was beneath an index.
  std::erase_if(late_files, [&](const FileRef& file) {
    return !kept.covers(file) && (!file.has_children() || kept.late_files.empty());
  });
}

const Manifest::Claim* Manifest::claim_of(NodeId node) const {
  return find_in(claims, node, &Claim::node);
}

bool Manifest::has_claims_of(const Nodes& replicas) const {
  return !replicas.empty() &&
         std::ranges::all_of(replicas, [this](NodeId node) { return claim_of(node) != nullptr; });
}

const Manifest::Snapshot* Manifest::find(const Piece& head) const {
  return find_in(snapshots, head, &Snapshot::head);
}

bool Manifest::awaits_reading(FileName file) const {
  return std::ranges::any_of(uploads, [&](const Upload& each) { return each.file.name == file; });
}

std::set<Piece> Manifest::pieces() const {
  std::set<Piece> all;
  for (const Snapshot& snapshot : snapshots) {
    all.insert(snapshot.head);
    all.insert(snapshot.log.begin(), snapshot.log.end());
  }
  return all;
}

Need Manifest::pinned() const {
  Need need;
  for (const Pin& pin : pins) need.add(pin.need());
  return need;
}

// A snapshot is whole only once every file beneath its base has a receipt.
Instant Manifest::whole_base() const {
  Instant base = inherited_base;
  for (const Snapshot& each : snapshots) {
    if (each.awaited.empty()) base = std::max(base, each.base);
  }
  return base;
}

Need Manifest::always_kept() const {
  return {without(kept.spans, returned.spans), kept.late_after, kept.late_files,
          without(kept.rollups, returned.rollups), kept.late_spans};
}

void Manifest::take_back(const Need& need) {
  const Need gained{.spans = without(need.spans, kept.spans),
                    .rollups = without(need.rollups, kept.rollups)};
  returned.add(gained);
  kept.add(gained);
}

void Manifest::put(Claim claim) {
  kept.add({.late_files = claim.need.late_files, .late_spans = claim.need.late_spans});
  const auto own = std::ranges::find(claims, claim.node, &Claim::node);
  (own != claims.end() ? *own : claims.emplace_back()) = std::move(claim);
}

// With no snapshot, nothing would hold what an operator has just shortened (O4).
void Manifest::narrow(const Nodes& replicas, Term latest) {
  if (latest < std::max(term, recovery) || !has_claims_of(replicas) || snapshots.empty()) return;
  const auto has_left = [&](const Claim& claim) { return !contains(replicas, claim.node); };
  const bool roster_changed = std::erase_if(claims, has_left) > 0;
  Need needed = pinned();
  for (const Claim& claim : claims) needed.add(claim.need);
  for (const Snapshot& snapshot : snapshots) needed.add(snapshot.need);
  const Need before = kept;
  shrink(kept, std::move(needed));
  returned.spans = common(returned.spans, kept.spans);
  returned.rollups = common(returned.rollups, kept.rollups);
  if (roster_changed || kept != before) term = latest;
}

bool Manifest::add(const Snapshot& snapshot) {
  if (find(snapshot.head) != nullptr) return true;
  const std::set<Piece> listed = pieces();
  const auto is_safe = [&](const Piece& piece) {
    return piece.order >= order_of(closed_before) || listed.contains(piece);
  };
  if (is_past(snapshot.recovery) || snapshot.through < closed_before ||
      !std::ranges::all_of(snapshot.log, is_safe) ||
      !without(snapshot.need.spans, kept.spans).empty() ||
      !without(snapshot.need.rollups, kept.rollups).empty() ||
      snapshot.need.late_after < kept.late_after) {
    return false;
  }
  snapshots.insert(std::ranges::upper_bound(snapshots, snapshot.through, {}, &Snapshot::through),
                   snapshot);
  if (std::ssize(snapshots) > snapshots_under_way_max)
    closed_before = std::max(closed_before, snapshots.rbegin()[snapshots_under_way_max].through);
  return true;
}

void Manifest::follow(const Cuts& cuts, GroupId group) {
  std::set<Piece> named;
  const auto name = [&](const Cut& each) {
    const Cut::Part* part = find_in(each.parts, group, &Cut::Part::group);
    if (part != nullptr) named.insert(part->snapshot);
    return part != nullptr && find(part->snapshot) != nullptr;
  };
  // Another replica has seen later cuts, which may name other snapshots.
  if (cuts.purge_at || (cuts.latest ? cuts.latest->at : beginning_of_time) < cut) return;
  if (cuts.latest && name(*cuts.latest)) cut = cuts.latest->at;
  closed_before = std::max(closed_before, cut);
  for (const Cuts::Earlier& earlier : cuts.earlier) name(earlier.cut);
  for (const Pin& pin : pins) {
    if (pin.snapshot) named.insert(*pin.snapshot);
  }
  const auto past_cut = std::ranges::upper_bound(snapshots, cut, {}, &Snapshot::through);
  const std::span later(past_cut, snapshots.end());
  // The slowest class has yet to reach the rest.
  const std::size_t reached = std::ranges::count_if(later, [&](const Snapshot& each) {
    return each.through <= later.back().through - cuts.lateness;
  });
  for (std::size_t nth = 0; nth < later.size(); ++nth) {
    if (nth < snapshots_at_each_end || nth + snapshots_at_each_end >= reached)
      named.insert(later[nth].head);
  }
  std::erase_if(snapshots, [&](const Snapshot& each) { return !named.contains(each.head); });
}

void Manifest::keep_only_pins() {
  claims.clear();
  uploads.clear();
  std::erase_if(snapshots, [this](const Snapshot& snapshot) {
    return std::ranges::count(pins, std::optional(snapshot.head), &Pin::snapshot) == 0;
  });
  closed_before = end_of_time;
  shrink(kept, pinned());
}

}  // namespace freezeframe::tier
