#include "directory/label_losses.h"

#include <algorithm>

#include "base/check.h"
#include "base/fail.h"

namespace freezeframe::directory {
namespace {

// A reader may still hold the lost catalogue, with versions that no group was told of. It fetches
// another, and so finds out, only when a group shows a version above all of those.
constexpr std::uint64_t versions_skipped = std::uint64_t{1} << 32;

}  // namespace

std::set<GroupId> groups_relabelled_by(const Catalog& catalog, const Edits& edits) {
  std::set<GroupId> groups;
  for (const Edit& edit : edits) {
    const auto* put = std::get_if<PutDataset>(&edit);
    const Dataset* dataset = put != nullptr ? catalog.find(put->head.name) : nullptr;
    if (dataset == nullptr) continue;
    const std::vector<std::uint64_t>& before = dataset->labels_versions;
    const std::vector<std::uint64_t>& after = put->head.labels_versions;
    for (std::size_t place = 0; place < std::min(after.size(), dataset->groups.size()); ++place) {
      if (after[place] != (place < before.size() ? before[place] : 0))
        groups.insert(dataset->groups[place]);
    }
  }
  return groups;
}

void LabelLosses::on_config(GroupId group, const Config& config) {
  if (config.settings.labels_version == 0) return;
  Shown& shown = shown_[group];
  shown.finished = shown.finished || config.finished();
  if (config.settings.labels_version <= shown.version) return;
  shown.version = config.settings.labels_version;
  shown.steps = config.labels_steps;
}

bool LabelLosses::is_ahead(const Dataset& dataset, GroupId group) const {
  const auto shown = shown_.find(group);
  return shown != shown_.end() && shown->second.version > dataset.labels_version(group);
}

std::uint64_t LabelLosses::labels_version(const Dataset& dataset, GroupId group) const {
  return is_ahead(dataset, group) ? shown_.at(group).version : dataset.labels_version(group);
}

Result<> LabelLosses::check_hide_none(const Catalog& catalog, const Edits& edits) const {
  for (const GroupId group : groups_relabelled_by(catalog, edits)) {
    const Dataset& dataset = *catalog.find(catalog.find(group)->dataset);
    if (!is_ahead(dataset, group)) continue;
    return fail(ErrorCode::unavailable,
                "nothing was changed: the directory has lost changes to the sensors of '{}', and "
                "needs an answer from each of its groups first; see `freezeframe status`",
                dataset.name);
  }
  return {};
}

// An archive's pictures keep the labels that it was finished with, and it has none before that.
Instant LabelLosses::lost_after(const Dataset& dataset, GroupId group) const {
  if (!is_ahead(dataset, group)) return end_of_time;
  const Shown& shown = shown_.at(group);
  if (dataset.archive)
    return shown.finished && dataset.state == Dataset::State::open ? beginning_of_time
                                                                   : end_of_time;
  const auto first_lost = std::ranges::upper_bound(shown.steps, dataset.labels_version(group), {},
                                                   &LabelsStep::version);
  return first_lost != shown.steps.end() ? first_lost->since : beginning_of_time;
}

Edits LabelLosses::give_up(const Dataset& dataset, std::uint64_t sensors_shown) const {
  const bool lacks_sensors = has_unlisted_sensors(dataset, sensors_shown);
  std::vector<std::uint32_t> places;
  std::uint64_t version = dataset.settings_version;
  for (std::uint32_t place = 0; place < dataset.groups.size(); ++place) {
    if (!lacks_sensors && !is_ahead(dataset, dataset.groups[place])) continue;
    places.push_back(place);
    version = std::max(version, labels_version(dataset, dataset.groups[place]));
  }
  if (places.empty()) return {};
  RARE_PATH("directory: lost labels are given up");
  DatasetHead head = dataset;
  head.omissions_version = head.settings_version = version + versions_skipped;
  head.labels_versions.resize(head.groups.size());
  for (const std::uint32_t place : places) {
    head.labels_versions[place] = head.settings_version;
    LostLabels lost{place, head.settings_version, lost_after(dataset, dataset.groups[place])};
    if (lacks_sensors) {
      lost.sensors_from = dataset.sensors.size();
      lost.sensors_to = sensors_shown;
    }
    if (lacks_sensors || lost.after != end_of_time) head.lost_labels.push_back(lost);
  }
  return {PutDataset{std::move(head)}};
}

// An archive that has lost sensors takes no others, so reads of it stay refused.
bool has_unlisted_sensors(const Dataset& dataset, std::uint64_t sensors_shown) {
  const auto lists_them = [&](const LostLabels& lost) { return lost.sensors_to >= sensors_shown; };
  return !dataset.archive && sensors_shown > dataset.sensors.size() &&
         std::ranges::none_of(dataset.lost_labels, lists_them);
}

Edits end_lost_labels(const Dataset& dataset, GroupId group, const Config& config) {
  const auto ends = [&](const LostLabels& lost) {
    return !lost.through && dataset.groups[lost.place] == group &&
           lost.version <= config.settings.labels_version;
  };
  if (std::ranges::none_of(dataset.lost_labels, ends)) return {};
  DatasetHead head = dataset;
  for (LostLabels& lost : head.lost_labels) {
    if (ends(lost)) lost.through = config.bound;
  }
  return {PutDataset{std::move(head)}};
}

}  // namespace freezeframe::directory
