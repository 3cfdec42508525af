#include "frontend/triggers/alarm_board.h"

#include "base/check.h"
#include "directory/triggers.h"
#include "text/json_line.h"

namespace freezeframe::triggers {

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

std::vector<Firing> AlarmBoard::raised_for_the_log() const {
  std::vector<Firing> listed;
  std::size_t bytes = 0;
  for (const bool has_ended : {true, false}) {
    for (const auto& [sensor, state] : states_) {
      if (!state.is_raised || state.met.empty() != has_ended) continue;
      Firing raising{sensor, state.notice.channel, state.notice.raised, state.notice.value};
      if ((bytes += directory::size_in_the_log(raising)) > directory::raised_bytes_max)
        return listed;
      listed.push_back(std::move(raising));
    }
  }
  return listed;
}

void AlarmBoard::adopt(AlarmNotice raising) {
  State& state = states_[raising.sensor];
  if (state.due) timers_.erase({*std::exchange(state.due, std::nullopt), raising.sensor});
  if (state.is_raised) return;
  state.is_raised = true;
  state.notice = std::move(raising);
}

std::string AlarmBoard::save(Instant position) const {
  nlohmann::json sensors = nlohmann::json::array();
  for (const auto& [sensor, state] : states_) {
    const AlarmNotice& notice = state.notice;
    nlohmann::json saved = save_subject(notice);
    saved["met"] = state.met;
    saved["unclear"] = state.unclear;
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
      State state{.notice = saved_subject(saved)};
      AlarmNotice& notice = state.notice;
      for (const nlohmann::json& each : saved.at("met")) state.met.insert(each.get<std::string>());
      for (const nlohmann::json& each : saved.at("unclear"))
        state.unclear.insert(each.get<std::string>());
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
