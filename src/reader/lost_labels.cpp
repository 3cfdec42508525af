#include "reader/lost_labels.h"

#include <algorithm>

#include "base/fail.h"

namespace freezeframe::reads {
namespace {

GroupId group_of(const Dataset& dataset, const LostLabels& lost) {
  return lost.place < dataset.groups.size() ? dataset.groups[lost.place] : directory_group;
}

bool is_before_the_end(Instant at, const LostLabels& lost) {
  return at <= lost.through.value_or(end_of_time);
}

bool is_within(Instant at, const LostLabels& lost) {
  return lost.after < at && is_before_the_end(at, lost);
}

bool is_lost(SensorId sensor, const LostLabels& lost) {
  return lost.sensors_from <= raw(sensor) && raw(sensor) < lost.sensors_to;
}

tl::unexpected<Error> refusal(GroupId group) {
  return fail(ErrorCode::lost,
              "the directory has lost the names, tags or classes that sensors of group {} had "
              "then; --current-names reads their records",
              raw(group));
}

}  // namespace

bool lacks_a_loss(const Dataset& dataset, const LabelsShown& shown) {
  return std::ranges::any_of(shown, [&](const auto& each) {
    const auto [group, version] = each;
    if (version == 0 || version > dataset.settings_version) return false;
    const auto has_no_end = [&, &each = each](const LostLabels& lost) {
      return !lost.through && group_of(dataset, lost) == each.first && lost.version <= each.second;
    };
    return version > dataset.labels_version(group) ||
           std::ranges::any_of(dataset.lost_labels, has_no_end);
  });
}

Result<> LabelsUse::check_group(const Dataset& dataset, GroupId group) const {
  for (const LostLabels& lost : dataset.lost_labels) {
    if (group_of(dataset, lost) == group && is_within(at, lost)) return refusal(group);
  }
  return {};
}

Result<> LabelsUse::check_classes(const Dataset& dataset,
                                  std::span<const std::string> classes) const {
  for (const LostLabels& lost : dataset.lost_labels) {
    const GroupId group = group_of(dataset, lost);
    if (is_within(at, lost) && dataset.is_in(classes, group)) return refusal(group);
  }
  return {};
}

// A sensor that came after the loss may have late records of any instant, but only in later
// revisions.
Result<> LabelsUse::check_newest(const Dataset& dataset, GroupId group, SensorId newest) const {
  for (const LostLabels& lost : dataset.lost_labels) {
    if (group_of(dataset, lost) != group || lost.sensors_from == lost.sensors_to ||
        !is_before_the_end(at, lost))
      continue;
    if (is_lost(newest, lost) ||
        (raw(newest) >= lost.sensors_to && is_before_the_end(revision.value_or(at), lost)))
      return refusal(group);
  }
  return {};
}

Result<> LabelsUse::check_sensors(const Dataset& dataset, std::span<const SensorId> sensors) const {
  for (const LostLabels& lost : dataset.lost_labels) {
    if (!is_before_the_end(at, lost)) continue;
    const GroupId group = group_of(dataset, lost);
    for (const SensorId id : sensors) {
      const Sensor* sensor = dataset.find(id);
      if (sensor != nullptr && sensor->home() == group && (is_lost(id, lost) || lost.after < at))
        return refusal(group);
    }
  }
  return {};
}

}  // namespace freezeframe::reads
