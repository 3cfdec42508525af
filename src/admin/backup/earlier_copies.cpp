#include "admin/backup/earlier_copies.h"

#include "admin/backup/contents.h"
#include "admin/backup/coverage.h"
#include "admin/backup/inventory.h"
#include "runtime/clock.h"

namespace freezeframe::backup {
namespace {

// A mistyped name must not pass for a prune that had nothing to do.
Result<> check_known(const Manifest& manifest, const Choice& choice) {
  for (const std::uint32_t number : choice.copies) {
    if (std::ranges::count(manifest.earlier, number, &EarlierCopy::number) == 0)
      return fail(ErrorCode::not_found, "the backup has no copy {}", number);
  }
  for (const std::string& name : choice.datasets) {
    const auto is_named = [&](const EarlierCopy& copy) { return copy.cut.name == name; };
    if (std::ranges::none_of(manifest.earlier, is_named) &&
        std::ranges::count(manifest.datasets, name, &DatasetCut::name) == 0)
      return fail(ErrorCode::not_found, "the backup has no dataset '{}'", name);
  }
  return {};
}

bool takes(const Pruning& pruning, const EarlierCopy& copy, Instant now) {
  const auto allows = [](const auto& given, const auto& own) {
    return given.empty() || std::ranges::count(given, own) > 0;
  };
  return allows(pruning.choice.datasets, copy.cut.name) &&
         allows(pruning.choice.copies, copy.number) &&
         (!pruning.older_than || now - copy.kept_since >= *pruning.older_than);
}

}  // namespace

Result<EarlierCopy::Part> store_part(BackupFolder& folder, const GroupCopy& group) {
  const Piece piece = TRY(folder.put(group.id, serialize(group)));
  TRY(folder.keep_twice(group.id, piece));
  TRY(folder.keep_twice(group.id, group.base));
  return EarlierCopy::Part{group.id, piece};
}

Result<> add_part(BackupFolder& folder, const GroupCopy& group, EarlierCopy& copy) {
  copy.parts.push_back(TRY(store_part(folder, group)));
  copy.spans = storage::common(copy.spans, spans_of(folder, group, copy.cut.reach()));
  return {};
}

// Within one life of a cluster no group's id is used twice, so a name need not be compared.
Result<> keep_earlier_copies(BackupFolder& folder, const Manifest& last,
                             const Catalog& last_catalog, Manifest& next) {
  next.earlier = last.earlier;
  next.copies_numbered = last.copies_numbered;
  for (const DatasetCut& cut : last.datasets) {
    const Dataset& dataset = *TRY(last_catalog.dataset(cut.name));
    std::vector<const GroupCopy*> groups;
    for (const GroupId id : dataset.groups) {
      if (const GroupCopy* group = last.find(id)) groups.push_back(group);
    }
    const auto is_lacking = [&](const GroupCopy* group) {
      const GroupCopy* later = next.find(group->id);
      return later == nullptr || may_have_more(folder, *group, cut.reach(), *later);
    };
    if (dataset.sensors.empty() || std::ranges::none_of(groups, is_lacking)) continue;
    EarlierCopy copy{.number = ++next.copies_numbered,
                     .cut = cut,
                     .entry_count = last.entry_count_of(cut.name),
                     .kept_since = next.taken_at,
                     .dropped = next.find(groups.front()->id) == nullptr,
                     .spans = {{beginning_of_time, end_of_time}},
                     .records = count_records(folder, last, dataset, cut.at)};
    for (const GroupCopy* group : groups) TRY(add_part(folder, *group, copy));
    next.earlier.push_back(std::move(copy));
  }
  return {};
}

// The manifest goes first, so a kill leaves only files that nothing needs. Those go first here.
Result<Outcome> prune(const std::filesystem::path& folder, const Pruning& pruning,
                      const Confirm& confirm) {
  Contents contents = TRY(Contents::open(folder, BackupFolder::Use::prune));
  Manifest& manifest = contents.manifest;
  TRY(contents.folder->renew_twin());
  std::uint64_t bytes = TRY(Inventory(*contents.folder, manifest).delete_the_rest());
  TRY(check_known(manifest, pruning.choice));
  std::vector<EarlierCopy> pruned;
  const Instant now = wall_now();
  for (EarlierCopy& copy : std::exchange(manifest.earlier, {}))
    (takes(pruning, copy, now) ? pruned : manifest.earlier).push_back(std::move(copy));
  if (!pruned.empty()) {
    TRY(confirm(pruned));
    const auto commit = [&]() -> Result<bool> {
      const Result<> done = contents.folder->commit(manifest);
      if (done || done.error().code == ErrorCode::no_space) return done.has_value();
      return fail(done.error());
    };
    const bool had_room = TRY(commit());
    if (!had_room) TRY(contents.folder->mark_as_pruned(pruned));
    bytes = TRY(Inventory(*contents.folder, manifest).delete_the_rest());
    if (!had_room) TRY(commit());
  }
  Outcome outcome = outcome_of(*contents.folder, manifest, contents.catalog);
  outcome.changed = std::move(pruned);
  outcome.bytes = bytes;
  return outcome;
}

}  // namespace freezeframe::backup
