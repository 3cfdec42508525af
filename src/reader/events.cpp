#include "reader/events.h"

#include <boost/algorithm/string/trim.hpp>
#include <charconv>
#include <cmath>
#include <numeric>
#include <set>

#include "base/fail.h"
#include "base/scaling.h"
#include "reader/gatherer.h"
#include "reader/timing.h"

namespace freezeframe::reads {
namespace {

using Comparison = Threshold::Comparison;

constexpr int look_growth = 16;
constexpr std::size_t events_at_once = 1 << 12;

double rest_for(ChannelType type, const Condition& condition) {
  const bool matters = type == ChannelType::int64 && may_be_rounded(condition.limit);
  return matters ? static_cast<double>(condition.fine_limit - condition.limit) : 0;
}

// The threshold on a scaled channel's counts that is met by just those whose values meet this one.
Threshold on_counts(Threshold threshold, Scaling scaling) {
  const Scaler scaler(scaling);
  const auto meets = [&](double count) { return threshold.is_met_by(scaler.value_of(count)); };
  double low = -0x1p31;
  double high = 0x1p31;
  const bool low_meets = meets(low);
  while (high - low > 1) {
    const double middle = std::midpoint(low, high);
    (meets(middle) == low_meets ? low : high) = middle;
  }
  threshold.comparison = low_meets ? Comparison::at_most : Comparison::above;
  threshold.limit = low;
  return threshold;
}

}  // namespace

Result<Condition> parse_condition(const std::string& text) {
  const auto refuse = [&](std::string_view why) {
    return fail(ErrorCode::usage,
                "the condition '{}' {}; write it as 'CHANNEL < NUMBER', with <, >, <= or >=", text,
                why);
  };
  const std::size_t sign = text.find_last_of("<>");
  if (sign == std::string::npos) return refuse("has no comparison");
  const bool or_equal = text.compare(sign + 1, 1, "=") == 0;
  Condition condition{text, boost::trim_copy(text.substr(0, sign))};
  if (condition.channel.empty()) return refuse("names no channel");
  if (text[sign] == '<') {
    condition.comparison = or_equal ? Comparison::at_most : Comparison::below;
  } else {
    condition.comparison = or_equal ? Comparison::at_least : Comparison::above;
  }
  const std::string number = boost::trim_copy(text.substr(sign + (or_equal ? 2 : 1)));
  const char* last = number.data() + number.size();
  const char* first = number.data() + (number.starts_with('+') ? 1 : 0);
  const auto [end, error] = std::from_chars(first, last, condition.limit);
  if (error != std::errc() || end != last || !std::isfinite(condition.limit)) {
    return refuse("does not end in a number");
  }
  std::from_chars(first, last, condition.fine_limit);
  return condition;
}

std::vector<SensorId> moved_sensors_in(const Parts& parts) {
  std::set<SensorId> moved;
  for (const Part& part : parts) {
    for (const MovedSensor& move : part.answer.content.moves) moved.insert(move.sensor);
  }
  return {moved.begin(), moved.end()};
}

Result<> ask_whole_for_shared_sensors(RangeQuery& query, const Parts& pictures) {
  std::unordered_map<SensorId, unsigned> groups;
  Records latest;
  for (const auto& [question, answer] : pictures) {
    TRY(decode_picture(answer, latest));
    for (std::size_t row = 0; row < latest.size(); ++row) {
      if (latest.stamp[row] > query.from) ++groups[latest.sensor[row]];
    }
  }
  const ChannelPlan plan = std::exchange(query.channels, {});
  for (const SensorId sensor : *query.sensors) {
    ChannelRun run{.first = sensor};
    if (groups[sensor] <= 1) run.thresholds = run_for(plan, sensor).thresholds;
    extend(query.channels, std::move(run));
  }
  return {};
}

Result<EventFinder> EventFinder::of(const Choice& choice, std::vector<Condition> conditions,
                                    const std::vector<std::string>& channels, bool counts,
                                    bool some_suffice) {
  if (conditions.size() > conditions_max) {
    return fail(ErrorCode::usage, "a read may have at most {} conditions", conditions_max);
  }
  EventFinder finder;
  std::size_t thresholds = 0;
  finder.dataset_ = choice.dataset;
  finder.counts_ = counts;
  finder.conditions_ = std::move(conditions);
  std::vector<bool> used(finder.conditions_.size());
  for (const SensorId id : choice.sensors) {
    const Schema& schema = *choice.dataset->find(id)->schema;
    const auto [entry, fresh] = finder.watches_.try_emplace(&schema);
    Watch& watch = entry->second;
    if (fresh) watch = finder.watch_for(schema, channels);
    if (watch.thresholds.empty()) continue;
    if ((thresholds += watch.thresholds.size()) > thresholds_max) {
      return fail(
          ErrorCode::usage,
          "the conditions apply to channels more than {} times: give fewer, or fewer sensors",
          thresholds_max);
    }
    for (const std::size_t condition : watch.conditions) used[condition] = true;
    finder.sensors_.push_back(id);
    finder.tracks_.emplace(id, Track{&watch, ThresholdStates(watch.thresholds)});
  }
  for (std::size_t i = 0; i < used.size(); ++i) {
    if (used[i] || (some_suffice && !finder.sensors_.empty())) continue;
    return fail(ErrorCode::not_found,
                "the condition '{}' fits none of those sensors: no channel of numbers matches "
                "'{}'; `sensors` lists them",
                finder.conditions_[i].text, finder.conditions_[i].channel);
  }
  return finder;
}

EventFinder::Watch EventFinder::watch_for(const Schema& schema,
                                          const std::vector<std::string>& channels) const {
  Watch watch;
  std::uint32_t offset = 0;
  for (std::uint32_t place = 0; place < schema.channels.size();
       offset += schema.layout[place++].size) {
    const Channel& channel = schema.channels[place];
    const ChannelType type = channel.field.type;
    if (is_bytes(type) || !is_wanted(channel, channels)) continue;
    // A condition that is just a stored channel's name has a namesake of that, which comes later.
    const auto is_its_own = [&](const Condition& each) {
      return each.is_expression && each.channel == channel.name;
    };
    const bool is_for_a_condition = std::ranges::any_of(conditions_, is_its_own) &&
                                    std::ranges::count(std::span(schema.channels).subspan(place),
                                                       channel.name, &Channel::name) == 1;
    if (conditions_.empty() && type == ChannelType::boolean) {
      watch.thresholds.push_back({place, offset});
    }
    for (std::size_t i = 0; i < conditions_.size(); ++i) {
      const Condition& condition = conditions_[i];
      if (is_for_a_condition
              ? !is_its_own(condition)
              : condition.is_expression || !is_wanted(channel, {&condition.channel, 1}))
        continue;
      watch.thresholds.push_back({place, offset, type, condition.comparison,
                                  limit_for(type, condition.limit), rest_for(type, condition)});
      watch.conditions.push_back(i);
      if (!channel.is_scaled() || counts_) continue;
      watch.thresholds.back() = on_counts(watch.thresholds.back(), channel.scaling);
      watch.in_units.try_emplace(place, channel.in_units());
    }
  }
  const std::vector<Quality> qualities = qualities_of(schema);
  for (Threshold& threshold : watch.thresholds) threshold.quality = qualities[threshold.channel];
  return watch;
}

double limit_for(ChannelType type, double limit) {
  const bool fits = std::abs(limit) <= std::numeric_limits<float>::max();
  return type == ChannelType::float32 && fits ? static_cast<float>(limit) : limit;
}

void EventFinder::set_derived(SensorId sensor, std::span<const Quality> stored,
                              const std::vector<bool>& are_float32) {
  const Schema& schema = *dataset_->find(sensor)->schema;
  for (Threshold& threshold : watches_.at(&schema).thresholds) {
    threshold.is_derived = threshold.channel >= stored.size();
    if (!threshold.is_derived) {
      threshold.quality = stored[threshold.channel];
    } else if (are_float32.at(threshold.channel - stored.size())) {
      threshold.limit = limit_for(ChannelType::float32, threshold.limit);
    }
  }
}

RangeQuery EventFinder::query(Instant from, Instant to) const {
  RangeQuery query{from, to, sensors_};
  for (const SensorId id : sensors_) {
    extend(query.channels, {.first = id, .thresholds = tracks_.at(id).watch->thresholds});
  }
  return query;
}

Result<EventFinder::Track*> EventFinder::track_of(const Records& records, std::size_t row) {
  const SensorId id = records.sensor[row];
  const auto found = tracks_.find(id);
  if (found != tracks_.end() && *records[row].layout == dataset_->find(id)->schema->layout) {
    return &found->second;
  }
  return not_as_stored(id);
}

bool EventFinder::inherit(SensorId sensor, const EventFinder& former) {
  Track& track = tracks_.at(sensor);
  const auto earlier = former.tracks_.find(sensor);
  if (earlier == former.tracks_.end() ||
      earlier->second.watch->thresholds != track.watch->thresholds)
    return false;
  track.states.fill_from(earlier->second.states);
  track.began_earlier = earlier->second.began_earlier;
  return true;
}

void EventFinder::count_first_values() {
  for (auto& [id, track] : tracks_) track.began_earlier = false;
}

void EventFinder::for_each_state(const EachState& each) const {
  for (const SensorId id : sensors_) {
    const Track& track = tracks_.at(id);
    for (std::size_t index = 0; index < track.watch->thresholds.size(); ++index) {
      const auto [channel, condition] = subject_of(id, index);
      each(*dataset_->find(id), channel, condition, track.states.state(index));
    }
  }
}

bool EventFinder::is_telling(const Records& records, std::size_t row) const {
  const auto track = tracks_.find(records.sensor[row]);
  if (track == tracks_.end()) return false;
  ThresholdStates states(track->second.watch->thresholds);
  states.take(records, row, [](auto...) {});
  return states.all_known();
}

void EventFinder::end_span(bool is_whole) {
  for (auto& [id, states] : std::exchange(before_span_, {})) {
    Track& track = tracks_.at(id);
    track.has_moved = false;
    if (!is_whole) track.states = std::move(states);
  }
}

Result<> EventFinder::start(Instant from, const Past& past, const EventFinder* former) {
  std::vector<SensorId> fresh = sensors_;
  const bool follows_a_loss = former != nullptr && former->has_passed_a_loss_;
  if (former != nullptr && !follows_a_loss)
    std::erase_if(fresh, [&](SensorId id) { return inherit(id, *former); });
  TRY(learn(std::move(fresh), from, past));
  if (follows_a_loss) note_unseen_changes(*former);
  return {};
}

void EventFinder::note_unseen_changes(const EventFinder& former) {
  for (auto& [id, track] : tracks_) {
    const auto earlier = former.tracks_.find(id);
    if (earlier == former.tracks_.end() ||
        earlier->second.watch->thresholds != track.watch->thresholds)
      continue;
    const Track& before = earlier->second;
    for (std::size_t index = 0; index < track.watch->thresholds.size(); ++index) {
      const bool is_owed =
          !before.states.state(index) && std::ranges::count(before.changed_unseen, index) > 0;
      if (!is_owed && before.states.is_met(index) == track.states.is_met(index)) continue;
      track.states.set_state(index, std::nullopt);
      track.changed_unseen.push_back(index);
    }
  }
}

Result<> EventFinder::learn(std::vector<SensorId> fresh, Instant from, const Past& past) {
  if (fresh.empty()) return {};
  const std::shared_ptr<const Records> picture = TRY(past.picture(from, std::move(fresh)));
  std::vector<SensorId> unknown;
  for (std::size_t row = 0; row < picture->size(); ++row) {
    ThresholdStates& states = TRY(track_of(*picture, row))->states;
    states.take(*picture, row, [](auto...) {});
    if (!states.all_known()) unknown.push_back(picture->sensor[row]);
  }
  for (Duration look = timing::first_look_back; !unknown.empty() && from > beginning_of_time;) {
    const Instant earlier = from > beginning_of_time + look ? from - look : beginning_of_time;
    const Result<> looked = look_back(unknown, earlier, from, past);
    if (!looked) return is_gone(looked) ? look_to_edge(unknown, earlier, from, past) : looked;
    from = earlier;
    look = std::min(look, end_of_time.time_since_epoch() / look_growth) * look_growth;
  }
  return past.of_stored ? ask_of_stored(std::move(unknown), past) : Result<>();
}

// The channel and the condition of one threshold.
std::pair<std::string_view, std::string_view> EventFinder::subject_of(SensorId sensor,
                                                                      std::size_t index) const {
  const Watch& watch = *tracks_.at(sensor).watch;
  return {dataset_->find(sensor)->schema->channels[watch.thresholds[index].channel].name,
          conditions_.empty() ? std::string_view() : conditions_[watch.conditions[index]].text};
}

Result<> EventFinder::ask_of_stored(std::vector<SensorId> unknown, const Past& past) {
  std::erase_if(unknown, [&](SensorId id) {
    return std::ranges::all_of(tracks_.at(id).states.unknown(), &Threshold::is_derived);
  });
  if (unknown.empty()) return {};
  std::vector<Condition> conditions = conditions_;
  std::erase_if(conditions, std::mem_fn(&Condition::is_expression));
  const EventFinder stored = TRY(past.of_stored(std::move(unknown), std::move(conditions)));
  for (const auto& [id, found] : stored.tracks_) {
    std::map<std::pair<std::string_view, std::string_view>, std::optional<bool>> states;
    for (std::size_t i = 0; i < found.watch->thresholds.size(); ++i)
      states[stored.subject_of(id, i)] = found.states.state(i);
    Track& track = tracks_.at(id);
    track.began_earlier = found.began_earlier;
    for (std::size_t i = 0; i < track.watch->thresholds.size(); ++i) {
      if (!track.watch->thresholds[i].is_derived && !track.states.state(i))
        track.states.set_state(i, states[subject_of(id, i)]);
    }
  }
  return {};
}

// A range expires as a whole, so halving finds how far back one can reach. The picture there has
// one record more of each sensor, however old.
Result<> EventFinder::look_to_edge(std::vector<SensorId>& unknown, Instant gone, Instant kept,
                                   const Past& past) {
  while (!unknown.empty() && kept - gone > 1ns) {
    const Instant middle = gone + (kept - gone) / 2;
    Result<> looked = look_back(unknown, middle, kept, past);
    if (!looked && !is_gone(looked)) return looked;
    (looked ? kept : gone) = middle;
  }
  if (unknown.empty()) return {};
  const auto picture = past.picture(kept, unknown);
  if (is_gone(picture)) {  // Retention has just moved on.
    for (const SensorId id : unknown) tracks_.at(id).began_earlier = true;
    return {};
  }
  const Records& oldest = *TRY(picture);
  for (std::size_t row = 0; row < oldest.size(); ++row) {
    Track& track = *TRY(track_of(oldest, row));
    ThresholdStates earlier(track.watch->thresholds);
    earlier.take(oldest, row, [](auto...) {});
    track.states.fill_from(earlier);
    track.began_earlier = true;
  }
  return {};
}

// Asks only about the thresholds that are not known, since another may change all the time.
Result<> EventFinder::look_back(std::vector<SensorId>& unknown, Instant from, Instant to,
                                const Past& past) {
  RangeQuery query{from, to, unknown};
  std::unordered_map<SensorId, ThresholdStates> earlier;
  for (const SensorId id : unknown) {
    const Track& track = tracks_.at(id);
    extend(query.channels, {.first = id, .thresholds = track.states.unknown()});
    earlier.try_emplace(id, track.watch->thresholds);
  }
  TRY(past.range(std::move(query), [&](const Records& records) -> Result<> {
    for (std::size_t row = 0; row < records.size(); ++row) {
      const auto found = earlier.find(records.sensor[row]);
      if (found != earlier.end()) found->second.take(records, row, [](auto...) {});
    }
    return {};
  }));
  std::erase_if(unknown, [&](SensorId id) {
    ThresholdStates& states = tracks_.at(id).states;
    states.fill_from(earlier.at(id));
    return states.all_known();
  });
  return {};
}

Result<> EventFinder::take(const Records& records, const Each& each) {
  for (std::size_t row = 0; row < records.size();) {
    events_.clear();
    while (row < records.size() && events_.size() < events_at_once) TRY(take_row(records, row++));
    for (Event& event : events_) {
      if (event.stored.empty())
        event.stored = {reinterpret_cast<const std::uint8_t*>(&event.value), sizeof event.value};
    }
    if (!events_.empty()) TRY(each(events_));
  }
  return {};
}

Result<> EventFinder::take_row(const Records& records, std::size_t row) {
  Result<Track*> found = track_of(records, row);
  // An expression's records include those of the sensors that it only refers to.
  if (!found && !tracks_.contains(records.sensor[row])) return {};
  Track& track = *TRY(std::move(found));
  const Sensor& sensor = *dataset_->find(records.sensor[row]);
  if (!std::exchange(track.has_moved, true)) before_span_.emplace_back(sensor.id, track.states);
  const Channel* in_doubt = nullptr;
  track.states.take(records, row, [&](std::size_t index, std::optional<bool> before, double value) {
    const Threshold& threshold = track.watch->thresholds[index];
    const Channel& channel = sensor.schema->channels[threshold.channel];
    const bool begins = track.states.is_met(index);
    if (!before && track.began_earlier && !threshold.is_derived) in_doubt = &channel;
    // A boolean's first value is no change, unless its sensor reports only when something happens.
    const bool first_counts = begins && (!conditions_.empty() || sensor.timing.rate == 0);
    if (!before && !first_counts && !gives_every_first_value_ &&
        std::ranges::count(track.changed_unseen, index) == 0)
      return;
    const std::string_view condition = subject_of(sensor.id, index).second;
    events_.push_back({&sensor, &channel, condition, begins, records.stamp[row], records.time[row],
                       records.flags[row], value,
                       records.values_of(row).subspan(threshold.offset, channel.field.size)});
    if (!channel.is_scaled() || counts_) return;
    Event& event = events_.back();
    event.channel = &track.watch->in_units.at(threshold.channel);
    event.value = Scaler(channel.scaling).value_of(value);
    event.stored = {};  // It is `value`, once the events have stopped moving.
  });
  if (in_doubt == nullptr) return {};
  return fail(ErrorCode::expired,
              "'{}' of sensor '{}' has a good value at @{}, and none before it that is still kept, "
              "so it may or may not be an event; start the span there, or leave the sensor out",
              in_doubt->name, sensor.name, records.stamp[row].time_since_epoch().count());
}

}  // namespace freezeframe::reads
