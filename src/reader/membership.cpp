#include "reader/membership.h"

#include <algorithm>

#include "base/check.h"
#include "base/fail.h"
#include "base/overloaded.h"
#include "reader/gatherer.h"

namespace freezeframe::reads {
namespace {

// The group that a sensor leaves has no record of it past this.
Instant end_of_stay(const MovedSensor& move) { return std::max(move.after, move.last); }

// Whether it needs each sensor's latest record, however old.
bool needs_latest(const Query& query) {
  const auto* late = std::get_if<LateQuery>(&query);
  return std::holds_alternative<PictureQuery>(query) ||
         (late != nullptr && late->want == LateQuery::Want::sensors_in_picture);
}

// The stamp of each sensor's record in the picture, if no other class can have a later one from
// before its arrival. A record that came out of order may be older than one that stayed behind. A
// group lists only a sensor's last arrival, so nothing vouches for a record of an earlier stay.
Result<std::map<SensorId, Instant>> records_known_to_be_latest(const Parts& picture) {
  std::map<SensorId, std::pair<Instant, const Part*>> found;
  Records rows;
  for (const Part& part : picture) {
    TRY(decode_picture(part.answer, rows));
    for (std::size_t row = 0; row < rows.size(); ++row) {
      auto& best = found.try_emplace(rows.sensor[row], rows.stamp[row], &part).first->second;
      if (rows.stamp[row] > best.first) best = {rows.stamp[row], &part};
    }
  }
  for (const Part& part : picture) {
    for (const MovedSensor& arrival : part.answer.content.arrivals) {
      const auto record = found.find(arrival.sensor);
      if (record == found.end()) continue;
      const auto [stamp, holder] = record->second;
      if (stamp <= arrival.after ? holder != &part : stamp > arrival.last) continue;
      RARE_PATH("read: a member's latest record stayed behind");
      found.erase(record);
    }
  }
  std::map<SensorId, Instant> latest;
  for (const auto& [sensor, record] : found) latest.emplace(sensor, record.first);
  return latest;
}

}  // namespace

bool goes_by_membership(const Query& query, const ReadTerms& terms) {
  const auto* picture = std::get_if<PictureQuery>(&query);
  return !terms.classes.empty() && !terms.classes.by_groups && !terms.frontier_only &&
         !std::holds_alternative<DigestQuery>(query) && (picture == nullptr || !picture->last_only);
}

Hold span_needed(const Query& query, const Classes& classes) {
  const Overloaded span_of{[](const RangeQuery& range) {
                             return Hold{range.from, range.to};
                           },
                           [](const SummaryQuery& summary) {
                             return Hold{summary.from, summary.to};
                           },
                           [](const LateQuery& late) {
                             return Hold{late.range.from, late.range.to};
                           },
                           [](const auto& instant) {
                             return Hold{instant.at, instant.at};
                           }};
  Hold span = std::visit(span_of, query);
  span.from = std::min(span.from, classes.since.value_or(span.from));
  return span;
}

Query Reach::for_other_class(GroupId group, Query query) const {
  const auto frontier = frontiers.find(group);
  if (!has_all_arrived || frontier == frontiers.end() || revision_of(query)) return query;
  const auto limit = [&](Instant& instant) { instant = std::min(instant, frontier->second); };
  if (auto* picture = std::get_if<PictureQuery>(&query)) {
    limit(picture->at);
    if (picture->since) limit(*picture->since);
  }
  auto* range = std::get_if<RangeQuery>(&query);
  if (auto* late = std::get_if<LateQuery>(&query); late != nullptr && needs_latest(query))
    range = &late->range;
  if (range != nullptr && range->steps.empty()) {
    limit(range->from);
    limit(range->to);
  }
  return query;
}

void Membership::absorb(const Dataset& dataset) {
  if (dataset.archive) return;
  dataset_ = dataset;
  history_ = ClassHistory(dataset);
  for (auto& [classes, known] : known_) known.roll.reset();
}

std::vector<SensorId> Membership::prepare(const Query& query, const Classes& classes,
                                          Reach& reach) {
  const Hold span = span_needed(query, classes);
  reach.roll = roll_for(query, classes);
  reach.arrived.clear();
  reach.sought.clear();
  reach.has_all_arrived = true;
  if (!reach.roll) return {};
  Known& known = known_[classes.names];
  std::vector<SensorId> unasked;
  const Selection& selection = *selection_of(query);
  const bool wants_latest = needs_latest(query);
  for (const SensorId sensor : reach.roll->members) {
    const auto found = reach.found.find(sensor);
    const Arrival& arrival =
        found != reach.found.end() ? found->second : remembered(known, classes, sensor);
    reach.arrived.push_back(arrival.since);
    if (arrival.since <= span.from && (arrival.has_latest || !wants_latest)) continue;
    if (selection && !std::ranges::binary_search(*selection, sensor)) continue;
    reach.sought.push_back(sensor);
    reach.has_all_arrived = reach.has_all_arrived && arrival.since != end_of_time;
    if (found == reach.found.end()) unasked.push_back(sensor);
  }
  return unasked;
}

Result<std::vector<SensorId>> Membership::take_own_picture(const Classes& classes,
                                                           std::vector<SensorId> sensors,
                                                           const Parts* picture, Reach& reach) {
  for (const SensorId sensor : sensors) reach.found[sensor] = {};
  if (picture == nullptr) return sensors;
  const std::map<SensorId, Instant> latest = TRY(records_known_to_be_latest(*picture));
  const std::map<SensorId, Instant> exits = last_exits(classes, *picture);
  Known& known = known_[classes.names];
  std::erase_if(sensors, [&](SensorId sensor) {
    const auto exit = exits.find(sensor);
    const auto record = latest.find(sensor);
    Arrival arrival = exit == exits.end() ? arrival_at_birth(classes, sensor) : Arrival();
    if (!arrival.has_latest && record != latest.end() &&
        (exit == exits.end() || record->second > exit->second))
      arrival = {record->second, true};
    if (arrival.has_latest) reach.found[sensor] = remembered(known, classes, sensor) = arrival;
    return arrival.has_latest;
  });
  return sensors;
}

// A move that is listed at or past its group's frontier may never take effect.
void Membership::take_moves(const Classes& classes, Instant end, std::span<const SensorId> sensors,
                            const Parts& listed, Reach& reach) {
  struct Path {
    std::optional<MovedSensor> last;
    Instant entered = beginning_of_time;
    bool is_final = true;
  };
  std::map<SensorId, Path> paths;
  for (const Part& part : listed) {
    const bool is_own = is_inside(classes, part.question.group);
    if (!is_own) reach.frontiers.try_emplace(part.question.group, part.answer.frontier);
    for (const MovedSensor& move : part.answer.content.moves) {
      if (move.after >= end) continue;
      Path& path = paths[move.sensor];
      if (!path.last || move.after > path.last->after) path.last = move;
      if (is_own) continue;
      path.is_final &= end_of_stay(move) <= reach.frontiers.at(part.question.group) &&
                       move.after < part.answer.frontier;
      path.entered = std::max(path.entered, end_of_stay(move));
    }
  }
  Known& known = known_[classes.names];
  for (const SensorId sensor : sensors) {
    const Path& path = paths[sensor];
    const GroupId group = path.last ? path.last->group : dataset_->find(sensor)->home();
    if (!path.is_final || !is_inside(classes, group)) continue;
    const Arrival arrival{path.entered, path.entered == beginning_of_time};
    reach.found[sensor] = arrival;
    // A later record that is remembered spares live pictures these questions.
    if (Arrival& memory = remembered(known, classes, sensor); !memory.has_latest) memory = arrival;
  }
}

bool Membership::is_new_enough(const Query& query, const Classes& classes,
                               const Parts& parts) const {
  if (!dataset_) return true;
  // A writer may move a sensor out before these groups have heard why.
  const auto is_unexplained = [&](const MovedSensor& move) {
    if (is_inside(classes, move.group)) return false;
    const Sensor* sensor = dataset_->find(move.sensor);
    const auto is_own = [&](GroupId group) { return is_inside(classes, group); };
    return sensor == nullptr ||
           (is_own(sensor->group) && std::ranges::all_of(sensor->former_groups, is_own));
  };
  std::uint64_t version = 0;
  for (const Part& part : parts) {
    version = std::max(version, part.answer.content.omissions_version);
    if (std::ranges::any_of(part.answer.content.moves, is_unexplained)) return false;
  }
  return version <= dataset_->settings_version &&
         !history_.awaits_an_instant(classes.names, version, *selection_of(query));
}

bool Membership::confirm(const Query& query, const Classes& classes, const Parts& parts,
                         Reach& reach) {
  // A read that is asked ahead of its instant may since have been given a newer catalogue.
  if (const auto roll = roll_for(query, classes);
      roll != reach.roll && (!roll || !reach.roll || roll->members != reach.roll->members ||
                             roll->others != reach.roll->others))
    return false;
  if (!reach.roll || reach.roll->members.empty()) return true;
  const std::vector<SensorId>& members = reach.roll->members;
  CHECK(reach.arrived.size() == members.size(), "an attempt is prepared before it is confirmed");
  bool whole = true;
  for (const Part& part : parts) {
    if (!is_inside(classes, part.question.group)) continue;
    for (const MovedSensor& move : part.answer.content.moves) {
      const auto member = std::ranges::lower_bound(members, move.sensor);
      if (member == members.end() || *member != move.sensor || is_inside(classes, move.group) ||
          end_of_stay(move) < reach.arrived[member - members.begin()])
        continue;
      RARE_PATH("read: a member's records go on in another class");
      const auto found = reach.found.find(move.sensor);
      (found != reach.found.end() ? found->second
                                  : remembered(known_[classes.names], classes, move.sensor)) = {};
      whole = false;
    }
  }
  return whole;
}

std::shared_ptr<const ClassHistory::Roll> Membership::roll_for(const Query& query,
                                                               const Classes& classes) {
  const Instant at = classes.at.value_or(span_needed(query, classes).to);
  std::shared_ptr<const ClassHistory::Roll>& roll = known_[classes.names].roll;
  if (!roll || at <= roll->from || at > roll->to)
    roll = std::make_shared<const ClassHistory::Roll>(history_.roll(classes.names, at));
  return roll->members.empty() && roll->others.empty() ? nullptr : roll;
}

bool Membership::is_inside(const Classes& classes, GroupId group) const {
  return dataset_->is_in(classes.names, group);
}

// It holds until the sensor first leaves the classes.
Arrival Membership::arrival_at_birth(const Classes& classes, SensorId sensor) const {
  return is_inside(classes, dataset_->find(sensor)->home()) ? Arrival{beginning_of_time, true}
                                                            : Arrival();
}

Arrival& Membership::remembered(Known& known, const Classes& classes, SensorId sensor) const {
  std::optional<Arrival>& arrival = known.arrivals[raw(sensor)];
  if (!arrival) arrival = arrival_at_birth(classes, sensor);
  return *arrival;
}

std::map<SensorId, Instant> Membership::last_exits(const Classes& classes,
                                                   const Parts& parts) const {
  std::map<SensorId, Instant> exits;
  for (const Part& part : parts) {
    for (const MovedSensor& move : part.answer.content.moves) {
      if (is_inside(classes, move.group)) continue;
      Instant& last = exits.try_emplace(move.sensor, end_of_stay(move)).first->second;
      last = std::max(last, end_of_stay(move));
    }
  }
  return exits;
}

}  // namespace freezeframe::reads
