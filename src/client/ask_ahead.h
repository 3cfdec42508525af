// Makes one round trip of the several that a short read and its notices would take.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe::reads {

// Rehearses `reads`, which must use the options that it is given, and have no other effect. The
// same reads with the options that are returned then find their first answers on the way. Those
// answers stay as they were, so use these options for one call. See reader/asked_ahead.h.
//
// It does nothing to options that have come from here already.
ReadOptions ask_ahead(Reader& reader, ReadOptions options,
                      const std::function<void(const ReadOptions&)>& reads);

}  // namespace freezeframe::reads
