#include "query/history.h"

#include "base/check.h"
#include "history/blocks/loose_notes.h"
#include "history/repair/copier.h"
#include "history/repair/record_offers.h"
#include "history/repair/scrubber.h"
#include "history/timing.h"
#include "history/upkeep/log_cleaner.h"
#include "log/twin_file.h"
#include "query/queries.h"
#include "tier/group_tier.h"
#include "wire/message.h"

namespace freezeframe {
namespace storage {
namespace {

constexpr std::size_t many_streams = 32;

struct Recovered {
  Base base;
  Checkpoint checkpoint;
  RecoveredLog log;
  std::uint64_t free_bytes = 0;
  std::optional<BackfillNote> backfill;
};

Result<Base> load_base(const TwinFile& file) {
  const Bytes bytes = TRY(file.recover());
  codec::Reader reader(bytes);
  Base base = reader.next<Base>();
  if (!reader.ok()) return fail(ErrorCode::invalid, "the base is from a later version");
  return base;
}

Result<Recovered> recover(const Folder& folder) {
  const TwinFile base_file(folder, base_name);
  Result<Base> base = load_base(base_file);
  const bool damaged = !base && base.error().code == ErrorCode::damaged;
  if (!base && !damaged && base.error().code != ErrorCode::not_found) return fail(base.error());
  Recovered recovered{std::move(base).value_or(Base())};
  recovered.checkpoint = TRY(Checkpoint::from(recovered.base.checkpoint));
  recovered.log = TRY(recover_log(folder, recovered.base.first_ordinal));
  if (damaged) {
    // As good as an empty disk, except that a copy will find the files that it can reuse.
    RARE_PATH("the base is damaged");
    recovered.log.vote.damaged = true;
    TRY(folder.save(vote_name, recovered.log.vote));
    TRY(base_file.remove());
  }
  recovered.backfill = TRY(BackfillNote::load(folder));
  recovered.free_bytes = TRY(folder.disk->free_bytes());
  return recovered;
}

class StoredHistory final : public History {
 public:
  StoredHistory(const Folder& folder, Workers& workers, Network& network, GroupId group,
                Listener& listener, const HistoryShape& shape, Recovered& recovered,
                tier::Seat seat)
      : listener_(listener),
        send_([&network, group](Peer to, CopyMessage message) {
          network.send(to, {group, std::move(message)});
        }),
        store_(
            shape, folder, workers, std::move(recovered.base), std::move(recovered.checkpoint),
            recovered.log, [this](const Result<>& flushed) { on_flushed(flushed); },
            [this](const Error& error) { on_failed(error); }),
        compactor_(
            store_, retention_, seat.node, [this] { on_installed(); }, repair_),
        source_(store_, compactor_, send_),
        copier_(store_, retention_, compactor_, network, send_, std::move(recovered.backfill),
                [this] { listener_.on_synced(); }),
        tier_(seat, group, store_, retention_,
              [this](const FileRef& file, bool in_tier) { copier_.repair(file, in_tier); }),
        scrubber_(store_, repair_),
        queries_(store_, workers, repair_),
        lane_(group == directory_group ? Lane::archive : Lane::log),
        reserve_bytes_(group == directory_group ? 0 : shape.reserve_bytes),
        free_bytes_(recovered.free_bytes) {}

  const Bytes& vote() const override { return store_.log.vote(); }
  void save_vote(Bytes vote) override { store_.log.save_vote(std::move(vote)); }
  bool damaged() const override { return store_.log.damaged(); }
  void mark_repaired() override { store_.log.set_damaged(false); }

  Prefix held(StreamId stream) const override { return store_.index[stream].held; }
  Prefix appended(StreamId stream) const override { return store_.index[stream].appended; }
  bool blank() const override {
    const auto has_some = [](const auto& each) { return each.second.appended.count > 0; };
    return base() == beginning_of_time && std::ranges::none_of(store_.index.streams(), has_some);
  }
  bool synced() const override { return store_.log.synced(); }
  std::size_t unsynced_bytes() const override { return store_.log.unsynced_bytes(); }

  using Store::append;
  Result<> append(const Batch& batch, std::shared_ptr<const BatchView> view) override {
    if (!batch.body.empty() && is_full()) return fail({ErrorCode::no_space, full_message()});
    return store_.append(batch, std::move(view));
  }

  Result<> append_fetched(const Batch& batch, bool for_a_term) override {
    if (!is_full()) return store_.append(batch);
    // Another program may be filling the disk, so one measure is trusted for little of the reserve.
    const std::uint64_t floor = reserve_bytes_ / (for_a_term ? 16 : 2);
    const std::uint64_t written_since = store_.log.written_bytes() - free_as_of_;
    const bool fits = written_since <= reserve_bytes_ / 32 && free_bytes_ >= floor + written_since;
    if (free_bytes_ >= floor) measure_free_bytes();
    return fits ? store_.append(batch) : append(batch);
  }

  bool is_busy() const override { return compactor_.is_short_of_time(); }

  Room room() const override {
    if (is_full()) return Room::none;
    return free_bytes_ < 2 * reserve_bytes_ ? Room::little : Room::plenty;
  }

  void skip_to(StreamId stream, Prefix prefix) override {
    if (prefix.count <= appended(stream).count) return;
    const SkipEntry entry{stream, prefix};
    store_.index.skip(entry, store_.log.append(entry));
  }

  void discard_after(StreamId stream, Prefix end) override {
    if (appended(stream).count > end.count) store_.discard({stream, end});
  }

  bool rewind(StreamId stream, std::uint64_t count) override {
    const BatchIndex::StreamState& state = store_.index[stream];
    count = std::max(count, state.delivered);
    if (state.appended.count <= count) return false;
    cleaner_.forget(stream, count);
    store_.discard({stream, {count, state.seal_at(count)}, true});
    return true;
  }

  RunningSum sum_at(StreamId stream, std::uint64_t count) const override {
    return store_.index[stream].sum_at(count);
  }
  SealedSum first_sealing(StreamId stream, Instant at) const override {
    const BatchIndex::StreamState& state = store_.index[stream];
    const std::uint64_t count = state.first_sealing(at);
    return {state.seal_at(count), state.sum_at(count)};
  }
  LastBatches last_batches(StreamId stream, std::size_t count_max, bool from_base) const override {
    return store_.index.last_batches(stream, count_max, from_base);
  }
  Instant reach(StreamId stream) const override {
    const BatchRef* last = store_.index[stream].find(store_.index[stream].held.count);
    return last != nullptr ? last->reach : beginning_of_time;
  }

  void read_batches(StreamId stream, std::uint64_t first, std::size_t bytes_max,
                    Done<std::vector<Batch>> done) override {
    queries_.read_batches(stream, first, bytes_max, std::move(done));
  }

  void configure(const Config& current) override {
    lane_ = current.settings.kind == DatasetKind::live ? Lane::log : Lane::archive;
    compactor_.configure(current);
    tier_.configure(current);
    remembered_ = {current.forgotten, current.streams_opened, {}};
    for (const Stream& stream : current.streams) remembered_.streams.insert(stream.id);
    forget_streams();
    next_slow_tick_ = next_tick_ = long_ago;
  }

  void learn(const Settings& settings, const Nodes& peers) override {
    retention_.set(settings);
    copier_.set_peers(peers);
    peers_ = peers;
    tier_.learn(settings);
  }

  Keeping keeping(const Config* committed) const override {
    const Instant expiry = retention_.expiry(std::max(store_.below_frontier(), base()));
    const Spans in_force = either(retention_.holds(), {{expiry, end_of_time}});
    const Spans whole = store_.base->kept_with_late_view();
    return {compactor_.settings_in_force(), without(retention_.holds(), whole),
            horizon() > expiry ? horizon_less_older_spans() : beginning_of_time,
            Inventory{expiry, horizon(), store_.whole_through(committed),
                      without(in_force, store_.base->kept), without(in_force, whole)},
            copier_.backfill().unfetched()};
  }

  // One that was away while the retention was short has its peers' horizon, and its own spans
  // beneath that. They must count, or a backup would copy a peer that lacks them.
  Instant horizon_less_older_spans() const {
    const Spans older = without(common(store_.base->kept, {{beginning_of_time, horizon()}}),
                                retention_.spans_for_holds());
    Instant instant = horizon();
    for (const Hold& span : older) instant -= span.to - span.from;
    return std::max(instant, beginning_of_time + 1ns);
  }

  void deliver(StreamId stream, std::uint64_t count) override {
    store_.index.deliver(stream, count);
  }
  Instant delivered_seal(StreamId stream) const override {
    return store_.index.delivered_seal(stream);
  }
  // E2. Once disks are full a side stream may never be heard again, and nothing above its seal
  // could be freed. So it is kept near the frontier while there is still room.
  Instant revision_wanted() const override {
    const bool trails =
        room() != Room::plenty && store_.index.weight_between(late_settled(), store_.frontier) >=
                                      store_.shape.segment_bytes / 4;
    return trails ? store_.below_frontier()
                  : std::min(compactor_.revision_wanted(), tier_.revision_wanted());
  }
  void settle(Instant frontier, Instant late_frontier) override {
    late_frontier = std::min(frontier, late_frontier);
    if (frontier <= store_.frontier && late_frontier <= store_.late_frontier) return;
    store_.frontier = std::max(store_.frontier, frontier);
    store_.late_frontier = std::max(store_.late_frontier, late_frontier);
    store_.settled = std::max(store_.settled, frontier);
    upkeep_is_due_ = true;
  }
  Instant settled() const override { return store_.settled; }
  Instant late_settled() const override { return std::max(base(), store_.late_frontier); }
  Final final_under(const Config& accepted) const override {
    Final kept{store_.whole_through(nullptr), late_settled()};
    for (const auto& [id, state] : store_.index.streams()) {
      const Stream* stream = accepted.find(id);
      if (stream != nullptr ? !stream->closed : raw(id) <= accepted.streams_opened) continue;
      for (const BatchRef& batch : state.batches) {
        if (stream != nullptr && batch.number <= stream->cut.count) continue;
        if (batch.saved > 0) kept.through = std::min(kept.through, batch.stamps.least - 1ns);
        if (batch.rejected != TimeSpan{})
          kept.revisions_before = std::min(kept.revisions_before, batch.reach);
      }
    }
    kept.through = std::max(kept.through, base());
    kept.revisions_before = std::clamp(kept.revisions_before, base(), kept.through);
    return kept;
  }
  void press(const Settings* latest) override { retention_.press(latest); }

  Instant base() const override { return store_.base->at(); }
  std::uint64_t beneath_base(StreamId stream) const override {
    return store_.index[stream].base.count;
  }
  void copy_base(NodeId from, const Config* committed, bool files_may_follow) override {
    copier_.catch_up(from, store_.whole_through(committed), files_may_follow);
  }
  void set_leavers(Nodes leavers) override { copier_.backfill().set_leavers(std::move(leavers)); }
  void put_off_backfill(Uptime until) override { copier_.backfill().put_off_until(until); }
  void copy_spans(NodeId from, Spans spans, Instant peer_through, bool files_may_follow) override {
    copier_.fill(from, std::move(spans), peer_through, files_may_follow);
  }
  std::optional<Spans> take_search() override { return copier_.backfill().take_search(); }
  void offer_records(Peer to, CopyNumber copy, Spans spans) override {
    if (!failed_) offers_.offer(to, copy, std::move(spans));
  }
  bool copying() const override { return copier_.copying(); }

  void query(Query query, Done<QueryAnswer> done) override {
    queries_.query(std::move(query), excusing_unfetched(std::move(done)));
  }
  void query_urgently(Query query, Done<QueryAnswer> done) override {
    queries_.query(std::move(query), excusing_unfetched(std::move(done)), true);
  }
  std::uint64_t progress() override { return queries_.progress(); }
  void tails(std::vector<SensorId> sensors, Done<std::vector<SensorTail>> done) override {
    queries_.tails(std::move(sensors), excusing_unfetched(std::move(done)));
  }
  void find_keys(std::vector<Key> keys, Instant since, Done<FoundKeys> done, Instant until,
                 bool paced) override {
    queries_.find_keys(std::move(keys), {{}, since, until, paced},
                       excusing_unfetched(std::move(done)));
  }
  void find_runs(KeySought sought, Done<FoundRuns> done) override {
    queries_.find_runs(std::move(sought), excusing_unfetched(std::move(done)));
  }
  std::vector<MovedSensor> moves(Instant since, Instant before) const override {
    std::vector<MovedSensor> found;
    std::ranges::copy_if(store_.moves, std::back_inserter(found), [&](const MovedSensor& move) {
      return move.after >= since && move.after < before;
    });
    return found;
  }
  void confirm_moves(const std::vector<MovedSensor>& real, Instant before) override {
    store_.confirm_moves(real, before);
  }
  bool has_moves_in_base() const override { return !store_.base->moves.empty(); }
  Instant horizon() const override { return store_.base->horizon; }

  Spans missing_of(Hold span, bool with_late_view) const override {
    const Spans kept = with_late_view ? store_.base->kept_with_late_view() : store_.base->kept;
    if (span.from < span.to) return without({span}, kept);
    return covers(kept, span) ? Spans() : Spans{span};
  }

  Usage usage() const override {
    Usage usage{store_.log.stored_bytes() + store_.base->tree_bytes + store_.base->late.bytes() +
                    store_.base->rollups.bytes + compactor_.bytes_set_aside(),
                free_bytes_,
                store_.log.written_bytes(),
                copier_.trouble(),
                is_full(),
                compactor_.growth(),
                compactor_.blocks_overdue()};
    if (usage.trouble.empty()) usage.trouble = is_full() ? full_message() : compactor_.trouble();
    if (const Backfill& backfill = copier_.backfill(); backfill.active()) {
      usage.stored_bytes =
          std::min(usage.stored_bytes, store_.log.stored_bytes() + backfill.fetched_bytes());
    }
    usage.tier = tier_.status();
    if (usage.tier && usage.tier->local_bytes)
      usage.stored_bytes = store_.log.stored_bytes() + *usage.tier->local_bytes;
    return usage;
  }

  void on_message(Peer from, CopyMessage&& message, Now now) override {
    if (failed_) return;
    if (const auto* ask = std::get_if<AskChunk>(&message)) {
      // E7. A merge would take this base's word for files that no replica may have.
      if (copier_.backfill().active() && ask->file == current_base && ask->needs_no_batches)
        return send_(from, FileChunk{ask->serial});
      source_.on_ask(from, *ask, now);
    }
    const auto* chunk = std::get_if<FileChunk>(&message);
    if (chunk == nullptr) return;
    if (!chunk->facts && chunk->vouchers.empty()) return copier_.on_chunk(from, *chunk, now);
    if (!is_node(from)) return;
    chunk->facts ? on_facts(node_of(from), *chunk->facts, now) : tier_.on_vouchers(chunk->vouchers);
  }

  void set_awaited(bool awaited) override { awaited_ = awaited; }
  void set_others_stable(Instant stable) override { others_stable_ = stable; }

  Uptime on_turn(Now now) override {
    if (failed_) {
      queries_.do_without_edge();
      return never;
    }
    // These chores look at every stream, and many streams bring many turns.
    const bool tidies = store_.index.streams().size() < many_streams || now.steady >= tidy_at_ ||
                        queries_.any_parked();
    // A live checkpoint rides along with a batch, so that it never costs a sync of its own.
    if ((tidies && store_.log.waiting()) || lane_ == Lane::archive) store_.save_checkpoint();
    if (now.steady >= note_at_ && store_.log.waiting() && lane_ == Lane::log && !is_full()) {
      note_at_ = now.steady + timing::tick;
      store_.note_what_is_final();
    }
    store_.log.flush(lane_);
    const bool behind = tidies && store_.advance(awaited_);
    if (tidies && !behind && lane_ == Lane::log) tidy_at_ = now.steady + timing::tick / 2;
    const bool answered = queries_.resume();
    source_.on_turn(now);
    const Uptime tier_due = tier_.on_turn(now, copying(), copier_.backfill().active());
    const Uptime due =
        std::min({tier_due, copier_.on_turn(now), scrubber_.on_turn(now), keep_up(now)});
    return behind || answered ? now.steady : due;
  }

 private:
  struct Remembered {
    Instant forgotten = end_of_time;
    std::uint64_t streams_opened = 0;
    std::set<StreamId> streams;
  };

  // E7. A reader calls a span lost once every replica has found it damaged.
  template <class T>
  Done<T> excusing_unfetched(Done<T> done) const {
    if (!copier_.backfill().active()) return done;
    return [done = std::move(done)](Result<T> result) {
      if (result || result.error().code != ErrorCode::damaged) return done(std::move(result));
      RARE_PATH("a read needs a file that has yet to be fetched");
      done(fail(ErrorCode::unavailable, "it has yet to fetch that part of the history"));
    };
  }

  bool is_finished() const { return store_.settled == end_of_time; }
  bool is_full() const { return free_bytes_ < reserve_bytes_ && !is_finished(); }
  std::string full_message() const {
    return fmt::format(
        "the disk is full, with under {} MB free. Make room, set a retention, or drop a dataset",
        reserve_bytes_ >> 20);
  }

  void send_facts(NodeId to, bool asks) {
    const PeerFacts facts{asks, tier_.keeper_run(), store_.base->rollups.whole_from};
    send_(peer_of(to), FileChunk{.serial = unasked_serial, .facts = facts});
  }

  void on_facts(NodeId from, const PeerFacts& facts, Now now) {
    if (!contains(peers_, from)) return;
    if (facts.asks) send_facts(from, false);
    if (facts.keeper_run) tier_.on_peers_run(from, *facts.keeper_run);
    copier_.on_peers_rollups(from, facts.rollups_whole_from, now);
  }

  Uptime keep_up(Now now) {
    const bool thorough = now.steady >= next_slow_tick_;
    if (thorough) {
      next_slow_tick_ = now.steady + timing::slow_tick;
      store_.reader.shrink();
      if (tier_.wants_a_voucher() || !store_.base->rollups.coarse().empty()) {
        for (const NodeId peer : peers_) send_facts(peer, true);
      }
      const bool short_of_room = room() != Room::plenty;
      store_.log.keep_spares(!short_of_room && !is_finished());
      if (short_of_room) cleaner_.start(free_bytes_);
      if (lane_ == Lane::log && !is_full()) {
        store_.note_what_has_long_been_final();
        store_.log.flush(lane_);
      }
      // The directory or an open archive may write nothing more for days. This entry ends no
      // stream.
      if (lane_ == Lane::archive && !is_full() && !is_finished() && store_.log.lacks_witness()) {
        store_.log.append(EndEntry{});
        store_.log.flush(lane_);
      }
    }
    const bool awaits_room = is_full() && retention_.is_pressed() && retention_.is_brief();
    const bool looks_for_room = awaits_room && now.steady >= next_full_tick_;
    if (looks_for_room) next_full_tick_ = now.steady + timing::full_tick;
    upkeep_is_due_ |= looks_for_room;
    // A newcomer that its copy fills must say so before it says that it has every file.
    const std::uint64_t copied = copier_.backfill().fetched_bytes() + store_.adoptions;
    if (std::exchange(copied_, copied) != copied || thorough || looks_for_room ||
        store_.log.written_bytes() > measured_at_ + store_.shape.reserve_bytes / 8) {
      measure_free_bytes();
    }
    if (thorough || (upkeep_is_due_ && now.steady >= next_tick_)) {
      next_tick_ = now.steady + timing::tick;
      retention_.count(std::max(store_.below_frontier(), base()), others_stable_, now.steady);
      compactor_.set_awaits_files(copier_.awaits_rollups());
      const bool copies = copier_.copying() && !copier_.awaits_room(now);
      upkeep_is_due_ =
          copies || source_.pins_base(now) || !compactor_.start_next(thorough, free_bytes_);
    }
    // While batches come, one of their turns will do.
    if (upkeep_is_due_) return std::min(next_tick_ + timing::tick, next_slow_tick_);
    if (awaits_room) return std::min(next_full_tick_, next_slow_tick_);
    return is_finished() ? never : next_slow_tick_;  // Its chores can wait for a turn to come.
  }

  void measure_free_bytes() {
    measured_at_ = store_.log.written_bytes();
    if (std::exchange(measuring_, true)) return;
    store_.jobs.run(
        Lane::upkeep, [disk = store_.folder.disk] { return disk->free_bytes(); },
        [this, written = measured_at_ - unsynced_bytes()](const Result<std::uint64_t>& bytes) {
          measuring_ = false;
          if (bytes) free_as_of_ = written;
          free_bytes_ = bytes.value_or(free_bytes_);
        });
  }

  // Whatever is still indexed of such a stream lies past an end that we never heard of.
  void forget_streams() {
    if (base() < remembered_.forgotten) return;
    const auto is_forgotten = [this](StreamId stream) {
      return raw(stream) <= remembered_.streams_opened && !remembered_.streams.contains(stream);
    };
    std::vector<StreamId> forgotten;
    for (const auto& [stream, state] : store_.index.streams()) {
      if (is_forgotten(stream)) forgotten.push_back(stream);
    }
    for (const StreamId stream : forgotten) store_.forget(stream);
  }

  void on_flushed(const Result<>& flushed) {
    if (!flushed) return on_failed(flushed.error());
    store_.index.mark_synced(store_.log.synced_ordinal());
    cleaner_.on_synced();
    listener_.on_synced();
  }

  void on_installed() {
    forget_streams();
    copier_.on_installed();
    upkeep_is_due_ = true;
    next_tick_ = long_ago;
    listener_.on_synced();
  }

  void on_failed(const Error& error) {
    if (std::exchange(failed_, true)) return;
    store_.jobs.abandon();
    listener_.on_failed(error);
  }

  Listener& listener_;
  const CopySource::Send send_;
  const std::function<void(const FileRef&)> repair_ = [this](const FileRef& file) {
    tier_.on_read_failed(file);
  };
  ReplicaStore store_;
  Retention retention_{*store_.base};
  Compactor compactor_;
  CopySource source_;
  RecordOffers offers_{store_, send_};
  Copier copier_;
  tier::GroupTier tier_;
  Scrubber scrubber_;
  LogCleaner cleaner_{store_};
  Queries queries_;

  Lane lane_;
  Nodes peers_;
  Remembered remembered_;
  bool failed_ = false;
  bool awaited_ = false;
  bool upkeep_is_due_ = false;
  Instant others_stable_ = end_of_time;
  Uptime tidy_at_ = long_ago;
  Uptime note_at_ = long_ago;
  Uptime next_tick_ = long_ago;
  Uptime next_slow_tick_ = long_ago;
  Uptime next_full_tick_ = long_ago;
  // The directory has none: the room that the others leave is for it, and for votes.
  const std::uint64_t reserve_bytes_;
  std::uint64_t free_bytes_;
  std::uint64_t measured_at_ = 0;  // The bytes written by then.
  std::uint64_t copied_ = 0;       // It rises with each file or base that comes from a peer.
  std::uint64_t free_as_of_ =
      0;  // Those that were on the disk for the last measure that has ended.
  bool measuring_ = false;
};

}  // namespace
}  // namespace storage

Result<std::unique_ptr<History>> History::open(Disk& disk, Workers& workers, Network& network,
                                               GroupId group, std::string folder,
                                               Listener& listener, const HistoryShape& shape,
                                               tier::Seat seat) {
  const storage::Folder place{&disk, std::move(folder)};
  storage::Recovered recovered = TRY(storage::recover(place));
  return std::make_unique<storage::StoredHistory>(place, workers, network, group, listener, shape,
                                                  recovered, seat);
}

Result<> History::erase(Disk& disk, const std::string& folder) {
  // The vote and the base go first: without them, what a crash leaves here is an old disk.
  const storage::Folder place{&disk, folder};
  std::ignore = disk.remove(place.path_of(storage::vote_name));
  TRY(storage::TwinFile(place, storage::base_name).remove());
  TRY(disk.sync_folder(folder));
  const std::string tree = place.path_of(storage::tree_name);
  for (const std::string& path : {tree + std::string(storage::LooseNotes::written),
                                  tree + std::string(storage::LooseNotes::fetched), tree, folder}) {
    const std::vector<std::string> names = TRY(disk.list(path));
    for (const std::string& name : names) {
      if (name != storage::retired_name) TRY(disk.remove(fmt::format("{}/{}", path, name)));
    }
    TRY(disk.sync_folder(path));
  }
  return {};
}

}  // namespace freezeframe
