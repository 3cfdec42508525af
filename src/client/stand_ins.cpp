#include "client/stand_ins.h"

#include <algorithm>

#include "base/fail.h"
#include "client/derived_reads.h"
#include "directory/origins.h"

namespace freezeframe::reads {

StandIns::StandIns(Reader& reader, const Choice& choice, const ReadOptions& options)
    : reader_(reader), choice_(choice), options_(options) {}

Result<> StandIns::sift(std::span<const Event> events, const EventStream::Each& each) {
  if (!selected_) selected_ = choice_.dataset->select(options_.filter);
  std::vector<Event> kept;
  for (const Event& event : events) {
    const SensorId id = event.sensor->id;
    if (std::ranges::binary_search(*selected_, id) || TRY(stands_in(id, event.stamp)))
      kept.push_back(event);
  }
  return kept.empty() ? Result<>() : each(kept);
}

Result<bool> StandIns::stands_in(SensorId sensor, Instant at) {
  if (const auto known = judged_.find(sensor); known != judged_.end()) return known->second;
  const double rate = choice_.dataset->find(sensor)->timing.rate;
  if (rate <= 0) return true;
  const Duration half_period(static_cast<std::int64_t>(std::min(0.5e9 / rate, 1e15)));
  std::vector<SensorId> kin = devices::with_kin(*choice_.dataset, {sensor});
  std::erase_if(kin, [this](SensorId id) { return !std::ranges::binary_search(*selected_, id); });
  bool is_beside = false;
  const Records last = TRY(last_records(std::move(kin), at));
  for (std::size_t row = 0; row < last.size() && !is_beside; ++row) {
    // That may be long ago, and only in a tier that is down. A fault must fire all the same.
    const Result<Records> own = last_records({sensor}, std::min(at, last.stamp[row] + half_period));
    is_beside = own && !own->empty() && own->time[0] == last.time[row];  // They came in one frame.
  }
  return judged_[sensor] = !is_beside;
}

// None, if that instant has expired.
Result<Records> StandIns::last_records(std::vector<SensorId> sensors, Instant at) {
  if (sensors.empty()) return Records();
  const Result<Picture> picture = reader_.at(at, whole_records_of(std::move(sensors), options_));
  if (is_gone(picture)) return Records();
  return *TRY(picture).records;
}

}  // namespace freezeframe::reads
