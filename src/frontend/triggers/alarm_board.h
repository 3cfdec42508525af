// Which sensors one alarm is raised for. It goes only by events and their stamps, so every node
// that watches the alarm finds the same raisings and clearings.
#pragma once

#include <deque>
#include <functional>

#include "freezeframe/events.h"
#include "frontend/triggers/alarm_notice.h"
#include "frontend/triggers/alarm_rule.h"

namespace freezeframe::triggers {

// A sensor's alarm is raised once some channel or other has met the condition for the rule's time.
// It clears when none meets it, and none fails the clearing condition.
class AlarmBoard {
 public:
  // How one condition stands in one channel. `is_met` is empty if that is not known.
  using TakeState = std::function<void(const Sensor&, std::string_view channel,
                                       std::string_view condition, std::optional<bool> is_met)>;

  explicit AlarmBoard(AlarmRule rule) : rule_(std::move(rule)) {}

  // In order, and with each channel's first value. It counts once `advance` reaches it.
  void take(const Event& event);

  // Every event up to `to` has been taken. Adds the notices, in order.
  void advance(Instant to, AlarmNotices& notices);

  // Events do not show how a sensor stood when it came to be watched, nor that it no longer is. So
  // `list` gives all that is watched at the instant that has been reached.
  void align(Instant at, const std::function<void(const TakeState&)>& list, AlarmNotices& notices);

  // A span will not be read, so no condition is known to have lasted through it.
  void skip_span();

  AlarmNotices raised() const;

  // As many of those as the directory keeps. The ones whose condition has ended come first, since
  // no picture shows that they are raised.
  std::vector<Firing> raised_for_the_log() const;

  // Another node has found it raised. It stays so if `align` then finds that it has not cleared.
  void adopt(AlarmNotice raising);

  std::string save(Instant position) const;
  // Gives that position; or if the text is damaged, nothing, and stays as it was.
  std::optional<Instant> load(const std::string& text);

 private:
  using Channels = std::set<std::string, std::less<>>;

  struct Change {
    AlarmNotice subject;  // Its `raised` is the event's stamp.
    bool is_of_clear = false;
    bool begins = false;
  };

  // A sensor that is at rest has none.
  struct State {
    Channels met;
    Channels unclear;            // Those that fail the clearing condition.
    std::optional<Instant> due;  // When it will be raised, if the condition lasts.
    bool is_raised = false;
    AlarmNotice notice;

    bool has_begun() const { return due || is_raised; }
  };

  void apply_one_record();
  void settle(SensorId sensor, Instant at, AlarmNotices& notices);
  void raise_through(Instant to, AlarmNotices& notices);

  AlarmRule rule_;
  std::deque<Change> changes_;
  std::map<SensorId, State> states_;
  std::set<std::pair<Instant, SensorId>> timers_;  // One for each `due`.
};

}  // namespace freezeframe::triggers
