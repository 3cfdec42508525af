// The numbers of each sensor's latest record, as a read's records go by.
#pragma once

#include <cmath>

#include "base/numbers.h"
#include "reader/choice.h"
#include "wire/quality.h"

namespace freezeframe {

class LatestNumbers {
 public:
  // One selected channel that holds numbers.
  struct Column {
    const Channel* channel = nullptr;
    std::uint32_t offset = 0;
    ChannelType type = ChannelType::float32;
    Quality quality;
    bool is_derived = false;  // It is then NaN wherever it is bad, whatever the record's flags.
    double value = NAN;       // NaN if it is bad, or there is no record yet.
  };

  // One sensor.
  struct Track {
    const Sensor* sensor = nullptr;
    const Layout* layout = nullptr;  // Of the records that are read.
    std::size_t first = 0;           // Its columns.
    std::size_t end = 0;
    Duration fresh_for{};               // The longest after its stamp that a record is not stale.
    Instant stamp = beginning_of_time;  // Of the latest record,
    std::uint32_t flags = 0;            // and its flags.
    std::vector<Gap> silences;          // If it has no rate: the times without a gateway, in order.

    bool has_record() const { return stamp != beginning_of_time; }
    bool is_fresh_at(Instant at) const { return has_record() && at - stamp <= fresh_for; }

    // The first that follows the latest record, or null.
    const Gap* next_silence() const;

    // Whether that instant is in one of those, so that its value may have changed unseen.
    bool is_silent_at(Instant at) const;
  };

  // Takes the selected sensors that have a record by `to`. It fails as a picture of `to` does.
  Result<> choose(Reader& reader, Instant to, const ReadOptions& given);

  // Gives the tracks their `silences` in (from, to].
  Result<> find_silences(Reader& reader, Instant from, Instant to);

  // The records must be read with these, which may have more channels than were selected.
  const ReadOptions& options() const { return options_; }

  const std::vector<Track>& tracks() const { return tracks_; }  // By sensor.
  const std::vector<Column>& columns() const { return columns_; }

  // Of the sensor's track. Fails unless that is the layout of its records.
  Result<std::size_t> place_of(SensorId sensor, const Layout& layout) const;

  void forget_values();

  // Takes each sensor's records in order. Around each, it calls `before(track, stamp, flags)` and
  // `after(track)`, with the track's place.
  template <class Before, class After>
  Result<> add(const Records& records, const Before& before, const After& after) {
    std::size_t place = 0;
    for (std::size_t row = 0; row < records.size(); ++row) {
      if (row == 0 || records.sensor[row] != records.sensor[row - 1] ||
          records.layout[row] != records.layout[row - 1]) {
        place = TRY(place_of(records.sensor[row], records.layouts[records.layout[row]]));
      }
      before(place, records.stamp[row], records.flags[row]);
      Track& track = tracks_[place];
      track.stamp = records.stamp[row];
      track.flags = records.flags[row];
      const ByteSpan values = records.values_of(row);
      for (Column& column : std::span(columns_).first(track.end).subspan(track.first)) {
        const bool is_shown =
            column.is_derived || is_good(column.quality, records.flags[row], values);
        column.value = is_shown ? number_at(values.data() + column.offset, column.type) : NAN;
      }
      after(place);
    }
    return {};
  }

 private:
  Result<> add_sensor(const Sensor& sensor, const Sensor* stored);

  ReadOptions options_;
  reads::DatasetPtr chosen_;  // The tracks and columns point into this,
  reads::DatasetPtr read_;    // and into this, which describes the records that are read.
  std::vector<Track> tracks_;
  std::vector<Column> columns_;
};

}  // namespace freezeframe
