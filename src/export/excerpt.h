// A span of some sensors, read into memory with all that an export says of it.
#pragma once

#include "formats/recording.h"
#include "freezeframe/reader.h"

namespace freezeframe {

struct Excerpt {
  // A sensor that was selected, and where its records are.
  struct Part {
    struct Row {
      std::uint32_t page = 0;
      std::uint32_t row = 0;
    };

    const Sensor* sensor = nullptr;
    std::vector<Row> rows;  // Perhaps none.
    std::vector<Gap> gaps;
  };

  Instant from;
  Instant to;
  std::shared_ptr<const Dataset> dataset;  // As of `to`.
  std::vector<Records> pages;              // In the order of a range.
  std::vector<Part> parts;                 // By id.
  std::vector<Gap> gaps;                   // Those of the final view, in order of time.
  std::uint64_t records = 0;

  formats::Recording recording_of(const Part& part) const;
};

// Fails as a range does; and with `not_found` if there is no record, or `usage` past 1 GiB.
Result<Excerpt> read_excerpt(Reader& reader, Instant from, Instant to, const ReadOptions& options);

}  // namespace freezeframe
