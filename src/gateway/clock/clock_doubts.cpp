#include "gateway/clock/clock_doubts.h"

#include <algorithm>

#include "base/check.h"
#include "gateway/context.h"
#include "gateway/spool/entry.h"

namespace freezeframe::gateway {
namespace {

// A dispute has no end yet, so its span reaches as far ahead as the dispute has lasted, within
// these bounds. It is renewed when half of that has passed, which costs a change of the catalogue.
constexpr Duration ahead_min = 4s;
constexpr Duration ahead_max = 10min;

// A frame's stamp may be this much after its arrival, or before its time.
constexpr Duration stamp_slack = 1s;

// A time that is further behind its arrival is wild, and must not put years in doubt.
constexpr Duration delay_max = 1min;

}  // namespace

void ClockDoubts::widen(Spans& spans, const ClockDoubt& doubt) {
  ClockDoubt& known = spans.try_emplace(doubt.sensor, doubt).first->second;
  known.from = std::min(known.from, doubt.from);
  known.to = std::max(known.to, doubt.to);
}

void ClockDoubts::on_adopted(SensorId sensor) {
  sensors_.push_back(sensor);
  if (!told_) return;
  widen(found_, {sensor, told_->from, told_->to});
  need_kept_by(beginning_of_time);
}

void ClockDoubts::add(const ClockDoubt& doubt, Instant needed_at) {
  widen(found_, doubt);
  found_needed_at_ = std::min(found_needed_at_, needed_at);
  if (keeper_) keeper_();
}

void ClockDoubts::need_kept_by(Instant clock) {
  if (!keeper_ || found_.empty()) return;
  found_needed_at_ = std::min(found_needed_at_, clock);
  keeper_();
}

bool ClockDoubts::holds_records() const {
  return may_be_disputed_ || context_.clock >= std::min(found_needed_at_, taken_needed_at_);
}

void ClockDoubts::on_reading(const OwnClock& clock, const OwnClock::Reading& reading) {
  if (context_.dataset->archive) {  // It has no clock.
    standing_ = Standing::borne_out;
    return;
  }
  may_be_disputed_ = keeper_ && clock.may_be_disputed();
  if (!provisional_.empty() && clock.confirmed()) settle_provisional();
  // A script's records have the times of its wall clock. So they are false if that drifts away and
  // takes this clock along, but not if this clock alone was wrong, and is set right.
  const bool is_set_right = context_.policy.times_by_own_clock &&
                            std::chrono::abs(reading.moved) > context_.dataset->max_skew;
  if (reading.disputed_since && !is_set_right)
    return on_dispute(*reading.disputed_since, reading.moved);
  if (!clock.was_borne_out()) return;
  if (standing_ == Standing::unproven) {
    first_arrival_ = earliest_arrival_;
    proven_at_ = context_.now.steady;
  }
  standing_ = Standing::borne_out;
  earliest_arrival_ = never;
  told_.reset();
}

void ClockDoubts::on_dispute(Uptime since, Duration moved) {
  RARE_PATH("gateway: the nodes dispute its clock");
  standing_ = Standing::disputed;
  since = std::min({std::max(since, context_.started_at), earliest_arrival_,
                    since < proven_at_ ? first_arrival_ : never});
  const Duration ahead = std::clamp(context_.now.steady - since, ahead_min, ahead_max);
  // The span must have the stamps by the clock as it was before the move, too.
  const Instant from = context_.clock_at(since) - std::max(moved, 0ns) -
                       context_.dataset->longest_lateness() - stamp_slack;
  const Instant until = context_.clock - std::min(moved, 0ns) + context_.dataset->max_skew;
  const bool goes_on = told_ && told_->from <= from + stamp_slack;
  if (goes_on && until + ahead / 2 <= told_->to) return;
  const Instant needed_at = goes_on ? told_->to - context_.dataset->max_skew : beginning_of_time;
  told_ = ClockDoubt{.from = from, .to = until + ahead};
  for (const SensorId sensor : sensors_) widen(found_, {sensor, told_->from, told_->to});
  need_kept_by(needed_at);
}

void ClockDoubts::settle_provisional() {
  const Instant right = context_.clock_at(Uptime{});
  if (right - provisional_least_ > harmless_error_max ||
      provisional_most_ - right > harmless_error_max) {
    for (const auto& [sensor, doubt] : provisional_) widen(found_, doubt);
  }
  provisional_.clear();
}

void ClockDoubts::on_offers(std::span<const Offer> offers) {
  for (const Offer& offer : offers) {
    const Instant time = nearest_stampable(instant_of(offer.time));
    if ((offer.flags & came_in_another_boot) != 0) {
      const Instant came = context_.clock - offer.waited;
      widen(found_, {offer.key.sensor, std::clamp(time, came - delay_max, came) - stamp_slack,
                     came + stamp_slack});
      continue;
    }
    if (!watches_offers()) continue;
    earliest_arrival_ = std::min(earliest_arrival_, context_.clock_read_at - offer.waited);
    if (context_.clock_confirmed || time_mark_in(offer.ticket) != second_is_the_gateways) continue;
    widen(provisional_, {offer.key.sensor, time - stamp_slack, time + stamp_slack});
    provisional_least_ = std::min(provisional_least_, context_.clock_at(Uptime{}));
    provisional_most_ = std::max(provisional_most_, context_.clock_at(Uptime{}));
  }
}

void ClockDoubts::on_left(const SpoolBody& body, const Hindsight& known) {
  if (!body.unconfirmed_at) return;
  std::optional<Instant> started;  // When the entry's boot truly began.
  if (is_same_boot(body.boot, known.boot)) {
    started = context_.clock_at(Uptime{});
    if (watches_offers() && !body.arrivals.empty())
      earliest_arrival_ = std::min(earliest_arrival_, body.arrivals.front());
  } else if (const auto proven = known.boots.find(body.boot); proven != known.boots.end()) {
    started = proven->second;
  }
  if (started && std::chrono::abs(*started - body.machine_started) <= harmless_error_max) return;
  for (std::size_t row = 0; row < body.records.size(); ++row) {
    const Instant stamp = nearest_stampable(body.records.stamp[row]);
    const bool may_be_saved =
        known.possible_from <= stamp && stamp <= known.start.wall + known.max_skew;
    if (time_mark_in(body.tickets[row]) == second_is_the_gateways || (!started && may_be_saved))
      widen(found_, {body.records.sensor[row], stamp - stamp_slack, stamp + stamp_slack});
  }
}

void ClockDoubts::hand_to(ClockedSource& source) {
  if (taken_needed_at_ != end_of_time && source.has_kept_doubts()) on_kept();
  if (!found_.empty()) source.on_doubts(take());
}

std::vector<ClockDoubt> ClockDoubts::take() {
  taken_needed_at_ = std::min(taken_needed_at_, std::exchange(found_needed_at_, end_of_time));
  std::vector<ClockDoubt> doubts;
  doubts.reserve(found_.size());
  for (const auto& [sensor, doubt] : std::exchange(found_, {}))
    doubts.push_back({sensor, doubt.from, doubt.to, context_.dataset->life});
  return doubts;
}

}  // namespace freezeframe::gateway
