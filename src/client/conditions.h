// What the text of a condition means for some sensors.
#pragma once

#include "client/derive/derivation.h"
#include "freezeframe/reader.h"
#include "reader/events.h"

namespace freezeframe::reads {

// "CHANNEL < NUMBER" is a threshold whenever its glob matches a channel, whatever else it could
// mean. Any other text adds to `definitions`: what it compares with a number, or else all of it.
Result<Condition> condition_of(const std::string& text, const CatalogView& view,
                               std::vector<derive::Wanted>& definitions);

// Refuses one such as "V*2 > 150", if the sensors have both a channel `V` and a channel `V2`.
Result<> check_has_one_meaning(const std::string& text, const CatalogView& view);

// As `Reader::with_revision`, but it also covers the sensors that the conditions name.
Result<ReadOptions> with_revision_for(std::span<const std::string> conditions, Reader& reader,
                                      Instant to, const ReadOptions& options);

}  // namespace freezeframe::reads
