#include "frontend/triggers/alarm.h"

#include "client/event_walk.h"
#include "frontend/triggers/timing.h"
#include "runtime/clock.h"
#include "runtime/files/whole_file.h"

namespace freezeframe::triggers {
namespace {

// A raised alarm takes some hundreds of bytes, and a million sensors may have one.
constexpr std::size_t alarm_file_bytes_max = 1 << 30;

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

Alarm::Alarm(const AlarmRule& rule, const std::string& trigger, const std::string& dataset,
             std::filesystem::path file)
    : rule_(rule), file_(std::move(file)), board_(rule), alertmanagers_(rule, trigger, dataset) {}

Instant Alarm::resume(Instant noted) {
  if (const auto position = board_.load(read_whole_file(file_, alarm_file_bytes_max).value_or("")))
    return *position;
  // At once, or a restart after the first raising would start past that and never clear it.
  save(noted);
  return noted;
}

void Alarm::skip_span() {
  board_.skip_span();
  is_aligned_ = false;
}

Result<> Alarm::read_to(reads::EventWalk& walk, Instant to, const Dataset& dataset,
                        const std::function<void(const Event&)>& fire) {
  const auto take = [this](std::span<const Event> events) -> Result<> {
    for (const Event& event : events) board_.take(event);
    return {};
  };
  const auto list = [&](const AlarmBoard::TakeState& take_state) {
    walk.for_each_state([&](const Sensor& sensor, auto... state) {
      const Sensor* present = dataset.find(sensor.id);
      if (present == nullptr || !present->retired) take_state(sensor, state...);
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
  if (is_aligned_) read = step_to(to);
  for (AlarmNotice& notice : notices) {
    if (rule_.holds && !notice.cleared && !std::isnan(notice.value)) {
      const Sensor sensor{.id = notice.sensor};
      const Channel channel{.name = notice.channel};
      fire({&sensor, &channel, rule_.where, true, notice.raised, {}, 0, notice.value});
    }
    last_notice_ = notice.stamp();
    save_at_ = long_ago;
    unposted_.push_back(std::move(notice));
  }
  return read;
}

// A node that catches up must not replay what others have posted, since an old clearing would end
// a newer alarm. But it may itself have repeated a raising since, so it posts how each one ended.
void Alarm::post(Instant position, Instant noted) {
  drop_superseded(unposted_, noted);
  if (position < noted) return;
  if (!unposted_.empty()) {
    if (!alertmanagers_.post(unposted_)) return;
    unposted_.clear();
  }
  if (steady_now() < repeat_at_) return;
  alertmanagers_.post(board_.raised());
  repeat_at_ = steady_now() + timing::repeat_alerts_every;
}

void Alarm::save(Instant position) {
  if (!unposted_.empty() || steady_now() < save_at_) return;
  save_at_ = steady_now() + timing::save_every;
  // With an older file, a restart only checks more again.
  std::ignore = replace_whole_file(file_, board_.save(position));
}

void Alarm::clear_all(Instant position) {
  for (AlarmNotice& notice : board_.raised()) {
    notice.cleared = std::max(position, notice.raised);
    unposted_.push_back(std::move(notice));
  }
  alertmanagers_.post(unposted_);
}

}  // namespace freezeframe::triggers
