#include "client/moved_sensors.h"

#include "client/dataset_reads.h"

namespace freezeframe {

Result<std::map<SensorId, GroupId>> moved_sensors(Reader& reader, Instant at,
                                                  const ReadOptions& options) {
  const RangeQuery query{.from = at, .to = at};
  const reads::Parts parts =
      TRY(ReaderInside::of(reader).gather(query, reads::terms_of(options)).get());
  std::vector<MovedSensor> moves;
  for (const reads::Part& part : parts)
    std::ranges::copy(part.answer.content.moves, std::back_inserter(moves));
  std::ranges::sort(moves, {}, &MovedSensor::after);
  std::map<SensorId, GroupId> groups;
  for (const MovedSensor& move : moves) groups[move.sensor] = move.group;
  return groups;
}

}  // namespace freezeframe
