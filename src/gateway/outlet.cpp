#include "gateway/outlet.h"

#include "base/check.h"

namespace freezeframe::gateway {
namespace {

using Presence = SensorAffairs::Presence;

// A script that has had nothing to write for this long lets go of its sensors.
constexpr Duration script_idle_max = 1s;

// After a refusal, such as for too many writers.
constexpr Duration reopen_after = 20ms;

// A duplicate mostly trails its twin by less than `lateness` and a few batches. Those are kept only
// where duplicates have been seen lately, since fewer drafts stay in the processor's cache.
constexpr Duration acked_kept_for = 60s;
constexpr std::size_t acked_kept_min = 4;
constexpr std::size_t acked_kept_max = 48;

// A record may reach the other gateway of a pair this much later. It is in that one's batches once
// the frontier has passed its arrival there, even if it was late.
constexpr Duration pair_arrivals_apart = 5ms;

}  // namespace

Outlet::Outlet(Context& context, Causes& causes, GroupId group)
    : context_(context),
      causes_(causes),
      group_(group),
      archive_(context.dataset->archive),
      lookups_(context, group),
      active_at_(context.now.steady) {}

// ---- Streams ----

bool Outlet::wants_stream() const {
  if (stopped_ || fatal_) return false;
  if (!is_quiet() && !(finishing_ && standing_by())) return true;
  if (finishing_ || present_ == 0) return false;
  return !context_.is_script() || context_.now.steady < active_at_ + script_idle_max;
}

bool Outlet::is_quiet() const {
  return queued_.empty() && lookups_.empty() && noted_moves_.empty() && drafts_.oldest() == never;
}

void Outlet::start_stream() {
  const GatewayOptions& options = context_.setup.options;
  StreamWriter::Options stream{group_, context_.roster_of(group_), context_.slot,
                               nonce_, context_.setup.owner,       context_.grace()};
  for (const NodeId node : replicas_) {
    if (!contains(stream.roster, node)) stream.roster.push_back(node);
  }
  stream.claims = sensors_to_claim();
  if (options.standby) {
    stream.after_silence = takeover_patience();
  } else if (last_stream_ != StreamId{} && !context_.is_script()) {
    // Only a gateway's first stream may push another aside (G3).
    stream.after_silence = context_.grace();
  }
  if (!writer_) asked_at_ = context_.now.steady;
  writer_.emplace(context_.network, std::move(stream));
  claims_changed_ = true;
}

bool Outlet::standing_by() const {
  if (!writer_ || open_ || !writer_->taken_over()) return false;
  // A replica that is behind may still show this gateway's own last stream as open.
  return writer_->config()->latest_in(context_.slot)->id > last_stream_ &&
         (context_.setup.options.standby || last_stream_ != StreamId{});
}

void Outlet::on_message(NodeId from, const GroupMessage& message) {
  if (!writer_) return;
  writer_->on_message(from, message, context_.now);
  follow_writer();
}

void Outlet::follow_writer() {
  using State = StreamWriter::State;
  const Config* config = writer_->config();
  if (config != nullptr && std::exchange(term_seen_, config->term) != config->term) {
    replicas_ = writer_->replicas();
    claims_changed_ = true;
  }
  if (writer_->state() == State::open && !open_) on_opened();
  if (open_) take_acks();
  if (open_ && writer_->state() == State::open) return;
  if (config != nullptr && config->finished()) {
    fatal_ = Error{ErrorCode::unsafe, "the archive is finished, and so final"};
  }
  if (writer_->state() == State::closed) return on_closed();
  if (writer_->state() == State::refused) {
    trouble_ = writer_->trouble();
    reopen_at_ = context_.now.steady + (tend_rivals() ? 0ms : reopen_after);
    writer_.reset();
  } else if (standing_by() && !context_.setup.options.standby) {
    fatal_ =
        Error{ErrorCode::denied, fmt::format("{} has taken this gateway's place in group {}",
                                             config->latest_in(context_.slot)->owner, raw(group_))};
  } else if (standing_by() && !std::exchange(stood_by_, true)) {
    context_.log({Event::Kind::standing_by, group_});
  }
}

void Outlet::on_opened() {
  open_ = true;
  trouble_.reset();
  loading_.reset();
  claims_changed_ = true;
  last_stream_ = writer_->stream();
  floor_ = acked_seal_ = seal_ = writer_->sent().seal;
  if (context_.setup.options.standby && !archive_) guard_ = floor_;
  cut_at_ = long_ago;
  drafts_.restart(floor_, context_.layouts, context_.now.steady);
  lookups_.raise_hold(seal_);
  for (const std::uint32_t index : queued_) update_flow(index);
  ++context_.counts.streams_opened;
  if (stood_by_) RARE_PATH("gateway: a standby took over");
  context_.log({Event::Kind::stream_opened, group_});
}

// G3. What was acked has been taken by now.
void Outlet::on_closed() {
  if (!closing_) context_.log({Event::Kind::stream_closed, group_});
  std::vector<Held> offers = drafts_.unpack_unacked();
  if (!offers.empty()) RARE_PATH("gateway: records are judged again");
  for (Held& held : offers) {
    if ((held.flags & (flag::leap_second | flag::untimed)) == flag::leap_second && !archive_) {
      held.base = std::chrono::round<std::chrono::minutes>(held.base);
    } else if ((held.flags & (flag::lifted | flag::untimed)) == flag::lifted) {
      const ClockTracker& clock = sensors_[index_of_.at(held.key.sensor)].clock;
      const bool corrected = (held.flags & flag::corrected) != 0;
      held.base = corrected ? clock.base_of(held.time) : Instant{held.time.time_since_epoch()};
    }
    held.flags &= ~flag::lifted;
    held.offered_by = context_.now.steady;
    held.suspect = !writer_->end_known();
  }
  std::ranges::move(lookups_.withdraw(), std::back_inserter(offers));
  last_stream_ = writer_->stream();
  writer_.reset();
  nonce_ = {};
  open_ = closing_ = false;
  guard_.reset();
  loading_.reset();
  noted_moves_.clear();
  unsettled_.clear();
  drafts_.restart(seal_, context_.layouts, context_.now.steady);
  for (std::uint32_t index = 0; index < sensors_.size(); ++index) {
    SensorAffairs& affairs = *sensors_[index].affairs;
    for (Held& held : affairs.queue) held.cleared = false;
    if (affairs.presence == Presence::leaving) affairs.presence = Presence::here;
    if (affairs.presence != Presence::gone) want(index);
  }
  requeue(std::move(offers));
}

void Outlet::take_acks() {
  while (const std::optional<Batch> batch = writer_->take_acked()) {
    acked_seal_ = batch->seal;
    Draft& draft = drafts_.ack();
    draft.report(group_, [&](const Verdicts& verdicts) { context_.report(verdicts); });
    std::erase_if(noted_moves_, [&](const NotedMove& noted) {
      if (noted.batch == draft.number()) departures_.push_back(noted.departure);
      return noted.batch == draft.number();
    });
    const auto batches = static_cast<std::size_t>(lateness() / context_.setup.options.batch_period);
    const bool keeps = !archive_ && context_.now.steady < repeated_at_ + acked_kept_for;
    drafts_.forget_acked(keeps ? std::min(acked_kept_min + batches, acked_kept_max) : 0);
  }
}

Uptime Outlet::on_turn() {
  const Uptime now = context_.now.steady;
  if (touched_) active_at_ = now;
  const bool busy = touched_ && !finishing_ && !stopped_ && present_ > 0;
  if (!writer_) {
    touched_ = false;
    if (!wants_stream()) return never;
    if (now < reopen_at_) return reopen_at_;
    if (nonce_ == Nonce{}) nonce_ = Nonce{context_.random()};
    start_stream();
  } else if (!closing_ && !busy && !wants_stream()) {
    // An Open may still take effect, and only its stream can be closed cleanly. A standby's cannot.
    if (open_) {
      closing_ = true;
      writer_->finish();
      for (std::uint32_t index = 0; index < sensors_.size(); ++index) update_flow(index);
    } else if (standing_by() || fatal_ || stopped_) {
      writer_.reset();
      return never;
    }
  }
  Uptime next = tend_claims();
  if (is_open()) {
    next = std::min(next, cut_if_due());
    if (!lookups_.empty()) {
      const std::uint64_t count = writer_->sent().count + (drafts_.open().offers() > 0 ? 1 : 0);
      next = std::min(next, lookups_.on_turn(*writer_, count));
    }
    if (context_.is_script()) next = std::min(next, std::max(active_at_, now) + script_idle_max);
  }
  touched_ = false;
  return std::min(next, writer_->on_turn(context_.now));
}

void Outlet::stop(const std::string& why) {
  if (stopped_) return;
  stopped_ = why;
  requeue(lookups_.withdraw());
  for (std::uint32_t index = 0; index < sensors_.size(); ++index) {
    if (sensors_[index].affairs->presence != Presence::gone) deny(index, why);
  }
}

// ---- Standing by ----

// After an outage the writer has to reconnect and get through a backlog. Taking over then would
// only make two backlogs, and the two would take over from each other without end.
Duration Outlet::takeover_patience() const {
  const Duration least = context_.setup.options.takeover_after;
  const Duration behind = context_.clock - lateness() - std::max(frontier_, context_.clock - 1h);
  return std::max(least, std::min(behind / 4, context_.grace() * 3 / 4));
}

void Outlet::ask_frontier() {
  writer_->take_over_after(takeover_patience());
  if (replicas_.empty()) return;
  context_.network.send(peer_of(replicas_[frontier_asks_++ % replicas_.size()]),
                        {group_, KeyMessage{AskFrontier{frontier_}}});
}

// The frontier says nothing of a sensor's records past its move, so it counts only up to there.
void Outlet::on_frontier(const Frontier& answer) {
  if (!standing_by() || answer.since > frontier_) return;
  Instant frontier = answer.frontier;
  for (const MovedSensor& move : answer.moves) {
    const auto entry = index_of_.find(move.sensor);
    if (entry == index_of_.end()) continue;
    SensorAffairs& affairs = *sensors_[entry->second].affairs;
    if (affairs.presence != Presence::here || move.after <= affairs.arrived_after) continue;
    frontier = std::min(frontier, move.after);
    affairs.moved_away = claims_changed_ = true;
  }
  frontier_ = std::max(frontier_, frontier);
}

void Outlet::make_way() {
  // The other is the more patient, the further the frontier is behind.
  const Duration wanted = 2 * context_.setup.options.takeover_after + (context_.clock - seal_) / 2;
  const Duration silence = std::min(wanted, context_.grace() / 2);
  if (context_.now.steady >= silent_until_ + context_.grace()) {
    silent_until_ = context_.now.steady + silence;
  }
}

bool Outlet::knows_moves_through(Instant instant) const {
  if (frontier_ > instant) return true;
  // A move to this group is of no concern, and a sensor with a rival is not this pair's to move.
  return std::ranges::none_of(unsettled_, [&](std::uint32_t index) {
    const SensorAffairs& affairs = *sensors_[index].affairs;
    return affairs.presence == Presence::here && !affairs.rival;
  });
}

void Outlet::trim() {
  const Duration skew = context_.dataset->max_skew;
  const auto is_passed = [&](const Held& held) {
    if (context_.arrival_of(held) + pair_arrivals_apart > frontier_) return false;
    // One from the far future would keep all those behind it for ever.
    return held.base <= frontier_ || held.base > context_.clock + skew;
  };
  for (const std::uint32_t index : queued_) {
    auto& queue = sensors_[index].affairs->queue;
    while (!queue.empty() && is_passed(queue.front())) {
      context_.held_bytes -= queue.front().bytes();
      ++context_.answered;
      queue.pop_front();
    }
  }
}

// ---- State ----

bool Outlet::unacked_for(Duration span) const {
  const auto sent_at = drafts_.sent_at(drafts_.open().number() - drafts_.unacked_batches());
  return sent_at && context_.now.steady >= *sent_at + span;
}

Uptime Outlet::made_after(const Row& row) const {
  const auto entry = std::ranges::find(row.entries, last_stream_, &Row::Entry::stream);
  if (!open_ || entry == row.entries.end()) return long_ago;
  return drafts_.sent_at(entry->held).value_or(asked_at_);
}

std::size_t Outlet::buffered_bytes() const {
  return drafts_.unacked_bytes() + (writer_ ? writer_->unacked_bytes() : 0);
}

Uptime Outlet::oldest_pending() const {
  Uptime oldest = std::min(drafts_.oldest(), lookups_.oldest());
  if (standing_by()) return oldest;
  for (const std::uint32_t index : queued_) {
    for (const Held& held : sensors_[index].affairs->queue) oldest = std::min(oldest, held.since);
  }
  return oldest;
}

std::optional<Error> Outlet::trouble() const {
  if (fatal_) return fatal_;
  return writer_ && writer_->trouble() ? writer_->trouble() : trouble_;
}

std::optional<LaggardReport> Outlet::laggard() const {
  if (!is_open() || archive_) return std::nullopt;
  for (const std::uint32_t index : queued_) {
    const SensorState& sensor = sensors_[index];
    if (sensor.affairs->hold > context_.drained - lateness()) continue;
    return LaggardReport{group_, sensor.id,
                         holds(index) ? "waits for a cause" : "waits to be taken on"};
  }
  const auto slowest = std::ranges::min_element(reported_);
  if (slowest == reported_.end() || *slowest > context_.drained - lateness()) return std::nullopt;
  const SensorState& sensor = sensors_[slowest - reported_.begin()];
  return LaggardReport{group_, sensor.id,
                       sensor.rising
                           ? "has not reported, so the seal waits out the lateness"
                           : "may report out of order, so the seal waits out the lateness"};
}

}  // namespace freezeframe::gateway
