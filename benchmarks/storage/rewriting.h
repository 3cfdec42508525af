// Times the rewriting of one group's log into blocks, for several kinds of traffic.
#pragma once

#include <filesystem>
#include <string_view>

#include "freezeframe/time.h"

namespace freezeframe::storage_bench {

// Each batch has `period` of the traffic. It times the kinds whose names have `only`.
void time_rewriting(const std::filesystem::path& folder, Duration period, std::string_view only);

}  // namespace freezeframe::storage_bench
