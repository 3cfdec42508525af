#include "gateway/writer.h"

#include "base/check.h"
#include "gateway/clock/clock_doubts.h"
#include "gateway/live/notes.h"

namespace freezeframe::gateway {
namespace {

using Claim = SensorState::Claim;

// A script that has had nothing to write for this long lets go of its sensors.
constexpr Duration script_idle_max = 1s;

// A duplicate or an effect mostly trails a record by less than `lateness` and this. Acked drafts
// are kept that long only where such have been seen, since fewer drafts stay in the processor's
// cache.
constexpr Duration duplicate_slack = 12ms;

// Records that wait for causes cannot leave memory. Past this, more wait in the backlog, which can.
constexpr std::size_t blocked_bytes_max = 8 << 20;

// A backlog is not read much further than this past an effect that holds the seal. A record that
// waits in a line costs several times as much, and after a restart each that was saved above the
// seal has to be looked up. But slow links must overlap, so the lead is longer while acks are slow,
// and grows while that effect waits. See journal/no-collapse.md.
constexpr Duration replay_lead_min = 20ms;
constexpr Duration replay_lead_on_a_slow_link = 100ms;
constexpr Duration replay_lead_max = 1s;
constexpr int lead_per_wait = 4;

// An outbox that has waited this long counts as a backlog.
constexpr Duration outage_after = 1500ms;

}  // namespace

Writer::Writer(Context& context, Causes& causes, GroupId group, bool times_are_fixed)
    : context_(context),
      causes_(causes),
      group_(context, group),
      key_lookup_(group_, times_are_fixed),
      questions_(group_, causes),
      active_at_(context.now.steady) {}

// ---- Records ----

// Reading on may be what brings the cause for which everything waits.
bool Writer::may_judge(std::size_t blocked_bytes) const {
  return group_.stream.is_open() && loaded_ && !doubts_names_ && !group_.is_saturated() &&
         !context_.holds.find(HoldReason::earlier_spool) &&
         (context_.clock_doubts == nullptr || !context_.clock_doubts->holds_records()) &&
         (has_room_in_lines(blocked_bytes) || questions_.want_input());
}

bool Writer::has_room_in_lines(std::size_t blocked_bytes) const {
  if (blocked_bytes >= blocked_bytes_max) return false;
  const bool keeps_up = group_.backlog.empty() && !group_.drafts.unacked_for(outage_after);
  const Duration least =
      group_.drafts.unacked_for(replay_lead_min / 2) ? replay_lead_on_a_slow_link : replay_lead_min;
  const Duration lead =
      std::min(least + lead_per_wait * questions_.seal_held_for(), replay_lead_max);
  return keeps_up || context_.policy.has_callers || context_.dataset->archive ||
         group_.backlog.drained() - lead - group_.stream.lateness() <= questions_.seal_held_at();
}

Instant Writer::reads_on_for() const {
  if (questions_.oldest_effect() != end_of_time) return questions_.oldest_effect();
  const bool drains = !group_.backlog.empty() && !stream().standing_by() &&
                      !group_.waiting.any_waits_for(Wait::look_up);
  return drains ? beginning_of_time : end_of_time;
}

// Only an open stream has a seal for them to hold.
void Writer::put_waiting_back() {
  if (!group_.waiting.empty()) group_.backlog.put_back(group_.waiting.take_all());
}

bool Writer::is_quiet() const {
  return group_.waiting.empty() && group_.backlog.empty() && group_.drafts.oldest() == never;
}

void Writer::stop(const std::string& why) {
  if (group_.claims.stopped()) return;
  group_.claims.stop(why);
  key_lookup_.restart();
}

// ---- Streams ----

void Writer::note_activity() {
  if (std::exchange(touched_, false) || group_.drafts.open().urgent()) wake();
}

bool Writer::is_idle() const {
  return context_.policy.is_short_lived && context_.now.steady >= active_at_ + script_idle_max;
}

Uptime Writer::idle_at() const {
  return context_.policy.is_short_lived
             ? std::max(active_at_, context_.now.steady) + script_idle_max
             : never;
}

void Writer::ask_for_stream() {
  start_stream();
  group_.claims.on_news();
}

void Writer::start_or_end_stream(bool wanted) {
  MainStream& stream = group_.stream;
  if (wanted) {
    const bool may_start = context_.now.steady >= stream.may_start_at();
    if (stream.writer() == nullptr ? may_start : stream.asks_the_wrong_nodes()) ask_for_stream();
    return;
  }
  if (stream.writer() == nullptr || stream.closing()) return;
  // An Open is best closed once it has taken effect. A standby's may never.
  if (stream.opened()) {
    if (stream.may_be_ending_an_absence()) return;
    if (!group_.drafts.open().empty()) cut();
    stream.finish(take_still_absent());
    group_.sensors.set_writable(false);
    flowing_ = false;
  } else if (stream.standing_by() || stream.fatal() || group_.claims.stopped()) {
    stream.abandon();
  } else if (stream.asks_the_wrong_nodes()) {
    ask_for_stream();
  }
}

// A script that only moves a sensor, or logs a late record of it, does not stand in for its
// gateway.
std::vector<SensorId> Writer::take_still_absent() {
  std::vector<SensorId> absent;
  for (std::uint32_t index = 0; index < group_.sensors.size(); ++index) {
    if (is_still_absent(index)) absent.push_back(group_.sensors[index].id);
    group_.sensors[index].absent_after.reset();
  }
  return absent;
}

// One that it has not loaded cannot have been saved.
bool Writer::is_still_absent(std::uint32_t index) const {
  const SensorState& sensor = group_.sensors[index];
  if (sensor.absent_after) return *sensor.absent_after == group_.sensors.latest_stamp(index);
  return sensor.claim != Claim::held && stream().found_absent(sensor.id);
}

void Writer::expect_absent(std::uint32_t index, bool absent) {
  group_.sensors[index].absent_after =
      absent ? std::optional(group_.sensors.latest_stamp(index)) : std::nullopt;
}

Uptime Writer::next_start() const {
  return context_.now.steady < stream().may_start_at() ? stream().may_start_at() : never;
}

void Writer::on_message(NodeId from, const GroupMessage& message) {
  MainStream& stream = group_.stream;
  const StreamWriter* writer = stream.writer();
  if (writer == nullptr) return;
  const MainStream::News news = stream.on_message(from, message);
  if (news.config) {
    group_.claims.on_config(*writer->config());
    on_config();
  }
  if (news.opened) on_opened(*writer);
  if (stream.opened()) take_acks();
  if (writer->state() == StreamWriter::State::closed) {
    on_closed();
  } else if (writer->state() == StreamWriter::State::refused) {
    stream.on_refused(!stream.standing_by() && group_.claims.tend_rivals(*writer));
  }
}

void Writer::on_message(NodeId from, GroupId group, const KeyMessage& message) {
  key_lookup_.on_message(group, message);
  if (group != group_.id) return;
  if (const auto* tails = std::get_if<Tails>(&message)) on_tails(*tails);
  if (const auto* ask = std::get_if<AskWriter>(&message)) questions_.add(from, *ask);
}

void Writer::on_opened(const StreamWriter& writer) {
  causes_.on_outage_ended();
  put_waiting_back();
  group_.drafts.restart(writer.sent().seal);
  group_.sensors.set_writable(true);
  group_.claims.on_opened();
  ++context_.counts.streams_opened;
  context_.log({Event::Kind::stream_opened, group_.id});
}

// G3. What was acked has been taken by now, unless it is shelved, or the group has forgotten where
// the stream ended.
void Writer::on_closed() {
  if (!group_.stream.closing()) context_.log({Event::Kind::stream_closed, group_.id});
  flowing_ = loaded_ = false;
  put_waiting_back();
  const StreamWriter& writer = *group_.stream.writer();
  const bool given_up = writer.state() == StreamWriter::State::open && group_.drafts.any_shelved();
  const bool forgotten =
      writer.config() != nullptr && writer.config()->find(writer.stream()) == nullptr;
  group_.backlog.push_front(
      group_.drafts.take_back_unacked(given_up || forgotten ? writer.sent().count : writer.acked(),
                                      forgotten ? Origin::in_doubt : Origin::unacked));
  group_.stream.on_closed();
  group_.sensors.set_writable(false);
  group_.claims.on_closed();
  key_lookup_.restart();
  questions_.on_closed();
}

void Writer::take_acks() {
  while (group_.drafts.can_ack()) {
    const std::optional<Batch> batch = group_.stream.writer()->take_acked();
    if (!batch) break;
    if (group_.drafts.unacked_for(deaf_after) && context_.now.steady >= acked_at_ + deaf_after) {
      causes_.on_outage_ended();
    }
    acked_at_ = context_.now.steady;
    Draft& draft = group_.drafts.ack();
    const Result<std::shared_ptr<const BatchView>> view = BatchView::of(*batch, true);
    CHECK(view.has_value(), "a gateway can read its own batch");
    questions_.on_acked(**view);
    draft.report_saved(group_.id, **view);
    group_.rejections.on_acked(*batch);
    group_.rejections.report(draft, group_.id);
    const Duration kept = group_.stream.lateness() + duplicate_slack;
    const bool keeps = on_acked(*batch) || questions_.are_frequent();
    group_.drafts.forget_acked(keeps ? draft.sent_at() - kept : never);
  }
}

// ---- Taking sensors on ----

std::uint32_t Writer::add(const Sensor& sensor, SensorState::Presence presence) {
  const std::uint32_t index = group_.sensors.add(sensor, presence);
  wake();
  group_.claims.want(index);
  return index;
}

Uptime Writer::tend_claims() {
  MainStream& stream = group_.stream;
  Claims& claims = group_.claims;
  if (claims.take_due()) {
    // The same nonce makes it the same request, less the sensors with a rival.
    if (!stream.standing_by() && claims.tend_rivals(*stream.writer()) && !stream.opened())
      ask_for_stream();
    claims.ask(*stream.writer(), stream.standing_by());
  }
  return claims.on_turn(*stream.writer());
}

void Writer::on_tails(const Tails& tails) {
  const Claims::Loading* loading = group_.claims.loading();
  if (loading == nullptr || tails.request != loading->ask.request) return;
  group_.side.on_tails();
  Sensors& sensors = group_.sensors;
  const Instant after = loading->ask.recent_after.value_or(end_of_time);
  if (!inherit_recent(sensors, loading->indexes, tails, after)) return;
  for (const std::uint32_t index : loading->indexes) {
    sensors[index].moved_away = false;
    sensors[index].stayed_until = std::max(sensors[index].stayed_until, tails.frontier);
    const SensorId id = sensors[index].id;
    const auto tail = std::ranges::lower_bound(tails.tails, id, {}, &SensorTail::sensor);
    load(index, tail != tails.tails.end() && tail->sensor == id ? &*tail : nullptr);
  }
  group_.claims.end_loading();
}

void Writer::load(std::uint32_t index, const SensorTail* tail) {
  if (group_.sensors[index].claim != Claim::loading) return;
  inherit(group_.sensors, index, tail);
  group_.claims.settle(index);
}

// ---- State ----

Writer::Memory& Writer::Memory::operator+=(const Memory& other) {
  live += other.live;
  late += other.late;
  standby += other.standby;
  behind_gaps += other.behind_gaps;
  return *this;
}

Writer::Memory Writer::memory() const {
  return {group_.drafts.unacked_bytes() + group_.waiting.bytes() + group_.backlog.bytes() +
          (stream().writer() != nullptr ? stream().writer()->unacked_bytes() : 0)};
}

bool Writer::waits_for_storage() const {
  // An effect may be waiting for another group's.
  return group_.drafts.unacked_for(deaf_after) ||
         std::min(group_.waiting.oldest(), group_.backlog.oldest()) <=
             context_.now.steady - deaf_after;
}

Uptime Writer::oldest_pending() const {
  return std::min({group_.drafts.oldest(), group_.waiting.oldest(), group_.backlog.oldest()});
}

}  // namespace freezeframe::gateway
