// What a user can say about files that do not say it themselves. Each is a flag of `import`.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "formats/iec61850/scl.h"
#include "freezeframe/catalog.h"
#include "text/time_text.h"
#include "wire/angle_setting.h"

namespace freezeframe::formats {

enum class DateOrder { dmy, mdy, ymd };

// `ticks` are 100 ns since year 1, and `serial` is a spreadsheet's days since 1900.
enum class TimeUnit { s, ms, us, ns, ticks, serial };

// What a STAT marks as bad: all of its row, or only the columns that bear its PMU's name.
enum class StatCovers { row, pmu };

// The sensors of this name that the cluster has, the likeliest first.
using Namesakes = std::function<std::vector<Sensor>(const std::string& name)>;

struct FileOptions {
  std::string sensor;        // In place of the file's stem.
  std::optional<Zone> zone;  // Of times that name none. UTC if empty.
  std::string encoding;      // UTF-8 if empty, unless a byte-order mark says otherwise.
  // Of a capture: frames that may follow a change are those of the configuration before them.
  bool same_config = false;
  std::vector<AngleSetting> angles;  // A capture has no use for them.

  // ---- Captures of IEC 61850 only ----

  iec61850::SclPtr scl;
  std::optional<Duration> clock_error;  // How far the capturing clock was ahead.
  std::uint32_t sample_rate = 0;        // Of Sampled Values that do not show theirs.

  // ---- CSV only, but for the order of dates. A column is given by its heading, or by its number
  // from 1 ----

  std::optional<char> separator;
  std::optional<char> decimal_mark;
  std::vector<std::string> time_columns;  // One; or date and time; or seconds and a fraction.
  std::optional<TimeUnit> time_unit;
  std::optional<Instant> start;            // What the times count from.
  bool start_is_local = false;             // It named no zone, and was read in `zone`.
  std::optional<std::uint32_t> time_base;  // Counts in a second, of a column of fractions.
  std::optional<DateOrder> date_order;
  std::vector<std::string> sensor_columns;
  std::vector<std::string> text_columns;
  std::vector<std::string> skipped_columns;
  // Fractions of a second have this many decimals, less their leading zeros. With zero they are
  // read as they stand, whatever the order of the rows suggests.
  std::optional<unsigned> fraction_digits;
  std::optional<StatCovers> stat_covers;

  Namesakes namesakes;  // CSV that a read printed takes its types from one of them.

  // Those that are given, of the flags that not every file has a use for.
  std::vector<std::string_view> flags() const;
};

}  // namespace freezeframe::formats
