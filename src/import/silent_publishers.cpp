#include "import/silent_publishers.h"

#include <algorithm>

#include "formats/iec61850/stream.h"

namespace freezeframe {

void SilentPublishers::add(const formats::Contents& contents) {
  Part part;
  for (const formats::Recording& recording : contents.recordings) {
    const formats::CaptureFacts& facts = recording.capture;
    if (!facts.heard || recording.size() == 0) continue;
    part.first = facts.span.first;
    part.last = facts.span.second;
    part.publishers.insert(recording.sensor.name);
    heard_.emplace(recording.sensor.name, *facts.heard);
    if (facts.awaited_for == Duration::zero()) continue;
    const auto last = static_cast<std::uint32_t>(recording.size() - 1);
    awaited_.push_back(
        {parts_.size(),
         {std::max(facts.heard->second, recording.times[last]), recording.select({&last, 1})}});
  }
  if (!part.publishers.empty()) parts_.push_back(std::move(part));
}

// Only a part that shares a publisher with its own is known to be of the same network. One that
// began after the publisher was due must itself have waited for a whole lifetime.
std::optional<SensorTime> SilentPublishers::overdue_at(const Awaited& awaited) const {
  const Duration lifetime = awaited.silence.row.capture.awaited_for;
  const SensorTime due = awaited.silence.heard_until + lifetime;
  const auto is_shared = [&](const std::string& publisher) {
    return parts_[awaited.part].publishers.contains(publisher);
  };
  std::optional<SensorTime> soonest;
  for (const Part& part : parts_) {
    const SensorTime at = part.first <= due ? due : part.first + lifetime;
    if (at < part.last && (!soonest || at < *soonest) &&
        std::ranges::any_of(part.publishers, is_shared))
      soonest = at;
  }
  return soonest;
}

std::vector<SilentPublishers::Silence> SilentPublishers::find() const {
  namespace status = formats::iec61850::status;
  std::vector<Silence> found;
  for (const Awaited& awaited : awaited_) {
    const std::optional<SensorTime> overdue = overdue_at(awaited);
    if (!overdue) continue;
    const SensorTime at = *overdue;
    const auto is_meanwhile = [&](const auto& each) {
      return each.second.second > awaited.silence.heard_until && each.second.first <= at;
    };
    const auto [first, end] = heard_.equal_range(awaited.silence.row.sensor.name);
    if (std::any_of(first, end, is_meanwhile)) continue;
    formats::Recording& row = found.emplace_back(awaited.silence).row;
    row.times = {at};
    row.flags = {(row.flags_of(0) & ~(flag::unlocked | flag::leap_second)) | flag::bad_data |
                 status::silent | status::observed};
  }
  return found;
}

}  // namespace freezeframe
