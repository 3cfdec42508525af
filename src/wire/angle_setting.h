// A user's word on whether a channel is an angle. It overrules the channel's unit.
#pragma once

#include "freezeframe/catalog.h"

namespace freezeframe {

struct AngleSetting {
  std::string channel;  // A name, or a glob.
  AngleUnit unit = AngleUnit::none;
};

// Each is "CHANNEL=deg", "CHANNEL=rad" or "CHANNEL=none". Fails as `usage`.
Result<std::vector<AngleSetting>> parse_angle_settings(std::span<const std::string> texts);

// The one with the channel's very name, or else the first whose glob matches. Null if none does.
const AngleSetting* setting_for(const Channel& channel, std::span<const AngleSetting> settings);

// Whether it holds numbers.
bool may_be_an_angle(const Channel& channel);

// A unit that already agrees is left as it is spelled.
void set_angle_unit(Channel& channel, AngleUnit unit);

// ---- A stored channel never changes, so its sensor keeps the setting as a tag, such as
// "angle:heading=deg". Like any tag, it applies to reads from the instant at which it was set ----

bool is_angle_tag(const Tag& tag);

// The sensor's tags, with these settings. One that agrees with its channel's own unit needs no tag.
std::vector<Tag> tags_with_angles(const Sensor& sensor, std::span<const AngleSetting> settings);

// The tags that a writer declares, with the settings that an operator has made.
std::vector<Tag> keeping_angle_tags(std::vector<Tag> declared, std::span<const Tag> present);

std::vector<Channel> with_angle_tags(std::vector<Channel> channels, std::span<const Tag> tags);

}  // namespace freezeframe
