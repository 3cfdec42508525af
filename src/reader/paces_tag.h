// The tag in which a sensor of an archive lists the spans whose rows do not go by its one rate.
#pragma once

#include "freezeframe/catalog.h"

namespace freezeframe {

// Its value is "FROM/TO=STEP" in nanoseconds, with commas between.
constexpr std::string_view paces_tag = "gap_after";

// Within the span, a longer step than this from one row to the next is a gap.
struct Paced {
  Instant from;
  Instant to;
  Duration step_max{};
};

// Whatever is not of that form is passed over.
std::vector<Paced> paces_in(const std::vector<Tag>& tags);

// If the tag has no room for all, it gets the longest.
void set_paces(std::vector<Tag>& tags, std::vector<Paced> paces);

}  // namespace freezeframe
