#include "reader/departures.h"

#include <algorithm>

#include "base/check.h"
#include "reader/placement.h"

namespace freezeframe::reads {
namespace {

Instant omitted_through(const std::vector<Omission>& omissions, SensorId sensor) {
  const auto run = std::ranges::lower_bound(omissions, sensor, {}, &Omission::last);
  return run != omissions.end() && run->first <= sensor ? run->through : beginning_of_time;
}

// A run of retired sensors that has this one is split around it.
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

}  // namespace

std::vector<Departure> missed_departures(const std::vector<Part>& parts,
                                         const std::function<bool(GroupId)>& is_outside) {
  std::vector<Departure> missed;
  const auto* first = parts.empty() ? nullptr : std::get_if<PictureQuery>(&parts[0].question.query);
  if (first == nullptr || first->last_only) return missed;
  std::map<SensorId, Instant> left;
  for (const Part& part : parts) {
    for (const MovedSensor& move : part.answer.content.moves) {
      const Instant through = std::max(move.after, move.last);
      if (through >= first->at || !is_outside(move.group)) continue;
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

void Departures::omit(GroupId group, PictureQuery& query) const {
  if (query.last_only) return;
  for (auto each = known_.lower_bound({group, {}, Instant::min()});
       each != known_.end() && each->group == group; ++each) {
    if (each->from < query.at) add_omission(query.omissions, each->sensor, each->through);
  }
}

}  // namespace freezeframe::reads
