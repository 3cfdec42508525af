#include "frontend/triggers/alarm_notice.h"

#include <bit>

#include "text/json_line.h"

namespace freezeframe::triggers {
namespace {

std::int64_t saved_integer(const nlohmann::json& value) {
  if (!value.is_number_integer()) throw std::range_error("not an integer");
  return value.get<std::int64_t>();
}

}  // namespace

void drop_superseded(AlarmNotices& notices, Instant through) {
  std::map<SensorId, std::size_t> last;
  for (std::size_t place = 0; place < notices.size(); ++place) {
    if (notices[place].stamp() <= through) last[notices[place].sensor] = place;
  }
  AlarmNotices kept;
  for (std::size_t place = 0; AlarmNotice & notice : notices) {
    if (notice.stamp() > through || last[notice.sensor] == place) kept.push_back(std::move(notice));
    ++place;
  }
  notices = std::move(kept);
}

void drop_ended_raisings(AlarmNotices& notices) {
  std::map<SensorId, Instant> last_cleared;
  for (const AlarmNotice& notice : notices) {
    if (notice.cleared) last_cleared[notice.sensor] = notice.raised;
  }
  std::erase_if(notices, [&](const AlarmNotice& notice) {
    const auto last = last_cleared.find(notice.sensor);
    return !notice.cleared && last != last_cleared.end() && notice.raised <= last->second;
  });
}

nlohmann::json save_subject(const AlarmNotice& notice) {
  nlohmann::json saved{{"id", raw(notice.sensor)},
                       {"name", notice.name},
                       {"tags", nlohmann::json::object()},
                       {"channel", notice.channel},
                       {"value_bits", std::bit_cast<std::int64_t>(notice.value)}};
  for (const auto& [key, value] : notice.tags) saved["tags"][key] = value;
  return saved;
}

AlarmNotice saved_subject(const nlohmann::json& saved) {
  AlarmNotice notice{.sensor = static_cast<SensorId>(saved_integer(saved.at("id")))};
  saved.at("name").get_to(notice.name);
  for (const auto& tag : saved.at("tags").items())
    notice.tags.push_back({tag.key(), tag.value().get<std::string>()});
  saved.at("channel").get_to(notice.channel);
  notice.value = std::bit_cast<double>(saved_integer(saved.at("value_bits")));
  return notice;
}

Instant saved_instant(const nlohmann::json& value) {
  const Instant instant{Duration(saved_integer(value))};
  if (instant <= beginning_of_time || instant >= end_of_time) throw std::range_error("no instant");
  return instant;
}

std::string save_notices(const AlarmNotices& notices) {
  nlohmann::json all = nlohmann::json::array();
  for (const AlarmNotice& notice : notices) {
    nlohmann::json& saved = all.emplace_back(save_subject(notice));
    saved["raised"] = notice.raised.time_since_epoch().count();
    if (notice.cleared) saved["cleared"] = notice.cleared->time_since_epoch().count();
  }
  return json_line(all);
}

AlarmNotices load_notices(std::string_view line) {
  try {
    AlarmNotices notices;
    for (const nlohmann::json& saved : nlohmann::json::parse(line)) {
      AlarmNotice& notice = notices.emplace_back(saved_subject(saved));
      notice.raised = saved_instant(saved.at("raised"));
      if (saved.contains("cleared")) notice.cleared = saved_instant(saved.at("cleared"));
    }
    return notices;
  } catch (const std::exception&) {
    return {};
  }
}

}  // namespace freezeframe::triggers
