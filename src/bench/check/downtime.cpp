#include "bench/check/downtime.h"

#include <algorithm>
#include <map>

namespace freezeframe::bench {
namespace {

// A frontier must catch up at three times real time. On a narrow link, it must use half of what the
// link has to spare.
constexpr double spare_speed = 2;

double spare_speed_of(const Scenario& scenario) {
  double least = spare_speed;
  for (const Event& event : scenario.events) {
    if (event.fault == Fault::narrow_link && event.width > 1)
      least = std::min(least, (event.width - 1) / 2);
  }
  return least;
}

bool takes_out(const Event& event) {
  const Fault fault = event.fault;
  return kills(fault) || fault == Fault::pause || fault == Fault::disk_full ||
         fault == Fault::cut || (fault == Fault::narrow_link && event.width <= 1);
}

}  // namespace

Downtime::Downtime(const Scenario& scenario, std::span<const Strike> strikes)
    : spare_speed_(spare_speed_of(scenario)) {
  std::map<Seat, Elapsed> out_until;
  for (const Strike& strike : strikes) {
    const Fault fault = scenario.events[strike.when.event].fault;
    if (!takes_out(scenario.events[strike.when.event])) continue;
    const auto [event, from, until] = strike.when;
    // A gateway behind a narrow link is not silent, so its grace does not run out.
    if (!strike.gateways.empty())
      add(from, fault == Fault::narrow_link ? until : std::min(until, from + gateway_grace));
    // A replica that has restarted has no vote until it has caught up.
    const Elapsed back = kills(fault) && until != forever ? until + recovery_allowed : until;
    for (const Seat& seat : strike.seats) {
      Elapsed others_back{};
      for (auto other = out_until.lower_bound({seat.group, 0});
           other != out_until.end() && other->first.group == seat.group; ++other) {
        if (other->first != seat) others_back = std::max(others_back, other->second);
      }
      // The dead replica's vote must have moved by then.
      if (scenario.events[event].target != Target::survivor)
        add(from, std::min(until, others_back));
      out_until[seat] = std::max(out_until[seat], back);
    }
  }
}

void Downtime::add(Elapsed from, Elapsed until) {
  if (until <= from) return;
  const Duration catching_up =
      until == forever ? 0s : std::chrono::floor<Duration>((until - from) / spare_speed_);
  spans_.push_back({from, until + catching_up});
}

bool Downtime::excuses(Elapsed from, Elapsed until) const {
  Duration nothing_out{};
  for (const Span& span : spans_) {
    if (span.from >= until) break;
    if (span.until <= from) continue;
    nothing_out += std::max(span.from - from, 0ns);
    from = span.until;
  }
  return nothing_out + std::max(until - from, 0ns) <= recovery_allowed;
}

}  // namespace freezeframe::bench
