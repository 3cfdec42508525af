#include "admin/backup/restored_settings.h"

#include "directory/decide.h"

namespace freezeframe::backup {
namespace {

// What the bases of a dataset's groups have between them.
struct Holdings {
  Instant horizon = end_of_time;
  Instant whole_from = beginning_of_time;  // The latest horizon.
  storage::Spans kept;
  storage::Spans rollups;
  std::uint64_t rollups_kept_under = UINT64_MAX;  // The earliest version of the settings.
};

Result<Holdings> holdings_of(const Contents& backup, const std::string& name) {
  Holdings all;
  for (const GroupCopy& group : backup.manifest.groups) {
    if (backup.catalog.find(group.id)->dataset != name) continue;
    const auto base = TRY(backup.folder->load<storage::Base>(group.id, group.base));
    all.horizon = std::min(all.horizon, base.horizon);
    all.whole_from = std::max(all.whole_from, base.horizon);
    all.kept = storage::either(all.kept, base.kept);
    all.rollups = storage::either(all.rollups, base.rollups.covered);
    if (base.ages && !base.rollups.roots.empty())
      all.rollups_kept_under = std::min(all.rollups_kept_under, base.ages->settings_version);
  }
  return all;
}

// The first span is from the least horizon, which an outage leaves further back than the
// retention. Any other is of a hold that had been dropped, and had yet to expire.
storage::Spans spans_to_hold(const DatasetHead& dataset, const DatasetCut& cut,
                             const Holdings& holdings) {
  const Hold recent{std::min(cut.at, holdings.horizon), cut.reach()};
  std::vector<Hold> held{{recent.from, end_of_time}};
  for (const EventHold& hold : dataset.holds) held.push_back({hold.from, hold.to});
  storage::Spans spans = storage::without(holdings.kept, storage::merged(held));
  // The end of a silence is kept for the sake of a hold, and needs none of its own.
  std::erase_if(spans, [](const Hold& span) { return span.to - span.from == 1ns; });
  spans.insert(spans.begin(), recent);
  return spans;
}

// The catalogue is taken after the files, so it may have shortened the rollups' life since, or
// turned them off, which no hold withstands. That change is taken back.
void keep_rollups(const Contents& backup, const Dataset& copied, std::uint64_t since_version,
                  DatasetHead& head) {
  const std::span entries =
      std::span(backup.entries).subspan(entries_before(copied, backup.entries));
  for (const directory::Entry& entry : entries) {
    for (const directory::Edit& edit : entry.edits) {
      const auto* put = std::get_if<directory::PutDataset>(&edit);
      if (put == nullptr || put->head.name != copied.name ||
          put->head.settings_version < since_version ||
          directory::rollups_last(put->head) <= directory::rollups_last(head))
        continue;
      if (!head.rollup) head.rollup = put->head.rollup;
      head.rollup_retention = put->head.rollup_retention;
    }
  }
}

}  // namespace

Result<DatasetHead> settings_that_keep(const Contents& backup, DatasetHead head,
                                       Outcome::Dataset& restored) {
  const DatasetCut& cut =
      *std::ranges::find(backup.manifest.datasets, restored.name, &DatasetCut::name);
  if (head.archive || cut.reach() == beginning_of_time) return head;
  const Holdings holdings = TRY(holdings_of(backup, restored.name));
  keep_rollups(backup, *backup.catalog.find(restored.name), holdings.rollups_kept_under, head);
  if (cut.rest_is_lost) head.late_log_lost_through = cut.reach();
  if (cut.rest_is_lost && cut.at < cut.reach()) {
    head.lost.push_back({cut.at, cut.reach()});
    std::ranges::sort(head.lost, {}, &LostSpan::after);
    restored.lost_through = cut.reach();
  }
  // 0.7.0 logged a trigger's progress only at its firings, so what had expired since is no miss.
  for (Trigger& trigger : head.triggers)
    trigger.noted_through = std::max(trigger.noted_through, std::min(holdings.whole_from, cut.at));
  const bool rollups_expire = head.rollup && head.rollup_retention && !holdings.rollups.empty();
  if (!head.retention && !rollups_expire) return head;
  const std::size_t first = head.holds.size();
  // An old backup would otherwise expire as soon as it was restored.
  for (const Hold& span : spans_to_hold(head, cut, holdings)) {
    restored.holds.push_back(++head.holds_made);
    head.holds.push_back({head.holds_made, span.from, span.to, "restored from a backup"});
  }
  if (head.rollup) {
    EventHold& recent = head.holds[first];
    recent.rollups_from =
        storage::either(holdings.rollups, {{recent.from, recent.to}}).front().from;
  }
  return head;
}

}  // namespace freezeframe::backup
