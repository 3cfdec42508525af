#include "tier/dataset_entries.h"

#include <set>

#include "base/codec.h"
#include "directory/decide.h"

namespace freezeframe::tier {

using directory::Edit;
using directory::Entry;
using directory::PutDataset;

Cut under_rules_of(const DatasetHead& head, Cut cut) {
  cut.retention = head.retention;
  cut.holds.clear();
  cut.rollup_holds.clear();
  for (const EventHold& hold : head.holds) {
    cut.holds.push_back({hold.from, hold.to});
    if (hold.rollups_from) cut.rollup_holds.push_back({*hold.rollups_from, hold.to});
  }
  cut.rollups_last = directory::rollups_last(head);
  return cut;
}

bool keeps_less(const Cut& cut, const Cut& before) {
  const auto holds_less = [&](std::vector<Hold> Cut::*holds) {
    return !storage::without(storage::merged(before.*holds), storage::merged(cut.*holds)).empty();
  };
  return cut.retention.value_or(Duration::max()) < before.retention.value_or(Duration::max()) ||
         cut.rollups_last < before.rollups_last || holds_less(&Cut::holds) ||
         holds_less(&Cut::rollup_holds);
}

void TieredDatasets::take(const SharedBytes& stored) {
  const SharedBytes encoded = chains_.unpack(stored).value_or(SharedBytes());
  const Entry entry = deserialize<Entry>(encoded.span()).value_or(Entry());
  std::set<std::string> names;
  std::vector<std::string> dropped;
  const bool is_of_a_restore = restoring_;
  for (const Edit& edit : entry.edits) {
    names.insert(dataset_in(edit));
    if (const auto* mark = std::get_if<directory::SetRestoring>(&edit))
      restoring_ = mark->restore != 0;
    const auto* put = std::get_if<PutDataset>(&edit);
    if (put == nullptr) continue;
    const Life life =
        present_.try_emplace(put->head.name, Present{Life{raw(entry.request)}}).first->second.life;
    if (!put->head.tier.empty()) tiered_[life].follows = dropped_[put->head.name];
    if (put->head.state == Dataset::State::dropped) dropped.push_back(put->head.name);
  }
  for (const std::string& name : names) {
    const auto present = present_.find(name);
    if (present == present_.end()) continue;
    present->second.unsorted.push_back(stored);
    const auto tiered = tiered_.find(present->second.life);
    if (tiered == tiered_.end()) continue;
    for (const SharedBytes& each : std::exchange(present->second.unsorted, {}))
      add(tiered->second, name, present->second.chains.unpack(each).value_or(SharedBytes()));
    if (is_of_a_restore) start_afresh(tiered->second);
  }
  for (const std::string& name : dropped) {
    constexpr std::size_t lives_max = 256;
    const auto present = present_.extract(name);
    if (!present || !tiered_.contains(present.mapped().life)) continue;
    std::vector<Life>& lives = dropped_[name];
    if (lives.size() == lives_max) lives.erase(lives.begin());
    lives.push_back(present.mapped().life);
  }
}

void TieredDatasets::add(DatasetEntries& dataset, const std::string& name,
                         const SharedBytes& encoded) {
  Entry entry = deserialize<Entry>(encoded.span()).value_or(Entry());
  const std::size_t left_out =
      std::erase_if(entry.edits, [&](const Edit& edit) { return dataset_in(edit) != name; });
  dataset.entries.push_back(left_out == 0 ? encoded : SharedBytes(serialize(entry)));
  std::ignore = directory::apply_entry(entry, dataset.catalog);
  for (const Edit& edit : entry.edits) {
    const auto* put = std::get_if<PutDataset>(&edit);
    if (put == nullptr) continue;
    const DatasetHead before = std::exchange(dataset.head, put->head);
    if (keeps_less(under_rules_of(dataset.head), under_rules_of(before)))
      dataset.shortened_by = dataset.entries.size();
    if (before.tier != dataset.head.tier || before.restoring != 0) start_afresh(dataset);
  }
}

void TieredDatasets::start_afresh(DatasetEntries& dataset) {
  dataset.when_tiered = dataset.head;
  dataset.tiered_by = dataset.entries.size();
}

}  // namespace freezeframe::tier
