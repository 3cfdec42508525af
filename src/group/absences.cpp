#include "group/absences.h"

#include <algorithm>

namespace freezeframe::protocol {
namespace {

// Every term writes the config to disk, so the list stays under 16 KB, but for its last entry.
constexpr std::size_t bytes_max = 16 << 10;

std::size_t bytes_of(std::size_t sensors) { return sizeof(Absence) + sensors * sizeof(SensorId); }

void forget_oldest(std::vector<Absence>& absences) {
  std::size_t bytes = 0;
  for (std::size_t i = absences.size(); i-- > 0;) {
    bytes += bytes_of(absences[i].sensors.size());
    if (bytes <= bytes_max || i + 1 == absences.size()) continue;
    absences.erase(absences.begin(), absences.begin() + static_cast<std::ptrdiff_t>(i) + 1);
    return;
  }
}

}  // namespace

// Room is made only for another, which may itself have been dropped as empty since.
bool may_have_forgotten_absence(const Config& config, std::size_t sensors) {
  std::size_t bytes = 2 * bytes_of(sensors);
  for (const Absence& absence : config.absences) bytes += bytes_of(absence.sensors.size());
  return bytes > bytes_max;
}

void begin_absence(Config& config, const Stream& stream) {
  if (stream.claims.empty()) return;
  config.absences.push_back({stream.claims, stream.cut.seal});
  forget_oldest(config.absences);
}

void end_absences(Config& config, const Stream& stream) {
  std::vector<Absence> absences;
  for (const Absence& absence : config.absences) {
    Absence ended{{}, absence.from, std::max(absence.from, stream.cut.seal)};
    Absence rest{{}, absence.from, absence.to};
    for (const SensorId sensor : absence.sensors) {
      const bool back =
          absence.to == end_of_time && std::ranges::binary_search(stream.claims, sensor);
      (back ? ended : rest).sensors.push_back(sensor);
    }
    if (!ended.sensors.empty() && ended.from < ended.to) absences.push_back(std::move(ended));
    if (!rest.sensors.empty()) absences.push_back(std::move(rest));
  }
  config.absences = std::move(absences);
  forget_oldest(config.absences);
}

}  // namespace freezeframe::protocol
