#include "frontend/triggers/alarm.h"

#include "client/event_walk.h"
#include "frontend/triggers/alertmanagers.h"
#include "frontend/triggers/timing.h"
#include "runtime/clock.h"
#include "runtime/files/whole_file.h"
#include "runtime/monitoring/log.h"

namespace freezeframe::triggers {
namespace {

// A raised alarm takes some hundreds of bytes, and a million sensors may have one.
constexpr std::size_t alarm_file_bytes_max = 1 << 30;

}  // namespace

Alarm::Alarm(const AlarmRule& rule, const std::string& trigger, const std::string& dataset,
             std::filesystem::path file)
    : rule_(rule),
      trigger_(trigger),
      file_(std::move(file)),
      board_(rule),
      outbox_(alertmanagers_of(rule, trigger, dataset)) {}

// The file has a line for the board, and one for the outbox.
Instant Alarm::resume(const Trigger& logged, const Dataset& dataset) {
  const std::string text = read_whole_file(file_, alarm_file_bytes_max).value_or("");
  const std::size_t first_end = std::min(text.find('\n'), text.size());
  if (const auto position = board_.load(text.substr(0, first_end))) {
    owed_ = load_notices(std::string_view(text).substr(first_end));
    return *position;
  }
  adopt(logged, dataset);
  const Instant start =
      logged.raised_at > beginning_of_time ? logged.raised_at : logged.noted_through;
  // At once, or a restart after the first raising would start past that and never clear it.
  save(start);
  return start;
}

void Alarm::skip_span(Instant from, const Trigger& logged, const Dataset& dataset) {
  board_.skip_span();
  if (logged.raised_at > from) adopt(logged, dataset);
  is_aligned_ = false;
}

void Alarm::adopt(const Trigger& logged, const Dataset& dataset) {
  for (const Firing& each : logged.raised) {
    const Dataset then = dataset.as_of(each.stamp - rule_.lasting);
    if (const Sensor* sensor = then.find(each.sensor))
      board_.adopt({each.sensor, sensor->name, sensor->tags, each.channel, each.value, each.stamp});
  }
}

Result<> Alarm::read_to(reads::EventWalk& walk, Instant to, const Dataset& dataset,
                        const std::function<void(const Event&)>& fire) {
  const auto take = [this](std::span<const Event> events) -> Result<> {
    for (const Event& event : events) board_.take(event);
    return {};
  };
  const auto list = [&](const AlarmBoard::TakeState& take_state) {
    walk.for_each_state([&](const Sensor& sensor, auto... state) {
      if (!sensor.retired) take_state(sensor, state...);
    });
  };
  AlarmNotices notices;
  const auto step_to = [&](Instant end) {
    Result<> stepped = walk.read_to(end, take);
    board_.advance(walk.position(), notices);
    if (stepped) board_.align(end, list, notices);
    return stepped;
  };
  Result<> read = is_aligned_ ? Result<>() : step_to(walk.position());
  // The instant at which a lost span ends is itself lost.
  is_aligned_ = read || reads::is_gone(read);
  // A sensor enters or leaves just after the end of its labels, wherever this node's steps end.
  for (bool goes_on = is_aligned_; goes_on; goes_on = read && walk.position() < to) {
    const Instant from = walk.position();
    const Instant end = reads::end_of_labels(dataset, from - 1ns, to);
    read = step_to(end == from && from < to ? from + 1ns : end);
  }
  for (AlarmNotice& notice : notices) {
    if (rule_.holds && !notice.cleared && !std::isnan(notice.value)) {
      const Sensor sensor{.id = notice.sensor};
      const Channel channel{.name = notice.channel};
      fire({&sensor, &channel, rule_.where, true, notice.raised, {}, 0, notice.value});
    }
    last_notice_ = notice.stamp();
    save_at_ = long_ago;
    held_.push_back(std::move(notice));
  }
  return read;
}

// A node that catches up must not replay what others have posted, since an old clearing would end
// a newer alarm. But it may itself have repeated a raising since, so it posts how each one ended.
void Alarm::post(Instant position, Instant noted,
                 const std::function<Result<Instant>()>& ask_noted) {
  const bool has_moved = std::exchange(last_position_, position) < position;
  drop_superseded(held_, noted);
  if (position < noted) return outbox_.allow(false);
  hand_over();
  const Uptime now = steady_now();
  const bool repeats = now >= repeat_at_;
  const bool is_sure =
      has_moved || ((repeats || outbox_.has_waiting()) && is_level(position, ask_noted));
  outbox_.allow(is_sure);
  if (!repeats) return;
  repeat_at_ = now + timing::repeat_alerts_every;
  AlarmNotices notices = board_.raised();
  std::erase_if(recent_clearings_, [&](const auto& each) {
    return now > each.second.found_at + timing::repeat_clearings_for;
  });
  if (has_moved) {
    // Alertmanager goes by labels, and a name may have passed to a sensor that is in alarm.
    std::set<std::string> raised;
    for (const AlarmNotice& notice : notices) raised.insert(notice.name);
    for (const auto& [sensor, clearing] : recent_clearings_) {
      if (!raised.contains(clearing.notice.name)) notices.push_back(clearing.notice);
    }
  }
  // With no word of the others, only Alertmanager can tell that none of them has cleared an alarm.
  outbox_.repeat(std::move(notices), !is_sure);
}

// To a node, a group that stands still looks like being cut off from it. The others then go on, and
// log that they have once they find a notice.
bool Alarm::is_level(Instant position, const std::function<Result<Instant>()>& ask_noted) {
  if (steady_now() < ask_at_) return was_level_;
  const Result<Instant> noted = ask_noted();
  ask_at_ = steady_now() + timing::tell_every;
  return was_level_ = noted && position >= *noted;
}

void Alarm::hand_over() {
  if (!owed_.empty()) {
    std::ranges::move(held_, std::back_inserter(owed_));
    held_ = std::exchange(owed_, {});
    // The other nodes may have posted their clearings long ago.
    drop_ended_raisings(held_);
  }
  for (const AlarmNotice& notice : held_) {
    recent_clearings_.erase(notice.sensor);
    if (notice.cleared) recent_clearings_[notice.sensor] = {notice, steady_now()};
  }
  if (const std::size_t dropped = outbox_.add(std::exchange(held_, {})); dropped > 0) {
    log_event(Level::warning, "alarm_notices_dropped",
              {{"trigger", trigger_}, {"count", std::to_string(dropped)}});
  }
}

std::optional<std::vector<Firing>> Alarm::raised_for_the_log() const {
  return is_aligned_ ? std::optional(board_.raised_for_the_log()) : std::nullopt;
}

std::string Alarm::trouble() const {
  const std::string with_outbox = outbox_.trouble();
  return with_outbox.empty() ? trouble_with_file_ : with_outbox;
}

void Alarm::save(Instant position) {
  if (!held_.empty() || !owed_.empty() || steady_now() < save_at_) return;
  save_at_ = steady_now() + timing::save_every;
  const Result<> saved =
      replace_whole_file(file_, board_.save(position) + save_notices(outbox_.owed()));
  trouble_with_file_ = saved ? "" : "a restart may lose its notices: " + saved.error().message;
}

void Alarm::clear_all(Instant position) {
  for (AlarmNotice& notice : board_.raised()) {
    notice.cleared = std::max(position, notice.raised);
    held_.push_back(std::move(notice));
  }
  hand_over();
  outbox_.close(timing::alert_lease);
}

}  // namespace freezeframe::triggers
