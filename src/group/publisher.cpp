#include "group/publisher.h"

#include <algorithm>

#include "base/check.h"
#include "group/heartbeat.h"
#include "stream/opening.h"

namespace freezeframe::protocol {
namespace {

constexpr std::size_t writers_max = 4 * open_streams_max;

// A longer row goes whole to one writer in each period, which passes it on to the peers. If all had
// it, a group's traffic would grow with the square of its streams.
constexpr std::size_t entries_told_max = 4;
constexpr Duration relay_every = timing::patience_min / 3;

}  // namespace

Publisher::Writer* Publisher::find_or_add(Peer writer, Now now) {
  auto known = std::ranges::find(writers_, writer, &Writer::peer);
  if (known == writers_.end()) {
    if (writers_.size() >= writers_max) return nullptr;
    known = writers_.insert(known, {writer});
  }
  known->heard_at = now.steady;
  return &*known;
}

void Publisher::follow(Peer writer, StreamId stream, bool side, Now now) {
  Writer* known = find_or_add(writer, now);
  if (known == nullptr) return;
  Followed& followed = side ? known->side : known->main;
  if (stream > followed.stream) followed = {stream};
}

void Publisher::follow(Peer writer, const Open& open, Now now) {
  Writer* known = find_or_add(writer, now);
  if (known != nullptr && !open.side) known->opening = open.nonce;
}

void Publisher::follow(Peer writer, const Append& append, Now now) {
  follow(writer, append.batch.stream, append.batch.side, now);
  if (Writer* known = find_or_add(writer, now)) known->takes_only_own = append.takes_only_own;
}

void Publisher::forget(Peer writer) {
  erase_where(writers_, [&](const Writer& each) { return each.peer == writer; });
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

void Publisher::on_poll(Peer from, const Poll& poll) {
  const Row* row = delivery_.row();
  // It may have missed what is awaited of it.
  const auto writer = std::ranges::find(writers_, from, &Writer::peer);
  if (poll.side && writer != writers_.end()) writer->side.told_awaited = end_of_time;
  if (row != nullptr && !poll.idle) {
    state_.send(from, RowUpdate{*row});
    // The writer may have missed the last row of a member that has since stopped.
    for (const NodeId member : row->epoch.view.members) {
      const Row* other = member != state_.self ? state_.rows.latest_row(member) : nullptr;
      if (other != nullptr && other->epoch == row->epoch) state_.send(from, RowUpdate{*other});
    }
  }
  if (state_.committed && (row == nullptr || state_.committed->term > poll.term)) {
    state_.send(from, Committed{*state_.committed});
  }
}

// The asker may be waiting for a batch that is still being synced here, so the next change goes
// to it too.
void Publisher::on_row_wanted(NodeId from, Now now) {
  if (!contains(owed_an_answer_, from)) owed_an_answer_.push_back(from);
  direct_until_ = now.steady + delivery_.patience();
}

void Publisher::tell_config(Peer to) const {
  if (state_.committed && state_.committed->term >= state_.vote.promised) {
    state_.send(to, Committed{*state_.committed});
  }
}

Uptime Publisher::on_turn(bool ask, Awaited awaited, Now now) {
  const Row* row = delivery_.row();
  const bool new_epoch = row != nullptr && row->epoch != epoch_told_;
  if (new_epoch) {
    epoch_told_ = row->epoch;
    waiting_since_ = now.steady;
  }
  tell_writers(row, new_epoch, awaited, now);
  return row != nullptr ? tell_peers(*row, ask || new_epoch, awaited.delivered, now) : never;
}

void Publisher::tell_writers(const Row* row, bool new_epoch, const Awaited& awaited, Now now) {
  erase_where(writers_, [&](const Writer& each) {
    // One that has gone on by another connection may leave this one open.
    const Duration silence = now.steady - each.heard_at;
    return silence > timing::writer_lifetime ||
           (silence > timing::heartbeat && each.main.stream != StreamId{} &&
            writer_of(each.main.stream) != each.peer);
  });
  const bool new_config = config_told_ != state_.committed_term();
  config_told_ = state_.committed_term();
  for (Writer& writer : writers_) {
    if (new_config) {
      state_.send(writer.peer, Committed{*state_.committed});
      const Stream* opened = state_.committed->find(writer.opening);
      if (writer.opening != Nonce{} && opened != nullptr && opened->id > writer.main.stream) {
        writer.main = {opened->id};
      }
    }
    if (row == nullptr) continue;
    const Instant revision = revision_awaited_of(writer.side.stream);
    // One that has sealed what it was told of waits to be told of the next, whatever others lag.
    const Instant sealed = state_.store.appended(writer.main.stream).seal;
    if (writer.main.told_awaited <= sealed) writer.main.told_awaited = end_of_time;
    const bool acks = row->held(writer.main.stream) > writer.main.told;
    const bool main_has_news =
        writer.main.catch_up(*row, awaited.held > sealed ? awaited.held : end_of_time, new_epoch) ||
        (writer.main.stream != StreamId{} && awaited.held_next > sealed &&
         awaited.held_next < writer.told_next);
    const bool side_has_news = writer.side.catch_up(*row, revision, new_epoch);
    if (!side_has_news && !main_has_news) continue;
    // An idle side stream's writer keeps no rows.
    RowUpdate update = side_has_news ? RowUpdate{*row} : update_for(writer, *row, acks, now);
    update.awaited = awaited.held;
    update.awaited_next = writer.told_next = awaited.held_next;
    update.revision_awaited = revision;
    state_.send(writer.peer, std::move(update));
  }
}

RowUpdate Publisher::update_for(Writer& writer, const Row& row, bool acks, Now now) {
  if (row.entries.size() <= entries_told_max || !writer.takes_only_own || !has_relay())
    return {row};
  const auto own =
      std::ranges::lower_bound(row.entries, writer.main.stream, {}, &Row::Entry::stream);
  if (own == row.entries.end() || own->stream != writer.main.stream) return {row};
  if (writer.knows != row.epoch) {
    if (acks && state_.rows.in_force(row.epoch)) writer.knows = row.epoch;
    return {row};
  }
  if (acks && now.steady >= relay_at_) {
    relay_at_ = now.steady + relay_every;
    return {row};
  }
  RARE_PATH("rows: a writer is told only its own count");
  return {
      .row = {row.from, row.epoch, {*own}, row.sealed, row.clock, row.any_two, {}, row.has_sums},
      .only_own = true};
}

bool Publisher::Followed::catch_up(const Row& row, Instant awaited, bool new_epoch) {
  const std::uint64_t held = row.held(stream);
  if (stream == StreamId{} || (held == told && awaited >= told_awaited && !new_epoch)) return false;
  told = held;
  told_awaited = awaited;
  return true;
}

Instant Publisher::revision_awaited_of(StreamId side) const {
  const bool in_the_way =
      side != StreamId{} && state_.store.appended(side).seal <= state_.revision_awaited;
  return in_the_way ? *state_.revision_awaited : end_of_time;
}

Uptime Publisher::tell_peers(const Row& row, bool ask, Instant wanted, Now now) {
  const bool waiting = delivery_.holds_undelivered() || !state_.working();
  const bool progressed = deliveries_seen_ != delivery_.deliveries();
  deliveries_seen_ = delivery_.deliveries();
  if (!waiting) waiting_since_ = never;
  if (waiting && (progressed || waiting_since_ == never)) waiting_since_ = now.steady;

  // The longer a wait has lasted, the less another question is likely to end it.
  const auto ask_at = [&] {
    if (wanted != end_of_time && row.sealed >= wanted) return asked_at_ + delivery_.patience() / 3;
    if (!waiting) return never;
    const Duration pause =
        std::max(timing::relay_overdue + delivery_.patience(),
                 std::min((asked_at_ - waiting_since_) / 4, timing::urgent_heartbeat));
    return std::max(waiting_since_, asked_at_) + pause;
  };
  ask = ask || now.steady >= ask_at();
  if (ask) {
    asked_at_ = now.steady;
    direct_until_ = now.steady + delivery_.patience();
  }
  const bool untold = row_changes_told_ != delivery_.row_changes();
  if (ask || now.steady >= Heartbeat::after(told_peers_at_, state_.group).due ||
      (untold && (now.steady < direct_until_ || !has_relay()))) {
    state_.send_to_others(state_.vote.accepted->replicas(), RowUpdate{row, ask});
    row_changes_told_ = delivery_.row_changes();
    told_peers_at_ = now.steady;
  } else if (!owed_an_answer_.empty() &&
             (untold || now.steady >= asked_at_ + delivery_.patience() / 3)) {
    // Questions that have crossed are each other's answers.
    state_.send_to_others(owed_an_answer_, RowUpdate{row});
  }
  owed_an_answer_.clear();
  return std::min(ask_at(), Heartbeat::after(told_peers_at_, state_.group).overdue);
}

// Only a live gateway can be counted on to send another batch soon.
bool Publisher::has_relay() const {
  const Config& config = *state_.vote.accepted;
  return config.settings.kind == DatasetKind::live && config.latest_in(clock_slot) == nullptr;
}

}  // namespace freezeframe::protocol
