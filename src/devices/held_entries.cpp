#include "devices/held_entries.h"

#include "base/codec.h"

namespace freezeframe::devices {

StoredSender StoredSender::of(std::string device, const Link::Sender& sender) {
  return {std::move(device), sender.host, sender.stream,
          sender.config ? std::optional(*sender.config) : std::nullopt, sender.lacks_config3};
}

Link::Sender StoredSender::sender() const {
  return {host, stream, config ? std::make_shared<const c37::StreamConfig>(*config) : nullptr,
          lacks_config3};
}

StoredFrame StoredFrame::of(const c37::HeldFrames::Held& held) {
  const c37::Frame& frame = held.frame;
  return {frame.version, frame.second, frame.quality,   frame.fraction,
          held.body,     held.arrival, held.interrupted};
}

std::optional<Instant> HeldRemains::add(ByteSpan bytes, const ArrivalClock& clock) {
  Result<HeldEntry> entry = deserialize<HeldEntry>(bytes);
  if (!entry) return std::nullopt;
  Series& series = series_[{entry->device, entry->run}];
  if (entry->sender) series.sender = std::make_shared<const Link::Sender>(entry->sender->sender());
  if (!entry->frames.empty() && !series.sender) return std::nullopt;
  const ArrivalClock earlier(entry->clock);
  Instant first = end_of_time;
  std::uint64_t number = entry->first;
  for (StoredFrame& frame : entry->frames) {
    first = std::min(first, earlier.retimed(frame.arrival));
    frame.arrival = clock.take_over(frame.arrival, earlier);
    first = std::min(first, clock.retimed(frame.arrival));
    series.frames[number++] = {series.sender, std::move(frame)};
  }
  series.settled = std::max(series.settled, entry->settled);
  series.frames.erase(series.frames.begin(), series.frames.lower_bound(series.settled));
  return first;
}

void HeldRemains::end_file() {
  for (auto& [key, series] : series_) series.sender = nullptr;
}

std::map<std::string, HeldRemains::OfDevice> HeldRemains::take() {
  std::map<std::string, OfDevice> remains;
  for (auto& [key, series] : std::exchange(series_, {})) {
    std::optional<std::uint64_t> expected;
    for (auto& [number, each] : series.frames) {
      auto& [sender, frame] = each;
      OfDevice& device = remains[key.first];
      if (!sender->sends_as(device.sender))
        device.left_out += std::exchange(device.frames, {}).size();
      device.sender = *sender;
      const bool skips = !device.frames.empty() && expected != number;
      expected = number + 1;
      device.frames.push_back({{c37::FrameKind::data, frame.version, sender->stream.value_or(0),
                                frame.second, frame.quality, frame.fraction},
                               std::move(frame.body),
                               frame.arrival,
                               frame.interrupted || skips});
    }
  }
  return remains;
}

}  // namespace freezeframe::devices
