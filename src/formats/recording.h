// One sensor's rows in memory: what every file format is read into, and what an import takes.
#pragma once

#include <string>
#include <vector>

#include "freezeframe/catalog.h"

namespace freezeframe::formats {

struct Recording {
  SensorSpec sensor;   // An import works out the rate if it is left at zero.
  std::string origin;  // Such as the file's name, for messages.

  std::vector<SensorTime> times;     // One for each row, in any order.
  std::vector<std::uint32_t> flags;  // One for each row, or none at all.
  Bytes values;                      // Row after row, in the layout of the sensor's channels.

  std::size_t size() const { return times.size(); }
  std::size_t row_size() const { return size_of(layout_of(sensor.channels)); }
};

// What a file held, and what its reader had to assume or leave out, a sentence for each.
struct Contents {
  std::vector<Recording> recordings;
  std::vector<std::string> notes;
};

// Rows that share a time keep their order.
void sort_by_time(Recording& recording);

// Of sorted times: how many repeat the one before, and the usual number of rows a second.
std::size_t count_shared_times(const Recording& recording);
double usual_rate(const Recording& recording);

// Names blank channels by their position, and numbers repeats: "Off", "Off (2)".
void make_names_distinct(std::vector<Channel>& channels);

// Channels that can hold the rows of both, in the order of `first`. They must have the same names.
Result<std::vector<Channel>> common_channels(const std::vector<Channel>& first,
                                             const std::vector<Channel>& second);

// Rewrites the rows for `channels`, which came from `common_channels`.
void convert(Recording& recording, const std::vector<Channel>& channels);

// A channel's value as a number. Not for a blob or text.
double number_at(const std::uint8_t* value, ChannelType type);

}  // namespace freezeframe::formats
