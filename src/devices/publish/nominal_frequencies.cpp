#include "devices/publish/nominal_frequencies.h"

#include <cmath>

#include "devices/publish/picture_frames.h"
#include "devices/publish/timing.h"

namespace freezeframe::devices {
namespace {

// Generators trip before a grid has strayed so far.
constexpr double deviation_max_hertz = 3;

std::optional<unsigned> nominal_near(double hertz, double margin) {
  for (const unsigned nominal : {50U, 60U}) {
    if (std::abs(hertz - nominal) <= margin) return nominal;
  }
  return std::nullopt;
}

std::optional<unsigned> measure(Reader& reader, const PmuMapping& mapping, const Record& last,
                                ReadOptions options) {
  if ((last.flags & flag::bad_data) == 0) {
    if (const auto nominal = nominal_near(mapping.frequency_in(last.values), deviation_max_hertz))
      return nominal;
  }
  // A dead line reads as zero, so it is the greatest that tells.
  double greatest = NAN;
  const auto note = [&](const Summary& summary) -> Result<> {
    if (!summary.windows.empty()) greatest = summary.cells.at(*mapping.frequency_channel()).max;
    return {};
  };
  options.sensors = {mapping.sensor()};
  const Instant end = last.stamp.instant;
  if (!reader.summary(end - timing::frequency_look_back, end, 1, options, note))
    return std::nullopt;
  return nominal_near(greatest, deviation_max_hertz);
}

}  // namespace

std::optional<unsigned> stated_nominal(const Sensor& sensor) {
  const auto tag = std::ranges::find(sensor.tags, "nominal_hz", &Tag::key);
  return nominal_near(tag != sensor.tags.end() ? std::strtod(tag->value.c_str(), nullptr)
                                               : sensor.installation.nominal_hertz,
                      0);
}

std::optional<unsigned> MeasuredNominals::find(Reader& reader, const PmuMapping& mapping,
                                               const Records& latest, ReadOptions options) {
  const std::scoped_lock lock(mutex_);
  if (const auto known = known_.find(mapping.sensor()); known != known_.end()) return known->second;
  const std::optional<std::size_t> row = row_of(latest, mapping.sensor());
  if (!row || !mapping.frequency_channel()) return std::nullopt;
  const std::optional<unsigned> found = measure(reader, mapping, latest[*row], std::move(options));
  if (found) known_[mapping.sensor()] = *found;
  return found;
}

}  // namespace freezeframe::devices
