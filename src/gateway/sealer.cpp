#include "gateway/sealer.h"

#include "gateway/legacy.h"

namespace freezeframe::gateway {
namespace {

// Each batch looks after a few sensors, so that all have had their turn in this many: a second.
constexpr std::size_t batches_to_tend_all = 250;

// A correction in the stream need not be fresh, since it includes the drift.
constexpr Duration note_every = 5s;

// Replicas skim a batch with no note, and decode any other in full. So notes go together.
constexpr std::uint32_t notes_at_once = 256;

// A sensor whose times fell is taken for rising again after this long.
constexpr Duration distrust_for = 10s;

}  // namespace

Sealer::Sealer(Context& context, GroupId group, Judge::Parts parts, Tenure& tenure,
               const Backlog& backlog, const Askers& askers)
    : context_(context),
      group_(group),
      archive_(context.dataset->archive),
      sensors_(parts.sensors),
      queues_(parts.queues),
      lookups_(parts.lookups),
      drafts_(parts.drafts),
      tenure_(tenure),
      backlog_(backlog),
      askers_(askers),
      pacer_(context) {}

void Sealer::on_opened() {
  if (context_.setup.options.standby && !archive_) guard_ = seal();
  lookups_.raise_hold(seal());
  pacer_.on_opened();
}

Instant Sealer::safe_through(std::uint32_t index) const {
  if (!backlog_.empty()) return seal();
  const Instant reached = std::max(sensors_.reported(index), waited_out());
  const Instant hold = std::min(sensors_[index].hold, lookups_.hold());
  return std::max(seal(), std::min(reached, hold - 1ns));
}

Instant Sealer::least_reported() { return sensors_.least_reported(std::max(seal(), waited_out())); }

Instant Sealer::furthest_seal() {
  if (archive_ || !backlog_.empty()) return seal();
  const Instant reached = std::max(least_reported(), waited_out());
  const Instant hold = std::min(queues_.hold(), lookups_.hold());
  // Just past the floor, so that two outlets with one floor do not wait for each other.
  const Instant guarded = guard_ ? *guard_ + 1ns : end_of_time;
  return std::max(seal(), std::min({reached, context_.clock, hold - 1ns, pin_, guarded}));
}

Pacer::State Sealer::pace(bool prompt) {
  return {seal(),
          tenure_.writer()->awaited(),
          archive_ ? beginning_of_time : least_reported(),
          tenure_.lateness(),
          drafts_.unacked_batches(),
          prompt || context_.is_script() || archive_ || !lookups_.empty(),
          drafts_.open().urgent(),
          askers_.want_a_batch()};
}

Uptime Sealer::cut_if_due(bool prompt) {
  if (context_.now.steady < pacer_.silent_until()) return pacer_.silent_until();
  if (archive_ && drafts_.open().empty()) return never;
  const Pacer::State state = pace(prompt);
  const Instant reachable = furthest_seal();
  if (!pacer_.is_due(state, reachable)) return pacer_.next(state);
  cut(reachable);
  return pacer_.next(pace(prompt));
}

void Sealer::cut(Instant seal) {
  if (!archive_) tend_some_sensors();
  drafts_.cut(*tenure_.writer(), seal);
  if (lookups_.empty()) lookups_.raise_hold(seal);
  pacer_.on_cut();
  ++context_.counts.batches;
}

void Sealer::tend_some_sensors() {
  const Uptime now = context_.now.steady;
  for (std::size_t done = 0; done * batches_to_tend_all < sensors_.size(); ++done) {
    const std::uint32_t index = tend_next_ = (tend_next_ + 1) % sensors_.size();
    if (!sensors_.is_ready(index)) continue;
    const SensorState& sensor = sensors_[index];
    ClockTracker& clock = sensors_.clock(index);
    sensors_.set_rising(index, clock.timing().rising && now >= sensor.distrusted_at + distrust_for);
    const std::optional<Duration> jump = clock.take_jump();
    if (jump) context_.log({Event::Kind::sensor_clock_estimated, group_, sensor.id, jump});
    if (!clock.corrects()) continue;
    if (jump) write_note(index, std::nullopt);
    if (now >= sensor.noted_at + note_every) note_corrections_from(index);
  }
}

void Sealer::note_corrections_from(std::uint32_t first) {
  const std::uint32_t end = std::min(first + notes_at_once, sensors_.size());
  for (std::uint32_t index = first; index < end; ++index) {
    if (sensors_.is_ready(index) && sensors_.clock(index).corrects()) write_note(index, {});
  }
}

void Sealer::write_note(std::uint32_t index, std::optional<SensorNote::Move> move) {
  drafts_.open().add_note(note_of(sensors_, index, move));
  sensors_[index].noted_at = context_.now.steady;
}

void Sealer::make_way() {
  // The other is the more patient, the further the frontier is behind.
  const Duration wanted = 2 * context_.setup.options.takeover_after + (context_.clock - seal()) / 2;
  pacer_.fall_silent(std::min(wanted, context_.grace() / 2));
}

std::optional<LaggardReport> Sealer::laggard() const {
  if (!tenure_.is_open() || archive_) return std::nullopt;
  const Instant anyway = waited_out();
  for (const std::uint32_t index : queues_.listed()) {
    if (sensors_[index].hold > anyway) continue;
    return LaggardReport{group_, sensors_[index].id,
                         sensors_.holds(index) ? "waits for a cause" : "waits to be taken on"};
  }
  const std::optional<std::uint32_t> slowest = sensors_.slowest();
  if (!slowest || sensors_.reported(*slowest) > anyway) return std::nullopt;
  const SensorState& sensor = sensors_[*slowest];
  return LaggardReport{group_, sensor.id,
                       sensor.rising
                           ? "has not reported, so the seal waits out the lateness"
                           : "may report out of order, so the seal waits out the lateness"};
}

}  // namespace freezeframe::gateway
