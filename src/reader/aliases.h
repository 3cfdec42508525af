// Gives channels other names for one read, so that those of different sensors share a column.
#pragma once

#include "freezeframe/reader.h"
#include "reader/unrecorded.h"

namespace freezeframe::reads {

// The name that the alias gives to a channel, if it matches.
std::optional<std::string> name_by(const ChannelAlias& alias, const std::string& name);

// Fails as `usage` if two of the channels would get one name. Sets the places in `used` of the
// aliases that apply.
Result<std::vector<Channel>> with_aliases(std::vector<Channel> channels,
                                          std::span<const ChannelAlias> aliases,
                                          std::vector<bool>& used);

// Fails if they are in doubt for one of the sensors, or one of their names is given to no channel.
Result<> check_aliases(const Dataset& dataset, std::span<const SensorId> sensors,
                       std::span<const ChannelAlias> aliases, const Unrecorded& unrecorded = {});

// The tags are stored aliases. One is passed over if the read has renamed its channel itself, or if
// another channel has that name.
std::vector<Channel> with_alias_tags(const Schema& schema, std::span<const Tag> tags);

// "NAME=GLOB"
Result<ChannelAlias> parse_alias(const std::string& text);

}  // namespace freezeframe::reads
