#include "group/replica.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "base/fail.h"
#include "base/overloaded.h"
#include "group/absences.h"
#include "group/clock_stream.h"
#include "group/heartbeat.h"
#include "stream/opening.h"

namespace freezeframe::protocol {

Replica::Replica(NodeId self, GroupId group, Network& network, Store& store, std::uint64_t seed,
                 RowKey row_key, const std::string& site, const KnownNodes& cluster, Now now)
    : state_{self, group, Incarnation{seed | 1}, network, store, row_key, site, now.steady},
      proposer_(state_, peers_, silence_, seed),
      canvass_(state_, peers_, cluster),
      last_turn_(now.steady),
      next_turn_(now.steady) {}

bool Replica::admits(Peer from, const Message& message, Now now) {
  prefetch_whole(*this);
  if (outlived() || !lives_.admits(from, message, now)) return false;
  if (!stopped_) lives_.learn(from, message);
  if (is_node(from)) canvass_.overhear(node_of(from), message, now);
  const auto* chunk = std::get_if<FileChunk>(std::get_if<CopyMessage>(&message.body));
  // The tier's vouchers come from the directory's writer, which need not be a peer of this group.
  const bool only_vouches = chunk != nullptr && !chunk->facts && !chunk->vouchers.empty() &&
                            state_.group != directory_group;
  // E8. One that has answered a search gives only what the two branches share, whichever is its
  // own.
  const bool brings_data = std::get_if<Fetched>(std::get_if<GroupMessage>(&message.body)) ||
                           (chunk != nullptr && !only_vouches && !chunk->copy);
  return !brings_data || peers_.may_copy_from(node_of(from));
}

std::optional<Pledges> Replica::pledges() const {
  if (!state_.trusted()) return std::nullopt;
  const Vote earlier =
      state_.vote_synced ? Vote{} : deserialize<Vote>(state_.store.vote()).value_or(Vote{});
  const Vote* synced = state_.vote_synced ? &state_.vote : &earlier;
  if (!synced->accepted) return std::nullopt;
  Pledges pledges{synced->promised, synced->accepted->term};
  for (const Config* config : {&*synced->accepted, state_.latest()}) {
    for (const Stream& stream : config->streams) {
      if (!stream.closed) pledges.held.push_back({stream.id, state_.store.held(stream.id).count});
    }
    if (config->term == state_.latest()->term) break;
  }
  return pledges;
}

bool Replica::has_kept(const Pledges& pledges) const {
  const auto is_held = [this](const Pledges::Held& each) {
    return state_.store.held(each.stream).count >= each.count;
  };
  return state_.intact() && state_.vote.promised >= pledges.promised &&
         state_.accepted_term() >= pledges.accepted && std::ranges::all_of(pledges.held, is_held);
}

void Replica::carry_on_from(const Pledges& pledges) {
  state_.unbroken = has_kept(pledges);
  if (state_.unbroken) RARE_PATH("replica: its disk has lost nothing");
}

std::optional<CrashNote> Replica::crash_note() const {
  std::optional<Pledges> synced = stopped_ ? std::nullopt : pledges();
  if (!synced) return std::nullopt;
  CrashNote note{
      state_.group, state_.vote.origin.life, {state_.self, state_.incarnation}, std::move(*synced)};
  const Config& accepted = *state_.vote.accepted;
  for (const Name& name : accepted.names) {
    if (name.node == state_.self || !may_vouch(accepted, state_.vote.promised, name.node)) continue;
    note.witnesses.push_back(name);
    if (accepted.joint && !may_propose(accepted, name.node)) note.leaving.push_back(name.node);
  }
  note.covers = peers_.shown().covers;
  note.replicas = accepted.replicas();
  return note;
}

const CrashNote* Replica::recall(CrashNote note) {
  if (note.group != state_.group || note.life != state_.vote.origin.life ||
      note.writer.node != state_.self) {
    return nullptr;
  }
  if (note.covers.empty()) note.covers.push_back(note.writer.incarnation);
  if (note.covers.size() >= CrashNote::covers_max) note.covers.erase(note.covers.begin());
  note.covers.push_back(state_.incarnation);
  const bool knows_its_roster =
      has_kept(note.pledges) ||
      (state_.intact() && note.replicas == state_.vote.accepted->replicas());
  if (!note.may_be_forced && knows_its_roster) canvass_.on_disk_is_current();
  peers_.show(std::move(note));
  return &peers_.shown();
}

const CrashNote* Replica::note_before_force() {
  CrashNote note = peers_.shown();
  if (state_.trusted() || note.covers.empty() || std::exchange(note.may_be_forced, true))
    return nullptr;
  peers_.show(std::move(note));
  return &peers_.shown();
}

void Replica::take_leave(Now now, const std::function<void(const CrashNote&)>& before_sending) {
  std::optional<CrashNote> note = crash_note();
  stop({ErrorCode::unavailable, "its node is stopping"});
  const std::optional<Name> keeper =
      note ? peers_.keeper_of_farewell(note->witnesses, now) : std::nullopt;
  if (!keeper) return;
  std::erase_if(note->witnesses, [&](const Name& each) { return each.node != keeper->node; });
  before_sending(*note);
  state_.send(peer_of(keeper->node),
              Farewell{.from = state_.incarnation,
                       .to = keeper->incarnation,
                       .pledges = note->pledges,
                       .lasts_one_term = contains(note->leaving, keeper->node)});
}

void Replica::on_message(Peer from, GroupMessage&& message, Now now) {
  if (stopped_) return on_message_while_stopped(from, message);
  if (!is_one_of<Append, RowUpdate>(message)) calm_until_ = long_ago;
  if (!is_node(from)) on_client_heard(from, now);
  resumption_.on_awake(next_turn_, now.steady);
  // A node can be a writer too: the directory's is.
  on_client_message(from, message, now);
  if (is_node(from) && node_of(from) != state_.self) on_peer_message(node_of(from), message, now);
}

void Replica::on_client_message(Peer from, GroupMessage& message, Now now) {
  std::visit(
      Overloaded{
          [&](Append& append) { on_append(from, append, now); },
          [&](Open& open) {
            publisher_.on_open(from, open, now);
            drop_unlisted(open.claims);
            open.listens_since =
                start_of_listening(open, std::max(now.wall, peers_.latest_clock(now)));
            resumption_.on_open(from, open, state_.committed ? &*state_.committed : state_.latest(),
                                now.steady);
            proposer_.on_request(std::move(open), now);
          },
          [&](Poll& poll) {
            publisher_.follow(from, poll.stream, poll.side, now);
            resumption_.on_poll(from, poll, now.steady);
            canvass_.on_sighting({.term = poll.term, .stream = poll.stream, .acked = poll.acked});
            // A writer whose batches wait here may have no room to send more.
            if (poll.side || poll.idle || intake_.keeps_next_of(poll.stream))
              silence_.on_batch(poll.stream, Silence::Sign::alive);
            if (poll.makes_way) on_writer_leaving(from);
            publisher_.on_poll(from, poll, now);
            if (const auto gap = intake_.gap_before(poll)) state_.send(from, *gap);
          },
          [&](Finish& finish) {
            publisher_.follow(from, now);
            publisher_.tell_config(from, now);
            proposer_.on_request(finish, now);
            if (finish.withdrawn != Nonce{}) resumption_.forget(from);
          },
          [&](Fetch& fetch) { fetcher_.on_fetch(from, fetch); },
          [&](Create& create) {
            if (state_.latest() == nullptr) canvass_.on_disk_is_current();
            clock_.on_create(create);
            terms_.on_create(create.config);
          },
          [&](Amend& amend) {
            if (amend.settings && has_sane_durations(*amend.settings)) {
              urged_ = amend.settings;
              urged_until_ = now.steady + timing::request_lifetime;
            }
            proposer_.on_request(amend, now);
          },
          [&](AskStatus& ask) {
            clock_.on_client_clock(from, ask.clock.value_or(end_of_time));
            if (ask.clock && is_node(from)) clock_.on_time_of_siblings(*ask.clock, now);
            if (ask.listed && is_node(from))
              state_.listing.tell(*ask.listed, node_of(from), state_.running);
            if (is_node(from)) greet_successors(ask.moved_to);
          },
          [](auto& /*other*/) {},
      },
      message);
}

// I7. Each answers with its config, if that is later (T6).
void Replica::greet_successors(const Nodes& roster) const {
  for (const NodeId node : roster) {
    if (node != state_.self) peers_.greet(node);
  }
}

// A sound writer repeats its claims, and by then the directory has told of its new sensors.
void Replica::drop_unlisted(std::vector<SensorId>& claims) {
  const std::uint64_t limit = state_.sensors_limit();
  if (std::erase_if(claims, [limit](SensorId sensor) { return raw(sensor) >= limit; }) > 0)
    state_.listing.doubt(state_.running);
}

void Replica::on_append(Peer from, Append& append, Now now) {
  if (intake_.is_anothers(append.batch.stream, append.writer)) return;
  for (const Row& row : append.rows) {
    if (peers_.is_genuine(row)) delivery_.on_row(row);
  }
  delivery_.on_ack_times(append.ack_times);
  const StreamId stream = append.batch.stream;
  clock_.on_writer_clock(from, stream, append.sent_at);
  publisher_.follow(from, append, now);
  // C4. A writer that keeps to the ceiling is not to blame: the nodes may have stepped back.
  const bool too_early =
      refuse_if_ahead(from, append.batch, now) &&
      intake_.is_too_far_ahead(append.batch, std::min(clock_.kept(now), append.sent_at));
  // Any other is answered once it is synced. Unanswered, the writer would take itself for deaf.
  if (append.batch.number != state_.store.appended(stream).count + 1)
    publisher_.tell_row(from, stream, now);
  // What an old batch says of its writer's hearing is no news of the present.
  const bool deaf = append.deaf && !is_old(append, now);
  const Result<> taken = intake_.offer(std::move(append.batch), append.writer, clock_.vouched(now));
  if (!taken) calm_until_ = long_ago;
  const bool unfit = too_early || (!taken && taken.error().code == ErrorCode::invalid);
  const Silence::Sign sign = deaf ? Silence::Sign::deaf : Silence::Sign::alive;
  silence_.on_batch(stream, unfit ? Silence::Sign::unfit : sign);
  silence_.on_rest(stream, append.rest);
  silence_.on_delay(stream, now.wall - std::clamp(append.sent_at, now.wall - 1h, now.wall));
  if (!taken && taken.error().code == ErrorCode::unavailable) state_.listing.doubt(state_.running);
  if (!taken) state_.send(from, Refused{stream, taken.error()});
}

// Returns whether the writer is to blame, which it is not if it is this clock that is wrong.
bool Replica::refuse_if_ahead(Peer from, const Batch& batch, Now now) const {
  const auto refuse = [&](std::string why) {
    state_.send(from, Refused{batch.stream, {ErrorCode::unavailable, std::move(why)}});
  };
  if (clock_.in_doubt()) {
    refuse(
        "the nodes' and clients' clocks disagree, or are behind the frontier; see `freezeframe "
        "status`");
  }
  if (clock_.shown(now).wall == beginning_of_time) return false;
  const Instant peers = peers_.latest_clock(now);
  const Instant clock = std::max(clock_.tolerated(now).wall, peers);
  if (peers == beginning_of_time || !intake_.is_too_far_ahead(batch, clock)) return false;
  const std::chrono::duration<double> lead = std::max(batch.seal, batch.greatest) - clock;
  refuse(
      fmt::format("the writer's clock or the frontier is {:.1f} s ahead of the nodes' clocks; "
                  "see `freezeframe status`",
                  lead.count()));
  return true;
}

// By two clocks, since one may be wild.
bool Replica::is_old(const Append& append, Now now) const {
  now = clock_.steadied(now);
  if (append.sent_at >= now.wall - timing::patience_min) return false;
  const Stream* own = state_.current ? state_.current->find(append.batch.stream) : nullptr;
  const Duration grace =
      own != nullptr ? std::min(own->grace, least_grace_) : 8 * timing::patience_min;
  const Instant before = now.wall - grace / 8;
  if (append.sent_at >= before) return false;
  const Instant peers = peers_.latest_clock(now);
  return peers == beginning_of_time || append.sent_at < peers - (now.wall - before);
}

std::optional<Replica::Congestion> Replica::congestion(Peer from, const Append& append,
                                                       Now now) const {
  const Stream* stream = state_.current ? state_.current->find(append.batch.stream) : nullptr;
  const bool in_turn = append.batch.number == state_.store.appended(append.batch.stream).count + 1;
  const bool old = is_old(append, now);
  if (!old && (stream == nullptr || (!stream->closed && in_turn))) return std::nullopt;
  return Congestion{from, stream, old, append.deaf && !old};
}

// A stream that has just opened, perhaps for the writer's next run, has had no batch yet.
void Replica::on_congestion(const Congestion& congestion, Now now) {
  if (congestion.old) peers_.on_client_lagging(congestion.writer, now);
  if (!state_.current || congestion.deaf) return;
  const Stream* heard = congestion.stream;
  for (const StreamId stream : publisher_.streams_of(congestion.writer))
    silence_.on_batch(stream, Silence::Sign::alive);
  if (heard == nullptr || !congestion.old) return;
  const bool is_open_here = !heard->closed && state_.current->find(heard->id) == heard;
  const Stream* open = is_open_here ? heard : state_.current->latest_in(heard->slot);
  if (open != nullptr && !open->closed && open->owner == heard->owner)
    silence_.on_batch(open->id, Silence::Sign::alive);
}

void Replica::on_peer_message(NodeId from, GroupMessage& message, Now now) {
  if (peers_.keeps_out(from, message)) return;
  if (const auto* hello = std::get_if<Hello>(&message); hello != nullptr && hello->has_left) {
    spans_.on_leavers_hello(from, *hello, now);
    return peers_.answer(from, *hello);
  }
  peers_.on_any_message(from, now);
  std::visit(Overloaded{
                 [&](RowUpdate& update) {
                   delivery_.on_row(update.row);
                   peers_.on_clock(from, update.row.clock, now);
                   if (update.answer_wanted) publisher_.on_row_wanted(from, update, now);
                   if (update.wants_seals) publisher_.on_seals_wanted(from, now);
                 },
                 [&](Hello& hello) {
                   clock_.on_hello(from, hello);
                   peers_.on_hello(from, hello, now);
                   silence_.on_hello(hello);
                   delivery_.on_hello(from, hello);
                   vouching_.on_hello(from, hello);
                   proposer_.review_soon();
                 },
                 [&](Fetched& fetched) { fetcher_.on_fetched(from, fetched, now); },
                 [&](Wedge& wedge) {
                   vouching_.on_wedge(wedge);
                   terms_.on_wedge(wedge, now);
                 },
                 [&](Farewell& farewell) { vouching_.on_farewell(from, farewell); },
                 [&](Vouch& vouch) {
                   if (vouch.to == state_.incarnation && !state_.trusted())
                     carry_on_from(vouch.pledges);
                 },
                 [&](Nack& nack) { proposer_.on_nack(nack); },
                 [&](Report& report) { terms_.on_report(from, std::move(report), now); },
                 [&](Install& install) { terms_.on_install(install.config); },
                 [&](Committed& committed) { terms_.on_committed(committed.config, now); },
                 [](auto& /*other*/) {},
             },
             message);
}

void Replica::on_message_while_stopped(Peer from, const GroupMessage& message) {
  if (const auto* poll = std::get_if<Poll>(&message))
    state_.send(from, Refused{poll->stream, *stopped_});
  if (std::holds_alternative<Open>(message)) state_.send(from, Refused{StreamId{}, *stopped_});
  if (const auto* fetch = std::get_if<Fetch>(&message)) fetcher_.on_fetch(from, *fetch);
}

void Replica::on_read(Peer from, const Read& read) {
  if (read.clock) clock_.on_client_clock(from, *read.clock);
}

void Replica::learn(const Config& committed, Now now) {
  calm_until_ = long_ago;
  terms_.on_committed(committed, now);
}

void Replica::on_writer_leaving(Peer writer) {
  const StreamId stream = publisher_.streams_of(writer).front();
  if (stream == StreamId{} || publisher_.writer_of(stream) != writer) return;
  silence_.on_leaving(stream);
  proposer_.review_soon();
}

void Replica::on_disconnect(Peer peer) {
  calm_until_ = long_ago;
  on_writer_leaving(peer);
  publisher_.forget(peer);
  resumption_.forget(peer);
  clock_.on_disconnect(peer);
  if (is_node(peer)) peers_.on_disconnect(node_of(peer));
}

void Replica::advance(Now now) {
  if (stopped_) return;
  if (is_back_from_outage(now)) outage_ended_at_ = now.steady;
  resumption_.on_out(out_since_, now.steady);
  resumption_.on_awake(next_turn_, now.steady);
  const Uptime awake_until = std::clamp(now.steady, last_turn_, next_turn_ + timing::turn_slack);
  state_.running += awake_until - std::exchange(last_turn_, now.steady);
  state_.round_trip = peers_.round_trip(now);
  proposer_.set_patience(delivery_.patience());
  turn_is_calm_ = advance_calmly(now);
  if (turn_is_calm_) return;

  // A synced vote lets the row enter a term, and that row may be the one which commits it.
  terms_.advance(now);
  clock_.advance(now);
  delivery_.update_row(clock_.shown(now));
  terms_.advance(now);
  clock_.advance(now);
  now = clock_.steadied(now);
  resumption_.on_turn(peers_.is_alone(now), state_.committed ? &*state_.committed : nullptr,
                      now.steady);
  note_least_grace();
  plan_survey(now);
  advice_ = delivery_.advance();
  CHECK(!state_.verified || state_.current, "D7: a verified replica holds a committed config");
  out_since_ = state_.working() && epoch_in_force() ? never : std::min(out_since_, now.steady);
  press_for_room(now);
  state_.peers_lack_room = peers_.lack_room(now);
  if (state_.surveys) count_silences(now);
}

// False if the turn is not calm after all. What it has done by then may be done again.
bool Replica::advance_calmly(Now now) {
  if (now.steady >= calm_until_ || !intake_.is_empty() || !state_.split.empty()) return false;
  clock_.advance(now);
  delivery_.update_row(clock_.shown(now));
  if (!delivery_.is_in_step()) return false;
  state_.surveys = false;
  advice_ = delivery_.advance();
  count_silences(clock_.steadied(now));
  return silence_.witness_needed_in() > 0ns && proposer_.watch_silences(now) > now.steady;
}

void Replica::count_silences(Now now) {
  silence_.count(state_.verified && peers_.hears_majority(now), peers_.out_of_touch_for(now),
                 now.steady - std::max(peers_.last_heard_a_peer(), now.steady - 1h), now.wall);
  // P10. On a narrow link a batch may take longer than its writer's grace.
  for (const StreamId stream : silence_.overdue()) {
    const std::optional<Peer> writer = publisher_.writer_of(stream);
    const Uptime heard_at = writer ? state_.network.inflow(*writer).arriving_at() : long_ago;
    if (heard_at == long_ago || !silence_.on_bytes(stream, std::max(now.steady - heard_at, 0ns)))
      continue;
    RARE_PATH("silence: a batch is on its way");
    publisher_.tell_row(*writer, stream, now);  // Or it would take itself for deaf.
  }
}

void Replica::note_least_grace() {
  if (!state_.current || std::exchange(graces_of_, state_.current->term) == state_.current->term)
    return;
  least_grace_ = Duration::max();
  for (const Stream& stream : state_.current->streams) {
    if (stream.writer_holds_frontier()) least_grace_ = std::min(least_grace_, stream.grace);
  }
}

// Many writers bring many turns, so looking at each in each would cost the square of their number.
void Replica::plan_survey(Now now) {
  if (row() != nullptr) state_.has_many_writers = row()->entries.size() >= 2 * many_writers;
  const bool is_calm = state_.has_many_writers && out_since_ == never && state_.working() &&
                       epoch_in_force() && !state_.offered;
  state_.surveys = !is_calm || now.steady >= survey_at_;
  if (!is_calm || !state_.surveys) return;
  survey_at_ =
      now.steady + std::clamp(std::ssize(row()->entries) * timing::survey_period_per_stream,
                              timing::survey_period_min, timing::survey_period_max);
}

Uptime Replica::on_turn(Now now) {
  if (stopped_) return never;
  const Now true_now = std::exchange(now, clock_.steadied(now));
  // A side stream that sealed ahead of the clock would be refused.
  const Instant revision =
      std::min(std::exchange(revision_awaited_, end_of_time), state_.store.revision_wanted());
  const bool is_due = revision < end_of_time && revision <= std::max(now.wall, frontier());
  state_.revision_awaited = is_due ? std::optional(revision) : std::nullopt;
  const Publisher::Awaited awaited = std::exchange(awaited_, {});
  if (state_.surveys || turn_is_calm_) silence_.on_awaited(awaited.held, now.wall);
  const Uptime to_publish = publisher_.on_turn(advice_.ask, awaited, now);
  if (!turn_is_calm_) policies_due_ = run_policies(awaited.held, true_now);
  const Duration witness_in = silence_.witness_needed_in();
  const Uptime next = std::min({to_publish, policies_due_, proposer_.watch_silences(now),
                                witness_in > 0ns ? now.steady + witness_in : never});
  next_turn_ = std::max(next, now.steady);
  return next;
}

Uptime Replica::run_policies(Instant awaited, Now now) {
  const Now vouched = clock_.vouched(now);
  now = clock_.steadied(now);
  spans_.on_turn(now);
  if (const std::optional<NodeId> teller = state_.listing.take_question(state_.running))
    state_.send(peer_of(*teller), AskListing{});
  const Term promised = state_.vote.promised;
  const Uptime due = std::min({
      intake_.on_turn(vouched),
      fetcher_.on_turn(delivery_.patience(), now),
      raise_clock_stream(state_, peers_, awaited, has_heard_writers(now), vouched),
      terms_.on_turn(now),
      canvass_.on_turn(now),
      peers_.on_turn(silence_.witness_needed_in() > 0ns ? 1h : 0ns, now),
      now.steady + advice_.review_in,
      state_.surveys ? never : survey_at_,
  });
  if (state_.vote.promised != promised) vouching_.on_wedge({state_.vote.promised, peers_.names()});
  const bool is_calm = out_since_ == never && state_.verified && state_.working() &&
                       !state_.offered && state_.committed_term() == state_.vote.promised &&
                       !state_.has_many_writers && publisher_.has_relay() &&
                       silence_.witness_needed_in() > 0ns &&
                       state_.store.room() == Store::Room::plenty;
  calm_until_ = is_calm ? std::min(due, Heartbeat::after(now.steady, state_.group).due) : long_ago;
  return due;
}

// E2. The next term may be cut at batches that do not fit here, so an Amend counts by itself.
void Replica::press_for_room(Now now) {
  const Config* latest = state_.latest();
  const Settings* settings = state_.committed ? &state_.committed->settings : nullptr;
  if (now.steady < urged_until_ && (settings == nullptr || urged_->version > settings->version))
    settings = &*urged_;
  const bool pressed = state_.store.room() != Store::Room::plenty && settings != nullptr &&
                       latest != nullptr && settings->kind == latest->settings.kind &&
                       peers_.confirm_settings(settings->version, now);
  state_.store.press(pressed ? settings : nullptr);
}

std::optional<Row> Replica::provisional_row(Instant at) const {
  const Row* row = delivery_.row();
  if (stopped_ || !state_.verified || !state_.working() || row == nullptr || row->sealed < at)
    return {};
  // A later term may have cut a stream short, and this replica dropped what lay past the cut.
  if (state_.committed_term() != row->epoch.term) return {};
  return *row;
}

// Of its group, or of this process alone.
bool Replica::is_back_from_outage(Now now) const {
  return std::min(out_since_, next_turn_) < now.steady - timing::outage;
}

bool Replica::has_heard_writers(Now now) const {
  return out_since_ == never && !is_back_from_outage(now) &&
         !resumption_.awaits_a_writer(now.steady) &&
         now.steady >= outage_ended_at_ + timing::writers_heard_after;
}

void Replica::move_to(const Epoch& wanted) {
  if (!stopped_) delivery_.move_to(wanted);
}

void Replica::hurry(Instant at) {
  if (at > frontier()) awaited_.delivered = std::min(awaited_.delivered, at);
  expect(at);
}

void Replica::await_revision(Instant revision) {
  if (revision < late_frontier()) return;
  // One that lacks only the frontier must not hide a later one from the side streams.
  if (revision >= sides_sealed()) revision_awaited_ = std::min(revision_awaited_, revision);
  hurry(revision + 1ns);
}

void Replica::expect(Instant at) {
  const Row* row = delivery_.row();
  if (row == nullptr || at <= row->sealed || at == awaited_.held) return;
  awaited_.held_next = std::min(awaited_.held_next, std::max(awaited_.held, at));
  awaited_.held = std::min(awaited_.held, at);
}

ReplicaStatus Replica::status(Now now) const {
  ReplicaStatus status{.role = role(),
                       .config = state_.committed ? state_.committed : state_.vote.accepted};
  delivery_.describe(status);
  status.clock = clock_.steadied(now).wall;
  status.clock_jump = now.wall - status.clock;
  status.clock_behind = peers_.lead_over(status.clock, now);
  status.disks_are_old = proposer_.finds_disks_old();
  status.clocks_in_doubt = clock_.in_doubt();
  status.time_kept = clock_.outrun(now);
  status.awaits_time = clock_.shown(now).wall == beginning_of_time;
  if (const auto dissent = clock_.dissent()) {
    status.slow_client_by = dissent->by;
    for (const Stream& stream : state_.current->streams) {
      if (publisher_.writer_of(stream.id) == dissent->client) status.slow_client = stream.owner;
    }
  }
  status.keeping = state_.store.keeping();
  status.intact = state_.intact();
  status.final_through = state_.vote.accepted
                             ? state_.store.final_under(*state_.vote.accepted).through
                             : beginning_of_time;
  peers_.describe(status);
  status.uptime = now.steady - state_.started_at;
  status.life = state_.vote.origin.life;
  status.branch = state_.vote.origin.branch;
  const Listed& listed = state_.listing.last();
  status.listed = {listed.sensors, listed.groups, listed.described};
  status.trouble = stopped_ ? stopped_->message : lives_.trouble(now);
  canvass_.describe(status, now);
  if (!status.config) return status;
  for (Stream& stream : status.config->streams) {
    if (stream.closed) continue;
    stream.split |= state_.split.contains(stream.id) || proposer_.waits_on_split(stream.id);
    status.streams.push_back(
        {stream.id, state_.held(stream), delivered(stream.id), silence_.of(stream.id)});
  }
  if (!stopped_ && state_.in_roster()) describe_wait(status, now);
  return status;
}

ReplicaStatus::Role Replica::role() const {
  using enum ReplicaStatus::Role;
  if (stopped_) return failed;
  if (state_.latest() == nullptr) return state_.vote.promised == Term{} ? absent : recovering;
  if (!state_.in_roster()) return retired;
  if (!state_.verified) return recovering;
  const Epoch* epoch = state_.rows.latest_epoch();
  return epoch != nullptr && contains(epoch->view.members, state_.self) ? member : learner;
}

void Replica::describe_wait(ReplicaStatus& status, Now now) const {
  for (const NodeId node : state_.latest()->replicas()) {
    const Uptime heard_at = std::max(peers_.heard_at(node), state_.started_at);
    if (node == state_.self || now.steady < heard_at + timing::unheard_after) continue;
    status.unheard.push_back(node);
    status.unheard_for.push_back(now.steady - heard_at);
  }
  if (proposer_.has_quorum(now)) return;
  const Voters present = peers_.present(now);
  for (const NodeId node : state_.latest()->replicas()) {
    if (std::ranges::find(present, node, &Voter::node) == present.end())
      status.waiting_for.push_back(node);
  }
  if (status.waiting_for.empty()) {
    status.trouble = "most of the group's disks are empty or damaged, so saved records may be lost";
  }
}

}  // namespace freezeframe::protocol
