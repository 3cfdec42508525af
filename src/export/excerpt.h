// A span of some sensors, read into memory with all that an export says of it.
#pragma once

#include "formats/recording.h"
#include "freezeframe/reader.h"

namespace freezeframe {

struct Excerpt {
  // A sensor that was selected.
  struct Part {
    const Sensor* sensor = nullptr;
    formats::Recording recording;  // Perhaps with no rows.
    std::vector<Gap> gaps;

    std::size_t size() const { return recording.size(); }
  };

  Instant from;
  Instant to;
  std::shared_ptr<const Dataset> dataset;  // As of `to`.
  std::vector<Part> parts;                 // By id.
  std::vector<Gap> gaps;                   // Those of the final view, in order of time.
  std::uint64_t records = 0;
};

using EachPage = std::function<Result<>(const CatalogView& catalog, const Records& page)>;

// For reading it again as an earlier export did.
struct AsBefore {
  std::optional<Instant> names_at;  // With `current_names`: when they were current.
  bool gaps_as_of_0_4 = false;      // As in a GapEffort.
};

// `each`, if given, also sees the range go by. Fails as a range does; and with `not_found` if there
// is no record, or `usage` past 1 GiB.
Result<Excerpt> read_excerpt(Reader& reader, Instant from, Instant to, ReadOptions options,
                             const EachPage& each = {}, const AsBefore& as_before = {});

}  // namespace freezeframe
