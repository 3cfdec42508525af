// The span of time for which a dataset has records.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe {

struct Extent {
  std::optional<Instant> first;  // The stamp of the earliest record that has not expired.
  std::optional<Instant> last;   // And of the latest that is stable.
  Instant stable;                // The frontier when they were found.
  // Spans that can each be read, and that together have every record. There are several if time
  // between the records has expired, or was lost.
  std::vector<std::pair<Instant, Instant>> spans;

  // A span leaves out its start, so the first of them starts here.
  std::optional<Instant> from() const {
    return first ? std::optional(*first - Duration(1)) : std::nullopt;
  }
};

// Fails as a read does. A caller that asks again and again saves a search by giving the last
// answer. With `sensors`, it is the extent of those alone.
Result<Extent> find_extent(Reader& reader, const Extent& earlier = {},
                           Duration wait = std::chrono::seconds(1),
                           const std::vector<std::string>& classes = {},
                           const std::optional<std::vector<SensorId>>& sensors = {});

}  // namespace freezeframe
