// One sensor's rows in memory: what every file format is read into, and what an import takes.
#pragma once

#include <string>
#include <vector>

#include "base/numbers.h"
#include "freezeframe/catalog.h"
#include "text/time_text.h"

namespace freezeframe::formats {

// A leap second's records have the times of the second before it, and are stamped at the midnight
// that ends it.
Instant stamp_for(SensorTime time, std::uint32_t flags);

// Empty if there is no such tag.
std::string_view tag_in(const std::vector<Tag>& tags, std::string_view key);

// Only tags that both have can differ.
bool differ_in(std::initializer_list<std::string_view> keys, const std::vector<Tag>& one,
               const std::vector<Tag>& other);

// What a packet capture shows of a source, besides its sensor.
struct CaptureFacts {
  std::string factors;       // Of a PMU's integer phasors.
  bool is_captured = false;  // Otherwise the rest is empty.
  // The tags of other streams that proved to be copies of this one.
  std::vector<std::vector<Tag>> copies;
  // When a GOOSE publisher was first and last heard. A row before that rests on its word alone.
  std::optional<std::pair<SensorTime, SensorTime>> heard;
  Duration awaited_for{};  // Its last frame's lifetime, if the capture ends within that.
  std::pair<SensorTime, SensorTime> span;  // Of that publisher's whole capture.
};

struct Recording {
  SensorSpec sensor;   // An import works out the rate if it is left at zero.
  std::string origin;  // Such as the file's name, for messages.

  std::vector<SensorTime> times;     // One for each row, in any order.
  std::vector<std::uint32_t> flags;  // One for each row, or none at all.
  Bytes values;                      // Row after row, in the layout of the sensor's channels.
  std::vector<Instant> stamps;       // One for each row if they came from a store, or none at all.

  // Of a PMU in a capture. Its name is this, with a number if another source has that already.
  std::string station;
  // Channels of counts that would give exactly the values of its float64 channels of those names.
  std::vector<Channel> as_counts;
  CaptureFacts capture;
  // Its name in a table's column of sensors, if --sensor can only put a prefix before that.
  std::string listed_as;
  // If it has only some columns of a table of several PMUs: the sensor that the whole would be.
  std::string split_from;

  std::size_t size() const { return times.size(); }
  std::size_t row_size() const { return size_of(layout_of(sensor.channels)); }
  std::uint32_t flags_of(std::size_t row) const { return flags.empty() ? 0 : flags[row]; }
  Instant stamp_of(std::size_t row) const;
  ByteSpan values_of(std::size_t row) const;

  // Those rows alone, in that order.
  Recording select(std::span<const std::uint32_t> rows) const;
};

// Something that a file does not settle, and that would make its times or values wrong. An archive
// can be dropped, so it takes a guess and says so first. An amendment is for ever, and refuses.
struct Guess {
  std::string note;                  // What was assumed, and the flag for anything else.
  std::string question;              // What is in doubt, and the flag that settles it.
  std::optional<Instant> otherwise;  // When the file would start, if it has one other reading.
};

// What a file held, and what its reader noticed or left out, a sentence for each.
struct Contents {
  std::vector<Recording> recordings;
  std::vector<std::string> notes;
  std::vector<std::string_view> flags_used;  // Those of `FileOptions::flags` that had a say.
  std::vector<Guess> guesses;

  // Call it if any of the file's times names no zone.
  void note_zone(const std::optional<Zone>& given);
};

// Whether this time since 1970 is a midnight that starts a month in UTC.
bool may_follow_leap_second(Duration time);

// A record's flags for a clock's quality, in the code of IEEE C37.118 and C37.111.
constexpr std::uint32_t flags_of_clock(std::uint32_t quality) {
  return quality == 0 ? 0 : flag::unlocked | quality << flag::clock_quality_shift;
}

// A file spells a float32 with as few digits as it can, so 0.1 is one although no float32 is 0.1.
bool is_float32(double number);

// Into the order in which they were measured. Rows that share a time keep their order.
void sort_by_time(Recording& recording);

// Whether two sorted recordings of one layout give different values for one time.
bool contradict(const Recording& one, const Recording& other);

// Of sorted rows: how many have the time of the one before.
std::size_t count_shared_times(const Recording& recording);

// All that describes the sensor but its name and channels.
void take_facts(SensorSpec& spec, const Sensor& sensor);

// Fills in what `known` lacks. Fails if they are two sources.
Result<> merge_installation(Installation& known, const Installation& given);

// Names blank channels by their position, and numbers repeats: "Off", "Off (2)".
void make_names_distinct(std::vector<Channel>& channels);

// Channels that can hold the rows of both, in the order of `first`, with all that either says of
// them. They must have the same names, and contradict each other in nothing but their types.
Result<std::vector<Channel>> common_channels(const std::vector<Channel>& first,
                                             const std::vector<Channel>& second);

// Rewrites the rows for a sensor's channels, which must agree with its own in all but order and
// type. Fails, and changes nothing, if a value would not read the same afterwards.
Result<> fit(Recording& recording, const std::vector<Channel>& channels);

}  // namespace freezeframe::formats
