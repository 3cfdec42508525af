// What the tests of every format ask of a recording.
#pragma once

#include <gmock/gmock.h>

#include "formats/recording.h"
#include "text/cells.h"
#include "text/time_text.h"

namespace freezeframe::formats {

using Lines = std::vector<std::string>;

inline Lines names_in(const Recording& recording) {
  Lines names;
  for (const Channel& channel : recording.sensor.channels) names.push_back(channel.name);
  return names;
}

inline std::string time_in(const Recording& recording, std::size_t row) {
  return format_instant(Instant(recording.times.at(row).time_since_epoch()));
}

// "1.5 true OK"
inline std::string values_in(const Recording& recording, std::size_t row) {
  std::string text;
  ByteSpan values = ByteSpan(recording.values).subspan(row * recording.row_size());
  for (const Channel& channel : recording.sensor.channels) {
    if (!text.empty()) text += ' ';
    append_value(text, channel.field, values, Notation::table);
    values = values.subspan(channel.field.size);
  }
  return text;
}

// Each row's time and values; or else the error.
inline Lines rows_in(const Result<Contents>& contents) {
  if (!contents) return {contents.error().message};
  Lines rows;
  for (const Recording& recording : contents->recordings) {
    for (std::size_t row = 0; row < recording.size(); ++row) {
      rows.push_back(time_in(recording, row) + " " + values_in(recording, row));
    }
  }
  return rows;
}

// Its notes, and then its guesses.
inline Lines said_of(const Contents& contents) {
  Lines said = contents.notes;
  for (const Guess& guess : contents.guesses) said.push_back(guess.note);
  return said;
}

inline std::string error_of(const Result<Contents>& contents) {
  return contents ? "no error" : contents.error().message;
}

template <class... Parts>
auto says(Parts... parts) {
  return testing::AllOf(testing::HasSubstr(parts)...);
}

}  // namespace freezeframe::formats
