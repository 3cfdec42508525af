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

}  // namespace freezeframe::reads
