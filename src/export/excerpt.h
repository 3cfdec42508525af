// A span of some sensors, with all that an export says of it.
#pragma once

#include "export/spill_file.h"
#include "formats/comtrade/writer.h"
#include "freezeframe/reader.h"

namespace freezeframe {

struct Excerpt {
  // A sensor that was selected.
  struct Part {
    const Sensor* sensor = nullptr;
    formats::Recording latest;  // The rows that are in memory, and the earlier ones.
    std::vector<SpillFile::Piece> spilled;
    std::shared_ptr<const SpillFile> spill;
    std::vector<Gap> gaps;
    std::size_t bad_rows = 0;
    bool has_partly_bad_rows = false;
    bool starts_bad = false;
    formats::comtrade::GoodValues good;

    std::size_t size() const;

    // With all its rows, which may be none. Any thread may call it.
    Result<formats::Recording> load() const;
  };

  Instant from;
  Instant to;
  std::shared_ptr<const Dataset> dataset;  // As of `to`.
  std::vector<Part> parts;                 // By id.
  std::vector<Gap> gaps;                   // Those of the final view, in order of time.
  std::uint64_t records = 0;
  bool gaps_in_doubt = false;    // As in `Gaps`.
  bool gaps_count_late = false;  // Likewise.
};

using EachPage = std::function<Result<>(const CatalogView& catalog, const Records& page)>;

using EarlierStates = std::map<SensorId, formats::comtrade::GoodValues::States>;

// For reading it again as an earlier export did.
struct AsBefore {
  std::optional<Instant> names_at;    // With `current_names`: when they were current.
  bool gaps_as_of_0_4 = false;        // As in a GapEffort.
  bool retirements_are_gaps = false;  // Once they have ended, as up to release 0.7.0.
  bool gaps_as_of_0_8 = false;        // As in the head of a bundle.
  bool as_of_0_7 = false;             // Likewise.
  EarlierStates earlier_states;       // That it found, from records that may have expired since.
};

// `each`, if given, also sees the range go by. Fails as a range does; and with `not_found` if there
// is no record, or `usage` past 1 GiB for one sensor.
Result<Excerpt> read_excerpt(Reader& reader, Instant from, Instant to, ReadOptions options,
                             const EachPage& each = {}, const AsBefore& as_before = {});

}  // namespace freezeframe
