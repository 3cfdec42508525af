#include "gateway/live/sealer.h"

#include "base/check.h"
#include "gateway/live/notes.h"
#include "gateway/spool/spool.h"
#include "stream/opening.h"

namespace freezeframe::gateway {
namespace {

// Each batch looks after a few sensors, so that all have had their turn in this many: a second.
constexpr std::size_t batches_to_tend_all = 250;
constexpr std::size_t tended_min = 4;  // A correction is lost with its gateway until it is noted.

// A correction in the stream need not be fresh, since it includes the drift.
constexpr Duration note_every = 5s;

// Replicas skim a batch with no note, and decode any other in full. So notes go together.
constexpr std::uint32_t notes_at_once = 256;

// A sensor whose times fell is taken for rising again after this long.
constexpr Duration distrust_for = 10s;

// Hundreds of writers share 8,000 unawaited batches a second, which takes a third of a replica's
// thread.
constexpr Duration rest_per_writer = 125us;

// A seal that may be this far past the frontier keeps up with any writer that is alive.
constexpr Duration lead_over_rivals = 100ms;

// For a caller that has waited for its verdicts to wake, and hand on what it has kept meanwhile.
constexpr Duration handed_on_within_min = 50ms;
constexpr Duration handed_on_within_max = 250ms;

// P10. A rival may be dead, and its sensors then come here with their records. It holds the
// frontier until then, for as long as its group is out, so a seal far past that would only make
// them late.
void hold_for_rivals(GroupState& group) {
  if (!group.claims.may_have_rivals()) return;
  const StreamWriter& writer = *group.stream.writer();
  for (const std::uint32_t index : group.claims.unsettled()) {
    const Instant oldest = Waiting::hold_of(group.waiting.line_of(index));
    if (oldest == end_of_time || !group.sensors[index].rival) continue;
    // It may be this very seal that holds the frontier, at a floor that is far in the past.
    const Instant least = std::max(writer.stable(), writer.config()->bound) + lead_over_rivals;
    const Instant at = std::max(least, oldest - lead_over_rivals);
    group.holds.take({HoldReason::rival, at, never, group.sensors[index].id});
  }
}

// Finding the slowest sensor takes too long for each batch.
constexpr Duration blame_every = 4ms;
constexpr Duration blame_later_per_sensor = 1us;

// After an outage of both, the directory needs a stream and its log before it answers.
constexpr Duration directory_follows_within = 2s;

// By then a source has taken on the sensors of every device that answers.
constexpr Duration sources_start_within = 5s;

// A spool's leftovers open streams at once. Their sensors count as released until a source takes
// them on, and that may be hearing them already.
bool may_be_starting(const Context& context, Duration within) {
  return context.spool != nullptr && context.spool->had_remains() &&
         context.now.steady < context.started_at + within;
}

bool is_waited_for(const Pacer::State& state) {
  return state.prompt || state.urgent || state.wanted;
}

bool any_released(const Sensors& sensors) {
  for (std::uint32_t index = 0; index < sensors.size(); ++index) {
    if (sensors[index].released && sensors[index].is_here()) return true;
  }
  return false;
}

}  // namespace

// Just past the floor, so that two groups with one floor do not wait for each other.
void Sealer::guard_seal() {
  group_.holds.take({HoldReason::guard, seal() + 1ns, context_.now.steady + context_.grace()});
}

void Sealer::on_opened() {
  group_.holds.release(HoldReason::guard);
  guard_seal();
  pacer_.on_opened();
  on_acked();
  quiet_until_.reset();
  // The last stream may have ended before its notes.
  for (std::uint32_t index = 0; index < group_.sensors.size(); ++index) {
    group_.sensors[index].noted_at = long_ago;
  }
}

Instant Sealer::safe_through(std::uint32_t index, Duration lateness_max) const {
  if (!group_.backlog.empty()) return seal();
  const Instant reached = std::max({group_.sensors.reported(index), waited_out(),
                                    group_.backlog.timed_drained() - lateness_max});
  return std::max(seal(),
                  std::min(reached, group_.waiting.seal_limit_of(group_.waiting.line_of(index))));
}

// P12. A script that sends only old records, or only ones with no time, keeps no reader from other
// writers' sensors.
Duration Sealer::lateness() const {
  const MainStream& stream = group_.stream;
  if (group_.had_recent || !stream.is_open()) return stream.lateness();
  const bool yields = (group_.had_old && stream.writer()->is_awaited() && stream.has_company()) ||
                      (group_.had_untimed && has_quick_company());
  return yields ? 0ns : stream.lateness();
}

Instant Sealer::least_reported(Instant waited_out) {
  return group_.sensors.least_reported(std::max(seal(), waited_out),
                                       group_.backlog.timed_drained());
}

// P10. A script that is backfilling waits for its verdicts, so an outage stops its caller however
// much room there is. P12: acks that are merely slow let the seal catch up between two such waits.
void Sealer::watch_backfill() {
  const SealHold* last = group_.holds.find(HoldReason::backfill);
  if (!group_.had_recent || group_.late.empty() || (last && cut_at_ < last->deadline)) return;
  const Duration silence = deaf_after + 2 * context_.round_trip.value_or(0ns);
  if (group_.drafts.unacked_for(silence) && context_.now.steady >= acked_at_ + silence)
    group_.holds.take({HoldReason::backfill});
}

void Sealer::on_acked() {
  if (!is_being_acked()) resumed_at_ = context_.now.steady;
  acked_at_ = context_.now.steady;
  const SealHold* hold = group_.holds.find(HoldReason::backfill);
  if (!hold || hold->deadline != never) return;
  const Duration wait = std::clamp(lateness(), handed_on_within_min, handed_on_within_max);
  group_.holds.take({hold->reason, hold->at, acked_at_ + wait});
}

bool Sealer::is_being_acked() const {
  return context_.now.steady < std::max(acked_at_, group_.stream.asked_at()) + 2 * context_.grace();
}

// The directory's outage must stop no picture, so a reader that waits comes first. But a group that
// was out too may share the directory's nodes, and be back a little sooner.
void Sealer::hold_for_registrations() {
  const Uptime now = context_.now.steady;
  SealHold hold = context_.registrations.hold();
  if (now >= hold.deadline) return;
  const Instant since = std::exchange(hold.at, hold.at - group_.stream.lateness());
  const Instant awaited = group_.stream.writer()->awaited();
  if (awaited != end_of_time && awaited > hold.at && is_being_acked() &&
      now >= resumed_at_ + directory_follows_within && least_hold().at != beginning_of_time)
    passed_registration_ = since;
  if (since != passed_registration_) group_.holds.take(hold);
}

// A record that has yet to be judged, or to come, is above what its sensor has reported. If it is
// on time, it is also within the lateness of its arrival. The longer wait gives the reason.
void Sealer::hold_for_input() {
  const Instant drained = group_.backlog.timed_drained();
  const Instant waited = drained - lateness();
  const Instant at = std::max({seal(), waited, least_reported(waited)});
  HoldReason reason = at == waited ? HoldReason::lateness : HoldReason::last_report;
  if (at < context_.clock && context_.clock - drained > drained - at)
    reason = drained < context_.drained ? HoldReason::backlog
                                        : context_.least_of(context_.unread).reason;
  group_.holds.take({reason, at});
}

void Sealer::renew_holds() {
  group_.holds.begin_turn();
  const Duration grace = context_.grace();
  if (may_be_starting(context_, grace) && any_released(group_.sensors))
    group_.holds.take({.reason = HoldReason::leftovers, .deadline = context_.started_at + grace});
  hold_for_registrations();
  hold_for_rivals(group_);
  group_.holds.take(group_.waiting.hold());
  hold_for_input();
}

SealHold Sealer::least_hold() const {
  return group_.holds.least(context_.now.steady, context_.least_of(context_.holds));
}

Pacer::State Sealer::pace(bool prompt) {
  const Duration lateness = this->lateness();
  const Instant held_at = std::min(questions_.seal_held_at(), context_.clock) + lateness;
  const Instant stuck_at = std::max(std::min(group_.backlog.drained(), held_at), seal());
  const Duration stuck_behind = prompt || guard() || questions_.counts_an_absence()
                                    ? 0ns
                                    : std::max(context_.clock - stuck_at, group_.drafts.waited());
  prompt = prompt || group_.drafts.open().large() || questions_.expect_one();
  return {
      seal(),
      group_.stream.writer()->awaited(),
      least_reported(group_.backlog.timed_drained() - lateness),
      lateness,
      group_.drafts.unacked_batches(),
      prompt || (context_.policy.has_callers && !group_.drafts.open().empty()),
      group_.drafts.open().urgent(),
      questions_.want_a_batch(),
      group_.is_saturated() && group_.drafts.open().empty(),
      group_.stream.writer()->is_deaf(context_.now.steady),
      group_.waiting.hold().at <= seal(),
      std::max(context_.clock - std::max(group_.backlog.drained(), seal()), group_.drafts.waited()),
      writers_,
      stuck_behind,
      questions_.come_slowly()};
}

Uptime Sealer::cut_if_due(bool prompt) {
  const Config& config = *group_.stream.writer()->config();
  if (std::exchange(counted_in_, config.term) != config.term) {
    ahead_.on_config(config, group_.stream.writer()->stream());
    writers_ =
        static_cast<int>(std::ranges::count_if(config.streams, &Stream::writer_holds_frontier));
  }
  watch_backfill();
  if (group_.drafts.unacked_batches() == 0) pacer_.on_all_acked(group_.stream.writer()->listens());
  if (group_.stream.writer()->is_awaited()) pacer_.on_awaited();
  const bool hands_over = context_.policy.shares_slot &&
                          context_.holds.find(HoldReason::handover) && group_.drafts.open().empty();
  if (hands_over || context_.now.steady < pacer_.silent_until()) {
    group_.stream.writer()->make_way(context_.now);
    return hands_over ? never : pacer_.silent_until();
  }
  renew_holds();
  const Pacer::State state = pace(prompt);
  const Instant reachable = std::max(seal(), least_hold().at);
  // Replicas close the stream of a writer that cannot hear and holds the frontier, but only those
  // that its batches reach can know of that. So after a whole grace it falls silent.
  if (reachable == seal() &&
      group_.stream.writer()->is_deaf(context_.now.steady - context_.grace())) {
    return context_.now.steady + context_.setup.options.batch_period;
  }
  if (const std::optional<Uptime> next = seal_ahead(state, reachable)) return *next;
  // A backlog can fill batch after batch, and none would ever be due.
  const bool owes_a_seal = std::exchange(cut_unsealed_, false) && reachable > seal();
  const Uptime rested_at = cut_at_ + std::min(writers_ * rest_per_writer, context_.grace() / 8);
  if (writers_ >= static_cast<int>(many_writers) && context_.now.steady < rested_at &&
      !owes_a_seal && !quiet_until_ && !context_.policy.shares_slot && !is_waited_for(state) &&
      !state.held && state.awaited == end_of_time) {
    return rested_at;
  }
  // The replicas tell it of no awaited instant until it has sent an ordinary batch.
  if (!owes_a_seal && !quiet_until_ && !pacer_.is_due(state, reachable)) return pacer_.next(state);
  tell_of_holder(reachable);
  cut(reachable);
  return pacer_.next(pace(prompt));
}

// Gives when the next batch is due, if this or an earlier turn has sealed ahead.
std::optional<Uptime> Sealer::seal_ahead(const Pacer::State& state, Instant reachable) {
  const std::optional<SealAhead::Plan> plan = ahead_.plan();
  if (is_waited_for(state) || guard() || group_.holds.find(HoldReason::move)) return std::nullopt;
  if (plan) {
    RARE_PATH("gateway: sealed ahead");
    tell_of_holder(plan->seal);
    cut(plan->seal, plan->quiet_until);
  }
  if (quiet_until_ <= context_.now.steady || reachable > seal() + SealAhead::margin)
    return std::nullopt;
  context_.records_awaited_at = context_.now.steady;
  return quiet_until_;
}

void Sealer::cut_unsealed() {
  cut(seal());
  cut_unsealed_ = true;
}

void Sealer::cut(Instant seal, std::optional<Uptime> quiet_until) {
  if (seal > this->seal()) {
    const Instant waited = waited_out();
    CHECK(group_.waiting.is_above(seal), "P10: a seal would pass a record that waits in a line");
    CHECK(quiet_until ? group_.backlog.empty() : seal <= std::max(waited, least_reported(waited)),
          "P10: a seal would pass an on-time record that is still to be judged");
  }
  cut_at_ = context_.now.steady;
  quiet_until_ = quiet_until;
  group_.stream.writer()->set_sealed_ahead(quiet_until.has_value());
  const bool may_rest = group_.stream.writer()->config()->level >= FeatureLevel::release_0_9;
  group_.stream.writer()->set_rest(
      pacer_.on_cut({seal, writers_, may_rest, group_.stream.writer()->are_replicas_busy()}));
  tend_some_sensors();
  note_some_arrivals();
  // Replicas take a batch that seals nothing at all for an archive's, whose records have no order.
  if (!group_.drafts.open().empty()) seal = std::max(seal, beginning_of_time + 1ns);
  group_.drafts.cut(*group_.stream.writer(), seal,
                    context_.clock - std::max(group_.backlog.drained(), seal));
  ++context_.counts.batches;
}

void Sealer::tend_some_sensors() {
  const Uptime now = context_.now.steady;
  const std::size_t all = group_.sensors.size();
  const std::size_t count = std::min(all, std::max(tended_min, all / batches_to_tend_all + 1));
  for (std::size_t done = 0; done < count; ++done) {
    const std::uint32_t index = tend_next_ = (tend_next_ + 1) % group_.sensors.size();
    if (!group_.sensors.is_ready(index)) continue;
    const SensorState& sensor = group_.sensors[index];
    ClockTracker& clock = group_.sensors.clock(index);
    group_.sensors.set_rising(index, clock.timing().rising && !sensor.released &&
                                         now >= sensor.distrusted_at + distrust_for);
    if (sensor.released && group_.backlog.empty() &&
        !may_be_starting(context_, sources_start_within))
      group_.sensors.set_reported(index, end_of_time);
    const std::optional<Duration> jump = clock.take_jump();
    if (jump) context_.log({Event::Kind::sensor_clock_estimated, group_.id, sensor.id, jump});
    if (!clock.corrects()) continue;
    if (jump) write_note(index, std::nullopt);
    if (now >= sensor.noted_at + note_every) note_corrections_from(index);
  }
}

void Sealer::note_corrections_from(std::uint32_t first) {
  const std::uint32_t end = std::min(first + notes_at_once, group_.sensors.size());
  for (std::uint32_t index = first; index < end; ++index) {
    if (group_.sensors.is_ready(index) && group_.sensors.clock(index).corrects())
      write_note(index, {});
  }
}

void Sealer::note_arrival(std::uint32_t index) {
  if (has_arrival_to_note(context_, group_.sensors[index])) arrivals_.insert(index);
}

void Sealer::note_some_arrivals() {
  for (std::uint32_t done = 0; done < notes_at_once && !arrivals_.empty(); ++done) {
    const std::uint32_t index = arrivals_.extract(arrivals_.begin()).value();
    if (group_.sensors.is_ready(index)) write_note(index, {});
  }
}

void Sealer::write_note(std::uint32_t index, std::optional<SensorNote::Move> move) {
  group_.drafts.open().add_note(note_of(context_, group_.sensors, index, move));
  group_.sensors[index].noted_at = context_.now.steady;
}

void Sealer::make_way() {
  // The other is the more patient, the further the frontier is behind.
  const Duration wanted = 2 * context_.setup.options.takeover_after + (context_.clock - seal()) / 2;
  pacer_.fall_silent(std::min(wanted, context_.grace() / 2));
}

// The rest of the allowed lag is for the batch's way to the replicas.
void Sealer::tell_of_holder(Instant seal) {
  StreamWriter& writer = *group_.stream.writer();
  if (context_.clock - seal <= unheld_lag_max / 2) {
    blame_at_ = long_ago;
    return writer.set_holder({SealHolder::nothing});
  }
  if (context_.now.steady < blame_at_) return;
  blame_at_ = context_.now.steady + blame_every + group_.sensors.size() * blame_later_per_sensor;
  SealHold hold = with_its_sensor(least_hold());
  // Sensors that report in step are all the last.
  const auto index = group_.sensors.slowest(group_.backlog.timed_drained());
  if (hold.reason == HoldReason::last_report && index && group_.sensors.is_in_step(*index))
    hold.sensor = no_sensor;
  writer.set_holder({raw(hold.reason), hold.sensor});
}

SealHold Sealer::with_its_sensor(SealHold hold) const {
  if (hold.reason < HoldReason::lateness) return hold;
  const auto slowest = group_.sensors.slowest(group_.backlog.timed_drained());
  if (!slowest) return hold;
  hold.sensor = group_.sensors[*slowest].id;
  if (group_.sensors.reported(*slowest) < hold.at) hold.reason = HoldReason::lateness;
  if (!group_.sensors[*slowest].rising) hold.reason = HoldReason::not_rising;
  if (const Waiting::Line* line = group_.waiting.line_of(*slowest))
    hold.reason = reason_for(line->wait);
  return hold;
}

std::optional<LaggardReport> Sealer::laggard() const {
  if (!group_.stream.is_open()) return std::nullopt;
  const SealHold hold = with_its_sensor(least_hold());
  const Duration lag = context_.clock - std::max(hold.at, seal());
  // Batches that are slow to be acked may keep the frontier much further back than any hold.
  if (lag <= unheld_lag_max || group_.drafts.unacked_for(2 * lag + deaf_after)) return std::nullopt;
  return LaggardReport{group_.id, hold.sensor, std::string(describe(hold.reason))};
}

}  // namespace freezeframe::gateway
