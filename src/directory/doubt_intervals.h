// The text of the tag in which a sensor lists the spans whose values may be wrong. Its instants are
// written in one width, so they sort as text.
#pragma once

#include "freezeframe/catalog.h"

namespace freezeframe {

// Its value is ISO 8601 intervals with commas between: "FROM/TO", or "../TO" for all up to then.
constexpr std::string_view doubt_tag = "in_doubt";
constexpr std::string_view open_start = "..";

// Intervals that overlap are joined, and so are the earliest if a tag has no room for them all.
// Whatever is not written as a gateway writes it is passed over.
std::string join_intervals(std::string_view list);

// A mark is for good. Whoever declares a sensor may not have seen the latest, so `declared` gets
// each interval of `present` that it lacks.
void keep_doubts(std::vector<Tag>& declared, const std::vector<Tag>& present);

}  // namespace freezeframe
