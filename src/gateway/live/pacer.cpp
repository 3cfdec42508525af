#include "gateway/live/pacer.h"

#include "gateway/live/slack.h"

namespace freezeframe::gateway {
namespace {

// These are in batch periods.

// Sensors that report once a period are not quite a period apart, and must still get their batch.
constexpr double target_slack = 1.0 / 16;

// An urgent draft waits this long after the last, so that effects let go together share a batch.
constexpr double urgent_wait = 1.0 / 8;

// An awaited batch follows the last by at least this. Readers must not drive an overloaded group
// harder, so each unacked batch adds as much again, beyond those that any network has in flight.
constexpr double awaited_wait = 2.0 / 5;
constexpr std::size_t unacked_batches_usual = 2;

// A batch cut just before an awaited one would hold it up. So it is cut this much sooner, or not at
// all if the awaited one comes soon enough.
constexpr double awaited_clearance = 1.5;

// A group that is this far behind gains nothing from small batches, and gets these longer ones.
constexpr std::size_t unacked_batches_many = 64;
constexpr double slow_period = 8;

// A deaf writer can keep only so many batches, and is cut off once it has no more. Past this many
// it makes the rest last, by cutting as few as keep its stream open.
constexpr std::size_t deaf_batches_many = 256;
constexpr int deaf_batches_per_grace = 4;

// Most of a record's cost is its batch's, so a full machine catches up only if a stream that is
// behind cuts fewer batches than one that is not. It rests after each for this share of how far
// behind it is, which adds little to the wait of a reader. See journal/catching-up.md.
constexpr int behind_per_rest = 8;
constexpr Duration rest_max =
    64ms;  // An open draft that waited much longer would be spooled twice.

// Links of chains go in turn, so a batch that has one waits less, and only for the last one's ack.
constexpr int behind_per_brief_rest = 32;
constexpr Duration brief_rest_max = 32ms;

// As often as an effect asks about its cause.
constexpr Duration held_period = 4ms;

// Whatever its periods, a stream must not seem silent.
constexpr int batches_per_grace_min = 3;

// While nobody waits, each period is drawn from these steps of the unawaited one, 9/16 to 16/16, so
// that groups whose sensors all report at one instant do not all send at one instant.
constexpr int unawaited_steps = 16;
constexpr int unawaited_choices = 8;

// In unawaited periods. One picture is mostly followed by another, whose batch keeps the frontier
// fresh. So for a while the period is longer, and at 100 pictures a second one batch comes between.
// That batch shortens the awaited one, so it stays until acks queue or the replicas are busy. See
// journal/fewer-turns.md.
constexpr double pictures_apart = 2.5;
constexpr double between_pictures = 7.0 / 4;

// A seal that trails the clock by a long lateness gains little from being a few milliseconds
// fresher, and an awaited one is cut at once anyway. See journal/untidy-traffic.md.
constexpr int age_per_period = 2;

// Each replica has one thread for all its writers. So they share 700 unawaited batches a second.
constexpr Duration period_per_writer = 1400us;

// Sources are read promptly from this long before an awaited seal has lately been reachable. That
// is the soonest in this round of pictures and the last, since slow sensors make it vary widely.
constexpr Duration seal_delay_margin = 300us;
constexpr unsigned pictures_per_round = 16;

// Each link of a chain would otherwise wait in its source, for up to a whole gathering.
constexpr Duration questioned_gathering = 400us;

// Batches queue when cores, disks or links are short, and much of their work is for each batch. So
// the period is at least this many times what an ack usually takes beyond the quickest. Awaited
// batches are then larger, and so later, but a full machine gets the room that its tail needs.
constexpr int period_per_queueing = 4;
constexpr int acks_averaged = 8;
constexpr int acks_to_forget_quickest = 4096;

// In batch periods. With slower acks, a larger awaited batch costs more time than a rest saves.
constexpr double near_ack = 1;

// In unawaited periods. At 100 pictures a second, only their batches are then cut.
constexpr double stretch_max = 3.5;

// If even the quickest ack takes a batch period, the replicas are far away. If no word of an
// awaited instant has then come in time for this long, though some has come, the period is halved.
constexpr Duration readers_last = 1s;

Duration times(Duration span, double factor) { return std::chrono::round<Duration>(span * factor); }

}  // namespace

bool Pacer::spares_batches(const State& state) const {
  return state.stalled || (state.deaf && state.unacked_batches >= deaf_batches_many);
}

Duration Pacer::unawaited_period(const State& state) const {
  const GatewayOptions& options = context_.setup.options;
  const Duration set = options.unawaited_period;
  if (set <= options.batch_period) return options.batch_period;
  const Duration shared = state.writers * period_per_writer;
  const Uptime lately = context_.now.steady - readers_last;
  if (quickest_ack_time_ >= options.batch_period && read_at_ > lately &&
      told_in_time_at_ < lately && state.unacked_batches <= unacked_batches_usual &&
      shared <= 2 * set) {
    return std::max(options.batch_period, set / 2);
  }
  return std::max(set, planned_period_);
}

Duration Pacer::plan_period(const Cut& cut) const {
  const Duration set = context_.setup.options.unawaited_period;
  // Replicas that are not told of a rest would take the writer of a pair for dead.
  if (set <= context_.setup.options.batch_period || (context_.policy.shares_slot && !cut.may_rest))
    return set;
  Duration wanted = period_per_queueing * (usual_ack_time_ - quickest_ack_time_.value_or(0ns));
  // Any period between these two would cut a batch just ahead of the awaited one.
  if (cut.seal < pictured_ + times(set, pictures_apart)) {
    const bool is_near = quickest_ack_time_ < times(context_.setup.options.batch_period, near_ack);
    const bool lacks_room =
        wanted > times(set, pictures_apart) || (cut.replicas_are_busy && is_near);
    wanted = times(set, lacks_room ? stretch_max : between_pictures);
  }
  // A stream that is behind rests by its own rule, and needs all of its grace if it then stalls.
  const Instant least = context_.clock - context_.dataset->longest_lateness();
  const Duration seal_age = context_.clock - std::max(cut.seal, least) - behind_;
  return std::max(
      std::clamp(std::max(wanted, cut.writers * period_per_writer), set, times(set, stretch_max)),
      std::min((seal_age - set) / age_per_period, overdue_after_max()));
}

Duration Pacer::period(const State& state) const {
  const GatewayOptions& options = context_.setup.options;
  if (state.unacked_batches >= unacked_batches_many)
    return times(options.batch_period, slow_period);
  if (state.prompt) return options.batch_period;
  const Duration longest = unawaited_period(state);
  const Duration drawn = longest - shorter_by_;
  if (state.awaited <= state.seal + longest) return longest;
  const Instant latest = state.awaited - times(options.batch_period, awaited_clearance);
  return std::max(options.batch_period, std::min(state.seal + drawn, latest) - state.seal);
}

Instant Pacer::regular_target(const State& state) const {
  return state.seal + period(state) - times(context_.setup.options.batch_period, target_slack);
}

Uptime Pacer::overdue_at(const State& state) const {
  const Duration shortest = context_.setup.options.batch_period;
  // A seal that an effect holds will not come any sooner for being waited for.
  const Duration for_the_seal = state.held && state.prompt ? 0ns : shortest;
  const Duration wait = state.urgent ? times(shortest, urgent_wait) : period(state) + for_the_seal;
  const Duration longest = context_.grace() / batches_per_grace_min;
  if (state.stalled) return cut_at_ + longest;
  if (spares_batches(state)) return cut_at_ + context_.grace() / deaf_batches_per_grace;
  const bool pressed = state.held && state.unacked_batches == 0;
  return cut_at_ + std::min({wait, longest, pressed ? held_period : overdue_after_max()});
}

// What a batch is overdue by comes off the grace of an outage that follows.
Duration Pacer::overdue_after_max() const {
  return std::max(context_.setup.options.unawaited_period, 4 * held_period) + held_period;
}

// From then on a batch may be cut for whoever waits. Each link of a chain of causes takes a batch,
// so with none on its way, one that has a cause goes at once.
Uptime Pacer::free_at(const State& state) const {
  if (state.wanted && state.unacked_batches == 0) return cut_at_;
  const auto excess = static_cast<double>(
      std::clamp(state.unacked_batches, unacked_batches_usual, unacked_batches_many) -
      unacked_batches_usual);
  return cut_at_ + times(context_.setup.options.batch_period, awaited_wait * (1 + excess));
}

Uptime Pacer::rested_at(const State& state) const {
  const Duration longest = context_.grace() / deaf_batches_per_grace;
  const Duration brief = state.unacked_batches > 0
                             ? std::min(state.behind / behind_per_brief_rest, brief_rest_max)
                             : 0ns;
  const Duration earned = std::min(state.stuck_behind / behind_per_rest, rest_max);
  // One that gains quickly fills a batch with as long a span of records much sooner.
  const bool presses = state.wanted || context_.policy.has_callers ||
                       !context_.has_memory_to_spare ||
                       context_.clock - state.stuck_behind >= state.seal + state.lateness + earned;
  const Duration whole = presses ? 0ns : earned;
  return cut_at_ + std::min(std::max(brief, whole), longest);
}

// As far as the clock goes. A record that waits may hold the seal for longer.
Uptime Pacer::reachable_at(const State& state, Instant target) const {
  const Instant by_clock = target + (state.reported >= target ? 0ns : state.lateness);
  return context_.now.steady + (std::max(by_clock, context_.clock) - context_.clock);
}

bool Pacer::is_due(const State& state, Instant reachable_seal) {
  const Uptime now = context_.now.steady;
  behind_ = state.behind;
  if (reachable_seal >= state.awaited && std::exchange(pictured_, state.awaited) != state.awaited) {
    const Duration took = std::min(context_.clock - state.awaited, state.lateness);
    seal_delay_ = std::min(seal_delay_, took);
    next_seal_delay_ = std::min(next_seal_delay_, took);
    if (++pictures_ % pictures_per_round == 0)
      seal_delay_ = std::exchange(next_seal_delay_, Duration::max());
  }
  if (state.awaited < end_of_time && std::min(reachable_seal, context_.clock) <=
                                         state.awaited + context_.setup.options.batch_period)
    told_in_time_at_ = now;
  if (spares_batches(state)) return now >= overdue_at(state);
  if (now < rested_at(state)) return false;
  return reachable_seal >= regular_target(state) || now >= overdue_at(state) ||
         ((state.wanted || reachable_seal >= state.awaited) && now >= free_at(state));
}

// A script's caller, a move or an effect may be waiting for any record.
Uptime Pacer::records_awaited_at(const State& state) const {
  if (state.stuck_behind > behind_per_rest * held_period) return never;
  if (state.prompt || state.awaited <= context_.clock - state.lateness) return context_.now.steady;
  const Duration slack = slack_behind(context_.clock, state.seal, state.lateness);
  if (state.held) return context_.now.steady + slack;
  if (state.awaited > context_.clock + 1s) return never;
  const Instant clock = context_.clock;
  const auto at = [&](Instant instant) { return context_.now.steady + (instant - clock); };
  const Instant from = state.awaited + std::max(seal_delay_ - seal_delay_margin, 0ns);
  if (clock < from) return at(from);
  // One turn just before the lateness runs out leaves little to do then. More would gain nothing.
  const Instant waited_out = state.awaited + state.lateness;
  if (clock < waited_out - seal_delay_margin)
    return at(std::min(clock + slack, waited_out - seal_delay_margin));
  return at(slack > 0ns || seal_delay_ >= state.lateness ? waited_out : clock);
}

Uptime Pacer::next(const State& state) {
  context_.records_awaited_at =
      std::min({context_.records_awaited_at, records_awaited_at(state),
                state.questioned ? context_.now.steady + questioned_gathering : never});
  // An instant that is asked for now cannot be sealed any sooner.
  const Duration unread = std::min(seal_delay_ - seal_delay_margin, Source::gathering_max);
  const bool is_calm = state.unacked_batches <= 1 && usual_ack_time_ < unread;
  messages_awaited_at_ = is_calm ? context_.now.steady + unread : long_ago;
  if (spares_batches(state)) return overdue_at(state);
  if (context_.now.steady < rested_at(state)) return rested_at(state);
  Uptime due = std::min(overdue_at(state), state.wanted ? free_at(state) : never);
  const auto consider = [&](Uptime at) {
    due = at > context_.now.steady ? std::min(due, at) : due;
  };
  consider(reachable_at(state, regular_target(state)));
  if (state.awaited < regular_target(state)) {
    consider(std::max(reachable_at(state, state.awaited), free_at(state)));
  }
  return due;
}

void Pacer::stop_timing() {
  if (!std::exchange(timing_, false)) return;
  const Duration took =
      std::min(context_.now.steady - cut_at_, context_.setup.options.unawaited_period);
  usual_ack_time_ += (took - usual_ack_time_) / acks_averaged;
}

void Pacer::on_all_acked(bool just_now) {
  timing_ = timing_ && just_now;
  if (!timing_) return;
  const Duration took = context_.now.steady - cut_at_;
  const Duration least = quickest_ack_time_.value_or(took);
  quickest_ack_time_ = std::min(took, least + least / acks_to_forget_quickest);
  stop_timing();
}

Duration Pacer::on_cut(Cut cut) {
  // An ack that has yet to come shows only that acks take longer than this.
  if (context_.now.steady - cut_at_ > usual_ack_time_) stop_timing();
  // Chains in a backlog wait for rows, so their relay must not seem to be resting.
  cut.may_rest = cut.may_rest && behind_ < 2 * overdue_after_max();
  timing_ = true;
  cut_at_ = context_.now.steady;
  const auto steps = static_cast<int>(context_.random() % unawaited_choices);
  shorter_by_ = context_.setup.options.unawaited_period * steps / unawaited_steps;
  planned_period_ = plan_period(cut);
  const Duration set = context_.setup.options.unawaited_period;
  return rest_ = cut.may_rest ? std::min(planned_period_, overdue_after_max()) - set : 0ns;
}

void Pacer::fall_silent(Duration silence) {
  if (context_.now.steady >= silent_until_ + context_.grace()) {
    silent_until_ = context_.now.steady + rest_ + silence;
  }
}

}  // namespace freezeframe::gateway
