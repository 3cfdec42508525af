// Pictures as the frames of a concentrator: one PMU for each sensor. docs/publishing.md has the
// rules.
#pragma once

#include "formats/c37/config.h"
#include "freezeframe/reader.h"

namespace freezeframe::devices {

namespace c37 = formats::c37;

// DATA_RATE for so many frames a second.
Result<std::int16_t> data_rate_of(double rate);

class PictureFrames {
 public:
  // `sensors` are in order of id. Fails if their data do not fit one frame.
  static Result<PictureFrames> of(std::span<const Sensor> sensors, std::int16_t data_rate,
                                  std::uint16_t stream);

  // A CFG-3 may be cut into fragments, and the others may not.
  bool fits_config2() const;

  // `kind` is that of a CFG-1, CFG-2 or CFG-3.
  void append_config(Bytes& to, c37::FrameKind kind, Instant now) const;
  void append_header(Bytes& to, std::string_view text, Instant now) const;
  void append_data(Bytes& to, const TimedPicture& report) const;

 private:
  // Where a number lies in a record, and what gives it the frame's unit.
  struct Source {
    ChannelType type{};
    std::size_t offset = 0;
    double scale = 1;

    double read(ByteSpan values) const;
  };

  struct Phasor {
    Source first;
    Source second;
    bool polar = false;
  };

  struct Word {
    std::optional<Source> whole;
    std::vector<std::pair<unsigned, Source>> bits;
  };

  // How one sensor's records fill its PMU's part of a frame.
  struct Mapping {
    SensorId sensor{};
    Duration age_max{};
    bool has_stat = false;  // The device's word in its flags is a STAT.
    std::vector<Phasor> phasors;
    std::optional<Source> frequency;
    std::optional<Source> rocof;
    std::vector<Source> analogs;
    std::vector<Word> words;
  };

  class Mapper;

  c37::Frame header(c37::FrameKind kind, Instant time) const;
  c37::StreamConfig config2() const;
  static void put_values(std::uint8_t* to, const Mapping& mapping, bool polar, ByteSpan values);

  c37::StreamConfig config_;
  std::vector<Mapping> mappings_;  // One for each PMU.
  std::uint16_t stream_ = 0;
};

}  // namespace freezeframe::devices
