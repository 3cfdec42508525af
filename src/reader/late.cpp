#include "reader/late.h"

#include <set>

#include "base/fail.h"

namespace freezeframe::reads {

LateQuery revision_query(Instant to, Selection sensors) {
  return {{.from = to, .to = to, .sensors = std::move(sensors)}, LateQuery::Want::revision};
}

void find_revision(Gatherer& gatherer, Instant to, Selection sensors, const ReadTerms& terms,
                   std::function<void(Result<Instant>)> done) {
  const LateQuery query = revision_query(to, std::move(sensors));
  gatherer.gather(query, terms, [to, done = std::move(done)](const Result<Parts>& parts) {
    if (!parts) return done(fail(parts.error()));
    Instant revision = to;
    for (const Part& part : *parts) {
      revision = std::max(revision, part.answer.content.revision.value_or(to));
    }
    done(revision);
  });
}

std::vector<LateQuery::Logged> logged_in(const Parts& parts) {
  std::vector<LateQuery::Logged> logged;
  for (const auto& [question, answer] : parts) {
    if (answer.content.revision > beginning_of_time)
      logged.push_back({question.group, *answer.content.revision});
  }
  return logged;
}

std::map<SensorId, RangePosition> late_of_moved_sensors(const Parts& parts) {
  std::set<SensorId> moved;
  for (const Part& part : parts) {
    for (const MovedSensor& move : part.answer.content.moves) moved.insert(move.sensor);
  }
  std::map<SensorId, RangePosition> latest;
  for (const Part& part : parts) {
    for (const RangePosition& late : part.answer.content.late_latest) {
      if (!moved.contains(late.key.sensor)) continue;
      RangePosition& known = latest.try_emplace(late.key.sensor, late).first->second;
      known = std::max(known, late);
    }
  }
  return latest;
}

std::vector<SensorId> late_sensors_in(const Parts& parts) {
  std::vector<SensorId> sensors;
  for (const Part& part : parts) {
    std::ranges::copy(part.answer.content.late_sensors, std::back_inserter(sensors));
  }
  std::ranges::sort(sensors);
  sensors.erase(std::unique(sensors.begin(), sensors.end()), sensors.end());
  return sensors;
}

}  // namespace freezeframe::reads
