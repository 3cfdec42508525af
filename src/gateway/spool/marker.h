// The word that a run leaves for the next, in case it is killed: up to when all that it had heard
// was safe. docs/stored-formats.md has the bytes.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "freezeframe/time.h"

namespace freezeframe::gateway {

// Only the bytes from here on change during a run, so a torn write leaves `began` whole.
constexpr std::size_t marker_changes_from = 2 * sizeof(Instant);
constexpr std::size_t marker_size = 2 * marker_changes_from;

Bytes encode_marker(Instant began, Instant safe_through);

// What was heard from this on may be lost. Nothing if the bytes do not tell.
std::optional<Instant> decode_marker(ByteSpan marker);

}  // namespace freezeframe::gateway
