// Pictures as the frames of a concentrator. docs/publishing.md has the rules.
#pragma once

#include "devices/publish/idcodes.h"
#include "devices/publish/pmu_mapping.h"

namespace freezeframe::devices {

// DATA_RATE for so many frames a second.
Result<std::int16_t> data_rate_of(double rate);

// One PMU of a stream.
struct Station {
  // One of the sensors that it has had, and how a configuration frame then describes it.
  struct Source {
    PmuMapping mapping;
    c37::Pmu described;
  };

  PmuIdentity identity;
  std::string name;
  std::optional<std::uint16_t> idcode;  // That it is sent under. Empty if none is left.
  std::vector<Source> sources;          // Oldest first.
  std::size_t current = 0;

  // The source with the latest record. That is the current one, unless another's is later.
  std::size_t latest_in(const Records& picture) const;
};

// The row of a picture that has the sensor's record.
std::optional<std::size_t> row_of(const Records& picture, SensorId sensor);

class PictureFrames {
 public:
  // Fails if their data do not fit one frame.
  static Result<PictureFrames> of(std::vector<Station> stations, const Publication& publication);

  // Sources may be added to them. The configuration changes only in `append_report`.
  std::span<Station> stations() { return stations_; }
  std::vector<SensorId> sensors() const;

  // A CFG-3 may be cut into fragments, and the others may not.
  bool fits_config2() const;

  // `kind` is that of a CFG-1, CFG-2 or CFG-3.
  Result<> append_config(Bytes& to, c37::FrameKind kind, Instant now);
  void append_header(Bytes& to, std::string_view text, Instant now) const;

  // Those whose records in the report's picture came too late for its frame.
  std::vector<SensorId> sensors_ahead(const TimedPicture& report, const Dataset& labels) const;

  // Whether a device's record is missing, and has not been for long. It may have gone on as a
  // sensor that `labels` lack.
  bool may_lack_a_successor(const TimedPicture& report, const Dataset& labels) const;

  // A picture of those at the frame's own time.
  struct Exact {
    std::vector<SensorId> sensors;
    std::shared_ptr<const Records> records;
  };

  // Those whose DFREQ follows from their frequencies, and still needs some of their records.
  std::vector<SensorId> sensors_without_rocof() const;
  void note_frequencies(const Records& records);

  // The report's data frame. If that is the first under a new configuration, the configuration goes
  // before it, in the kind that was last asked for. `labels` are those of the report's instant.
  // `latest` has the doubts, which arise later.
  Result<> append_report(Bytes& to, const TimedPicture& report, const Exact& exact,
                         const Dataset& labels, const Dataset& latest, Instant now);

 private:
  Result<> describe();
  Result<> follow_sources(Bytes& to, const Records& picture, Instant now);
  c37::Frame header(c37::FrameKind kind, Instant time) const;
  c37::StreamConfig config2() const;
  Duration age_max(const PmuMapping& mapping, const Sensor& sensor, bool is_followed) const;

  std::vector<Station> stations_;
  c37::StreamConfig config_;  // With one PMU for each station.
  std::uint16_t stream_ = 0;
  std::optional<c37::FrameKind> kind_asked_;
  unsigned announced_ = 0;  // Frames so far that have said that the configuration will change.
};

}  // namespace freezeframe::devices
