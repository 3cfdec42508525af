// What the directory makes of triggers and their firings.
#pragma once

#include "directory/edit.h"

namespace freezeframe::directory {

// Of one alarm's raisings, which are in each change of the dataset's settings. That is about 1,000.
constexpr std::size_t raised_bytes_max = 40'000;
inline std::size_t size_in_the_log(const Firing& raising) { return 32 + raising.channel.size(); }

// A rule that chatters must not fill the disks or the catalogue. These bound the holds that one
// trigger has at a time, and the firings that are logged for each.
constexpr std::size_t trigger_holds_max = 100;
constexpr Duration trigger_held_max = std::chrono::hours(1);
constexpr std::uint32_t hold_firings_max = 1000;

// From a firing until its hold is in force, at best.
constexpr Duration time_to_hold = std::chrono::seconds(1);

// Whether it can begin no further hold.
bool is_full(const Trigger& trigger, const DatasetHead& dataset);

// The earliest instant that any of its triggers may yet read or hold.
Instant unchecked_from(const DatasetHead& dataset);

Result<Edits> trigger_edits(const Dataset& dataset, const AddTrigger& change);
Result<Edits> trigger_edits(const Dataset& dataset, const DropTrigger& change);
Result<Edits> trigger_edits(const Dataset& dataset, const NoteFirings& change);

}  // namespace freezeframe::directory
