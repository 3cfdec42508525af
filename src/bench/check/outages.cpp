#include "bench/check/outages.h"

#include <algorithm>

namespace freezeframe::bench {

Outages::Outages(const ClusterShape& cluster)
    : paired_(cluster.standby), unacked_(2 * cluster.lateness + 30ms) {}

void Outages::add(Outage outage) {
  // A pause that runs into a cut is one silence.
  std::erase_if(outages_, [&outage](const Outage& other) {
    if (other.standby != outage.standby || other.until < outage.from || outage.until < other.from) {
      return false;
    }
    const Elapsed first =
        std::min(outage.from - outage.stalled_before, other.from - other.stalled_before);
    const Elapsed last =
        std::max(outage.until + outage.stalled_after, other.until + other.stalled_after);
    outage.from = std::min(outage.from, other.from);
    outage.until = std::max(outage.until, other.until);
    outage.stalled_before = outage.from - first;
    outage.stalled_after = last - outage.until;
    outage.dead &= other.dead;
    return true;
  });
  if (!paired_) on_silence(outage, {outage.from, outage.until});
  // While one of a pair runs, it must take over.
  for (const Outage& other : outages_) {
    if (other.standby == outage.standby) continue;
    const Span both{std::max(outage.from, other.from), std::min(outage.until, other.until)};
    on_silence(outage, both);
    on_silence(other, both);
    on_death_beside(outage, other);
    on_death_beside(other, outage);
  }
  outages_.push_back(outage);
}

void Outages::on_silence(const Outage& outage, Span silence) {
  if (silence.until - silence.from < stream_may_close_after) return;
  excused_.push_back(
      {silence.from - outage.stalled_before - unacked_,
       outage.dead ? silence.from : silence.until + outage.stalled_after + reopening});
}

// For what arrives while one of a pair is dead, the other is a lone gateway. The frontier need not
// wait for it beyond its grace, however soon the first is back.
void Outages::on_death_beside(const Outage& death, const Outage& other) {
  if (!death.dead || other.dead || other.until - other.from < stream_may_close_after) return;
  const Span alone{std::max(death.from, other.from), std::min(death.until, other.until)};
  if (alone.from < alone.until && death.until < other.until)
    excused_.push_back({alone.from - unacked_, alone.until + reopening});
}

bool Outages::excuse_late(Elapsed arrival) const {
  return std::any_of(excused_.rbegin(), excused_.rend(), [arrival](const Span& span) {
    return span.from <= arrival && arrival <= span.until;
  });
}

// The survivor of a pair gives no verdict for what the other had stored, but all that comes later
// is its own.
bool Outages::excuse_no_verdict(Elapsed arrival) const {
  std::array<bool, 2> dead{false, !paired_};
  for (const Death& death : deaths_) {
    if (arrival < death.from - unspooled - unacked_) continue;
    if (arrival <= std::max(death.from + unacked_, death.dead_by)) return true;
    if (arrival <= death.until) dead.at(death.standby ? 1 : 0) = true;
  }
  return dead[0] && dead[1];
}

}  // namespace freezeframe::bench
