// A stored channel never changes, so its sensor keeps its alias and its description as tags, such
// as "alias:BUS1_VA.mag=V.mag". Like any tag, each applies from the instant at which it was set.
#pragma once

#include "freezeframe/channel_notes.h"

namespace freezeframe {

// They are not counted among a sensor's other tags.
constexpr std::size_t channel_tags_max = 1024;

Tag alias_tag(const std::string& channel, std::string alias);
Tag description_tag(const std::string& channel, std::string description);

bool is_alias_tag(const Tag& tag);
bool is_channel_tag(const Tag& tag);  // Of either kind.

// The own name of the channel that such a tag is about.
std::string_view channel_of(const Tag& tag);

// The sensor's tags after these are set, or removed where they have no value. Fails as `invalid` if
// one is about no channel, or if a name would then stand for two channels.
Result<std::vector<Tag>> with_channel_tags(const Sensor& sensor, std::span<const Tag> changes);

// Adds the notes that an operator has made to the tags that a writer declares.
void keep_channel_tags(std::vector<Tag>& declared, std::span<const Tag> present);

}  // namespace freezeframe
