// What the directory tells each replica of its dataset, so that it stores nothing which the
// catalogue could not explain (D1).
#pragma once

#include "freezeframe/records.h"

namespace freezeframe {

enum class LayoutTag : std::uint64_t {};

LayoutTag tag_of(const Layout& layout);

// The sensors from `first` up to the next run have one layout.
struct LayoutRun {
  SensorId first{};
  LayoutTag tag{};
};

struct Listed {
  std::uint64_t sensors = 0;
  std::vector<GroupId> groups;
  // The runs reach up to the id `described`. A message has only those that the replica lacks.
  std::uint64_t described = 0;
  std::vector<LayoutRun> layouts;
  // E1. The least frontier of the dataset's other groups, at least.
  Instant others_stable = end_of_time;
};

// The run that has this sensor, or the first if none does.
std::vector<LayoutRun>::const_iterator run_of(const std::vector<LayoutRun>& runs, SensorId sensor);

}  // namespace freezeframe
