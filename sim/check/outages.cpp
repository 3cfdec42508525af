#include "check/outages.h"

#include <algorithm>

#include "base/host.h"
#include "world/world.h"

namespace freezeframe::sim {
namespace {

// From the end of an outage until the gateway has new streams.
constexpr Duration reopening = 100ms;

// A gateway that has just started asks for a stream this often, and may need to ask twice.
constexpr Duration open_period = 20ms;

// A gateway's sources may skip what is timed within `lateness` and this of its start.
constexpr Duration sources_start = 30ms;

// From the nodes' last fault until their groups open streams, on a network that loses messages.
constexpr Duration storage_recovery = 100ms;

// Some round trips and syncs.
constexpr Duration margin = 5ms;

}  // namespace

// A gateway that is back for less than a period may have sent nothing, so the silence goes on.
void Outages::on_out(std::size_t gateway, Instant now, Kind kind) {
  std::vector<Span>& spans = spans_.at(gateway);
  if (spans.empty() || now > spans.back().until + site_.batch_period + margin) {
    spans.push_back({.from = now, .until = now, .sealed = sealed_});
  }
  if (kind != Kind::silent) last_restart_ = now;
  spans.back().until = std::max(spans.back().until, now);
  spans.back().dead |= kind == Kind::dead;
  spans.back().stopped |= kind == Kind::stopping;

  // In the shortest break it may open a stream, which has a grace of its own. So may a successor.
  Span& unbroken = unbroken_.at(gateway);
  const bool dead = kind == Kind::dead;
  if (now > unbroken.until + watch_period || (unbroken.dead && !dead)) unbroken.from = now;
  unbroken.until = now;
  unbroken.dead = dead;
  Instant held = std::min(now, unbroken.from + site_.grace);
  if (dead && site_.gateways > 1 && has_sound_partner(gateway, spans.back().from)) {
    const Duration patience = may_have_what_its_partner_lacks(gateway)
                                  ? site_.grace
                                  : std::max(site_.takeover_after, site_.grace * 3 / 4);
    held = unbroken.from + std::min(patience, site_.grace);
  } else if (dead && (site_.script || site_.gateways > 1)) {
    held = now + site_.grace;
  }
  held_until_ = std::max(held_until_, held);
}

void Outages::await_storage(Instant now, bool has_claims) {
  // A dead script keeps its sensors for its grace, which each outage of the group starts again.
  if (now > storage_failed_at_ + storage_recovery + (site_.script ? site_.grace : 0ns)) return;
  for (std::vector<Span>& spans : spans_) {
    if (spans.empty()) continue;
    Span& last = spans.back();
    const bool is_recent = now <= std::max(last.until, last.awaited_storage_until) + reopening;
    if (is_recent && (!has_claims || sealed_ <= last.until)) last.awaited_storage_until = now;
  }
}

bool Outages::has_sound_partner(std::size_t gateway, Instant since) const {
  const std::vector<Span>& spans = spans_.at(1 - gateway);
  return !has_moves_ && (spans.empty() || spans.back().until + reopening < since);
}

// The partner cannot tell a death from a pause, after which P10 demands that those are saved.
bool Outages::may_have_what_its_partner_lacks(std::size_t gateway) const {
  if (lacked_a_device_at_.at(1 - gateway) > spans_.at(gateway).back().sealed) return true;
  const std::vector<Span>& spans = spans_.at(1 - gateway);
  const Instant started = spans.empty() ? start_of_run : spans.back().until;
  return spans_.at(gateway).back().sealed <= started + reopening &&
         own_seal_ < started + site_.lateness + sources_start + margin;
}

// That also prolongs its wait for a partner that died, and whose stream it has yet to take over.
void Outages::on_device_silent(std::size_t gateway, Instant now) {
  lacked_a_device_at_.at(gateway) = now;
  const Span& partner = unbroken_.at(1 - gateway);
  if (partner.dead && own_seal_ <= partner.until)
    held_until_ = std::max(held_until_, std::min(now, partner.from + site_.grace));
}

void Outages::on_directory_away(std::size_t gateway, Instant now, Instant until) {
  on_out(gateway, now, Kind::stopping);
  Instant& out_until = spans_.at(gateway).back().until;
  out_until = std::max(out_until, until);
  held_until_ = std::max(held_until_, until);
}

bool Outages::may_close_streams(const Span& span) const {
  return span.stopped || (span.dead && site_.script) ||
         span.until - span.from + site_.batch_period + margin + (span.dead ? open_period : 0ns) >=
             site_.grace;
}

bool Outages::excuse(Instant arrival, Duration unacked) const {
  return excuse(arrival, [&](const Span& span) { return span.from - unacked <= arrival; });
}

bool Outages::excuse_timed(Instant arrival) const {
  return excuse(arrival, [&](const Span& span) { return span.sealed <= arrival + margin; });
}

bool Outages::excuse(Instant arrival,
                     const std::function<bool(const Span&)>& finds_it_unsaved) const {
  const auto excuses = [&](const std::vector<Span>& spans) {
    Instant closed_until = beginning_of_time;
    for (const Span& span : spans) {
      // While one of a pair is out, the other's shortest outage may be the last of a long silence.
      if (site_.gateways == 1 && !may_close_streams(span) && span.from > closed_until) continue;
      const Duration awaited = span.dead && site_.script ? site_.grace : 0ns;
      const Instant back = std::max(span.until + awaited, span.awaited_storage_until);
      closed_until = std::max(closed_until, back + reopening);
      if (finds_it_unsaved(span) && arrival <= closed_until) return true;
    }
    return false;
  };
  return std::ranges::all_of(spans_, excuses);
}

}  // namespace freezeframe::sim
