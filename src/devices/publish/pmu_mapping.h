// How one sensor's records fill a PMU's part of a data frame. docs/publishing.md has the rules.
#pragma once

#include <cmath>

#include "devices/publish/publication.h"
#include "formats/c37/config.h"

namespace freezeframe::devices {

namespace c37 = formats::c37;

class PmuMapping {
 public:
  PmuMapping(const Sensor& sensor, const Publication& publication);

  SensorId sensor() const { return sensor_; }

  // Its channels, as a configuration frame gives them. The rest is for the caller to fill in.
  const c37::Pmu& pmu() const { return pmu_; }

  // The index of the channel that is sent as FREQ.
  std::optional<std::size_t> frequency_channel() const;
  double frequency_in(ByteSpan values) const { return frequency_.value().read(values); }

  // Whether it has a phasor, an angle or a frequency. Those are true only of their own time.
  bool measures_the_wave() const { return has_angles_ || frequency_ || rocof_; }

  // What a client might expect and will not get, for the operator to read.
  const std::vector<std::string>& shortfalls() const { return shortfalls_; }

  // A sensor with a frequency and no channel for DFREQ gets the slope between its last two records.
  void note_frequency(const Record& record);
  bool awaits_a_frequency() const { return frequency_ && !rocof_ && std::isnan(slope_); }

  // Fills the other's part of a frame from this sensor's channels of the same names.
  PmuMapping in_layout_of(const PmuMapping& other) const;

  // Each writes all of the part but its STAT, and gives that.
  std::uint16_t put_record(std::uint8_t* to, const Record& record, Instant frame_time);
  std::uint16_t put_filler(std::uint8_t* to) const;

 private:
  // Where a number lies in a record, and what gives it the frame's unit.
  struct Source {
    std::size_t channel = 0;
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

  class Placer;

  // Gives whether each channel's value is a number.
  bool put_values(std::uint8_t* to, ByteSpan values) const;

  SensorId sensor_{};
  bool has_stat_ = false;  // The device's word in its flags is a STAT.
  bool has_angles_ = false;
  bool lacks_bits_ = false;
  c37::Pmu pmu_;
  std::vector<Phasor> phasors_;
  std::optional<Source> frequency_;
  std::optional<Source> rocof_;
  Duration slope_span_max_{};
  std::optional<std::pair<Instant, double>> last_frequency_;
  double slope_ = NAN;
  std::vector<Source> stats_;  // A table's columns of STAT words.
  std::vector<Source> analogs_;
  std::vector<Word> words_;
  std::vector<std::string> shortfalls_;
};

}  // namespace freezeframe::devices
