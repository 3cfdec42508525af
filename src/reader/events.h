// Works out the sequence of events from the records of a span, of which the nodes may have left out
// any that change nothing.
#pragma once

#include <functional>
#include <unordered_map>

#include "freezeframe/events.h"
#include "reader/choice.h"
#include "reader/placement.h"

namespace freezeframe::reads {

struct Condition {
  std::string text;
  std::string channel;  // A glob.
  Threshold::Comparison comparison = Threshold::Comparison::above;
  double limit = 0;
  long double fine_limit = 0;  // It tells any two integers apart.
  bool is_expression = false;  // Then `channel` is the name of one that is derived for it alone.
};

constexpr std::size_t conditions_max = 1000;

// A float32 that prints as 59.9 is not above 59.9.
double limit_for(ChannelType type, double limit);

// Such as "hz < 59.5".
Result<Condition> parse_condition(const std::string& text);

// Those that any of the groups lists as having left it. Rising.
std::vector<SensorId> moved_sensors_in(const Parts& parts);

// A group can tell which of a sensor's records change nothing only if it has them all. So this
// takes the thresholds from each sensor that has records of the query's span in several groups, as
// their `pictures` at its end show.
Result<> ask_whole_for_shared_sensors(RangeQuery& query, const Parts& pictures);

class EventFinder {
 public:
  using Take = std::function<Result<>(const Records&)>;
  using Each = std::function<Result<>(std::span<const Event>)>;

  // How it reads the view that it works on.
  struct Past {
    std::function<Result<>(RangeQuery, const Take&)> range;
    std::function<Result<std::shared_ptr<const Records>>(Instant, std::vector<SensorId>)> picture;
    // With derived channels, `range` does not reach far. This then gives a started finder of those
    // conditions in those sensors' stored channels.
    std::function<Result<EventFinder>(std::vector<SensorId>, std::vector<Condition>)> of_stored;
  };

  // Watches the conditions or, with none, the booleans; among `channels`, if any are named. Fails
  // with `not_found` if a condition fits no channel; or with `some_suffice`, if none fits any.
  static Result<EventFinder> of(const Choice& choice, std::vector<Condition> conditions,
                                const std::vector<std::string>& channels, bool counts = false,
                                bool some_suffice = false);

  // Call it before `start`. That sensor's first channels are judged so, and the rest are derived.
  void set_derived(SensorId sensor, std::span<const Quality> stored,
                   const std::vector<bool>& are_float32);

  // Those that have anything to watch.
  const std::vector<SensorId>& sensors() const { return sensors_; }

  RangeQuery query(Instant from, Instant to) const;

  // Learns how things stood at `from`: from its picture or, where that has bad data or no number,
  // from the records before it, as far as they are kept. A `former` finder that stands at `from`
  // knows that of its own sensors.
  Result<> start(Instant from, const Past& past, const EventFinder* former = nullptr);

  // It has passed over a lost span, so a finder that follows it starts from the picture. If a
  // condition has changed meanwhile, its next value is an event, whichever way it goes.
  void note_loss() { has_passed_a_loss_ = true; }

  // Call it after `start`. A value whose predecessor has expired then counts as the very first.
  void count_first_values();

  // From now on a first value is an event even if it does not meet the condition.
  void give_every_first_value() { gives_every_first_value_ = true; }

  // How each condition stands in each channel that is watched. It is empty if it is not known.
  using EachState = std::function<void(const Sensor&, std::string_view channel,
                                       std::string_view condition, std::optional<bool> is_met)>;
  void for_each_state(const EachState& each) const;

  // Takes the next records of the span, and gives their events some at a time. Fails as `expired`
  // at a good value whose predecessor has expired, since only that could tell whether it is an
  // event.
  Result<> take(const Records& records, const Each& each);

  // Whether that record alone tells how each condition of its sensor stands.
  bool is_telling(const Records& records, std::size_t row) const;

  // Unless the span was read whole, it goes back to where it stood at the end of the last.
  void end_span(bool is_whole);

 private:
  // What is watched in the sensors of one schema.
  struct Watch {
    std::vector<Threshold> thresholds;
    std::vector<std::size_t> conditions;        // Of each threshold, unless booleans are watched.
    std::map<std::uint32_t, Channel> in_units;  // Its scaled channels, by their places.
  };
  struct Track {
    const Watch* watch = nullptr;
    ThresholdStates states;
    bool began_earlier = false;  // Than what is kept, so a state that is not known may have been.
    bool has_moved = false;      // In this span.
    std::vector<std::size_t> changed_unseen;  // Thresholds that did so in a lost span.
  };

  Watch watch_for(const Schema& schema, const std::vector<std::string>& channels) const;
  Result<> learn(std::vector<SensorId> fresh, Instant from, const Past& past);
  void note_unseen_changes(const EventFinder& former);
  bool inherit(SensorId sensor, const EventFinder& former);
  Result<Track*> track_of(const Records& records, std::size_t row);
  Result<> look_back(std::vector<SensorId>& unknown, Instant from, Instant to, const Past& past);
  Result<> look_to_edge(std::vector<SensorId>& unknown, Instant gone, Instant kept,
                        const Past& past);
  Result<> ask_of_stored(std::vector<SensorId> unknown, const Past& past);
  std::pair<std::string_view, std::string_view> subject_of(SensorId sensor,
                                                           std::size_t index) const;
  Result<> take_row(const Records& records, std::size_t row);

  DatasetPtr dataset_;
  bool counts_ = false;
  bool has_passed_a_loss_ = false;
  bool gives_every_first_value_ = false;
  std::vector<Condition> conditions_;
  std::map<const Schema*, Watch> watches_;
  std::vector<SensorId> sensors_;
  std::unordered_map<SensorId, Track> tracks_;
  std::vector<std::pair<SensorId, ThresholdStates>> before_span_;  // Of those that have moved.
  std::vector<Event> events_;
};

double limit_for(ChannelType type, double limit);

}  // namespace freezeframe::reads
