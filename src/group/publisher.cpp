#include "group/publisher.h"

#include <algorithm>

#include "base/check.h"
#include "group/heartbeat.h"
#include "stream/opening.h"
#include "wire/message.h"

namespace freezeframe::protocol {
namespace {

constexpr std::size_t writers_max = 4 * open_streams_max;

// A longer row goes whole to one writer in each period, which passes it on to the peers.
constexpr std::size_t entries_told_max = 4;
constexpr Duration relay_every = timing::patience_min / 3;

// Each costs a system call. Batches and reads that have come meanwhile go before any more.
constexpr std::size_t told_per_turn_max = 32;
constexpr std::size_t configs_per_turn_max = 8;

// A question and its answers are four messages, and each seal that comes unasked is two. So those
// are wanted once a reader has lately waited at one seal in three.
constexpr int seals_per_wait = 3;
constexpr int reader_waits_many = 8 * seals_per_wait;

// Then the config of the next term is all the answer that it needs.
bool will_be_granted(const Open& open, const Config& config) {
  return !open.after_silence && open.replaces == StreamId{} &&
         config.latest_in(open.slot) == nullptr && !obstacle_to(open, config);
}

}  // namespace

Publisher::Writer* Publisher::find(Peer writer) {
  const auto known = std::ranges::lower_bound(writers_, writer, {}, &Writer::peer);
  return known != writers_.end() && known->peer == writer ? &*known : nullptr;
}

Publisher::Writer* Publisher::find_or_add(Peer writer, Now now) {
  Writer* known = find(writer);
  if (known == nullptr) {
    if (writers_.size() >= writers_max) return nullptr;
    known =
        &*writers_.insert(std::ranges::lower_bound(writers_, writer, {}, &Writer::peer), {writer});
  }
  known->heard_at = now.steady;
  return known;
}

void Publisher::follow(Peer writer, StreamId stream, bool side, Now now) {
  Writer* known = find_or_add(writer, now);
  if (known == nullptr) return;
  Followed& followed = side ? known->side : known->main;
  if (stream > followed.stream) followed = {stream};
}

void Publisher::on_open(Peer writer, const Open& open, Now now) {
  Writer* known = find_or_add(writer, now);
  if (known != nullptr) known->asked_at = now.steady;
  if (known != nullptr && !open.side) {
    // A writer that starts afresh has forgotten the config, and its last stream holds the frontier.
    const bool is_new = std::exchange(known->opening, open.nonce) != open.nonce;
    if (is_new && open.replaces == StreamId{} && open.known == Term{}) known->config_sent = {};
  }
  if (open.after_silence && open.known == state_.committed_term()) return;
  if (known != nullptr && state_.has_many_writers && state_.working() && state_.in_roster() &&
      will_be_granted(open, *state_.committed)) {
    return;
  }
  tell_config(writer, now);
}

void Publisher::follow(Peer writer, const Append& append, Now now) {
  const StreamId stream = append.batch.stream;
  // It may have missed a change of roster, and be sending to none of the others.
  if (std::ranges::count(streams_of(writer), stream) == 0) tell_config(writer, now);
  follow(writer, stream, append.batch.side, now);
  Writer* known = find(writer);
  if (known == nullptr) return;
  Followed& followed = append.batch.side ? known->side : known->main;
  if (followed.stream == stream && !append.ack_can_wait) {
    if (followed.told >= followed.last_ack_wanted) followed.first_ack_wanted = append.batch.number;
    followed.last_ack_wanted = std::max(followed.last_ack_wanted, append.batch.number);
  }
  if (append.batch.side) return;
  relay_rest_ = std::clamp<Duration>(append.rest, 0ns, timing::rest_max);
  known->has_its_acks = append.ack_can_wait;
  known->has_sent_a_batch = true;
  known->sealed_ahead = append.sealed_ahead;
}

void Publisher::forget(Peer writer) {
  erase_where(writers_, [&](const Writer& each) { return each.peer == writer; });
}

std::array<StreamId, 2> Publisher::streams_of(Peer writer) const {
  const auto known = std::ranges::lower_bound(writers_, writer, {}, &Writer::peer);
  if (known == writers_.end() || known->peer != writer) return {};
  return {known->main.stream, known->side.stream};
}

std::optional<Peer> Publisher::writer_of(StreamId stream) const {
  const Writer* latest = nullptr;
  for (const Writer& each : writers_) {
    if ((each.main.stream == stream || each.side.stream == stream) &&
        (latest == nullptr || each.heard_at > latest->heard_at))
      latest = &each;
  }
  return latest != nullptr ? std::optional(latest->peer) : std::nullopt;
}

// One that asks for another's sensor watches that one's count.
bool Publisher::is_told_only_own(const Writer* writer, StreamId stream, Now now) const {
  return writer != nullptr && writer->has_sent_a_batch && stream != StreamId{} &&
         (writer->main.stream == stream || writer->side.stream == stream) &&
         delivery_.row()->epoch == epoch_told_ &&
         delivery_.row()->entries.size() > entries_told_max && has_relay() &&
         now.steady >= writer->asked_at + timing::heartbeat;
}

RowUpdate Publisher::update_of(const Row& row, StreamId stream, bool only_own) const {
  if (only_own) RARE_PATH("rows: a writer is told only its own count");
  RowUpdate update{.row = only_own ? only_entry_of(row, stream) : Row{}};
  // A whole row makes the writer of a closed stream ask for the config.
  update.only_own = !update.row.entries.empty();
  if (!update.only_own) update.row = row;
  update.in_force = row.entries.size() > entries_told_max && in_force_ && row.epoch == epoch_told_;
  return update;
}

void Publisher::tell_row(Peer writer, StreamId stream, Now now) {
  if (const Row* row = delivery_.row())
    state_.send(writer, update_of(*row, stream, is_told_only_own(find(writer), stream, now)));
}

void Publisher::on_poll(Peer from, const Poll& poll, Now now) {
  const Row* row = delivery_.row();
  Writer* writer = find(from);
  // Another replica has sent it.
  if (writer != nullptr && writer->needs_config == Need::some_time && row != nullptr &&
      poll.term >= state_.committed_term() &&
      now.steady >= writer->asked_at + timing::open_lifetime) {
    writer->needs_config = Need::none;
  }
  // It may have missed what is awaited of it.
  if (poll.side && writer != nullptr) writer->side.told_awaited = end_of_time;
  if (row != nullptr && !poll.idle) tell_row(from, poll.stream, now);
  if (row != nullptr && !poll.idle && poll.stream != StreamId{}) {
    // The writer may have missed the last row of a member that has since stopped.
    for (const NodeId member : row->epoch.view.members) {
      const Row* other = member != state_.self ? state_.rows.latest_row(member) : nullptr;
      if (other == nullptr || other->epoch != row->epoch) continue;
      state_.send(from, update_of(*other, poll.stream, is_told_only_own(writer, poll.stream, now)));
    }
  }
  if (state_.committed && (row == nullptr || state_.committed->term > poll.term)) {
    const Stream* stream = state_.committed->find(poll.stream);
    const bool has_closed = poll.stream != StreamId{} && (stream == nullptr || stream->closed);
    owe_config(from, has_closed ? Need::soon : Need::some_time, now);
  }
}

Publisher::Asker& Publisher::asker_at(NodeId node) {
  const auto [entry, is_new] = askers_.try_emplace(node);
  if (is_new) entry->second.seal_told = seal_told_;
  return entry->second;
}

void Publisher::on_seals_wanted(NodeId from, Now now) {
  asker_at(from).seals_until = now.steady + timing::seals_sent_for;
}

// Readers make all replicas ask at once, and questions that cross are each other's answers. But a
// question that is repeated shows that an answer was lost.
void Publisher::on_row_wanted(NodeId from, const RowUpdate& question, Now now) {
  Asker& asker = asker_at(from);
  const bool is_for_a_reader = question.awaited != end_of_time;
  if (!is_for_a_reader || question.row.sealed == asker.own.sealed) {
    asker.changes_told = 0;
    asker.seal_told = beginning_of_time;
  }
  const bool wants_any_change =
      !is_for_a_reader || (asker.awaited == end_of_time && now.steady < asker.until);
  asker.awaited = wants_any_change ? end_of_time : question.awaited;
  asker.own = question.row;
  asker.until = now.steady + delivery_.patience();
}

// It may be waiting for a batch that is still being synced here. A reader's wait has no end.
bool Publisher::Asker::is_owed(const Row& row, std::uint64_t changes, Now now) const {
  if (now.steady < seals_until && row.sealed > seal_told) return true;
  if (awaited == end_of_time) return changes != changes_told && now.steady < until;
  return row.sealed >= awaited && seal_told < std::min(row.sealed, own.sealed);
}

void Publisher::Asker::on_told(const Row& row, std::uint64_t changes) {
  changes_told = changes;
  seal_told = row.sealed;
  if (until != long_ago && row.epoch == own.epoch &&
      std::ranges::equal(row.entries, own.entries, std::greater_equal(), &Row::Entry::held,
                         &Row::Entry::held))
    until = long_ago;
}

void Publisher::tell_config(Peer to, Now now) {
  if (state_.committed && state_.committed->term >= state_.vote.promised)
    owe_config(to, Need::soon, now);
}

void Publisher::owe_config(Peer to, Need need, Now now) {
  Writer* writer = state_.has_many_writers ? find(to) : nullptr;
  if (writer == nullptr) return state_.send(to, Committed{*state_.committed});
  if (writer->config_sent == state_.committed->term) {
    if (now.steady < writer->config_sent_at + timing::config_repeated_after) return;
    need = Need::some_time;
  }
  writer->needs_config = std::max(writer->needs_config, need);
  configs_due_at_ = std::min(configs_due_at_, need == Need::soon ? long_ago : leisurely_config_at_);
}

// Each writer gets only the latest, however many terms there have been while it waited.
Uptime Publisher::send_configs(Now now) {
  if (now.steady < configs_due_at_) return configs_due_at_;
  std::optional<Message> message;
  const auto urgency = [now](const Writer& each) {
    return std::pair(each.needs_config,
                     now.steady - std::max(each.config_sent_at, now.steady - 1h));
  };
  for (std::size_t sent = 0; sent < configs_per_turn_max; ++sent) {
    const auto writer = std::ranges::max_element(writers_, {}, urgency);
    if (writer == writers_.end() || writer->needs_config == Need::none)
      return configs_due_at_ = never;
    if (writer->needs_config == Need::some_time && now.steady < leisurely_config_at_)
      return configs_due_at_ = leisurely_config_at_;
    if (!message)
      message = {state_.group, GroupMessage(Committed{*state_.committed}), state_.shown_life};
    state_.network.send(writer->peer, *message);
    writer->needs_config = Need::none;
    writer->config_sent = state_.committed->term;
    writer->config_sent_at = now.steady;
    leisurely_config_at_ = now.steady + timing::leisurely_config_every;
  }
  return now.steady;
}

Uptime Publisher::on_turn(bool ask, Awaited awaited, Now now) {
  const Row* row = delivery_.row();
  const bool new_epoch = row != nullptr && row->epoch != epoch_told_;
  if (new_epoch) {
    erase_where(askers_, [this](const auto& each) {
      return !contains(state_.vote.accepted->replicas(), each.first);
    });
    epoch_told_ = row->epoch;
    waiting_since_ = now.steady;
    in_force_ = false;
  }
  if (!state_.has_many_writers || now.steady >= forget_at_) forget_silent_writers(now);
  // A forced term may take back the only commit that this replica knew of (I4).
  if (state_.committed && config_told_ != state_.committed_term()) tell_new_config(now);
  const Uptime configs_due = state_.committed ? send_configs(now) : never;
  if (row == nullptr) return configs_due;
  const bool comes_into_force =
      !in_force_ && row->entries.size() > entries_told_max && state_.rows.in_force(row->epoch);
  if (comes_into_force) {
    in_force_ = true;
    state_.send_to_others(state_.vote.accepted->replicas(), RowUpdate{*row});
  }
  if (comes_into_force || (new_epoch && !state_.has_many_writers)) {
    for (Writer& writer : writers_) writer.lacks_epoch = !writer.has_its_acks;
  }
  // The peers go first then, since no count is of use until they have brought the epoch into force.
  const bool told_all = !(new_epoch && state_.has_many_writers) && tell_writers(*row, awaited, now);
  const Uptime next = tell_peers(*row, ask || new_epoch, awaited.delivered, now);
  return told_all ? std::min(next, configs_due) : now.steady;
}

void Publisher::forget_silent_writers(Now now) {
  forget_at_ = now.steady + timing::heartbeat;
  erase_where(writers_, [&](const Writer& each) {
    // One that has gone on by another connection may leave this one open.
    const Duration silence = now.steady - each.heard_at;
    return silence > timing::writer_lifetime ||
           (silence > timing::heartbeat && each.main.stream != StreamId{} &&
            writer_of(each.main.stream) != each.peer);
  });
}

// Any other gateway fetches a new config with the next poll of its side stream.
bool Publisher::is_concerned(const Writer& writer, Now now) const {
  const auto is_open = [this](const Followed& followed) {
    const Stream* stream = state_.committed->find(followed.stream);
    return stream != nullptr && !stream->closed;
  };
  return writer.main.stream != StreamId{} &&
         (now.steady < writer.asked_at + timing::open_lifetime || !is_open(writer.main) ||
          (writer.side.stream != StreamId{} && !is_open(writer.side)));
}

void Publisher::tell_new_config(Now now) {
  const Config& config = *state_.committed;
  const bool concerns_all = !state_.has_many_writers || replicas_told_ != config.replicas() ||
                            settings_told_ != config.settings.version;
  config_told_ = config.term;
  replicas_told_ = config.replicas();
  settings_told_ = config.settings.version;
  for (Writer& writer : writers_) {
    const Stream* opened = writer.opening != Nonce{} ? config.find(writer.opening) : nullptr;
    const bool has_opened = opened != nullptr && opened->id > writer.main.stream;
    if (has_opened) writer.main = {opened->id};
    if (opened != nullptr) writer.opening = {};
    if (concerns_all || has_opened || is_concerned(writer, now)) {
      owe_config(writer.peer, Need::soon, now);
    } else if (writer.side.stream == StreamId{}) {
      owe_config(writer.peer, Need::some_time, now);
    }
  }
}

// Returns whether it got round to all of them.
bool Publisher::tell_writers(const Row& row, const Awaited& awaited, Now now) {
  std::size_t told = 0;
  const std::size_t first = next_writer_;
  // After a long turn, the next may be as long.
  const bool is_pressed =
      now.steady > std::exchange(told_writers_at_, now.steady) + timing::relay_overdue &&
      !told_all_;
  const std::size_t told_max = is_pressed ? SIZE_MAX : told_per_turn_max;
  for (std::size_t seen = 0; seen < writers_.size(); ++seen) {
    const std::size_t place = (first + seen) % writers_.size();
    Writer& writer = writers_[place];
    if (!writer.sealed_ahead) {
      tell_writer(writer, row, awaited, now);
      continue;
    }
    const bool waits = writer.main.is_owed_an_ack(row) || writer.side.is_owed_an_ack(row) ||
                       writer.lacks_epoch ||
                       revision_awaited_of(writer.side.stream) < writer.side.told_awaited;
    if (waits && told < told_max && tell_writer(writer, row, {}, now)) {
      ++told;
      next_writer_ = place + 1;
    }
  }
  return told_all_ = told < told_max;
}

// Returns whether it had any news for it.
bool Publisher::tell_writer(Writer& writer, const Row& row, const Awaited& awaited, Now now) {
  const bool new_epoch = std::exchange(writer.lacks_epoch, false);
  const Instant revision = revision_awaited_of(writer.side.stream);
  // One that has sealed what it was told of waits to be told of the next, whatever others lag.
  const Instant sealed = state_.store.appended(writer.main.stream).seal;
  if (writer.main.told_awaited <= sealed) writer.main.told_awaited = end_of_time;
  const std::uint64_t told_before = writer.main.told;
  const bool main_has_news =
      writer.main.catch_up(row, awaited.held > sealed ? awaited.held : end_of_time, new_epoch) ||
      (writer.main.stream != StreamId{} && awaited.held_next > sealed &&
       awaited.held_next < writer.told_next);
  // A side stream is nearly always idle, and one that is not polls.
  const bool side_has_news =
      writer.side.catch_up(row, revision, new_epoch && !state_.has_many_writers);
  if (!side_has_news && !main_has_news) return false;
  const auto send = [&](StreamId stream, bool only_own) {
    RowUpdate update = update_of(row, stream, only_own);
    update.awaited = awaited.held;
    update.awaited_next = awaited.held_next;
    update.revision_awaited = revision;
    update.busy = state_.store.is_busy();
    state_.send(writer.peer, std::move(update));
  };
  bool only_own = is_told_only_own(&writer, writer.main.stream, now);
  if (only_own && !state_.has_many_writers) {
    const bool relays = writer.main.told > told_before && now.steady >= relay_at_;
    if (relays) relay_at_ = now.steady + relay_every;
    only_own = in_force_ && !relays;
  }
  if (only_own && side_has_news) send(writer.side.stream, true);
  if (only_own && !main_has_news) return true;
  writer.told_next = awaited.held_next;
  send(writer.main.stream, only_own);
  return true;
}

bool Publisher::Followed::catch_up(const Row& row, Instant awaited, bool new_epoch) {
  const std::uint64_t held = row.held(stream);
  if (stream == StreamId{} || (held == told && awaited >= told_awaited && !new_epoch)) return false;
  told = held;
  told_awaited = awaited;
  return true;
}

Instant Publisher::revision_awaited_of(StreamId side) const {
  const bool in_the_way = state_.revision_awaited && side != StreamId{} &&
                          state_.store.appended(side).seal <= state_.revision_awaited;
  return in_the_way ? *state_.revision_awaited : end_of_time;
}

bool Publisher::are_readers_waiting_often(const Row& row, Instant wanted, Now now) {
  if (std::exchange(seal_counted_, row.sealed) != row.sealed)
    reader_waits_ = std::max(reader_waits_ - 1, 0);
  if (wanted != end_of_time && row.sealed >= wanted &&
      std::exchange(held_for_reader_, wanted) != wanted) {
    held_for_reader_at_ = now.steady;
    reader_waits_ = std::min(reader_waits_ + seals_per_wait, 2 * reader_waits_many);
  }
  return reader_waits_ >= reader_waits_many;
}

Uptime Publisher::tell_peers(const Row& row, bool ask, Instant wanted, Now now) {
  const bool waiting = delivery_.holds_undelivered() || !state_.working();
  const bool progressed = deliveries_seen_ != delivery_.deliveries();
  deliveries_seen_ = delivery_.deliveries();
  if (!waiting) waiting_since_ = never;
  if (waiting && (progressed || waiting_since_ == never)) waiting_since_ = now.steady;

  const bool is_for_a_reader = wanted != end_of_time && row.sealed >= wanted;
  const bool wants_seals = are_readers_waiting_often(row, wanted, now) &&
                           state_.vote.accepted->level >= FeatureLevel::release_0_10;
  const bool gets_seals = now.steady < seals_asked_at_ + timing::seals_sent_for / 2;
  // The longer a wait has lasted, the less another question is likely to end it.
  const auto ask_at = [&] {
    if (is_for_a_reader) {
      return std::max(asked_at_ + delivery_.patience() / (row.sealed > seal_asked_with_ ? 3 : 1),
                      gets_seals ? held_for_reader_at_ + delivery_.patience() / 2 : long_ago);
    }
    if (!waiting) return never;
    const Duration pause =
        std::max(timing::relay_overdue + relay_rest_ + delivery_.patience(),
                 std::min((asked_at_ - waiting_since_) / 4, timing::urgent_heartbeat));
    return std::max(waiting_since_, asked_at_) + pause;
  };
  const bool wants_any_change = ask || !is_for_a_reader || !state_.rows.in_force(row.epoch);
  ask = ask || now.steady >= ask_at();
  if (ask) {
    asked_at_ = now.steady;
    seal_asked_with_ = row.sealed;
  }
  const bool untold = row_changes_told_ != delivery_.row_changes();
  const Uptime trade_at = state_.has_many_writers && row.sealed > seal_told_
                              ? told_peers_at_ + timing::trade_rows_every
                              : never;
  const bool tells_all =
      ask || now.steady >= std::min(trade_at, Heartbeat::after(told_peers_at_, state_.group).due) ||
      (untold && !has_relay()) || (wants_seals && !gets_seals);
  if (tells_all) {
    RowUpdate update{row, ask, ask && !wants_any_change ? wanted : end_of_time};
    update.wants_seals = wants_seals;
    if (wants_seals) seals_asked_at_ = now.steady;
    state_.send_to_others(state_.vote.accepted->replicas(), std::move(update));
    row_changes_told_ = delivery_.row_changes();
    told_peers_at_ = now.steady;
    seal_told_ = row.sealed;
  }
  for (auto& [node, asker] : askers_) {
    if (!tells_all && !asker.is_owed(row, delivery_.row_changes(), now)) continue;
    if (!tells_all) state_.send(peer_of(node), RowUpdate{row});
    asker.on_told(row, delivery_.row_changes());
  }
  return std::min({ask_at(), Heartbeat::after(told_peers_at_, state_.group).overdue,
                   trade_at > now.steady ? trade_at : never});
}

// Only a live gateway can be counted on to send another batch soon.
bool Publisher::has_relay() const {
  const Config& config = *state_.vote.accepted;
  return config.settings.kind == DatasetKind::live &&
         (state_.has_many_writers || config.latest_in(clock_slot) == nullptr);
}

}  // namespace freezeframe::protocol
