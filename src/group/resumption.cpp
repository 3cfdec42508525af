#include "group/resumption.h"

#include <algorithm>
#include <utility>

#include "group/timing.h"
#include "stream/opening.h"

namespace freezeframe::protocol {
namespace {

// Writers that come one after another must not keep the others' batches waiting for good.
constexpr int terms_awaited_max = 3;

// A short pause may be a stall of a busy machine, which a long wait would only make worse.
constexpr int pause_per_wait = 10;

// The stream that a writer takes over holds the frontier for it.
bool needs_the_bound_held(const Open& open, const Config& config) {
  const Stream* latest = config.latest_in(open.slot);
  return config.find(open.nonce) == nullptr && (latest == nullptr || latest->closed) &&
         raw(open.replaces) <= config.streams_opened && !obstacle_to(open, config);
}

}  // namespace

void Resumption::on_out(Uptime since, Uptime now) {
  if (since == long_ago && starts_blank_) return;
  if (since <= now - timing::long_outage) shut_until_ = now + timing::writers_heard_after;
}

void Resumption::on_awake(Uptime due, Uptime now) {
  if (due > now - timing::outage) return;
  const Duration pause = now - due;
  const Duration wait =
      pause < timing::long_outage ? pause / pause_per_wait : timing::writers_heard_after;
  shut_until_ = std::max(shut_until_, now + wait);
}

void Resumption::on_turn(bool alone, const Config* committed, Uptime now) {
  if (alone) {
    alone_since_ = std::min(alone_since_, now);
  } else {
    on_out(std::exchange(alone_since_, never), now);
  }
  std::erase_if(entrants_, [now](const auto& each) { return each.second.awaited_until <= now; });
  if (entrants_.empty()) terms_awaited_ = 0;
  if (committed != nullptr && std::exchange(committed_, committed->term) != committed->term)
    on_committed(*committed, now);
}

// Just after an outage, what waits would seal all of that, so a writer gets more than one term.
void Resumption::on_committed(const Config& config, Uptime now) {
  std::erase_if(entrants_, [&](const auto& each) {
    return now >= shut_until_ + timing::round_trip_max ||
           (each.second.nonce != Nonce{} && config.find(each.second.nonce) != nullptr);
  });
  if (entrants_.empty() || ++terms_awaited_ < terms_awaited_max) return;
  entrants_.clear();
  shut_until_ = std::min(shut_until_, now);
}

// One that only polls may be deaf, so it has one round trip from the end of the outage.
void Resumption::on_poll(Peer writer, const Poll& poll, Uptime now) {
  if (poll.stream != StreamId{} || poll.side || poll.idle) return;
  if (now >= shut_until_ && !entrants_.contains(writer)) return;
  Uptime& until = entrants_.try_emplace(writer, Nonce{}, now).first->second.awaited_until;
  until = std::max(until,
                   std::min(now + timing::entrant_awaited, shut_until_ + timing::round_trip_max));
}

void Resumption::on_open(Peer writer, const Open& open, const Config* config, Uptime now) {
  if (open.side || config == nullptr) return;
  if (open.slot == clock_slot || open.nonce == Nonce{} || !needs_the_bound_held(open, *config))
    return forget(writer);
  entrants_[writer] = {open.nonce, now + timing::entrant_awaited};
}

Uptime Resumption::awaited_until() const {
  Uptime until = long_ago;
  for (const auto& [writer, entrant] : entrants_) until = std::max(until, entrant.awaited_until);
  return until;
}

Resumption::Gate Resumption::gate(Uptime now) const {
  if (opens_at(now) != never) return Gate::shut;
  return alone_since_ == never ? Gate::open : Gate::narrow;
}

Uptime Resumption::opens_at(Uptime now) const {
  const Uptime at = std::max(shut_until_, awaited_until());
  return now < at ? at : never;
}

}  // namespace freezeframe::protocol
