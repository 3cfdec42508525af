// Plays a story: a text file that sets up one exact sequence of faults and says what must follow.
// All the checks of a seeded run apply too. tests/stories/README.md has the words.
#pragma once

#include "world/world.h"

namespace freezeframe::sim {

// Returns only if the story came true.
void play_story(World& world, const std::string& path);

}  // namespace freezeframe::sim
