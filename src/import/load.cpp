// Reads a source, and refuses what no dataset could hold.
#include <algorithm>

#include "base/fail.h"
#include "directory/names.h"
#include "import/import.h"

namespace freezeframe {
namespace {

using formats::Recording;

Result<> check(const Recording& recording) {
  const auto refuse = [&](std::string_view why) {
    return fail(ErrorCode::invalid, "{}: sensor '{}' {}", recording.origin, recording.sensor.name,
                why);
  };
  const SensorSpec& sensor = recording.sensor;
  for (const Result<>& named :
       {directory::check_sensor(sensor), directory::check_channels(sensor.name, sensor.channels)}) {
    if (!named) return fail(ErrorCode::invalid, "{}: {}", recording.origin, named.error().message);
  }
  if (recording.size() == 0) return refuse("has no rows");
  if (recording.size() > UINT32_MAX) return refuse("has more than 4 billion rows: split it");
  if (recording.values.size() != recording.size() * recording.row_size() ||
      (!recording.flags.empty() && recording.flags.size() != recording.size()) ||
      (!recording.stamps.empty() && recording.stamps.size() != recording.size())) {
    return refuse("has columns of different lengths");
  }
  const auto is_outside = [](auto time) {
    const Instant instant(time.time_since_epoch());
    return instant <= beginning_of_time || instant >= end_of_time;
  };
  if (std::ranges::any_of(recording.times, is_outside) ||
      std::ranges::any_of(recording.stamps, is_outside)) {
    return refuse("has a time outside the years 1823 to 2116");
  }
  return {};
}

}  // namespace

Result<> check_split_is_new(const Recording& recording, const Dataset& dataset) {
  const Sensor* whole = dataset.find(recording.split_from);
  if (whole == nullptr || dataset.find(recording.sensor.name) != nullptr ||
      std::ranges::count(whole->schema->channels, recording.sensor.channels.front().name,
                         &Channel::name) == 0)
    return {};
  return fail(ErrorCode::invalid,
              "{}: each of its PMUs would be a new sensor, such as '{}', but sensor '{}' has their "
              "columns already. Give --stat-covers row to add to that sensor, in which one PMU's "
              "STAT marks the values of all, or import into a new archive",
              recording.origin, recording.sensor.name, whole->name);
}

Result<formats::Contents> load_checked(const ImportSource& source) {
  formats::Contents contents = TRY(source());
  for (Recording& recording : contents.recordings) {
    if (recording.origin.empty()) recording.origin = unnamed_origin;
    TRY(check(recording));
  }
  return contents;
}

}  // namespace freezeframe
