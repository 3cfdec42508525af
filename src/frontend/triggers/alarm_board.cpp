#include "frontend/triggers/alarm_board.h"

#include <bit>

#include "base/check.h"
#include "text/json_line.h"

namespace freezeframe::triggers {
namespace {

// These two throw if the saved text is damaged.
std::int64_t saved_integer(const nlohmann::json& value) {
  if (!value.is_number_integer()) throw std::range_error("not an integer");
  return value.get<std::int64_t>();
}

Instant saved_instant(const nlohmann::json& value) {
  const Instant instant{Duration(saved_integer(value))};
  if (instant <= beginning_of_time || instant >= end_of_time) throw std::range_error("no instant");
  return instant;
}

}  // namespace

void AlarmBoard::take(const Event& event) {
  Change change{.is_of_clear = event.condition != rule_.where, .begins = event.begins};
  change.subject = {event.sensor->id, {}, {}, event.channel->name, event.value, event.stamp};
  if (change.begins && !change.is_of_clear) {
    change.subject.name = event.sensor->name;
    change.subject.tags = event.sensor->tags;
  }
  changes_.push_back(std::move(change));
}

void AlarmBoard::advance(Instant to, AlarmNotices& notices) {
  while (!changes_.empty() && changes_.front().subject.raised <= to) {
    const SensorId sensor = changes_.front().subject.sensor;
    const Instant stamp = changes_.front().subject.raised;
    raise_through(stamp - Duration(1), notices);
    apply_one_record();
    settle(sensor, stamp, notices);
    if (rule_.lasting == Duration()) raise_through(stamp, notices);
  }
  raise_through(to, notices);
}

// A fault that passes from one phase to another within a record has not ended. Two records may
// share an instant, and a second change of one thing shows that the next has begun.
void AlarmBoard::apply_one_record() {
  const SensorId sensor = changes_.front().subject.sensor;
  const Instant stamp = changes_.front().subject.raised;
  State& state = states_[sensor];
  bool is_described = state.has_begun();
  std::set<std::pair<bool, std::string>> changed;
  for (; !changes_.empty(); changes_.pop_front()) {
    const auto& [subject, is_of_clear, begins] = changes_.front();
    if (subject.sensor != sensor || subject.raised != stamp ||
        !changed.emplace(is_of_clear, subject.channel).second)
      return;
    Channels& channels = is_of_clear ? state.unclear : state.met;
    if (begins == is_of_clear) {
      channels.erase(subject.channel);
    } else {
      channels.insert(subject.channel);
    }
    if (begins && !is_of_clear && !std::exchange(is_described, true)) state.notice = subject;
  }
}

void AlarmBoard::settle(SensorId sensor, Instant at, AlarmNotices& notices) {
  State& state = states_.at(sensor);
  if (!state.met.empty()) {
    if (!state.has_begun()) timers_.emplace(state.due.emplace(at + rule_.lasting), sensor);
    return;
  }
  if (state.due) timers_.erase({*std::exchange(state.due, std::nullopt), sensor});
  if (!state.unclear.empty()) return;
  if (state.is_raised) notices.emplace_back(state.notice).cleared = at;
  states_.erase(sensor);
}

void AlarmBoard::raise_through(Instant to, AlarmNotices& notices) {
  for (; !timers_.empty() && timers_.begin()->first <= to; timers_.erase(timers_.begin())) {
    State& state = states_.at(timers_.begin()->second);
    CHECK(state.due && !state.is_raised, "a timer is of an alarm that waits to be raised");
    state.notice.raised = *std::exchange(state.due, std::nullopt);
    state.is_raised = true;
    notices.push_back(state.notice);
  }
}

void AlarmBoard::align(Instant at, const std::function<void(const TakeState&)>& list,
                       AlarmNotices& notices) {
  std::map<SensorId, State> found;
  list([&](const Sensor& sensor, std::string_view channel, std::string_view condition,
           std::optional<bool> is_met) {
    const bool is_of_clear = condition != rule_.where;
    Channels State::*const channels = is_of_clear ? &State::unclear : &State::met;
    const bool is_listed =
        is_met ? *is_met != is_of_clear
               : states_.contains(sensor.id) && (states_.at(sensor.id).*channels).contains(channel);
    if (!is_listed) return;
    State& state = found[sensor.id];
    if (!is_of_clear && state.met.empty())
      state.notice = {sensor.id, sensor.name, sensor.tags, std::string(channel)};
    (state.*channels).emplace(channel);
  });
  for (const auto& [sensor, state] : states_) found.try_emplace(sensor);
  for (auto& [sensor, now] : found) {
    State& state = states_[sensor];
    state.met = std::move(now.met);
    state.unclear = std::move(now.unclear);
    if (!state.has_begun()) state.notice = std::move(now.notice);
    settle(sensor, at, notices);
  }
  raise_through(at, notices);
}

void AlarmBoard::skip_span() {
  changes_.clear();
  for (const auto& [due, sensor] : std::exchange(timers_, {})) {
    states_.at(sensor).due.reset();
    states_.at(sensor).notice.value = NAN;
  }
}

AlarmNotices AlarmBoard::raised() const {
  AlarmNotices all;
  for (const auto& [sensor, state] : states_) {
    if (state.is_raised) all.push_back(state.notice);
  }
  return all;
}

std::string AlarmBoard::save(Instant position) const {
  nlohmann::json sensors = nlohmann::json::array();
  for (const auto& [sensor, state] : states_) {
    const AlarmNotice& notice = state.notice;
    nlohmann::json saved{{"id", raw(sensor)},
                         {"met", state.met},
                         {"unclear", state.unclear},
                         {"name", notice.name},
                         {"tags", nlohmann::json::object()},
                         {"channel", notice.channel},
                         {"value_bits", std::bit_cast<std::int64_t>(notice.value)}};
    for (const auto& [key, value] : notice.tags) saved["tags"][key] = value;
    if (state.due) saved["due"] = state.due->time_since_epoch().count();
    if (state.is_raised) saved["raised"] = notice.raised.time_since_epoch().count();
    sensors.push_back(std::move(saved));
  }
  return json_line(
      nlohmann::json{{"position", position.time_since_epoch().count()}, {"sensors", sensors}});
}

std::optional<Instant> AlarmBoard::load(const std::string& text) {
  try {
    const nlohmann::json all = nlohmann::json::parse(text);
    const Instant position = saved_instant(all.at("position"));
    std::map<SensorId, State> states;
    for (const nlohmann::json& saved : all.at("sensors")) {
      State state;
      AlarmNotice& notice = state.notice;
      notice.sensor = static_cast<SensorId>(saved_integer(saved.at("id")));
      for (const nlohmann::json& each : saved.at("met")) state.met.insert(each.get<std::string>());
      for (const nlohmann::json& each : saved.at("unclear"))
        state.unclear.insert(each.get<std::string>());
      saved.at("name").get_to(notice.name);
      for (const auto& tag : saved.at("tags").items())
        notice.tags.push_back({tag.key(), tag.value().get<std::string>()});
      saved.at("channel").get_to(notice.channel);
      notice.value = std::bit_cast<double>(saved_integer(saved.at("value_bits")));
      state.is_raised = saved.contains("raised");
      if (state.is_raised) notice.raised = saved_instant(saved.at("raised"));
      if (!state.is_raised && saved.contains("due")) state.due = saved_instant(saved.at("due"));
      const SensorId sensor = notice.sensor;
      states[sensor] = std::move(state);
    }
    states_ = std::move(states);
    timers_.clear();
    for (const auto& [sensor, state] : states_) {
      if (state.due) timers_.emplace(*state.due, sensor);
    }
    return position;
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

}  // namespace freezeframe::triggers
