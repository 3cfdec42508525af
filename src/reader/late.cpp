#include "reader/late.h"

#include "base/fail.h"

namespace freezeframe::reads {

// The page is what a replica of an earlier release gives instead, so it is kept small.
void find_revision(Gatherer& gatherer, Instant to, Selection sensors, const ReadTerms& terms,
                   std::function<void(Result<Instant>)> done) {
  const LateQuery query{{.from = to, .to = to, .sensors = std::move(sensors), .records_max = 1},
                        LateQuery::Want::revision};
  gatherer.gather(query, terms, [to, done = std::move(done)](const Result<Parts>& parts) {
    if (!parts) return done(fail(parts.error()));
    Instant revision = to;
    for (const Part& part : *parts) {
      revision = std::max(revision, part.answer.content.revision.value_or(to));
    }
    done(revision);
  });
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
