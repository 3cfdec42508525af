#include "admin/backup/lone_spans.h"

#include <list>

#include "admin/backup/live_cut.h"

namespace freezeframe::backup {
namespace {

using storage::Spans;

Spans kept_by(const BackupFolder& folder, const GroupCopy& copy) {
  const Result<storage::Base> base = folder.load<storage::Base>(copy.id, copy.base);
  return base ? storage::common(base->kept, {{beginning_of_time, copy.whole_to}}) : Spans();
}

Spans not_in_the_folder(Spans spans, GroupId group, const BackupFolder& folder,
                        const Manifest& last) {
  if (const GroupCopy* copy = last.find(group); copy != nullptr && !spans.empty())
    spans = storage::without(spans, kept_by(folder, *copy));
  for (const EarlierCopy& earlier : last.earlier) {
    const auto part = std::ranges::find(earlier.parts, group, &EarlierCopy::Part::group);
    if (spans.empty() || part == earlier.parts.end() || earlier.cut.rest_is_lost) continue;
    const Result<GroupCopy> copy = folder.load<GroupCopy>(group, part->copy);
    if (copy) spans = storage::without(spans, kept_by(folder, *copy));
  }
  return spans;
}

// Replicas expire each step at slightly different times, so the one that is furthest on decides.
Nodes keepers_of_more(const GroupCopier& copier, const BackupFolder& folder, const Manifest& last) {
  std::map<NodeId, freezeframe::Inventory> inventories;
  Instant expiry = beginning_of_time;
  for (const auto& [node, status] : copier.last_survey()) {
    if (!status.keeping || !status.keeping->inventory) continue;
    expiry = std::max(expiry, (inventories[node] = *status.keeping->inventory).expiry);
  }
  const GroupCopy& copy = copier.copy();
  const Spans in_force = storage::either(copy.config.settings.holds, {{expiry, end_of_time}});
  Spans lacking = storage::common(inventories[copy.source].without_records, in_force);
  lacking = not_in_the_folder(std::move(lacking), copy.id, folder, last);
  Nodes keepers;
  for (const auto& [node, has] : inventories) {
    const Spans more = storage::without(
        storage::common(lacking, {{beginning_of_time, has.through}}), has.without_records);
    if (!more.empty()) keepers.push_back(node);
    lacking = storage::without(lacking, more);
  }
  return keepers;
}

}  // namespace

Result<std::vector<FurtherCopy>> copy_lone_spans(const Dataset& dataset,
                                                 const std::vector<GroupCopier*>& copiers,
                                                 const BackupFolder& folder, const Manifest& last) {
  std::vector<Nodes> keepers;
  keepers.reserve(copiers.size());
  for (const GroupCopier* each : copiers) keepers.push_back(keepers_of_more(*each, folder, last));
  std::vector<FurtherCopy> copies;
  while (!std::ranges::all_of(keepers, [](const Nodes& each) { return each.empty(); })) {
    std::list<GroupCopier> further;
    std::vector<GroupCopier*> all;
    for (std::size_t nth = 0; nth < copiers.size(); ++nth) {
      all.push_back(&further.emplace_back(*copiers[nth]));
      if (keepers[nth].empty()) continue;
      further.back().use_only(keepers[nth].back());
      keepers[nth].pop_back();
    }
    FurtherCopy copy{TRY(copy_live(dataset, all, {dataset.name, beginning_of_time}))};
    for (GroupCopier& copier : further) {
      TRY(copier.take_stock());
      copy.groups.push_back(copier.copy());
    }
    copies.push_back(std::move(copy));
  }
  return copies;
}

}  // namespace freezeframe::backup
