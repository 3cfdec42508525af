#include "gateway/outlet.h"

#include "base/check.h"
#include "gateway/legacy.h"

namespace freezeframe::gateway {
namespace {

using Claim = SensorState::Claim;
using Presence = SensorState::Presence;

// A script that has had nothing to write for this long lets go of its sensors.
constexpr Duration script_idle_max = 1s;

// A duplicate mostly trails its twin by less than `lateness` and a few batches. Those are kept only
// where duplicates have been seen lately, since fewer drafts stay in the processor's cache.
constexpr Duration acked_kept_for = 60s;
constexpr Duration duplicate_slack = 12ms;

}  // namespace

Outlet::Outlet(Context& context, Causes& causes, GroupId group)
    : context_(context),
      group_(group),
      archive_(context.dataset->archive),
      tenure_(context, group),
      sensors_(context),
      drafts_(context),
      queues_(context, sensors_, drafts_),
      claims_(context, group, sensors_, queues_),
      lookups_(context, group),
      judge_(context, group, causes, parts(), [this] { sealer_.cut(seal()); }),
      standby_(context, group, parts(), judge_, tenure_),
      askers_(context, group, sensors_, drafts_),
      sealer_(context, group, parts(), tenure_, standby_.backlog(), askers_),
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
  if (archive_ && (!is_untimed(flags) || offer.time != SensorTime())) {
    flags = offer.flags;
    base += offer.stamp_offset;
  } else if (is_untimed(flags)) {
    base = context_.clock;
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
  return judge_.release_queued() || (tenure_.is_open() && standby_.catch_up()) || queues_.stirred();
}

// ---- Streams ----

bool Outlet::wants_stream() const {
  if (claims_.stopped() || tenure_.fatal()) return false;
  if (!is_quiet() && !(finishing_ && standing_by())) return true;
  if (finishing_ || !sensors_.any_present()) return false;
  return !context_.is_script() || context_.now.steady < active_at_ + script_idle_max;
}

bool Outlet::is_quiet() const {
  return queues_.empty() && standby_.backlog().empty() && lookups_.empty() &&
         noted_moves_.empty() && drafts_.oldest() == never;
}

void Outlet::start_stream() {
  tenure_.start(claims_.to_open_with(), standby_.patience());
  claims_.on_news();
}

void Outlet::on_message(NodeId from, const GroupMessage& message) {
  using State = StreamWriter::State;
  const StreamWriter* writer = tenure_.writer();
  if (writer == nullptr) return;
  const Tenure::News news = tenure_.on_message(from, message);
  if (news.config) claims_.on_news();
  if (news.opened) on_opened(writer->sent().seal);
  if (tenure_.opened()) take_acks();
  if (writer->state() == State::closed) {
    on_closed();
  } else if (writer->state() == State::refused) {
    tenure_.on_refused(!standing_by() && claims_.tend_rivals(*writer));
  } else if (standing_by() && !tenure_.fatal() && !claims_.stopped() && standby_.begin()) {
    context_.log({Event::Kind::standing_by, group_});
  }
}

void Outlet::on_opened(Instant floor) {
  acked_seal_ = floor;
  drafts_.restart(floor);
  sensors_.set_writable(true);
  queues_.review_all();
  claims_.on_opened();
  standby_.on_opened(floor);
  sealer_.on_opened();
  ++context_.counts.streams_opened;
  if (standby_.keeping()) RARE_PATH("gateway: a standby took over");
  context_.log({Event::Kind::stream_opened, group_});
}

// G3. What was acked has been taken by now.
void Outlet::on_closed() {
  if (!tenure_.closing()) context_.log({Event::Kind::stream_closed, group_});
  std::vector<Held> offers = take_back_unacked();
  std::ranges::move(lookups_.withdraw(), std::back_inserter(offers));
  tenure_.on_closed();
  standby_.on_closed();
  sealer_.on_closed();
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
    held.suspect = !tenure_.writer()->end_known();
  }
  return offers;
}

void Outlet::take_acks() {
  while (const std::optional<Batch> batch = tenure_.writer()->take_acked()) {
    acked_seal_ = batch->seal;
    Draft& draft = drafts_.ack();
    draft.report(group_);
    std::erase_if(noted_moves_, [&](const NotedMove& noted) {
      if (noted.batch == draft.number()) departures_.push_back(noted.departure);
      return noted.batch == draft.number();
    });
    const Uptime now = context_.now.steady;
    const bool keeps = !archive_ && now < judge_.repeated_at() + acked_kept_for;
    drafts_.forget_acked(keeps ? draft.sent_at() - tenure_.lateness() - duplicate_slack : never);
  }
}

Uptime Outlet::on_turn() {
  askers_.review(sealer_.overdue());
  start_or_end_stream();
  StreamWriter* writer = tenure_.writer();
  if (writer == nullptr) {
    const bool waits = context_.now.steady < tenure_.may_start_at();
    return waits ? tenure_.may_start_at() : never;
  }
  Uptime next = tenure_.closing() ? never : tend_claims();
  if (tenure_.is_open()) {
    next = std::min(next, sealer_.cut_if_due(finishing_ || !noted_moves_.empty()));
    if (!lookups_.empty()) {
      const std::uint64_t count = writer->sent().count + (drafts_.open().offers() > 0 ? 1 : 0);
      next = std::min(next, lookups_.on_turn(*writer, count));
    }
    if (context_.is_script()) {
      next = std::min(next, std::max(active_at_, context_.now.steady) + script_idle_max);
    }
  }
  if (context_.setup.options.standby && !archive_) {
    writer->set_hears_from(standby_.hears_from());
  }
  return std::min(next, writer->on_turn(context_.now));
}

void Outlet::start_or_end_stream() {
  const bool touched = std::exchange(touched_, false);
  if (touched || drafts_.open().urgent()) wake();
  if (tenure_.writer() == nullptr) {
    if (wants_stream() && context_.now.steady >= tenure_.may_start_at()) start_stream();
    return;
  }
  if (tenure_.asks_the_wrong_nodes()) start_stream();
  const bool busy = touched && !finishing_ && !claims_.stopped() && sensors_.any_present();
  if (busy || tenure_.closing() || wants_stream()) return;
  // An Open may still take effect, and only its stream can be closed cleanly. A standby's cannot.
  if (tenure_.opened()) {
    tenure_.finish();
    sensors_.set_writable(false);
  } else if (standing_by() || tenure_.fatal() || claims_.stopped()) {
    tenure_.abandon();
  }
}

void Outlet::stop(const std::string& why) {
  if (claims_.stopped()) return;
  queues_.put_back(lookups_.withdraw());
  claims_.stop(why);
  standby_.end();
}

// ---- Standing by ----

void Outlet::ask_frontier() {
  tenure_.writer()->take_over_after(standby_.patience());
  standby_.ask_frontier();
}

void Outlet::on_frontier(const Frontier& answer) {
  if (standing_by()) standby_.on_frontier(answer);
}

// ---- Taking sensors on ----

std::uint32_t Outlet::add(const Sensor& sensor, Presence presence) {
  const auto [index, is_new] = sensors_.add(sensor, presence);
  if (!is_new) return index;
  standby_.doubt_frontier_after(beginning_of_time);
  if (presence == Presence::here) standby_.on_adopted(index);
  wake();
  claims_.want(index);
  return index;
}

Uptime Outlet::tend_claims() {
  if (claims_.take_due()) {
    // The same nonce makes it the same request, less the sensors with a rival.
    if (!standing_by() && claims_.tend_rivals(*tenure_.writer()) && !tenure_.opened())
      start_stream();
    claims_.ask(*tenure_.writer(), standing_by());
  }
  return claims_.on_turn(*tenure_.writer(), [this] { return standby_.recall_after(); });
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

void Outlet::expect_after(std::uint32_t index, Instant after) {
  sensors_.set_reported(index, after);
  drafts_.open().hurry();
}

void Outlet::note_move(std::uint32_t index, SensorNote::Move move) {
  CHECK(sensors_.holds(index) && move.after >= seal(), "a move must be noted above the seal");
  // Notes from an earlier release list no groups.
  include(sensors_[index].former_groups, context_.groups_of(sensors_[index].id));
  sealer_.write_note(index, move);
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
  include(sensor.former_groups, {group_});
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

// ---- State ----

bool Outlet::unacked_for(Duration span) const {
  const auto sent_at = drafts_.sent_at(drafts_.open().number() - drafts_.unacked_batches());
  return sent_at && context_.now.steady >= *sent_at + span;
}

Uptime Outlet::made_after(const Row& row) const {
  if (!tenure_.opened()) return long_ago;
  const auto entry =
      std::ranges::find(row.entries, tenure_.writer()->stream(), &Row::Entry::stream);
  if (entry == row.entries.end()) return long_ago;
  return drafts_.sent_at(entry->held).value_or(tenure_.asked_at());
}

std::size_t Outlet::buffered_bytes() const {
  return drafts_.unacked_bytes() + standby_.backlog().bytes() +
         (tenure_.writer() ? tenure_.writer()->unacked_bytes() : 0);
}

Uptime Outlet::oldest_pending() const {
  const Uptime oldest = std::min(drafts_.oldest(), lookups_.oldest());
  return standing_by() ? oldest : std::min({oldest, queues_.oldest(), standby_.backlog().oldest()});
}

}  // namespace freezeframe::gateway
