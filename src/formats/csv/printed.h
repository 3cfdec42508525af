// Reads the CSV that `at`, `range` and `late` print, back into the same records.
#pragma once

#include "formats/csv/header.h"
#include "formats/recording.h"

namespace freezeframe::formats {

bool is_printed(const CsvHeader& header);

// CSV has no types, so a sensor takes those of a namesake in the cluster whose channels can hold
// its rows. With none, they are inferred, and a note says so.
Result<Contents> read_printed(std::string_view text, const CsvHeader& header,
                              const FileOptions& options);

// An answer's quality words would vouch for a channel whose own word it lacks. So `bad_data` is
// made to cover whole rows if any of the sensors shows that; or with none, if a channel has no
// word.
void widen_bad_data(Recording& recording, std::span<const Sensor> namesakes);

// Such as "bad_data device=0x8000".
Result<std::uint32_t> parse_flags(std::string_view cell);

}  // namespace freezeframe::formats
