// The tag in which a sensor lists the spans whose values may be wrong. As a tag it needs nothing
// new of the directory, and every reader learns of a change with its next answer.
#pragma once

#include "directory/doubt_intervals.h"

namespace freezeframe {

// Both ends are in it. It is stored, so new fields go at the end.
struct DoubtedSpan {
  Instant from;
  Instant to;
  auto operator<=>(const DoubtedSpan&) const = default;
};

// Whatever is no interval is passed over.
std::vector<DoubtedSpan> doubted_spans(const std::vector<Tag>& tags);

bool doubts_all_of(const std::vector<Tag>& tags, DoubtedSpan span);

// Spans that overlap are joined, and so are the earliest if the tag has no room for them.
void add_doubt(std::vector<Tag>& tags, DoubtedSpan span);

}  // namespace freezeframe
