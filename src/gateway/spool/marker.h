// The word that a run leaves for the next, in case it is killed: up to when all that it had heard
// was safe. docs/stored-formats.md has the bytes.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/host.h"

namespace freezeframe::gateway {

// Only the bytes from here on change during a run, so a torn write leaves `began` whole.
constexpr std::size_t marker_changes_from = 2 * sizeof(Instant);
constexpr std::size_t marker_size = marker_changes_from + 3 * sizeof(Instant);

struct Statement {
  Instant safe_through;
  // What its clock would have shown as the machine started, unless that clock is known to be right.
  Instant machine_started = beginning_of_time;
};

inline Instant machine_start_by(Now now) { return now.wall - now.steady.time_since_epoch(); }

Bytes encode_marker(Instant began, Statement statement);

// What was heard from this on may be lost. Nothing if the bytes do not tell.
std::optional<Instant> decode_marker(ByteSpan marker, Now now);

}  // namespace freezeframe::gateway
