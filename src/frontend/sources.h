// The sensors whose records an answer is made of, which its notices must cover.
#pragma once

#include <span>
#include <string>

#include "freezeframe/reader.h"

namespace freezeframe {

// If its expressions or conditions name other sensors, these options select them too, and derive
// nothing. Otherwise they are the read's own.
ReadOptions sources_of(Reader& reader, Instant at, const ReadOptions& read,
                       std::span<const std::string> conditions = {});

}  // namespace freezeframe
