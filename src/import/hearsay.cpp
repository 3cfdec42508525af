#include "import/hearsay.h"

#include <algorithm>
#include <numeric>

#include "formats/iec61850/stream.h"

namespace freezeframe {

// An observation of the same state follows it.
bool begins_with_hearsay(const formats::Recording& recording) {
  const auto& heard = recording.capture.heard;
  return heard && recording.size() > 1 && recording.times[0] < heard->first &&
         recording.times[1] <= heard->first &&
         (recording.flags_of(1) & formats::iec61850::status::observed) != 0;
}

void HeardSpans::drop_hearsay(formats::Recording& recording) {
  if (!recording.capture.heard) return;
  const SensorTime from = recording.capture.heard->first;
  const SensorTime changed = recording.times[0];
  std::map<SensorTime, Span>& spans = spans_[recording.sensor.name];
  const auto [own, is_new] = spans.try_emplace(from, Span{recording.capture.heard->second});
  if (!begins_with_hearsay(recording)) return;
  if (is_new) {
    bool& is_covered = own->second.is_covered;
    is_covered = std::any_of(spans.begin(), own,
                             [&](const auto& each) { return each.second.to >= changed; });
    const Sensor* sensor = archive_ != nullptr ? archive_->find(recording.sensor.name) : nullptr;
    if (sensor != nullptr && archive_->imports.contains(sensor->id)) {
      const auto covers = [&](const ImportedRows& rows) {
        return rows.last >= changed && rows.last < from;
      };
      const auto is_itself = [&](const ImportedRows& rows) {
        return rows.first == changed && rows.last == recording.times.back() &&
               rows.count == recording.size();
      };
      const auto& imported = archive_->imports.at(sensor->id);
      is_covered = (is_covered || std::ranges::any_of(imported, covers)) &&
                   std::ranges::none_of(imported, is_itself);
    }
  }
  if (!own->second.is_covered) return;
  std::vector<std::uint32_t> rest(recording.size() - 1);
  std::iota(rest.begin(), rest.end(), 1);
  recording = recording.select(rest);
}

}  // namespace freezeframe
