#include "gateway/old_names.h"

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

void OldNames::review(std::map<GroupId, GroupWriter>& writers) {
  if (context_.drained > misnamed_until_) misnamed_.clear();
  std::uint64_t shown = version_awaited_;
  for (auto& [group, writer] : writers) {
    writer.doubt_names(may_have_missed_news(writer));
    is_cut_off_ = is_cut_off_ || writer.doubts_names();
    if (writer.stream().opened())
      shown = std::max(shown, writer.stream().writer()->config()->settings.labels_version);
  }
  // The first answer may have been on its way already.
  if (answers_in_wait_ >= 2) version_lost_ = version_awaited_;
  const bool is_behind = shown > std::max(context_.dataset->settings_version, version_lost_);
  if (is_behind && std::exchange(version_awaited_, shown) != shown) {
    answers_in_wait_ = 0;
    context_.log({Event::Kind::catalog_needed});
  }
  waits_since_ = is_behind ? std::min(waits_since_, context_.now.steady) : never;
  for (auto& [group, writer] : writers) {
    if (is_behind) writer.doubt_names(true);
    writer.stand_back(waits_since_ <= context_.now.steady - frontier_held_max);
  }
}

void OldNames::on_change(const Sensor& before) {
  const Sensor& after = *context_.dataset->find(before.id);
  if (after.name != before.name) given_up_[before.name] = before.id;
  // A retired sensor takes no new writer, though one that it had goes on.
  if (after.retired && !before.retired && answered_at_ == long_ago) found_[before.id] = before.name;
}

std::map<SensorId, std::string> OldNames::check() {
  const bool was_out_of_touch =
      is_cut_off_ || context_.now.steady >= answered_at_ + out_of_touch_after;
  std::erase_if(given_up_, [&](const auto& each) {
    const Sensor* holder = context_.dataset->find(each.first);
    if (was_out_of_touch && holder != nullptr && holder->id != each.second)
      found_[each.second] = each.first;
    return holder != nullptr;
  });
  std::map<SensorId, std::string> reasons;
  for (const auto& [sensor, name] : std::exchange(found_, {})) {
    misnamed_[sensor] = reasons[sensor] = fmt::format(
        "this writer went by an old catalogue, whose '{}' has since been retired or replaced",
        name);
    misnamed_until_ = context_.clock_at(context_.now.steady) + callers_follow_within;
  }
  return reasons;
}

const std::string* OldNames::refusal_of(SensorId sensor) const {
  const auto found = misnamed_.find(sensor);
  return found != misnamed_.end() ? &found->second : nullptr;
}

}  // namespace freezeframe::gateway
