// Times the summary from which a report of data quality is made.
#pragma once

#include <filesystem>

#include "history/shape.h"

namespace freezeframe::storage_bench {

// The sensors are PMUs at 30 reports a second, with lost, bad and unlocked records. A folder that
// is kept is not filled again.
void time_quality(const std::filesystem::path& folder, std::uint32_t sensors, std::uint64_t seconds,
                  const HistoryShape& shape, bool keep);

}  // namespace freezeframe::storage_bench
