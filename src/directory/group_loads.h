// The records a second that groups take, which both placing and rebalancing go by.
#pragma once

#include <map>

#include "freezeframe/catalog.h"

namespace freezeframe::directory {

using Loads = std::map<GroupId, std::uint64_t>;

// How far above the mean load a group may be put, as a factor, so that it has only one writer. The
// worst fit of a large writer is 2.45 groups' load, which is this far off on two groups or three.
constexpr double unevenness_max = 1.225;

// Of the groups that may take sensors.
Loads loads_of(const Catalog& catalog, const Dataset& dataset, std::string_view sensor_class);

std::uint64_t total_of(const Loads& loads);
GroupId lightest_of(const Loads& loads);

// A group in which nothing reports steadily cannot seal early, so it waits out the whole lateness.
inline bool is_steady(std::uint64_t load) { return load > 1; }
inline bool is_long(Duration lateness) { return lateness > DatasetHead().lateness; }

}  // namespace freezeframe::directory
