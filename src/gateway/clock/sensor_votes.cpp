#include "gateway/clock/sensor_votes.h"

#include <algorithm>

namespace freezeframe::gateway {
namespace {

// Less than a record may wait for its verdict outside the spool.
constexpr Duration others_awaited = 80ms;

// Sensors that report once a second keep their votes.
constexpr Duration vote_lasts = 2s;

// A sensor that is suddenly this much earlier may have a glitch, and votes as before for a while.
constexpr Duration glitch_min = 50ms;
constexpr Duration step_doubted_for = 1min;

}  // namespace

void SensorVotes::hear(SensorId sensor, Duration offset, Uptime now) {
  first_at_ = std::min(first_at_, now);
  Voter& voter = voters_[raw(sensor) % voters_.size()];
  const bool is_vacant = now > voter.heard_at + vote_lasts;
  if (!is_vacant && voter.sensor != sensor) return;
  // If its times have gone back, what it showed before is withdrawn.
  if (is_vacant || offset + (now - voter.heard_at) < voter.last - glitch_min) {
    voter = {.sensor = sensor, .greatest = offset};
  } else if (offset > voter.greatest + glitch_min) {
    if (now > voter.stepped_at + step_doubted_for) voter.before_step = voter.greatest;
    voter.stepped_at = now;
  }
  if (offset >= voter.greatest || now > voter.greatest_at + vote_lasts) {
    voter.greatest = offset;
    voter.greatest_at = now;
  }
  voter.last = offset;
  voter.heard_at = now;
}

bool SensorVotes::are_coming_in(Uptime now) const {
  return first_at_ != never && now < first_at_ + others_awaited;
}

bool SensorVotes::are_past(Duration offset, Uptime wall_stepped_at, Uptime now) const {
  int lead = 0;
  for (const Voter& voter : voters_) {
    if (now > voter.heard_at + vote_lasts) continue;
    if (voter.greatest > offset && now < std::min(voter.stepped_at, wall_stepped_at) + vote_lasts)
      return true;
    const bool stepped_alone = now < voter.stepped_at + step_doubted_for &&
                               (voter.stepped_at > wall_stepped_at + vote_lasts ||
                                wall_stepped_at > voter.stepped_at + vote_lasts);
    lead += voter.greatest > offset && (!stepped_alone || voter.before_step > offset) ? 1 : -1;
  }
  return lead > 0;
}

}  // namespace freezeframe::gateway
