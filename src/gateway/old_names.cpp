#include "gateway/old_names.h"

#include "wire/name_mark.h"

namespace freezeframe::gateway {
namespace {

// By timed records that wait for a newer catalogue. The script then gives up its streams.
constexpr Duration frontier_held_max = 10s;

// A script fetches the catalogue each second.
constexpr Duration names_last = 1s;
constexpr Duration out_of_touch_after = names_last + 200ms;

// A caller may have looked a name up just before the new catalogue came.
constexpr Duration callers_follow_within = 250ms;

}  // namespace

void OldNames::on_answer() {
  answered_at_ = context_.now.steady;
  is_cut_off_ = false;
  if (waits_since_ != never && ++answers_in_wait_ == 1) context_.log({Event::Kind::catalog_needed});
}

bool OldNames::may_have_missed_news(const GroupWriter& writer) const {
  const Uptime now = context_.now.steady;
  const MainStream& stream = writer.stream();
  if (now < answered_at_ + names_last || !stream.is_open()) return false;
  return now >= std::max(writer.acked_at(), stream.asked_at()) + names_last ||
         (writer.doubts_names() && stream.writer()->lacks_config());
}

bool OldNames::is_out_of_touch() const {
  return is_cut_off_ || context_.now.steady >= answered_at_ + out_of_touch_after;
}

std::uint64_t OldNames::version_known() const {
  return std::max(context_.dataset->settings_version, version_lost_);
}

// Null unless that name still means its former sensor to this script, which must know that sensor.
const std::string* OldNames::name_in_use(const NameChanges::Passed& passed) const {
  const std::string& listed = context_.dataset->find(passed.former)->name;
  if (mark_of_name(listed) == passed.name_mark) return &listed;
  for (const auto& [name, sensor] : given_up_) {
    if (sensor == passed.former && mark_of_name(name) == passed.name_mark) return &name;
  }
  return nullptr;
}

// True unless its records were being refused already.
bool OldNames::refuse_for_a_moment(SensorId sensor, const std::string& name) {
  misnamed_until_ = context_.clock_at(context_.now.steady) + callers_follow_within;
  if (misnamed_.contains(sensor)) return false;
  misnamed_[sensor] = fmt::format(
      "this writer went by an old catalogue, whose '{}' has since been retired or replaced", name);
  return true;
}

// For settings with later labels than the catalogue. True if all records must wait for a newer one.
bool OldNames::heed(const Settings& shown, std::map<GroupId, GroupWriter>& writers) {
  const std::uint64_t known = version_known();
  const std::optional<NameChanges>& changes = shown.name_changes;
  if (!changes || changes->unlisted_version > known ||
      (answered_at_ == long_ago && changes->retired_version > known)) {
    return true;
  }
  for (const NameChanges::Passed& passed : changes->passed) {
    if (passed.version <= known) continue;
    for (auto& [group, writer] : writers) {
      const std::optional<std::uint32_t> index = writer.sensors().find_here(passed.former);
      const std::string* name = index ? name_in_use(passed) : nullptr;
      if (name == nullptr) continue;
      if (!is_out_of_touch()) return true;
      if (refuse_for_a_moment(passed.former, *name))
        writer.refuse_unjudged(index.value(), misnamed_.at(passed.former));
    }
  }
  return false;
}

void OldNames::review(std::map<GroupId, GroupWriter>& writers) {
  if (context_.drained > misnamed_until_) misnamed_.clear();
  // One that stands back has no stream to show it anything.
  const bool stands_back = waits_since_ <= context_.now.steady - frontier_held_max;
  std::uint64_t shown = stands_back ? version_awaited_ : 0;
  for (auto& [group, writer] : writers) {
    writer.doubt_names(may_have_missed_news(writer));
    is_cut_off_ = is_cut_off_ || writer.doubts_names();
    if (!writer.stream().opened()) continue;
    const Settings& settings = writer.stream().writer()->config()->settings;
    if (settings.labels_version <= version_known()) continue;
    if (settings.labels_version > version_asked_for_) context_.log({Event::Kind::catalog_needed});
    version_asked_for_ = std::max(version_asked_for_, settings.labels_version);
    if (heed(settings, writers)) shown = std::max(shown, settings.labels_version);
  }
  // The first answer may have been on its way already.
  if (answers_in_wait_ >= 2) version_lost_ = version_awaited_;
  const bool is_behind = shown > version_known();
  if (is_behind && std::exchange(version_awaited_, shown) != shown) {
    answers_in_wait_ = 0;
    context_.log({Event::Kind::catalog_needed});
  }
  waits_since_ = is_behind ? std::min(waits_since_, context_.now.steady) : never;
  for (auto& [group, writer] : writers) {
    if (is_behind) writer.doubt_names(true);
    writer.set(StreamReason::old_names, is_behind && stands_back);
  }
}

void OldNames::on_change(const Sensor& before) {
  const Sensor& after = *context_.dataset->find(before.id);
  if (after.name != before.name) given_up_[before.name] = before.id;
  // A retired sensor takes no new writer, though one that it had goes on.
  if (after.retired && !before.retired && answered_at_ == long_ago) found_[before.id] = before.name;
}

std::map<SensorId, std::string> OldNames::check() {
  const bool was_out_of_touch = is_out_of_touch();
  std::erase_if(given_up_, [&](const auto& each) {
    const Sensor* holder = context_.dataset->find(each.first);
    if (was_out_of_touch && holder != nullptr && holder->id != each.second)
      found_[each.second] = each.first;
    return holder != nullptr;
  });
  std::map<SensorId, std::string> reasons;
  for (const auto& [sensor, name] : std::exchange(found_, {})) {
    refuse_for_a_moment(sensor, name);
    reasons[sensor] = misnamed_.at(sensor);
  }
  return reasons;
}

const std::string* OldNames::refusal_of(SensorId sensor) const {
  const auto found = misnamed_.find(sensor);
  return found != misnamed_.end() ? &found->second : nullptr;
}

}  // namespace freezeframe::gateway
