// The alias and the description that the command `channels` has stored with a channel.
#pragma once

#include "freezeframe/catalog.h"

namespace freezeframe {

// Whatever is empty was not given. They are valid for as long as the sensor is.
struct ChannelNotes {
  std::string_view alias;
  std::string_view description;
};

// `channel` is its own name or its stored alias, so the sensor may be that of a read's catalogue.
// The notes are kept as tags, and so are those of that catalogue's instant.
ChannelNotes notes_of(const Sensor& sensor, std::string_view channel);

}  // namespace freezeframe
