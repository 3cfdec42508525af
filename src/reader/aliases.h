// Gives channels other names for one read, so that those of different sensors share a column.
#pragma once

#include "freezeframe/reader.h"
#include "reader/unrecorded.h"

namespace freezeframe::reads {

// Fails as `usage` if two of the channels would get one name. Sets the places in `used` of the
// aliases that apply.
Result<std::vector<Channel>> with_aliases(std::vector<Channel> channels,
                                          std::span<const ChannelAlias> aliases,
                                          std::vector<bool>& used);

// Fails if they are in doubt for one of the sensors, or one of their names is given to no channel.
Result<> check_aliases(const Dataset& dataset, std::span<const SensorId> sensors,
                       std::span<const ChannelAlias> aliases, const Unrecorded& unrecorded = {});

// "NAME=GLOB"
Result<ChannelAlias> parse_alias(const std::string& text);

}  // namespace freezeframe::reads
