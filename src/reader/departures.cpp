#include "reader/departures.h"

#include <algorithm>

#include "base/check.h"

namespace freezeframe::reads {
namespace {

Instant omitted_through(const std::vector<Omission>& omissions, SensorId sensor) {
  const auto run = std::ranges::lower_bound(omissions, sensor, {}, &Omission::last);
  return run != omissions.end() && run->first <= sensor ? run->through : beginning_of_time;
}

}  // namespace

void add_omission(std::vector<Omission>& omissions, SensorId sensor, Instant through) {
  if (omitted_through(omissions, sensor) >= through) return;
  auto place = std::ranges::lower_bound(omissions, sensor, {}, &Omission::last);
  if (place != omissions.end() && place->first <= sensor) {
    const Omission run = *place;
    place = omissions.erase(place);
    if (run.last > sensor)
      place = omissions.insert(place, {SensorId{raw(sensor) + 1}, run.last, run.through});
    if (run.first < sensor)
      place = omissions.insert(place, {run.first, SensorId{raw(sensor) - 1}, run.through}) + 1;
  }
  omissions.insert(place, {sensor, sensor, through});
}

std::vector<Departure> missed_departures(const Parts& parts, const ClassHistory::Roll* roll,
                                         const std::function<bool(GroupId)>& is_outside) {
  std::vector<Departure> missed;
  const auto own = std::ranges::find_if_not(parts, is_outside,
                                            [](const Part& part) { return part.question.group; });
  const auto* first =
      own == parts.end() ? nullptr : std::get_if<PictureQuery>(&own->question.query);
  if (first == nullptr || first->last_only) return missed;
  std::map<SensorId, Instant> left;
  for (const Part& part : parts) {
    for (const MovedSensor& move : part.answer.content.moves) {
      const Instant through = std::max(move.after, move.last);
      if (through >= first->at || !is_outside(move.group) ||
          (roll != nullptr && roll->lists(move.sensor)))
        continue;
      Instant& latest = left.try_emplace(move.sensor, through).first->second;
      latest = std::max(latest, through);
    }
  }
  // It may have records in each group of these classes that it has passed through.
  for (const auto& [question, answer] : parts) {
    const std::vector<Omission>& asked = std::get<PictureQuery>(question.query).omissions;
    for (const MovedSensor& move : answer.content.moves) {
      const auto gone = left.find(move.sensor);
      if (gone == left.end() || move.after >= first->at ||
          omitted_through(asked, move.sensor) >= gone->second)
        continue;
      RARE_PATH("read: a sensor has left the class");
      missed.push_back(
          {question.group, move.sensor, gone->second, std::max(gone->second, move.after)});
    }
  }
  return missed;
}

void Departures::omit(GroupId group, const ClassHistory::Roll* roll, PictureQuery& query) const {
  if (query.last_only) return;
  for (auto each = known_.lower_bound({group, {}, Instant::min()});
       each != known_.end() && each->group == group; ++each) {
    if (each->from < query.at && (roll == nullptr || !roll->lists(each->sensor)))
      add_omission(query.omissions, each->sensor, each->through);
  }
}

}  // namespace freezeframe::reads
