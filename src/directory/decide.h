// The rules of the catalogue: which changes are allowed, and what each comes to.
#pragma once

#include "directory/edit.h"

namespace freezeframe::directory {

// The edits that make `change`, none if it has been made already; or why it is refused. With
// `dates_classes`, a change of a sensor's class gets an instant, as a change of its labels does.
Result<Edits> decide(const Catalog& catalog, const Change& change, Instant now = {},
                     std::uint32_t least_group_id = 0, bool dates_classes = true);

// The edit that puts this head, and has its groups told.
Edits with_new_settings(DatasetHead head);

// The settings that one of the dataset's groups should hold.
Settings settings_for(const Dataset& dataset, GroupId group);
// The same but for the life of the tier and the class, so no group may be given these.
Settings settings_for(const DatasetHead& dataset, GroupId group);

// Whether a group that holds `held` needs no term to learn `wanted`. Versions do not count, so
// adding a group, which concerns the anchor alone, makes no work for the others.
bool settings_agree(const Settings& held, const Settings& wanted);

// Above the id of every group that the catalogue has or had.
std::uint32_t next_group_id(const Catalog& catalog);

// A hold forbids dropping a dataset.
Result<const Dataset*> dataset_to_drop(const Catalog& catalog, const std::string& name);

// How long a dataset, or a group with these settings, keeps rollups. Zero if it has none.
template <class HeadOrSettings>
Duration rollups_last(const HeadOrSettings& each) {
  return each.rollup ? each.rollup_retention.value_or(Duration::max()) : Duration::zero();
}

}  // namespace freezeframe::directory
