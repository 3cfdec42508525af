// Turns one merging unit's samples into records. A sample carries only its count within the second,
// so its time needs the stream's rate, and its arrival to say which second that is.
#pragma once

#include <array>

#include "formats/iec61850/sample_rate.h"
#include "formats/iec61850/stream.h"

namespace freezeframe::formats::iec61850 {

class SampledStream final : public Stream {
 public:
  // `held_bytes` counts what all streams hold until they know their rates.
  SampledStream(Identity given, std::string_view name, Port& first_port, std::size_t& held_bytes)
      : Stream(given, name, first_port), held_bytes_(held_bytes) {}

  void take(const Sample& sample, Arrival arrival);
  void tick(Arrival now) override;
  void finish() override { drop_held(); }

  // At the end of a capture. True if its rate was not known, and its pace suggests one.
  bool guess_rate();

 private:
  struct Held {
    std::uint32_t count = 0;
    std::uint32_t synch = 0;
    Arrival arrival;
  };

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

  // Hashes of the last samples, by their counts. A redundant network delivers each twice.
  std::array<std::uint64_t, 128> recent_{};
};

}  // namespace freezeframe::formats::iec61850
