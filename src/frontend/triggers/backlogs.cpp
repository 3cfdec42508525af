#include "frontend/triggers/backlogs.h"

#include <ranges>
#include <set>

#include "client/event_walk.h"
#include "client/moved_sensors.h"
#include "frontend/triggers/timing.h"
#include "log/spans.h"

namespace freezeframe::triggers {
namespace {

using Sensors = std::vector<SensorId>;  // Rising.

struct Logged {
  Instant through;
  Sensors selected;
  std::map<SensorId, Hold> backlogs;  // The span (from, to] of each one's late records.
};

// What was logged after that instant, up to `through` or a change of labels.
Result<Logged> logged_after(Reader& reader, const Trigger& trigger, Instant after,
                            Instant through) {
  ReadOptions options{.filter = trigger.filter,
                      .wait = timing::patience,
                      .derive = trigger.derive,
                      .classes = trigger.classes,
                      .allows_unmatched = true};
  const auto choose = [&] {
    return ReaderInside::of(reader).choose_for_conditions(through, options, {&trigger.condition, 1},
                                                          reads::Kin::all);
  };
  // The groups have then vouched for the catalogue.
  TRY(choose());
  through = reads::end_of_labels(*reader.dataset(), after, through);
  options.sensors = TRY(choose())->sensors;
  Logged logged{through, *options.sensors};
  if (logged.selected.empty()) return logged;
  options.derive.clear();
  options.counts = true;
  options.names_at = options.classes_at = options.revision = through;
  options.logged_after = after;
  // Nothing around an older one could be held.
  const std::optional<Duration> retention = reader.dataset()->retention;
  const Instant from =
      retention ? std::max(after - *retention, beginning_of_time) : beginning_of_time;
  TRY(reader.rejected(
      from, reads::last_instant - 1ns, options, [&](const Records& page, auto) -> Result<> {
        for (std::size_t row = 0; row < page.size(); ++row) {
          const Instant at = page.stamp[row];
          Hold& span =
              logged.backlogs.try_emplace(page.sensor[row], Hold{at - 1ns, at}).first->second;
          span = {std::min(span.from, at - 1ns), std::max(span.to, at)};
        }
        return {};
      }));
  return logged;
}

// Walks both views of some sensors side by side.
class Comparison {
 public:
  Comparison(Reader& reader, const Trigger& trigger, Bursts& bursts)
      : reader_(reader), trigger_(trigger), bursts_(bursts) {}

  // Adds the firings of that span. Gives the sensors in which, at its end, the condition may be met
  // in the final view alone.
  Result<Sensors> check(Hold span, Sensors sensors, std::vector<std::string> classes = {});

  // Goes on from there until each sensor's views agree, and gives those that do not by `end`.
  Result<Sensors> follow(Instant from, Instant end, Sensors sensors);

 private:
  Result<Sensors> check_kept(Hold span, const ReadOptions& options);
  Result<Sensors> walk(Hold& span, const ReadOptions& options);

  Reader& reader_;
  const Trigger& trigger_;
  Bursts& bursts_;
};

Result<Sensors> Comparison::check(Hold span, Sensors sensors, std::vector<std::string> classes) {
  if (sensors.empty()) return sensors;
  // After a restore, the late view has no picture at the very end of the lost span.
  std::vector<Hold> lost;
  for (const auto& [after, through] : reader_.dataset()->lost_spans())
    lost.push_back({after, through + 1ns});
  const ReadOptions options{.sensors = sensors,
                            .wait = timing::patience,
                            .derive = trigger_.derive,
                            .classes = std::move(classes)};
  for (const Hold& part : storage::without({span}, storage::merged(std::move(lost)))) {
    Sensors differing = TRY(check_kept(part, options));
    if (part.to == span.to) return differing;
  }
  return sensors;
}

// A sensor's next record usually comes soon, and all that follows it need not be read.
Result<Sensors> Comparison::follow(Instant from, Instant end, Sensors sensors) {
  for (const Instant start = from; from < end && !sensors.empty();) {
    const Instant to = from + std::min(end - from, std::max<Duration>(from - start, 1s));
    sensors = TRY(check({std::exchange(from, to), to}, std::move(sensors)));
  }
  return sensors;
}

// The retention goes on meanwhile, so each further try leaves it a greater lead.
Result<Sensors> Comparison::check_kept(Hold span, const ReadOptions& options) {
  for (Duration lead = 10ms; span.from < span.to; span.from += lead, lead *= 2) {
    Result<Sensors> differing = walk(span, options);
    if (differing || differing.error().code != ErrorCode::expired) return differing;
  }
  return *options.sensors;
}

// It moves the span's start past the events that it has dealt with.
Result<Sensors> Comparison::walk(Hold& span, const ReadOptions& options) {
  using reads::EventWalk;
  ReadOptions with_late = options;
  with_late.with_late = true;
  with_late = TRY(reader_.with_revision(span.to, with_late));
  EventWalk final(reader_, span.from, {trigger_.condition}, options, EventWalk::Manner::watching);
  EventWalk late(reader_, span.from, {trigger_.condition}, with_late, EventWalk::Manner::watching);

  std::set<std::tuple<Instant, SensorId, std::string>> fired;
  TRY(final.read_to(span.to, [&](std::span<const Event> events) -> Result<> {
    for (const Event& event : events) {
      if (event.begins) fired.emplace(event.stamp, event.sensor->id, event.channel->name);
    }
    return {};
  }));
  Bursts found;
  const Result<> read = late.read_to(span.to, [&](std::span<const Event> events) -> Result<> {
    for (const Event& event : events) {
      if (event.begins && ((event.flags & flag::late) != 0 ||
                           !fired.contains({event.stamp, event.sensor->id, event.channel->name})))
        add_to_bursts(event, trigger_, found);
      span.from = event.stamp;
    }
    return {};
  });
  std::ranges::move(found, std::back_inserter(bursts_));
  TRY(read);

  std::set<std::pair<SensorId, std::string_view>> met;
  final.for_each_state([&](const Sensor& sensor, auto channel, auto, std::optional<bool> is_met) {
    if (is_met == true) met.emplace(sensor.id, channel);
  });
  late.for_each_state([&](const Sensor& sensor, auto channel, auto, std::optional<bool> is_met) {
    if (is_met == true) met.erase({sensor.id, channel});
  });
  Sensors differing;
  std::ranges::unique_copy(met | std::views::keys, std::back_inserter(differing));
  return differing;
}

// Of what was logged or stamped in that span, in which the labels do not change.
Result<> check_logged(Comparison& views, const Trigger& trigger, Hold span, const Logged& logged,
                      LateResets& resets) {
  const Sensors& selected = logged.selected;
  const auto& backlogs = logged.backlogs;
  std::vector<Hold> spans;
  spans.reserve(backlogs.size());
  for (const auto& [sensor, own] : backlogs) spans.push_back(own);
  for (const Hold& joined : storage::merged(spans)) {
    Sensors sensors;
    for (const auto& [sensor, own] : backlogs) {
      if (own.from < joined.to && joined.from < own.to) sensors.push_back(sensor);
    }
    sensors = TRY(views.check(joined, std::move(sensors)));
    for (const SensorId sensor : TRY(views.follow(joined.to, span.from, std::move(sensors))))
      resets.until[sensor] = std::max(resets.until[sensor], joined.to);
  }
  Sensors doubted;
  std::ranges::copy_if(selected, std::back_inserter(doubted), [&](SensorId sensor) {
    return resets.until.contains(sensor) || !std::ranges::binary_search(resets.selected, sensor);
  });
  const Sensors differing = TRY(views.check(span, std::move(doubted), trigger.classes));
  std::erase_if(resets.until, [&](const auto& each) { return each.second <= span.to; });
  for (const SensorId sensor : differing) resets.until.try_emplace(sensor, span.to);
  resets.selected = selected;
  return {};
}

}  // namespace

Result<Bursts> find_late_firings(Reader& reader, const Trigger& trigger, Instant after,
                                 Instant through, LateResets& resets) {
  Bursts bursts;
  Comparison views(reader, trigger, bursts);
  while (after < through) {
    const Logged logged = TRY(logged_after(reader, trigger, after, through));
    TRY(check_logged(views, trigger, {after, logged.through}, logged, resets));
    after = logged.through;
  }
  return bursts;
}

}  // namespace freezeframe::triggers
