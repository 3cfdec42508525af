// Works out the sequence of events from the records of a span, of which the nodes may have left out
// any that change nothing.
#pragma once

#include <functional>
#include <unordered_map>

#include "freezeframe/events.h"
#include "reader/choice.h"

namespace freezeframe::reads {

struct Condition {
  std::string text;
  std::string channel;  // A glob.
  Threshold::Comparison comparison = Threshold::Comparison::above;
  double limit = 0;
};

// Such as "hz < 59.5".
Result<Condition> parse_condition(const std::string& text);

class EventFinder {
 public:
  using Take = std::function<Result<>(const Records&)>;
  using ReadRange = std::function<Result<>(RangeQuery, const Take&)>;

  // Watches the conditions or, with none, the booleans; among `channels`, if any are named. Fails
  // with `not_found` if a condition fits no channel.
  static Result<EventFinder> of(const Choice& choice, std::vector<Condition> conditions,
                                const std::vector<std::string>& channels);

  // Those that have anything to watch.
  const std::vector<SensorId>& sensors() const { return sensors_; }

  RangeQuery query(Instant from, Instant to) const;

  // Learns how things stood at `from`: from its picture or, where that has bad data or no number,
  // from the records before it.
  Result<> start(const Records& picture, Instant from, const ReadRange& read);

  // Takes the next records of the span. The events last until the next call.
  Result<std::span<const Event>> take(const Records& records);

 private:
  // What is watched in the sensors of one schema.
  struct Watch {
    std::vector<Threshold> thresholds;
    std::vector<std::size_t> conditions;  // Of each threshold, unless booleans are watched.
  };
  struct Track {
    const Watch* watch = nullptr;
    ThresholdStates states;
  };

  Watch watch_for(const Schema& schema, const std::vector<std::string>& channels) const;
  Result<Track*> track_of(const Records& records, std::size_t row);
  Result<> look_back(std::vector<SensorId>& unknown, Instant from, Instant to,
                     const ReadRange& read);

  DatasetPtr dataset_;
  std::vector<Condition> conditions_;
  std::map<const Schema*, Watch> watches_;
  std::vector<SensorId> sensors_;
  std::unordered_map<SensorId, Track> tracks_;
  std::vector<Event> events_;
};

}  // namespace freezeframe::reads
