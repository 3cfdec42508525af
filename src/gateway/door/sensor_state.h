// What a gateway knows of one of its sensors, apart from what each record needs.
#pragma once

#include <memory>

#include "gateway/live/stamper.h"
#include "gateway/records/held.h"
#include "wire/key_messages.h"

namespace freezeframe::gateway {

// A sensor's time in a group that it has left.
struct Stay {
  GroupId group{};
  std::optional<BatchId> last;  // With the note of its move. An earlier release did not say.
  // The place, among all the sensor's groups in the catalogue, of the one that it then went to. It
  // tells one stay there from another. Zero if the note is of an earlier release.
  std::uint32_t went_on_to = 0;
};

// Adds the group if it is not there already.
inline Stay& stay_in(std::vector<Stay>& stays, GroupId group) {
  const auto found = std::ranges::find(stays, group, &Stay::group);
  return found != stays.end() ? *found : stays.emplace_back(Stay{group});
}

struct SensorState {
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

  SensorId id{};
  Claim claim = Claim::wanted;
  Presence presence = Presence::here;
  std::optional<Rival> rival;
  bool moved_away = false;  // By another writer. Its tail will say where.
  // Its tail has shown it here until then. A replica also lists moves that were never delivered.
  Instant stayed_until = beginning_of_time;
  Uptime denied_at = long_ago;
  std::string denial;

  // A look-up that was asked for by then may have missed a verdict that this gateway gave.
  Uptime unsure_until = long_ago;

  bool doubted = false;             // A record of it is in doubt, and its later ones wait behind.
  bool released = false;            // No more records are expected, so it holds no seal.
  bool has_no_source = false;       // Its records are all from a spool, or the other of a pair.
  bool rising = false;              // Its reports may advance the seal.
  Uptime distrusted_at = long_ago;  // When its times last failed to rise.
  Uptime noted_at = long_ago;

  Expectation expected;
  std::optional<Duration> usual_lateness;  // As last expected, while it was not away.

  // The other of a pair has given it up too, during this absence. Its word for that counts only if
  // it is as of `last_awaited` or later, since a word may be held up on its way.
  bool is_away_for_both = false;
  Instant last_awaited = beginning_of_time;  // By either, as far as this one knows.

  // How much later the other of a pair put its tracked clock's times, when this one took over.
  Duration others_lead{};

  // From the group that it moved here from. Its stamps here are above `arrived_after`.
  Instant arrived_after = beginning_of_time;
  std::optional<SensorTail> carried;  // All that its groups have told of it so far.
  std::shared_ptr<const Legacy> legacy;

  std::optional<GroupId> gone_to;

  // Its latest stamp, if this script found that its gateway was away.
  std::optional<Instant> absent_after;

  // This gateway's catalogue may be too old to show them all.
  std::vector<Stay> stays;

  bool is_away() const { return expected.lateness == Duration::zero(); }

  // Whether its records belong in this group.
  bool is_here() const { return presence == Presence::here || presence == Presence::leaving; }
};

}  // namespace freezeframe::gateway
