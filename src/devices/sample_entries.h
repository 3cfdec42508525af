// The entries of a file of samples that wait for their streams' rates.
#pragma once

#include "devices/arrival_clock.h"
#include "formats/iec61850/sampled_stream.h"

namespace freezeframe::devices {

// It is stored, so new fields go at the end.
struct SampleEntry {
  formats::iec61850::HeldSamples held;
  ArrivalClock::Setting clock;  // That timed their arrivals.
};

// Adds its samples to those of their stream, as `clock` would have timed them. Gives when the first
// arrived, unless it makes no sense.
std::optional<Instant> read_sample_entry(ByteSpan bytes, const ArrivalClock& clock,
                                         std::vector<formats::iec61850::HeldSamples>& streams);

}  // namespace freezeframe::devices
