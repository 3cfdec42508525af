#include "gateway/outlet.h"

#include "base/check.h"
#include "gateway/legacy.h"

namespace freezeframe::gateway {
namespace {

using Claim = SensorState::Claim;
using Presence = SensorState::Presence;

// A script that has had nothing to write for this long lets go of its sensors.
constexpr Duration script_idle_max = 1s;

// After a refusal, such as for too many writers.
constexpr Duration reopen_after = 20ms;

// A duplicate mostly trails its twin by less than `lateness` and a few batches. Those are kept only
// where duplicates have been seen lately, since fewer drafts stay in the processor's cache.
constexpr Duration acked_kept_for = 60s;
constexpr Duration duplicate_slack = 12ms;

// Each batch looks after a few sensors, so that all have had their turn in this many: a second.
constexpr std::size_t batches_to_tend_all = 250;

// A correction in the stream need not be fresh, since it includes the drift.
constexpr Duration note_every = 5s;

// A sensor whose times fell is taken for rising again after this long.
constexpr Duration distrust_for = 10s;

}  // namespace

Outlet::Outlet(Context& context, Causes& causes, GroupId group)
    : context_(context),
      group_(group),
      archive_(context.dataset->archive),
      sensors_(context),
      drafts_(context),
      queues_(context, sensors_, drafts_),
      claims_(context, group, sensors_, queues_),
      lookups_(context, group),
      judge_(context, group, causes, parts(), [this] { cut(seal()); }),
      standby_(context, group, parts(), judge_),
      askers_(context, group, sensors_, drafts_),
      pacer_(context),
      active_at_(context.now.steady) {}

// ---- Records ----

std::size_t Outlet::take(std::uint32_t index, Frame frame) {
  const Offer& first = frame.front();
  if (!is_usual(index, first) || (first.flags & flag::unlocked) != 0) return 0;
  frame = frame.first(sensors_.observe(index, frame));
  if (frame.empty()) return 0;
  touched_ = true;
  if (standby_.keeping()) {
    standby_.keep(index, frame);
    return frame.size();
  }
  for (std::size_t done = 0; done < frame.size(); ++done) {
    done += judge_.save_plain(index + done, frame.subspan(done));
    if (done == frame.size()) break;
    judge_.admit(index + done, frame[done], Instant{first.time.time_since_epoch()});
  }
  return frame.size();
}

void Outlet::take_unusual(std::uint32_t index, const Offer& offer) {
  const std::size_t size = context_.layouts.values_size(sensors_.lane(index).layout);
  if (offer.values.size() != size) {
    return context_.refuse(offer, Verdict::invalid,
                           fmt::format("it has {} bytes of values, and its channels take {}",
                                       offer.values.size(), size));
  }
  std::uint32_t flags = offer.flags & ~(flag::corrected | flag::lifted);
  Instant base{offer.time.time_since_epoch()};
  if (is_untimed(flags)) {
    base = context_.clock;
  } else if (archive_) {
    // It has no clock to correct by.
  } else if ((flags & flag::leap_second) != 0) {
    // No instant names a leap second, so all of it is stamped at the midnight that ends it.
    base = std::chrono::round<std::chrono::minutes>(base);
  } else {
    base = sensors_.observe(index, offer, flags);
  }
  admit(index, offer, flags, base);
}

void Outlet::admit(std::uint32_t index, const Offer& offer, std::uint32_t flags, Instant base) {
  base = std::clamp(base, beginning_of_time + 1ns, end_of_time - 1ns);
  // A free-running clock knows nothing of a leap second, and counts straight through it.
  if (context_.leap_midnight && (flags & flag::corrected) != 0 && base <= seal()) {
    flags |= flag::leap_second;
    base = *context_.leap_midnight;
  }
  if (standby_.keeping()) return standby_.keep(index, offer, flags, base);
  Offer flagged = offer;
  flagged.flags = flags;
  judge_.admit(index, flagged, base);
}

bool Outlet::release_queued() {
  // What is queued came before what the standby has kept.
  return judge_.release_queued() || (is_open() && standby_.catch_up()) || queues_.stirred();
}

// ---- Streams ----

bool Outlet::wants_stream() const {
  if (claims_.stopped() || fatal_) return false;
  if (!is_quiet() && !(finishing_ && standing_by())) return true;
  if (finishing_ || !sensors_.any_present()) return false;
  return !context_.is_script() || context_.now.steady < active_at_ + script_idle_max;
}

bool Outlet::is_quiet() const {
  return queues_.empty() && standby_.backlog().empty() && lookups_.empty() &&
         noted_moves_.empty() && drafts_.oldest() == never;
}

void Outlet::start_stream() {
  StreamWriter::Options stream{group_, context_.roster_of(group_), context_.slot,
                               nonce_, context_.setup.owner,       context_.grace()};
  for (const NodeId node : replicas_) {
    if (!contains(stream.roster, node)) stream.roster.push_back(node);
  }
  stream.claims = claims_.to_open_with();
  if (context_.setup.options.standby) {
    stream.after_silence = standby_.patience(lateness());
  } else if (last_stream_ != StreamId{} && !context_.is_script()) {
    // Only a gateway's first stream may push another aside (G3).
    stream.after_silence = context_.grace();
  }
  if (!writer_) asked_at_ = context_.now.steady;
  writer_.emplace(context_.network, std::move(stream));
  claims_.on_news();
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
    claims_.on_news();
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
    const bool new_rival = !standing_by() && claims_.tend_rivals(*writer_);
    reopen_at_ = context_.now.steady + (new_rival ? 0ms : reopen_after);
    writer_.reset();
  } else if (standing_by() && !context_.setup.options.standby) {
    fatal_ =
        Error{ErrorCode::denied, fmt::format("{} has taken this gateway's place in group {}",
                                             config->latest_in(context_.slot)->owner, raw(group_))};
  } else if (standing_by() && !claims_.stopped() && standby_.begin()) {
    context_.log({Event::Kind::standing_by, group_});
  }
}

void Outlet::on_opened() {
  const Instant floor = acked_seal_ = writer_->sent().seal;
  open_ = true;
  trouble_.reset();
  last_stream_ = writer_->stream();
  if (context_.setup.options.standby && !archive_) guard_ = floor;
  drafts_.restart(floor);
  sensors_.set_writable(true);
  queues_.review_all();
  claims_.on_opened();
  lookups_.raise_hold(floor);
  standby_.on_opened(floor);
  pacer_.on_opened();
  ++context_.counts.streams_opened;
  if (standby_.keeping()) RARE_PATH("gateway: a standby took over");
  context_.log({Event::Kind::stream_opened, group_});
}

// G3. What was acked has been taken by now.
void Outlet::on_closed() {
  if (!closing_) context_.log({Event::Kind::stream_closed, group_});
  std::vector<Held> offers = take_back_unacked();
  std::ranges::move(lookups_.withdraw(), std::back_inserter(offers));
  last_stream_ = writer_->stream();
  writer_.reset();
  nonce_ = {};
  open_ = closing_ = false;
  guard_.reset();
  noted_moves_.clear();
  drafts_.restart(seal());
  askers_.on_closed();
  sensors_.set_writable(false);
  // In this order a gateway that has stopped refuses these too.
  queues_.put_back(std::move(offers));
  claims_.on_closed();
}

// With the base times that they had before any lift.
std::vector<Held> Outlet::take_back_unacked() {
  std::vector<Held> offers = drafts_.unpack_unacked();
  if (!offers.empty()) RARE_PATH("gateway: records are judged again");
  for (Held& held : offers) {
    if ((held.flags & (flag::leap_second | flag::untimed)) == flag::leap_second && !archive_) {
      held.base = std::chrono::round<std::chrono::minutes>(held.base);
    } else if ((held.flags & (flag::lifted | flag::untimed)) == flag::lifted) {
      const ClockTracker& clock = sensors_.clock(sensors_.index_of(held.key.sensor));
      const bool corrected = (held.flags & flag::corrected) != 0;
      held.base = corrected ? clock.base_of(held.time) : Instant{held.time.time_since_epoch()};
    }
    held.flags &= ~flag::lifted;
    held.offered_by = context_.now.steady;
    held.suspect = !writer_->end_known();
  }
  return offers;
}

void Outlet::take_acks() {
  while (const std::optional<Batch> batch = writer_->take_acked()) {
    acked_seal_ = batch->seal;
    Draft& draft = drafts_.ack();
    draft.report(group_);
    std::erase_if(noted_moves_, [&](const NotedMove& noted) {
      if (noted.batch == draft.number()) departures_.push_back(noted.departure);
      return noted.batch == draft.number();
    });
    const Uptime now = context_.now.steady;
    const bool keeps = !archive_ && now < judge_.repeated_at() + acked_kept_for;
    drafts_.forget_acked(keeps ? draft.sent_at() - lateness() - duplicate_slack : never);
  }
}

Uptime Outlet::on_turn() {
  const Uptime now = context_.now.steady;
  const bool touched = std::exchange(touched_, false);
  askers_.review();
  if (touched || drafts_.open().urgent()) active_at_ = now;
  const bool busy = touched && !finishing_ && !claims_.stopped() && sensors_.any_present();
  if (!writer_) {
    if (!wants_stream()) return never;
    if (now < reopen_at_) return reopen_at_;
    if (nonce_ == Nonce{}) nonce_ = Nonce{context_.random()};
    start_stream();
  } else if (!closing_ && !busy && !wants_stream()) {
    // An Open may still take effect, and only its stream can be closed cleanly. A standby's cannot.
    if (open_) {
      closing_ = true;
      writer_->finish();
      sensors_.set_writable(false);
    } else if (standing_by() || fatal_ || claims_.stopped()) {
      writer_.reset();
      return never;
    }
  }
  Uptime next = closing_ ? never : tend_claims();
  if (is_open()) {
    next = std::min(next, cut_if_due());
    if (!lookups_.empty()) {
      const std::uint64_t count = writer_->sent().count + (drafts_.open().offers() > 0 ? 1 : 0);
      next = std::min(next, lookups_.on_turn(*writer_, count));
    }
    if (context_.is_script()) next = std::min(next, std::max(active_at_, now) + script_idle_max);
  }
  return std::min(next, writer_->on_turn(context_.now));
}

void Outlet::stop(const std::string& why) {
  if (claims_.stopped()) return;
  queues_.put_back(lookups_.withdraw());
  claims_.stop(why);
  standby_.end();
}

// ---- Standing by ----

bool Outlet::standing_by() const {
  if (!writer_ || open_ || !writer_->taken_over()) return false;
  // A replica that is behind may still show this gateway's own last stream as open.
  return writer_->config()->latest_in(context_.slot)->id > last_stream_ &&
         (context_.setup.options.standby || last_stream_ != StreamId{});
}

void Outlet::ask_frontier() {
  writer_->take_over_after(standby_.patience(lateness()));
  standby_.ask_frontier(replicas_);
}

void Outlet::on_frontier(const Frontier& answer) {
  if (standing_by()) standby_.on_frontier(answer);
}

void Outlet::make_way() {
  // The other is the more patient, the further the frontier is behind.
  const Duration wanted = 2 * context_.setup.options.takeover_after + (context_.clock - seal()) / 2;
  pacer_.fall_silent(std::min(wanted, context_.grace() / 2));
}

// ---- Taking sensors on ----

std::uint32_t Outlet::add(const Sensor& sensor, Presence presence) {
  const auto [index, is_new] = sensors_.add(sensor, presence);
  if (!is_new) return index;
  standby_.doubt_frontier_after(beginning_of_time);
  wake();
  claims_.want(index);
  return index;
}

Uptime Outlet::tend_claims() {
  if (claims_.take_due()) {
    // The same nonce makes it the same request, less the sensors with a rival.
    if (!standing_by() && claims_.tend_rivals(*writer_) && !open_) start_stream();
    claims_.ask(*writer_, standing_by());
  }
  return claims_.on_turn(*writer_, [this] { return standby_.recall_after(); });
}

void Outlet::on_tails(const Tails& tails) {
  const Claims::Loading* loading = claims_.loading();
  if (loading == nullptr || tails.request != loading->ask.request ||
      !standby_.recent().add(tails, sensors_)) {
    return;
  }
  for (const std::uint32_t index : loading->indexes) {
    const SensorId id = sensors_[index].id;
    const auto tail = std::ranges::lower_bound(tails.tails, id, {}, &SensorTail::sensor);
    load(index, tail != tails.tails.end() && tail->sensor == id ? &*tail : nullptr);
  }
  claims_.end_loading();
  standby_.end_loading();
}

void Outlet::load(std::uint32_t index, const SensorTail* tail) {
  SensorState& sensor = sensors_[index];
  // A note from before the sensor last arrived is of a move that it has come back from.
  if (tail != nullptr && tail->move && tail->move->after > sensor.arrived_after &&
      sensor.presence == Presence::here) {
    RARE_PATH("gateway: a move is followed");
    inherit_move(sensors_, index, *tail);
    sensor.claim = Claim::wanted;
    departures_.push_back({index, *tail->move});
  } else if (sensor.claim == Claim::loading) {
    standby_.recent().tell(index, seal(), sensors_.stamper(index) = {});
    inherit(sensors_, index, tail);
    standby_.on_loaded(index);
    judge_.ask_about_causes(index);
    claims_.settle(index);
    sensors_.open_window(index, seal());
  }
}

// ---- Moves ----

Instant Outlet::safe_through(std::uint32_t index) const {
  if (!standby_.backlog().empty()) return seal();
  const Instant reached = std::max(sensors_.reported(index), context_.drained - lateness());
  const Instant hold = std::min(sensors_[index].hold, lookups_.hold());
  return std::max(seal(), std::min(reached, hold - 1ns));
}

void Outlet::expect_after(std::uint32_t index, Instant after) {
  sensors_.set_reported(index, after);
  drafts_.open().hurry();
}

void Outlet::note_move(std::uint32_t index, SensorNote::Move move) {
  CHECK(sensors_.holds(index) && move.after >= seal(), "a move must be noted above the seal");
  write_note(index, move);
  sensors_[index].presence = Presence::leaving;
  sensors_.close_window(index);
  queues_.review(index);
  noted_moves_.push_back({{index, move}, drafts_.open().number()});
  drafts_.open().hurry();
}

Migrant Outlet::release(const Departure& departure) {
  const std::uint32_t index = departure.index;
  standby_.spill();
  queues_.put_back(lookups_.withdraw(sensors_[index].id));
  Migrant migrant = sensors_.take_out(index);
  give_up(index);
  SensorState& sensor = migrant.state;
  sensor.listed = sensor.moved_away = false;
  sensor.arrived_after = departure.move.after;
  sensor.carried = migrant.stamper.tail(sensor.id);
  for (Held& held : sensor.queue) held.cleared = false;
  return migrant;
}

void Outlet::give_up(std::uint32_t index) {
  sensors_.give_up(index);
  claims_.withdraw(index);
  queues_.unlist(index);
}

// The sensor keeps its stamper, gaps and all, only if it came straight from its writer.
void Outlet::receive(std::uint32_t index, Migrant migrant) {
  const bool seamless = migrant.state.claim == Claim::held && sensors_.holds(index);
  if (seamless) migrant.stamper.inherit(sensors_.stamper(index).tail(migrant.state.id));
  migrant.state.presence = Presence::here;
  standby_.doubt_frontier_after(migrant.state.arrived_after);
  sensors_.put_in(index, std::move(migrant));
  queues_.stir();
  if (seamless) return queues_.review(index);
  claims_.withdraw(index);
  claims_.want(index);
}

// ---- Sealing ----

Duration Outlet::lateness() const {
  // A change reaches the catalogue and the group at different times, and the longer is safe.
  const Config* config = writer_ ? writer_->config() : nullptr;
  return std::max(context_.limits.lateness, config != nullptr ? config->settings.lateness : 0ns);
}

Instant Outlet::least_reported() {
  return sensors_.least_reported(std::max(seal(), context_.drained - lateness()));
}

Instant Outlet::furthest_seal() {
  if (archive_ || !standby_.backlog().empty()) return seal();
  const Instant reached = std::max(least_reported(), context_.drained - lateness());
  const Instant hold = std::min(queues_.hold(), lookups_.hold());
  // Just past the floor, so that two outlets with one floor do not wait for each other.
  const Instant guarded = guard_ ? *guard_ + 1ns : end_of_time;
  return std::max(seal(), std::min({reached, context_.clock, hold - 1ns, pin_, guarded}));
}

Pacer::State Outlet::pace() {
  const bool prompt =
      context_.is_script() || archive_ || finishing_ || !lookups_.empty() || !noted_moves_.empty();
  return {seal(),
          writer_->awaited(),
          archive_ ? beginning_of_time : least_reported(),
          lateness(),
          drafts_.unacked_batches(),
          prompt,
          drafts_.open().urgent(),
          askers_.want_a_batch()};
}

Uptime Outlet::cut_if_due() {
  if (context_.now.steady < pacer_.silent_until()) return pacer_.silent_until();
  if (archive_ && drafts_.open().empty()) return never;
  const Pacer::State state = pace();
  const Instant reachable = furthest_seal();
  if (!pacer_.is_due(state, reachable)) return pacer_.next(state);
  cut(reachable);
  return pacer_.next(pace());
}

void Outlet::cut(Instant seal) {
  if (!archive_) tend_some_sensors();
  drafts_.cut(*writer_, seal);
  if (lookups_.empty()) lookups_.raise_hold(seal);
  pacer_.on_cut();
  ++context_.counts.batches;
}

void Outlet::tend_some_sensors() {
  const Uptime now = context_.now.steady;
  for (std::size_t done = 0; done * batches_to_tend_all < sensors_.size(); ++done) {
    const std::uint32_t index = tend_next_ = (tend_next_ + 1) % sensors_.size();
    if (!sensors_.is_ready(index)) continue;
    const SensorState& sensor = sensors_[index];
    ClockTracker& clock = sensors_.clock(index);
    sensors_.set_rising(index, clock.timing().rising && now >= sensor.distrusted_at + distrust_for);
    const std::optional<Duration> jump = clock.take_jump();
    if (jump) context_.log({Event::Kind::sensor_clock_estimated, group_, sensor.id, jump});
    if (clock.corrects() && (jump || now >= sensor.noted_at + note_every)) {
      write_note(index, std::nullopt);
    }
  }
}

void Outlet::write_note(std::uint32_t index, std::optional<SensorNote::Move> move) {
  drafts_.open().add_note(note_of(sensors_, index, move));
  sensors_[index].noted_at = context_.now.steady;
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
  return drafts_.unacked_bytes() + standby_.backlog().bytes() +
         (writer_ ? writer_->unacked_bytes() : 0);
}

Uptime Outlet::oldest_pending() const {
  const Uptime oldest = std::min(drafts_.oldest(), lookups_.oldest());
  return standing_by() ? oldest : std::min({oldest, queues_.oldest(), standby_.backlog().oldest()});
}

std::optional<Error> Outlet::trouble() const {
  if (fatal_) return fatal_;
  return writer_ && writer_->trouble() ? writer_->trouble() : trouble_;
}

std::optional<LaggardReport> Outlet::laggard() const {
  if (!is_open() || archive_) return std::nullopt;
  const Instant anyway = context_.drained - lateness();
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
