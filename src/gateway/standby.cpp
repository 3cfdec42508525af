#include "gateway/standby.h"

#include "base/check.h"
#include "gateway/legacy.h"

namespace freezeframe::gateway {
namespace {

using Presence = SensorState::Presence;

// A record may reach the other gateway of a pair this much later. It is in that one's batches once
// the frontier has passed its arrival there, even if it was late.
constexpr Duration pair_arrivals_apart = 5ms;

// The frontier trails the writer's clock by up to `lateness` and this, and hides that much of a
// lead. A lead is remembered through a stall, in which it does not show.
constexpr Duration lead_unseen = 15ms;
constexpr Duration lead_lasts = 10s;

// A gateway that is taken over again and again leaves the other a turn. These grow longer, so that
// each gets its work done however it stalls over it, until none has been needed for a while.
constexpr Duration turn_min = 50ms;
constexpr Duration turn_max = 1s;
constexpr Duration contest_lasts = 3 * turn_max;

// Taking over before it hears everything would make the other's records late. So until then a
// standby waits this many times the `lateness`, which is about how much it may lack.
constexpr int deaf_patience = 4;

// A parcel waits no longer than this for the frontier to pass records whose clocks are ahead. Then
// those are picked out, since everything in the backlog has to be gone through at a takeover.
constexpr Duration ahead_waited = 15ms;

// A standby that keeps up holds less than this from beneath the floor.
constexpr Duration recall_max = 20ms;

// Some tens of milliseconds of records. A longer backlog is judged over several turns.
constexpr std::size_t replayed_per_turn_max = 1 << 15;

}  // namespace

Standby::Standby(Context& context, GroupId group, Judge::Parts parts, Judge& judge,
                 const Tenure& tenure)
    : context_(context),
      group_(group),
      sensors_(parts.sensors),
      queues_(parts.queues),
      claims_(parts.claims),
      drafts_(parts.drafts),
      judge_(judge),
      tenure_(tenure),
      backlog_(context),
      blind_spots_(context, parts.sensors, parts.queues, tenure) {}

Instant Standby::hears_from() const { return hears_from(ready_at_.value_or(never)); }

Instant Standby::hears_from(Uptime ready_at) const {
  const Instant ready = ready_at != never ? context_.clock_at(ready_at) : context_.clock;
  return ready + tenure_.lateness() + start_slack;
}

void Standby::on_adopted(std::uint32_t index) {
  if (ready_at_) ready_at_ = context_.now.steady;
  if (tenure_.standing_by()) blind_spots_.check(index);
}

// ---- While the other writes ----

bool Standby::begin() {
  if (!ready_at_) ready_at_ = context_.now.steady;
  return !std::exchange(keeping_, true);
}

Duration Standby::patience() const {
  // Only a writer can give those records their verdicts.
  if (sole_witness_) return 0ms;
  // After an outage the writer has to reconnect and get through a backlog. Taking over then would
  // only make two backlogs, and the two would take over from each other without end.
  const Duration lateness = tenure_.lateness();
  const Duration behind = context_.clock - lateness - std::max(frontier_, context_.clock - 1h);
  const Duration wanted =
      std::max({behind / 4, frontier_ < hears_from() ? deaf_patience * lateness : 0ms,
                is_others_turn() ? turn_ : 0ms});
  return std::max(context_.setup.options.takeover_after,
                  std::min(wanted, context_.grace() * 3 / 4));
}

void Standby::ask_frontier() {
  const Nodes& replicas = tenure_.replicas();
  if (replicas.empty()) return;
  context_.network.send(peer_of(replicas[frontier_asks_++ % replicas.size()]),
                        {group_, KeyMessage{AskFrontier{frontier_}}});
}

// A writer that had only just started has sealed past records that it never had. If some of those
// are kept here, the frontier counts only as far as the stream before that writer's.
std::optional<Instant> Standby::start_of_gap() const {
  // Some sensors may have been heard long before this group was reached, or the last was taken on.
  const Instant own = std::min(hears_from(), hears_from(first_offered()));
  Instant end_before = beginning_of_time;
  for (const Stream& stream : tenure_.writer()->config()->streams) {
    if (stream.slot != context_.slot) continue;
    const Instant from = blind_spots_.hears_from(stream);
    if (stream.id > own_stream_ && stream.id != tenure_.last_stream() &&
        from > std::max({end_before, frontier_, own}) && from >= least_base()) {
      return end_before;
    }
    end_before = stream.cut.seal;
  }
  return std::nullopt;
}

// Before it hears everything itself, the other would only take over again.
bool Standby::should_answer_for_blind_spots() const {
  return frontier_ >= hears_from() && blind_spots_.has_queued();
}

Instant Standby::least_base() const {
  Instant least = backlog_.least_base();
  for (const std::uint32_t index : queues_.listed()) {
    const HeldQueue& queue = sensors_[index].queue;
    if (!queue.empty()) least = std::min(least, queue.front().base);
  }
  return least;
}

Uptime Standby::first_offered() const {
  Uptime first = backlog_.oldest();
  for (const std::uint32_t index : queues_.listed()) {
    const HeldQueue& queue = sensors_[index].queue;
    if (!queue.empty()) first = std::min(first, queue.front().since);
  }
  return first;
}

// The frontier says nothing of a sensor's records past its move, so it counts only up to there.
void Standby::on_frontier(const Frontier& answer) {
  if (answer.since > frontier_ || answer.term > tenure_.writer()->config()->term) return;
  note_lead(answer.frontier);
  const std::optional<Instant> gap = start_of_gap();
  Instant frontier = std::min(answer.frontier, gap.value_or(end_of_time));
  for (const MovedSensor& move : answer.moves) {
    const std::optional<std::uint32_t> index = sensors_.find(move.sensor);
    if (!index) continue;
    SensorState& sensor = sensors_[*index];
    if (sensor.presence != Presence::here || move.after <= sensor.arrived_after) continue;
    frontier = std::min(frontier, move.after);
    sensor.moved_away = true;
    claims_.on_news();
  }
  frontier_ = std::max(frontier_, frontier);
  blind_spots_.review();
  blind_spots_.tidy(backlog_.oldest());
  trim();
  sole_witness_ = !is_others_turn() && (gap || should_answer_for_blind_spots());
  if (sole_witness_) RARE_PATH("gateway: a standby has records that no writer heard");
}

void Standby::doubt_frontier_after(Instant instant) {
  frontier_ = std::min(frontier_, instant);
  blind_spots_.on_new_sensor();
}

bool Standby::knows_moves_through(Instant instant) const {
  if (frontier_ > instant) return true;
  // A move to this group is of no concern, and a sensor with a rival is not this pair's to move.
  return std::ranges::none_of(claims_.unsettled(), [&](std::uint32_t index) {
    return sensors_[index].presence == Presence::here && !sensors_[index].rival;
  });
}

// No seal passes its writer's clock, so a frontier that is ahead of this clock shows that the
// writer's is further ahead still.
void Standby::note_lead(Instant frontier) {
  const Uptime now = context_.now.steady;
  const Duration lead = std::max(frontier, context_.clock_at(now)) - context_.clock_at(now);
  if (lead < writer_lead_ && now < lead_seen_at_ + lead_lasts) return;
  writer_lead_ = lead;
  lead_seen_at_ = now;
}

bool Standby::has_passed_arrival(Uptime offered_by, Duration margin) const {
  if (writer_lead_ > 0ns) margin += writer_lead_ + context_.limits.lateness + lead_unseen;
  return context_.clock_at(offered_by) + margin <= frontier_;
}

// One from the far future would be kept for ever.
bool Standby::has_passed_base(Instant base) const {
  return base <= frontier_ || base > context_.clock + context_.dataset->max_skew;
}

// Drops the records that the other has sealed past.
void Standby::trim() {
  while (!backlog_.empty()) {
    const Backlog::Parcel& parcel = backlog_.front();
    if (!has_passed_arrival(parcel.offered_by, pair_arrivals_apart)) break;
    const bool unheard = blind_spots_.covers_any_of(parcel);
    if (!unheard && parcel.greatest_base <= frontier_) {
      context_.answered += parcel.records.size();
      backlog_.pop_front();
    } else if (unheard || has_passed_arrival(parcel.offered_by, ahead_waited)) {
      replay_front(true);
    } else {
      break;
    }
  }
  for (const std::uint32_t index : queues_.listed()) {
    context_.answered += queues_.pop_while(index, [&](const Held& held) {
      return has_passed_arrival(held.offered_by, pair_arrivals_apart) &&
             has_passed_base(held.base) && !blind_spots_.covers(held.key.sensor, 1, held.since);
    });
  }
  queues_.tidy();
}

// ---- Taking over ----

void Standby::on_opened(Instant floor) {
  if (!ready_at_) ready_at_ = context_.now.steady;
  if (start_of_gap() || blind_spots_.has_queued()) blind_spots_.cover_all_so_far();
  own_stream_ = tenure_.last_stream();
  sole_witness_ = false;
  blind_spots_.on_opened();
  floor_ = floor;
  recent_ = {};
}

void Standby::on_closed() {
  const bool contested = context_.now.steady < next_turn_at_ + contest_lasts;
  turn_ = contested ? std::clamp(2 * turn_, turn_min, turn_max) : 0ms;
  next_turn_at_ = context_.now.steady + turn_;
}

Instant Standby::recall_after() const {
  const Instant seal = drafts_.seal();
  if (!keeping_) return seal;
  const Duration kept = context_.dataset->retention.value_or(Duration::max());
  return std::clamp(least_base() - 1ns, seal - std::min(recall_max, kept / 4), seal);
}

bool Standby::is_beneath_floor(std::uint32_t flags, Instant base) const {
  return base <= floor_ && !is_untimed(flags);
}

// A record that came here on time may have come late to the former writer, or never. So only one
// that is seen to be saved is dropped. Anything else is looked up.
void Standby::on_loaded(std::uint32_t index) {
  if (!keeping_) return;
  for (Held& held : sensors_[index].queue) held.overheard = is_beneath_floor(held.flags, held.base);
  context_.answered += queues_.erase_if(
      index, [&](const Held& held) { return held.overheard && recent_.find(index, held.key); });
}

void Standby::end_loading() {
  backlog_.mark_overheard();
  if (!keeping_) recent_ = {};
}

bool Standby::catch_up() {
  const auto has_rival = [&](std::uint32_t index) { return sensors_[index].rival.has_value(); };
  if (!keeping_ || !std::ranges::all_of(claims_.unsettled(), has_rival)) return false;
  for (std::size_t done = 0; !backlog_.empty(); replay_front(false)) {
    if (done >= replayed_per_turn_max) return true;
    done += backlog_.front().records.size();
  }
  end();
  drafts_.open().hurry();
  return false;
}

void Standby::spill() {
  while (!backlog_.empty()) replay_front(false);
}

void Standby::end() {
  spill();
  keeping_ = false;
  recent_ = {};
}

void Standby::replay_front(bool trimming) {
  const Backlog::Parcel& parcel = backlog_.front();
  for (const RunTable::Run& run : parcel.records.runs()) {
    if (trimming && has_passed_base(run.stamp) &&
        !blind_spots_.covers(run.key.sensor, run.count, parcel.since)) {
      context_.answered += run.count;
      continue;
    }
    parcel.records.list_offers(run, offers_);
    for (std::span<const Offer> rest = offers_; !rest.empty();) {
      const Frame frame = frame_at(rest);
      rest = rest.subspan(frame.size());
      replay(frame, run.stamp, parcel);
    }
  }
  backlog_.pop_front();
}

void Standby::replay(Frame frame, Instant base, const Backlog::Parcel& parcel) {
  constexpr std::uint32_t own_base = flag::corrected | flag::untimed | flag::leap_second;
  const bool plain = (frame.front().flags & own_base) == 0 && frame.front().causes.empty();
  while (!frame.empty()) {
    drafts_.open().age_to(parcel.since);
    const std::uint32_t index = sensors_.index_of(frame.front().key.sensor);
    const Frame trusted = frame.first(plain ? sensors_.trusted_in(index, frame) : 0);
    const std::size_t saved = trusted.empty() ? 0 : judge_.save_plain(index, trusted);
    const std::size_t end = std::max<std::size_t>(trusted.size(), 1);
    for (std::size_t nth = saved; nth < end; ++nth) replay(frame[nth], base, parcel);
    frame = frame.subspan(end);
  }
}

void Standby::replay(const Offer& kept, Instant base, const Backlog::Parcel& parcel) {
  const std::uint32_t index = sensors_.index_of(kept.key.sensor);
  std::uint32_t flags = kept.flags;
  if (!sensors_.lane(index).trusted) correct(sensors_.clock(index), kept.time, flags, base);
  drafts_.open().age_to(parcel.since);
  const bool timed = (flags & (flag::untimed | flag::leap_second)) == 0;
  if (timed && judge_.save_if_plain(index, kept, flags, base)) return;
  const bool overheard = parcel.overheard && is_beneath_floor(flags, base);
  const std::optional<std::size_t> saved = recent_.find(index, kept.key);
  if (saved && overheard) {
    ++context_.answered;
    return;
  }
  Held held(kept, base, parcel.since);
  held.flags = flags;
  held.offered_by = parcel.offered_by;
  held.overheard = overheard;
  if (saved && sensors_.is_flowing(index))
    return judge_.repeat(index, held.offer(), {recent_[*saved]});
  judge_.admit(index, std::move(held));
}

}  // namespace freezeframe::gateway
