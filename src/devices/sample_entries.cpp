#include "devices/sample_entries.h"

#include "base/codec.h"

namespace freezeframe::devices {

using formats::iec61850::HeldSample;
using formats::iec61850::HeldSamples;

std::optional<Instant> read_sample_entry(ByteSpan bytes, const ArrivalClock& clock,
                                         std::vector<HeldSamples>& streams) {
  Result<SampleEntry> entry = deserialize<SampleEntry>(bytes);
  if (!entry) return std::nullopt;
  HeldSamples& held = entry->held;
  if (held.identity.protocol != formats::iec61850::Protocol::sv || held.samples.empty() ||
      held.identity.shape > held.data.size() ||
      held.samples.size() * held.identity.shape != held.data.size())
    return std::nullopt;
  const ArrivalClock earlier(entry->clock);
  const Instant first = earlier.retimed(held.samples.front().arrival.at);
  for (HeldSample& sample : held.samples) {
    const Instant shown = sample.arrival.at + sample.arrival.lead;
    sample.arrival.at = clock.take_over(sample.arrival.at, earlier);
    sample.arrival.lead = shown - sample.arrival.at;
  }
  const auto known = std::ranges::find_if(streams, [&](const HeldSamples& each) {
    return each.identity == held.identity && each.id == held.id;
  });
  if (known == streams.end()) {
    streams.push_back(std::move(held));
  } else {
    known->samples.insert(known->samples.end(), held.samples.begin(), held.samples.end());
    known->data.insert(known->data.end(), held.data.begin(), held.data.end());
  }
  return first;
}

}  // namespace freezeframe::devices
