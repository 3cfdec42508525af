#include "bench/check/outages.h"

#include <algorithm>

namespace freezeframe::bench {
namespace {

// From the end of a silence until the gateway has a new stream.
constexpr Duration reopening = 500ms;

}  // namespace

void Outages::add(Outage outage) {
  // A pause that runs into a cut is one silence.
  std::erase_if(outages_, [&outage](const Outage& other) {
    const bool joins = other.standby == outage.standby && other.dead == outage.dead &&
                       other.from <= outage.until && outage.from <= other.until;
    if (joins) outage.from = std::min(outage.from, other.from);
    if (joins) outage.until = std::max(outage.until, other.until);
    return joins;
  });
  if (!paired_ && !outage.dead) on_silence(outage.from, outage.until);
  // While one of a pair runs, it must take over.
  for (const Outage& other : outages_) {
    if (other.standby == outage.standby || (other.dead && outage.dead)) continue;
    on_silence(std::max(outage.from, other.from), std::min(outage.until, other.until));
  }
  outages_.push_back(outage);
}

void Outages::on_silence(Elapsed from, Elapsed until) {
  if (until - from < stream_may_close_after) return;
  excused_until_ = std::max(excused_until_, until + reopening);
}

void Outages::forget_before(Elapsed time) {
  std::erase_if(outages_, [time](const Outage& outage) { return outage.until < time; });
}

}  // namespace freezeframe::bench
