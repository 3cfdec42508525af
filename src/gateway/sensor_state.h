// All that a gateway knows of one of its sensors.
#pragma once

#include <boost/container/deque.hpp>

#include "gateway/clock_tracker.h"
#include "gateway/draft.h"
#include "gateway/stamper.h"

namespace freezeframe::gateway {

using HeldQueue = boost::container::deque<Held>;  // It allocates nothing while empty.

// What the usual record does not touch, kept apart so that the rest packs tightly.
struct SensorAffairs {
  enum class Claim {
    wanted,   // The stream does not hold it yet.
    loading,  // It does, and its tail is being read (G1).
    held,
    denied,  // Another writer has it.
  };

  enum class Presence {
    here,
    leaving,   // Its move is noted, and not yet acked.
    expected,  // It is about to move here.
    gone,
  };

  // Another writer's stream has the sensor. That writer may be dead, and its stream about to close.
  struct Rival {
    Uptime looked_at;
    std::uint64_t delivered = 0;
    Duration seen_writing_for{};
  };

  Claim claim = Claim::wanted;
  Presence presence = Presence::here;
  std::optional<Rival> rival;
  bool moved_away = false;  // By the other of a pair. Its tail will say where.
  Uptime denied_at = long_ago;
  std::string denial;

  HeldQueue queue;             // Not yet judged, in order of arrival or, in one session, of number.
  Instant hold = end_of_time;  // The least base time in it that is above the seal.
  bool listed = false;         // Among its outlet's sensors with a queue.

  bool declared_rising = false;
  Uptime distrusted_at = long_ago;  // When its times last failed to rise.
  Uptime noted_at = long_ago;

  // From the group that it moved here from. Its stamps here are above `arrived_after`.
  Instant arrived_after = beginning_of_time;
  std::optional<SensorTail> carried;
};

// With thousands of sensors these are out of the cache each time round, so their size is the cost
// of a record. A trusted sensor's usual record touches the first two lines, a tracked one's three.
struct alignas(64) SensorState {
  SensorId id{};
  std::uint32_t layout = 0;
  std::uint32_t values_size = 0;
  bool flowing = false;  // Claimed and here, with nothing queued.
  bool rising = false;   // Its reports may advance the seal.
  Link latest;
  std::unique_ptr<SensorAffairs> affairs;
  Stamper stamper;
  ClockTracker clock;
};

static_assert(sizeof(SensorState) <= 192);

// The `clock` of a SensorNote.
struct Legacy {
  std::optional<ClockTracker::Memory> correction;
  std::optional<SensorTail> tail;  // With a move: the next writer may not visit every group.
};

}  // namespace freezeframe::gateway
