#include "frontend/triggers/unfollowed.h"

#include <algorithm>
#include <map>

#include "base/fail.h"
#include "client/lookalikes.h"
#include "client/read_options.h"
#include "directory/origins.h"
#include "formats/recording.h"
#include "frontend/triggers/timing.h"
#include "text/time_text.h"

namespace freezeframe::triggers {
namespace {

// Those that `of` names. It follows a sensor through a rename.
std::vector<SensorId> referred_by(const Trigger& trigger, const Dataset& dataset) {
  reads::Wanted wanted;
  reads::add_expressions(trigger.derive, wanted);
  reads::add_expressions({&trigger.condition, 1}, wanted);
  std::vector<SensorId> referred;
  for (const std::string& name : wanted.referred) {
    const Sensor* named = nullptr;
    for (const LabelChange& change : dataset.label_changes) {
      if (change.before.name == name) named = dataset.find(change.sensor);
    }
    if (const Sensor* present = dataset.find(name)) named = present;
    if (named != nullptr) referred.push_back(named->id);
  }
  return referred;
}

bool is_declared_apart(const Dataset& dataset, SensorId id) {
  return std::ranges::any_of(devices::with_kin(dataset, {id}), [&](SensorId kin) {
    return formats::tag_in(dataset.find(kin)->tags, devices::follows_tag) == follows_none;
  });
}

Result<std::string> describe_successor(const std::vector<SensorId>& named, const Dataset& dataset,
                                       Reader& reader) {
  const std::vector<SensorId> watched = devices::with_kin(dataset, named);
  if (watched.size() == dataset.sensors.size()) return std::string();
  for (const Lookalikes& set : unsettled_lookalikes(dataset, watched)) {
    std::vector<SensorId> followed;
    std::vector<SensorId> others;
    for (const SensorId id : set) {
      if (std::ranges::binary_search(watched, id)) {
        followed.push_back(id);
      } else if (!dataset.find(id)->retired && !is_declared_apart(dataset, id)) {
        others.push_back(id);
      }
    }
    if (others.empty()) continue;
    const Instant stable = TRY(stable_for(reader, set));
    const Result<Instant> read = last_stamp_of(reader, followed, stable);
    const Instant end = reads::is_gone(read) ? beginning_of_time : TRY(read);
    for (const SensorId id : others) {
      const Result<Instant> last = last_stamp_of(reader, {id}, stable);
      if (reads::is_gone(last) || TRY(last) <= end + timing::outlasted_after) continue;
      return fmt::format(
          "'{}' has ended, and it does not follow '{}', which may be the same device. In the "
          "device's entry, give the tag `follows_sensor` the value \"{}\" if so, or else \"{}\"",
          dataset.find(followed.back())->name, dataset.find(id)->name, raw(followed.back()),
          follows_none);
    }
  }
  return std::string();
}

std::string describe_late_tag(const std::vector<SensorId>& named, const Dataset& dataset,
                              CheckedSpan checked) {
  const Instant since = std::max(checked.after, checked.through - timing::late_tag_shown_for);
  std::optional<std::vector<SensorId>> watched;
  std::map<SensorId, Instant> untagged_until;
  for (const LabelChange& change : dataset.label_changes) {
    if (!change.after || *change.after < since ||
        !formats::tag_in(change.before.tags, devices::follows_tag).empty() ||
        std::ranges::binary_search(named, change.sensor))
      continue;
    const std::string_view tag =
        formats::tag_in(dataset.find(change.sensor)->tags, devices::follows_tag);
    if (tag.empty() || tag == follows_none) continue;
    if (!watched) watched = devices::with_kin(dataset, named);
    if (std::ranges::binary_search(*watched, change.sensor))
      untagged_until[change.sensor] = *change.after;
  }
  if (untagged_until.empty()) return {};
  const auto& [id, until] = *untagged_until.rbegin();
  return fmt::format(
      "it has followed '{}' only since {}, so look for that sensor's earlier faults with `events`, "
      "and hold them by hand",
      dataset.find(id)->name, format_instant(until));
}

}  // namespace

Result<std::string> describe_unfollowed(const Trigger& trigger, const Dataset& dataset,
                                        Reader& reader, CheckedSpan checked) {
  std::vector<std::vector<SensorId>> uses{dataset.select(trigger.filter)};
  for (const SensorId id : referred_by(trigger, dataset)) uses.push_back({id});
  std::string late_tag;
  for (const std::vector<SensorId>& named : uses) {
    if (std::string text = TRY(describe_successor(named, dataset, reader)); !text.empty())
      return text;
    if (late_tag.empty()) late_tag = describe_late_tag(named, dataset, checked);
  }
  return late_tag;
}

}  // namespace freezeframe::triggers
