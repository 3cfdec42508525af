// What a configuration frame (CFG-2 or CFG-3) says about the data frames that follow it. A
// gateway stores these structs, so new fields go at the end.
#pragma once

#include <string>
#include <vector>

#include "formats/c37/frame.h"

namespace freezeframe::formats::c37 {

struct Pmu {
  struct Phasor {
    std::string name;
    bool current = false;     // Otherwise a voltage.
    double scale = 1;         // Zero if it is not known, as only that of integers can be.
    double angle_offset = 0;  // Radians, taken off the angle.
    std::string phase;        // "A", "B", "C", or a sequence: "0", "+" or "-". Only CFG-3 says.
    bool operator==(const Phasor&) const = default;
  };

  struct Analog {
    std::string name;
    double scale = 1;
    double offset = 0;
    std::int32_t user_factor = 1;  // Of a CFG-2. The standard leaves its meaning to the user.
    bool operator==(const Analog&) const = default;
  };

  std::string station;
  std::uint16_t id = 0;
  bool polar = true;
  bool float_phasors = true;
  bool float_analogs = true;
  bool float_frequency = true;
  std::vector<Phasor> phasors;
  std::vector<Analog> analogs;
  std::vector<std::string> bits;  // Sixteen names for each digital word, lowest bit first.
  unsigned nominal_hertz = 60;
  std::uint16_t change_count = 0;
  std::vector<std::uint16_t> normal_words;  // For each digital word, its bits in steady service.
  bool operator==(const Pmu&) const = default;

  std::size_t words() const { return bits.size() / 16; }

  // Of its part of a data frame.
  std::size_t data_size() const;
};

struct StreamConfig {
  FrameKind kind = FrameKind::config2;
  std::uint32_t time_base = 1'000'000;
  std::int16_t data_rate = 60;  // Frames a second; or if below zero, seconds a frame.
  std::vector<Pmu> pmus;
  bool operator==(const StreamConfig&) const = default;

  std::size_t data_size() const;
  double rate() const { return data_rate < 0 ? -1.0 / data_rate : data_rate; }
  Duration period() const {
    return data_rate > 0 ? Duration(1'000'000'000 / data_rate) : std::chrono::seconds(-data_rate);
  }
};

// Whether one is a CFG-2 and the other a CFG-3 of the same configuration.
bool retells(const StreamConfig& one, const StreamConfig& other);

// `body` is that of a CFG-2; or those of a CFG-3's fragments, joined, less their indexes. Names
// are decoded from `encoding`, or UTF-8 if that is empty.
Result<StreamConfig> parse_config(FrameKind kind, ByteSpan body, const std::string& encoding = {});

// What `parse_config` reads.
Bytes body_of(const StreamConfig& config);

// The frame, or fragments, that say this. `header` gives their stream, version and time.
void append_config(Bytes& to, const StreamConfig& config, Frame header,
                   std::size_t fragment_size = body_size_max - 2);

}  // namespace freezeframe::formats::c37
