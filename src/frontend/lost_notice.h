// What is said beside a picture whose rows may have been superseded by records that are lost.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe {

struct LostNotice {
  // They have not reported since a restore or a forced recovery lost a span. Empty if they could
  // not be found out.
  std::optional<std::vector<std::string>> sensors;
  Error why_not;

  // A sentence for people. Empty if there is nothing to say.
  std::string text() const;
};

// The picture is one that this reader gave with these options.
LostNotice find_lost_notice(Reader& reader, const Picture& picture, const ReadOptions& options);

// For the pictures at each multiple of `step` in that span. It reads one of them, if any span has
// been lost.
LostNotice find_lost_notice(Reader& reader, Instant from, Instant to, Duration step,
                            const ReadOptions& options);

// The parts of (from, to] that a read with these options takes for a gap.
std::vector<LostSpan> spans_left_out(const Dataset& dataset, Instant from, Instant to,
                                     const ReadOptions& options);

// A sentence for people. Empty if there are none.
std::string describe_left_out(std::span<const LostSpan> spans);

// The end of the last lost span that had ended by then, or `beginning_of_time`.
Instant lost_through_by(const Dataset& dataset, Instant at);

}  // namespace freezeframe
