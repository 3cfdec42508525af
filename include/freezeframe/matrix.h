// A span as a matrix of time by sensor, on the grid of devices that report on the second.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe {

// A row has each sensor's latest record by its time, or one that a sensor of up to 250 reports a
// second has rounded up from that time. A value is NaN if it is bad, before the sensor's first
// record, inside a gap, and past an archive's end. docs/tables.md has the rules.
struct Matrix {
  struct Column {
    SensorId sensor{};
    std::string name;  // The sensor's; or if any sensor has several columns, "SENSOR/CHANNEL".
    Channel channel;
  };

  std::vector<Column> columns;  // One for each selected channel that holds numbers. By sensor.
  std::vector<Instant> times;   // Of each row: when the devices nominally reported.
  ChannelType type = ChannelType::float32;  // Or float64, if that cannot hold every channel.
  Bytes values;                             // All of the first column's, then the second's, and on.

  double value(std::size_t row, std::size_t column) const;
};

// It has a row for each multiple of 1 / `rate` seconds in (from, to]. Its sensors are those that
// have a record by `to`, under their names of that instant. It fails as a range does; and as
// `usage` for over ten million rows, or 2^30 values.
Result<Matrix> read_matrix(Reader& reader, Instant from, Instant to, double rate,
                           const ReadOptions& options = {});

// The same in bounded memory, and with any number of values. `each` is given some rows at a time,
// and is called at least once. It may take their values.
Result<> stream_matrix(Reader& reader, Instant from, Instant to, double rate,
                       const ReadOptions& options, const std::function<Result<>(Matrix&)>& each);

}  // namespace freezeframe
