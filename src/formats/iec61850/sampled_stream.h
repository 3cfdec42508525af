// Turns one merging unit's samples into records. A sample carries only its count within the second,
// so its time needs the stream's rate, and its arrival to say which second that is.
#pragma once

#include <array>

#include "formats/iec61850/sample_rate.h"
#include "formats/iec61850/stream.h"

namespace freezeframe::formats::iec61850 {

// These two are stored, so new fields go at the end.
struct HeldSample {
  std::uint32_t count = 0;
  std::uint32_t synch = 0;
  Arrival arrival;
};

// Of one stream, for a later listener that learns its rate.
struct HeldSamples {
  Identity identity;
  std::string id;
  std::uint32_t own_rate = 0;  // As in a `Sample`, and likewise its unit.
  std::uint32_t own_rate_unit = 0;
  std::vector<HeldSample> samples;
  Bytes data;
};

class SampledStream final : public Stream {
 public:
  // `held_bytes` counts what all streams hold until they know their rates.
  SampledStream(Identity given, std::string_view name, Port& first_port, std::size_t& held_bytes)
      : Stream(given, name, first_port), held_bytes_(held_bytes) {}

  void take(const Sample& sample, Arrival arrival);
  void tick(Arrival now) override;
  void finish() override;

  // At the end of a capture. True if its rate was not known, and its pace suggests one.
  bool guess_rate();

  // ---- held_samples.cpp ----

  // When the first sample came that waits for the rate, or the first of which there is no copy.
  // Otherwise `end_of_time`.
  Instant held_from() const;
  Instant uncopied_from() const;

  // Those of which there is no copy yet, if the first that waits had come by then.
  std::optional<HeldSamples> copy_held(Instant arrived_by);
  std::size_t copied() const;

  // Forgets those of which there is a copy. They do not count as dropped.
  void leave_copied();

  // An earlier listener's copy. They become records before this one's own.
  void inherit(HeldSamples copy);

 private:
  using Held = HeldSample;

  void release_inherited();
  void drop_inherited();

  std::uint32_t stated_rate() const;
  void describe();
  bool name_channels(const std::vector<Attribute>& attributes);
  void hold(const Sample& sample, Arrival arrival);
  void release_held();
  void drop_held();
  void forget_held();
  SensorTime time_of(std::uint32_t count, Arrival arrival);
  void give(const Held& sample, ByteSpan data);

  std::uint32_t rate_ = 0;
  bool rate_was_seen_ = false;  // What is stated then no longer counts.
  std::uint32_t own_rate_ = 0;  // As in a `Sample`, and likewise its unit.
  std::uint32_t own_rate_unit_ = 0;
  RateFinder finder_;
  Duration delay_{};  // Of the last sample.

  std::vector<std::uint32_t> values_at_;     // Where each value lies in a sample,
  std::vector<std::uint32_t> qualities_at_;  // and each quality word.

  std::vector<Held> held_;
  Bytes held_data_;
  std::size_t& held_bytes_;
  std::size_t copied_ = 0;     // Of those.
  bool held_in_vain_ = false;  // The last were dropped, so no more are copied.
  std::vector<HeldSamples> inherited_;

  // Hashes of the last samples, by their counts. A redundant network delivers each twice.
  std::array<std::uint64_t, 128> recent_{};
};

}  // namespace freezeframe::formats::iec61850
