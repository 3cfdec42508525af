// The rules for opening a stream. Replicas apply them to build a config, and a writer applies them
// to a committed config to learn why it did not get what it asked for.
#pragma once

#include "wire/group_messages.h"

namespace freezeframe {

// Bounds the size of a row. Past it, a writer is refused as `overloaded`. A group may have as many
// side streams again.
constexpr std::size_t open_streams_max = 512;

// With this many, what each writer costs its group matters more than how soon it gets an ack.
constexpr std::size_t many_writers = 8;

// A script's `owner` begins with this.
constexpr std::string_view script_owner = "a script";

// And with this, if it takes sensors on only to carry out their moves.
constexpr std::string_view mover_owner = "a script that moves sensors";

// An archive's stream stays open if its writer dies, so a rerun must come in the same slot.
constexpr std::string_view import_slot = "import";

// An archive waits for a slot's next run. But a script has none, and would keep its sensors for
// ever.
bool closes_if_silent(const Stream& stream, const Config& config);

// The open stream that has claimed the sensor, or null.
const Stream* claimant_of(const Config& config, SensorId sensor);

// Why the config cannot open a new stream for this request, if there is a reason.
std::optional<Error> obstacle_to(const Open& open, const Config& config);

}  // namespace freezeframe
