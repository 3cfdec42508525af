// A report of data quality: how many records each sensor should have sent, and what became of them.
// docs/quality.md defines each figure.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe {

struct QualityOptions {
  std::optional<Duration> every;  // Windows end at each multiple of this. Otherwise there is one.
  std::string by;                 // The key of a tag. Each of its values then has a row.
};

// One window of one sensor, or of all those that share a tag.
struct QualityRow {
  std::string name;  // The sensor's, or the tag's value, which is empty for those that lack it.
  std::uint32_t sensors = 1;
  Instant from;  // Left out of the window.
  Instant to;
  double good_percent = 100;  // Records received and not bad, of those that were expected.
  std::optional<std::uint64_t> expected;  // Empty if no sensor has a rate; as is `missing`.
  std::uint64_t received = 0;             // In the final view. `bad` and `unlocked` are among them.
  std::optional<std::uint64_t> late;      // Empty if the rollups cannot tell; as is `missing`.
  std::optional<std::uint64_t> missing;   // Neither received nor late.
  std::uint64_t bad = 0;
  std::optional<std::uint64_t> unlocked;  // Empty past the retention, as is the next.
  std::optional<Duration> longest_gap;
  std::vector<std::string> flat;  // Channels that had one value throughout. By tag, SENSOR/CHANNEL.
};

// The rows of (from, to], by window, and in each the worst first. The options' `channels` are those
// that are checked for being flat, and their `revision` is that of the late records. It fails as a
// summary does; and as `usage` with derived channels, or for over a million sensors times windows.
Result<std::vector<QualityRow>> read_quality(Reader& reader, Instant from, Instant to,
                                             const QualityOptions& report = {},
                                             const ReadOptions& options = {});

}  // namespace freezeframe
