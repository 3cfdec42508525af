// What is said beside a final answer when sensors had gaps in it.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe {

// Such as "4 sensors had gaps: a, b, c, ...". Empty if there are none.
std::string sentence_naming(const std::vector<std::string>& sensors, std::string_view what);

struct GapNotice {
  std::optional<std::vector<std::string>> sensors;  // Empty if they could not be found out.
  Error why_not;

  // A sentence for people. Empty if there is nothing to say.
  std::string text() const;
};

// It never fails, and starts no further request once `budget` has passed: the answer matters more.
GapNotice find_gap_notice(Reader& reader, Instant from, Instant to, const ReadOptions& options,
                          Duration budget = std::chrono::seconds(1));

// The same for the instant of a picture, which this reader gave with these options.
GapNotice find_gap_notice(Reader& reader, const Picture& picture, const ReadOptions& options);

}  // namespace freezeframe
