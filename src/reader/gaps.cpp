#include "reader/gaps.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/fail.h"
#include "reader/gatherer.h"
#include "reader/paces_tag.h"
#include "wire/records_encoding.h"

namespace freezeframe::reads {
namespace {

std::vector<Paced> paces_of(const Sensor& sensor) {
  return sensor.timing.rate > 0 ? paces_in(sensor.tags) : std::vector<Paced>();
}

// `items` are by sensor.
template <class Item>
std::span<const Item> those_of(SensorId sensor, const std::vector<Item>& items) {
  return {std::ranges::lower_bound(items, sensor, {}, &Item::sensor),
          std::ranges::upper_bound(items, sensor, {}, &Item::sensor)};
}

auto place_of(const Gap& gap) { return std::pair(gap.sensor, gap.from); }

// A script that comes and goes with no record leaves one gap. Two silences of a gateway stay apart,
// unless they overlap.
std::vector<Silence> joined(std::vector<Silence> silences) {
  using enum Silence::Kind;
  std::erase_if(silences, [](const Silence& each) { return each.from >= each.to; });
  // The order is total, so that other sensors' silences have no bearing on which are joined.
  std::ranges::sort(silences, {}, [](const Silence& each) {
    return std::tuple(each.sensor, each.from, each.to, each.kind);
  });
  std::vector<Silence> whole;
  for (const Silence& next : silences) {
    Silence* last = whole.empty() ? nullptr : &whole.back();
    if (last == nullptr || last->sensor != next.sensor || last->to < next.from ||
        last->kind == ended_by_record ||
        (last->kind == of_a_gateway && next.kind == of_a_gateway && last->to == next.from)) {
      whole.push_back(next);
    } else if (next.to >= last->to) {
      last->to = next.to;
      last->kind = next.kind;
    }
  }
  return whole;
}

}  // namespace

// A report is missed once it is half a period overdue, which is also when a picture says `stale`.
Duration step_max_of(const Sensor& sensor) {
  const double nanos = 1.5e9 / sensor.timing.rate;
  return nanos < 1e18 ? Duration(static_cast<std::int64_t>(nanos)) : any_step;
}

GapFinder::GapFinder(const Dataset& dataset, std::vector<SensorId> sensors, Instant from,
                     Instant to, std::vector<std::string> classes)
    : dataset_(dataset),
      classes_(std::move(classes)),
      roll_(ClassHistory(dataset).roll(classes_, to)),
      query_{.from = from, .to = to, .records_max = page_records_max} {
  for (const SensorId sensor : sensors) {
    Duration step_max = step_max_of(*dataset.find(sensor));
    for (const Paced& pace : paces_of(*dataset.find(sensor))) {
      if (pace.from <= to && pace.to >= from) step_max = std::min(step_max, pace.step_max);
    }
    if (query_.steps.empty() || query_.steps.back().step_max != step_max)
      query_.steps.push_back({.first = sensor, .step_max = step_max});
  }
  query_.sensors = std::move(sensors);
  find_retirements();
}

// A change tells only what was so before it. So the sensor's next change shows what it did.
void GapFinder::find_retirements() {
  std::map<SensorId, bool> retired;
  std::map<SensorId, Instant> restored_at;
  for (std::size_t place = dataset_.label_changes.size(); place-- > 0;) {
    const LabelChange& change = dataset_.label_changes[place];
    if (!std::ranges::binary_search(*query_.sensors, change.sensor)) continue;
    bool& next =
        retired.try_emplace(change.sensor, dataset_.find(change.sensor)->retired).first->second;
    const Instant at = change.after.value_or(end_of_time);
    if (std::exchange(next, change.before.retired) == change.before.retired || at >= query_.to)
      continue;
    if (change.before.retired) {
      restored_at[change.sensor] = at;
    } else if (const auto restored = restored_at.extract(change.sensor)) {
      retirements_.push_back({change.sensor, at, restored.mapped()});
    }
  }
  std::ranges::sort(retirements_, {},
                    [](const Stretch& each) { return std::pair(each.sensor, each.first); });
}

// What is left of a span with no record, without each retirement that ends within it.
std::vector<Hold> GapFinder::in_service(SensorId sensor, Hold span) const {
  std::vector<Hold> parts;
  for (const Stretch& retirement : those_of(sensor, retirements_)) {
    if (retirement.last <= std::max(span.from, retirement.first) || retirement.last > span.to)
      continue;
    if (retirement.first > span.from) parts.push_back({span.from, retirement.first});
    span.from = retirement.last;
  }
  parts.push_back(span);
  return parts;
}

void GapFinder::add_start(const Records& picture) {
  stretches_.add(picture, beginning_of_time, query_.from, *query_.sensors);
}

Result<std::optional<RangePosition>> GapFinder::add_page(GroupId group, const Answer& answer) {
  const auto* page = std::get_if<RangeAnswer>(&answer.content.body);
  Records records;
  if (page == nullptr || !decode_records(page->records.span(), records)) return malformed(answer);
  stretches_.add(records, query_.from, query_.to, *query_.sensors);
  for (const Stretch& stretch : page->stretches) {
    stretches_.add(stretch);
    if (step_max_for(query_.steps, stretch.sensor) != any_step) continue;
    Instant& latest = latest_.try_emplace(stretch.sensor, stretch.last).first->second;
    latest = std::max(latest, stretch.last);
  }
  for (const Stretch& absence : page->absences) absences_.push_back({absence, group});
  for (const Stretch& absence : page->until_record)
    absences_.push_back({absence, group, Silence::Kind::until_record});
  for (const Hold& span : page->absences_unknown)
    may_lack_silences_ |= span.to > query_.from && span.from < query_.to;
  std::ranges::copy(answer.content.moves, std::back_inserter(moves_));
  if (stretches_.size() <= gaps_max + 2 * query_.sensors->size()) return page->next;
  return fail(ErrorCode::usage,
              "there are more than {} gaps: give a shorter span, or fewer sensors", gaps_max);
}

std::set<SensorId> GapFinder::left_classes() const {
  std::set<SensorId> left;
  for (const MovedSensor& move : moves_) {
    if (!dataset_.is_in(classes_, move.group)) left.insert(move.sensor);
  }
  return left;
}

// The first time that it did so after its record with this stamp.
Instant GapFinder::left_classes_at(SensorId sensor, Instant stamp) const {
  if (roll_.is_member(sensor)) return end_of_time;
  for (const MovedSensor& move : those_of(sensor, moves_)) {
    const Instant left = std::max(move.after, move.last);
    if (left >= stamp && !dataset_.is_in(classes_, move.group)) return left;
  }
  return end_of_time;
}

void GapFinder::add_missed(const Sensor& sensor, std::span<const Stretch> stretches, Instant end,
                           std::vector<Gap>& gaps) const {
  const std::vector<Paced> paces = paces_of(sensor);
  const Instant from = query_.from;
  const Instant to = query_.to;
  const Instant first = stretches.empty() ? to : std::min(stretches.front().first, to);
  if (first - from > step_max_of(sensor)) gaps.push_back({sensor.id, from, first, 0, false});
  for (auto stretch = stretches.begin(); stretch != stretches.end(); ++stretch) {
    const auto pace = std::ranges::find_if(paces, [&](const Paced& each) {
      return each.from <= stretch->last && stretch->last < each.to;
    });
    const Duration step_max = pace != paces.end() ? pace->step_max : step_max_of(sensor);
    const bool resumes = stretch + 1 != stretches.end() && stretch[1].first <= to;
    const Instant stop = std::min(resumes ? stretch[1].first : std::min(to, end),
                                  left_classes_at(sensor.id, stretch->last));
    if (stop - stretch->last <= step_max || (!resumes && sensor.retired)) continue;
    for (const Hold& part : in_service(sensor.id, {stretch->last, stop})) {
      // The last report that was missed may have been due before the span.
      const Instant last_due =
          resumes && part.to == stop ? stop - step_max / 3 * 2 - step_max / 1000 : part.to;
      if (part.to - part.from > step_max && last_due > from)
        gaps.push_back({sensor.id, std::max(part.from, from), part.to});
    }
  }
}

// A stream claims a sensor before it arrives, and still does once it has left. So its silence is a
// gap only while the moves put the sensor in that group.
void GapFinder::add_absent(const Sensor& sensor, const Absent& absent,
                           std::vector<Silence>& silences) const {
  GroupId group = sensor.home();
  Instant arrived = beginning_of_time;
  const auto known = latest_.find(sensor.id);
  const Instant latest = known != latest_.end() ? known->second : beginning_of_time;
  const auto stay_until = [&](Instant left) {
    // A script that claims a sensor ahead of its arrival has it from another group.
    if (absent.kind == Silence::Kind::until_record && arrived >= absent.stretch.first) return;
    const Silence silence{sensor.id,
                          std::max(absent.stretch.first, arrived),
                          std::min(absent.stretch.last, left),
                          latest,
                          absent.group,
                          absent.stretch.last,
                          false,
                          absent.kind};
    // The group that would list a member's arrival is not asked once it has a record here.
    const bool may_have_arrived = left == end_of_time && roll_.is_member(sensor.id) &&
                                  !dataset_.is_in(classes_, group) &&
                                  dataset_.is_in(classes_, absent.group);
    if ((group == absent.group || may_have_arrived) && silence.from < silence.to)
      silences.push_back(silence);
  };
  for (const MovedSensor& move : those_of(sensor.id, moves_)) {
    if (move.group == group) continue;  // Every page lists it.
    stay_until(move.after);
    group = move.group;
    arrived = move.after;
  }
  stay_until(end_of_time);
}

std::vector<Silence> GapFinder::silences(Instant from, Instant to, Silence::Kind kind) {
  std::ranges::sort(moves_, {},
                    [](const MovedSensor& move) { return std::pair(move.sensor, move.after); });
  std::vector<Silence> found;
  for (const Absent& absent : absences_) {
    const Sensor* sensor = dataset_.find(absent.stretch.sensor);
    if (absent.kind != kind || sensor == nullptr || step_max_of(*sensor) != any_step) continue;
    if (sensor->retired && absent.stretch.last == end_of_time) continue;
    if (absent.stretch.last > from && absent.stretch.first < to) add_absent(*sensor, absent, found);
  }
  std::erase_if(found, [&](const Silence& each) { return each.to <= from || each.from >= to; });
  return found;
}

std::vector<Gap> GapFinder::finish(Instant end, std::vector<Silence> silences) {
  std::vector<Gap> gaps;
  const std::vector<Stretch> all = stretches_.take();
  for (const SensorId id : *query_.sensors) {
    const Sensor& sensor = *dataset_.find(id);
    if (step_max_of(sensor) != any_step) add_missed(sensor, those_of(id, all), end, gaps);
  }
  for (const Silence& silence : joined(std::move(silences))) {
    for (const Hold& part : in_service(silence.sensor, {silence.from, silence.to})) {
      const Gap gap{silence.sensor, std::max(part.from, query_.from), std::min(part.to, query_.to),
                    0, false};
      if (gap.from < gap.to) gaps.push_back(gap);
    }
  }
  std::ranges::sort(gaps, {}, place_of);
  return gaps;
}

void count_late(const Dataset& dataset, const Records& late, std::span<const Verdict> reasons,
                std::span<Gap> gaps, bool counts_future) {
  for (std::size_t row = 0; row < late.size(); ++row) {
    // A conflict is another version of a record that has its own place.
    if (reasons[row] == Verdict::conflict) continue;
    // Its time is known to be wrong, and it expires by when it was logged, even under a hold.
    if (reasons[row] == Verdict::future && !counts_future) continue;
    const auto next =
        std::ranges::lower_bound(gaps, std::pair(late.sensor[row], late.stamp[row]), {}, place_of);
    if (next == gaps.begin()) continue;
    Gap& gap = next[-1];
    if (gap.sensor != late.sensor[row] || late.stamp[row] > gap.to) continue;
    const Duration step_max = step_max_of(*dataset.find(gap.sensor));
    if (++gap.late_records == 1 && !gap.final && step_max != any_step) {
      gap.from = std::max(gap.from, late.stamp[row] - step_max / 3 * 2);
    }
  }
}

std::vector<GapSpan> spans_around(std::vector<Gap> gaps) {
  constexpr int spans_max = 64;
  std::vector<GapSpan> spans;
  if (gaps.empty()) return spans;
  std::ranges::sort(gaps, {}, &Gap::from);
  const Duration apart_min = (gaps.back().from - gaps.front().from) / spans_max;
  for (const Gap& gap : gaps) {
    if (spans.empty() || gap.from - spans.back().span.to > apart_min)
      spans.push_back({{gap.from, gap.to}});
    spans.back().span.to = std::max(spans.back().span.to, gap.to);
    spans.back().sensors.push_back(gap.sensor);
  }
  for (auto& [span, sensors] : spans) {
    std::ranges::sort(sensors);
    sensors.erase(std::unique(sensors.begin(), sensors.end()), sensors.end());
  }
  return spans;
}

void conclude_gaps(const Dataset& dataset, std::vector<Gap>& gaps) {
  std::erase_if(gaps, [&](const Gap& gap) {
    return !gap.final && gap.late_records == 0 &&
           step_max_of(*dataset.find(gap.sensor)) != any_step;
  });
  std::ranges::stable_sort(gaps, {}, &Gap::from);
}

}  // namespace freezeframe::reads
