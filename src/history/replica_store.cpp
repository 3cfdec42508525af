#include "history/replica_store.h"

#include <boost/range/adaptor/reversed.hpp>

#include "base/check.h"

namespace freezeframe::storage {
namespace {

// One step on the machine's thread takes about this much of the log: 50 ms of a group at full load,
// in about 0.2 ms.
constexpr std::size_t least_step_bytes = 512 << 10;

// A group of 6,000 sensors or more then keeps 8 MB of final batches in memory.
constexpr std::size_t scale_max = 8;

constexpr std::size_t digests_max = 256;

// Each picture looks at all the batches past the edge. So after this many, a step pays for itself.
constexpr std::size_t pictures_per_step = 8;

// A group whose log lasts longer is too quiet for reading it back to matter.
constexpr Duration kept_for = 10s;

std::size_t weight_of(const std::vector<BatchRef>& batches) {
  std::size_t weight = 0;
  for (const BatchRef& batch : batches) weight += batch.weight();
  return weight;
}

// Whether they can be read here without holding up the next batch.
bool at_hand(const std::vector<BatchRef>& batches, std::size_t step_bytes) {
  return weight_of(batches) <= 3 * step_bytes &&
         std::ranges::all_of(batches,
                             [](const BatchRef& batch) { return batch.recent != nullptr; });
}

// Too large to be copied, or built again, on the machine's thread.
bool is_large(const HistoryShape& shape, std::size_t bytes) { return bytes > shape.recent_bytes; }

// Of the next checkpoint. A picture may have grown a great deal since the last, or have had none in
// this run.
std::size_t likely_size(const HistoryShape& shape, const Checkpoint& edge, std::size_t last_size) {
  if (!is_large(shape, edge.latest.bytes())) return last_size;
  const Records& rows = edge.latest.rows();
  return std::max(last_size, rows.values.size() + sizeof(SensorId) * rows.size());
}

}  // namespace

ReplicaStore::ReplicaStore(const HistoryShape& shape, const Folder& folder, Workers& workers,
                           Base base, Checkpoint checkpoint, RecoveredLog& recovered,
                           std::function<void(Result<>)> on_flushed,
                           std::function<void(Error)> on_failed)
    : shape(shape),
      folder(folder),
      tree_folder{folder.disk, folder.path_of(tree_name)},
      on_failed(std::move(on_failed)),
      jobs(workers),
      log(folder, jobs, shape.segment_bytes, recovered, std::move(on_flushed)),
      index(base.streams, base.clocks, recovered.entries),
      settled(base.at()),
      edge(std::make_shared<Checkpoint>()),
      sensor_tails(std::make_shared<SensorTails>(base.sensor_tails)),
      caches_(std::make_shared<Caches>()) {
  for (const RecoveredEntry& found : recovered.entries) {
    if (const auto* batch = std::get_if<BatchEntry>(&found.entry)) {
      note_moves(*batch);
    } else if (const auto* end = std::get_if<EndEntry>(&found.entry)) {
      if (!log.damaged()) noted_final_ = std::max(noted_final_, end->final_through);
    } else if (const auto* saved = std::get_if<CheckpointEntry>(&found.entry)) {
      recover_checkpoint({saved->at, nullptr, found.place});
    } else if (const auto* picture = std::get_if<PictureEntry>(&found.entry)) {
      recover_checkpoint({picture->at, nullptr, found.place, false});
    }
  }
  install(std::make_shared<const Base>(std::move(base)), std::move(checkpoint));
  if (checkpoints_.empty()) return;
  // Recovery has just read it, so this can hardly fail; and if it does, the base will serve.
  if (const auto newest = checkpoints_.back().load(true)) {
    edge = std::make_shared<Checkpoint>(**newest);
  } else {
    checkpoints_.clear();
  }
}

void ReplicaStore::recover_checkpoint(CheckpointRef found) {
  if (checkpoints_.empty() || found.at > checkpoints_.back().at)
    checkpoints_.push_back(std::move(found));
}

Instant ReplicaStore::whole_through(const Config* committed) const {
  const Instant known = log.damaged() ? settled : std::max({settled, edge->at, noted_final_});
  if (committed == nullptr || committed->forgotten > base->at() || index.weight() == 0)
    return known;
  for (const auto& [stream, state] : index.streams()) {
    // They lie past an end that this replica never heard of.
    if (!state.batches.empty() && committed->find(stream) == nullptr &&
        raw(stream) <= committed->streams_opened) {
      return known;
    }
  }
  Instant whole = committed->bound;
  for (const Stream& stream : committed->streams) {
    const Prefix held = index[stream.id].held;
    if (stream.side || stream.slot == clock_slot || held.count >= stream.cut.count) continue;
    whole = std::min(whole, std::max(stream.floor, held.seal));
  }
  return std::max(known, whole);
}

Result<> ReplicaStore::append(const Batch& batch, std::shared_ptr<const BatchView> view) {
  if (!view) view = TRY(BatchView::of(batch));
  const BatchEntry entry = entry_for(*view);
  index.add(entry, log.append(entry), view);
  note_moves(entry);
  return {};
}

void ReplicaStore::discard(const EndEntry& entry) {
  index.discard(entry);
  log.append(entry);
  follow_moves();
}

void ReplicaStore::note_moves(const BatchEntry& entry) {
  for (const MovedSensor& move : entry.moves) {
    moves_in_log_.push_back({entry.batch.stream, entry.batch.number, move});
    moves.insert(move);
  }
}

// Once the index has lost batches, whether to the base or for good.
void ReplicaStore::follow_moves() {
  std::erase_if(moves_in_log_, [this](const MoveInLog& each) {
    const BatchIndex::StreamState& state = index[each.stream];
    return each.number <= state.base.count || each.number > state.appended.count;
  });
  moves = {base->moves.begin(), base->moves.end()};
  for (const MovedSensor& move : false_moves_) moves.erase(move);
  for (const MoveInLog& each : moves_in_log_) moves.insert(each.move);
}

void ReplicaStore::add_moves(Base& next) const {
  std::ranges::copy(base->moves, std::back_inserter(next.moves));
  std::erase_if(next.moves,
                [this](const MovedSensor& move) { return false_moves_.contains(move); });
  for (const auto& [stream, number, move] : moves_in_log_) {
    const auto beneath = std::ranges::find(next.streams, stream, &StreamPrefix::stream);
    if (beneath != next.streams.end() && number <= beneath->prefix.count)
      next.moves.push_back(move);
  }
  std::ranges::sort(next.moves);
  next.moves.erase(std::unique(next.moves.begin(), next.moves.end()), next.moves.end());
}

void ReplicaStore::confirm_moves(const std::vector<MovedSensor>& real, Instant before) {
  // A base that 0.6.0 stored has no `last`.
  const auto identity = [](const MovedSensor& move) {
    return std::tuple(move.sensor, move.group, move.after);
  };
  for (const MovedSensor& move : base->moves) {
    if (move.after < before && !std::ranges::binary_search(real, identity(move), {}, identity))
      false_moves_.insert(move);
  }
  follow_moves();
}

bool ReplicaStore::base_has_false_moves() const {
  return !false_moves_.empty() && std::ranges::any_of(base->moves, [this](const MovedSensor& move) {
    return false_moves_.contains(move);
  });
}

void ReplicaStore::forget(StreamId stream) {
  index.forget(stream);
  follow_moves();
  sections_.drop_missing(index);
  std::erase_if(unshared(sensor_tails).progress,
                [&](const SensorTails::Progress& progress) { return progress.stream == stream; });
}

CheckpointRef ReplicaStore::checkpoint_before(Instant at, bool only_picture) const {
  if (at >= edge->at && (edge->digest || only_picture))
    return {edge->at, edge, {}, edge->digest.has_value()};
  auto past = std::ranges::upper_bound(checkpoints_, at, {}, &CheckpointRef::at);
  while (past != checkpoints_.begin()) {
    if ((--past)->place.ordinal < log.synced_ordinal() && (past->has_digest || only_picture))
      return *past;
  }
  return base_checkpoint_;
}

Folder ReplicaStore::all_files() const {
  return {tree_folder.disk, tree_folder.path,
          remote ? std::make_shared<TierAccess>(remote) : nullptr};
}

Sources ReplicaStore::sources_at(Instant at) {
  pictures_past_edge_ += at > edge->at ? 1 : 0;
  Sources sources = sources_of({});
  if (at < base->at()) return sources;
  sources.before = checkpoint_before(at, true);
  if (sources.before.at == at) return sources;
  sources.batches = index.overlapping(sources.before.at, at);
  if (at <= edge->at) {
    // The edge is in memory, so it is the better one if the instant is recent.
    const auto next = std::ranges::upper_bound(checkpoints_, at, {}, &CheckpointRef::at);
    const bool old = next != checkpoints_.end() && next->place.ordinal < log.synced_ordinal() &&
                     (sources.batches.empty() || !sources.batches.back().recent);
    sources.after = old ? *next : checkpoint_before(edge->at, true);
  }
  return sources;
}

Sources ReplicaStore::sources_of(std::vector<BatchRef> batches) const {
  return {
      .tree = tree(), .before = base_checkpoint_, .batches = std::move(batches), .caches = caches_};
}

Sources ReplicaStore::sources_for_checkpoint(Instant at) const {
  Sources sources = sources_of({});
  sources.before = checkpoint_before(at);
  if (sources.before.at < at) sources.batches = index.overlapping(sources.before.at, at);
  return sources;
}

Sources ReplicaStore::sources_for_digest(Instant at) const {
  Sources sources = sources_of({});
  if (at < base->at()) return sources;
  sources.before = checkpoint_before(at);
  if (const auto past = digests_.upper_bound(at);
      past != digests_.begin() && std::prev(past)->first > sources.before.at) {
    const auto& [instant, digest] = *std::prev(past);
    sources.before = {instant, std::make_shared<const Checkpoint>(Checkpoint{instant, digest})};
  }
  if (sources.before.at < at) sources.batches = index.overlapping(sources.before.at, at);
  return sources;
}

void ReplicaStore::note_digest(Instant at, const DigestSum& digest) {
  if (at <= base->at()) return;
  digests_.emplace(at, digest);
  if (digests_.size() <= digests_max) return;
  // Every other one goes, so the rest still span the log.
  for (auto each = digests_.begin(); each != digests_.end() && std::next(each) != digests_.end();)
    each = std::next(digests_.erase(each));
}

// An outline has an entry or two for each sensor, and should be far smaller than its section.
void ReplicaStore::follow_delivery() {
  constexpr std::size_t bytes_per_sensor = 256;
  sections_.follow(index,
                   std::clamp(bytes_per_sensor * sensor_tails->keys.size(), shape.checkpoint_bytes,
                              std::max(shape.checkpoint_bytes, shape.pending_bytes)));
}

Sources ReplicaStore::sources_for_keys(TimeSpan span) {
  Sources sources = sources_of({});
  sources.rejected = rejections();
  sources.saved = sections_.saved(index, span, sources.batches);
  return sources;
}

SectionList ReplicaStore::sections_in(TimeSpan span) const {
  std::vector<BatchRef> newest;
  return sections_.saved(index, span, newest);
}

SectionList ReplicaStore::rejections() {
  index.deliver_through(below_frontier(), below_late_frontier());
  follow_delivery();
  return sections_.rejected();
}

SectionList ReplicaStore::held_rejections() {
  SectionList all = rejections();
  std::ranges::move(undelivered_rejections(index), std::back_inserter(all));
  return all;
}

Instant ReplicaStore::last_logged(Instant through) {
  // Whatever has expired here was logged by the horizon, and another replica may still give it.
  Instant last = through < base->horizon ? base->horizon : beginning_of_time;
  for (const LateRef& file : base->late.files) {
    if (file.shown && file.times().least <= through) last = std::max(last, file.logged.greatest);
  }
  for (const auto& section : held_rejections()) {
    if (section->times().least > through) continue;
    for (const Section::Member& member : boost::adaptors::reverse(section->members())) {
      if (member.times.least > through) continue;
      last = std::max(last, member.logged);
      break;
    }
  }
  return last;
}

std::vector<BatchRef> ReplicaStore::not_in_tails(std::size_t bytes_max) const {
  std::vector<BatchRef> batches;
  for (const auto& [stream, state] : index.streams()) {
    if (state.batches.empty()) continue;
    std::ranges::move(
        index.slice(stream, sensor_tails->count(stream) + 1, state.delivered, bytes_max),
        std::back_inserter(batches));
  }
  return batches;
}

// Each step of the edge decodes a record of every sensor, so with many sensors it must be longer.
std::size_t ReplicaStore::scale() const {
  const std::size_t wanted = shape.checkpoint_spacing *
                             likely_size(shape, *edge, checkpoint_size_) / shape.checkpoint_bytes;
  return std::clamp<std::size_t>(wanted, 1, scale_max);
}

// A step of the edge or the sensor tails touches every sensor's row, so it waits for some batches.
std::size_t ReplicaStore::stride(bool awaited) const {
  return settled == end_of_time ? 0 : shape.checkpoint_bytes / 4 * (awaited ? 3 : 2) * scale();
}

bool ReplicaStore::edge_is_due(bool awaited) const {
  return edge->at < settled && index.added_weight() >= weight_in_edge_ + stride(awaited) &&
         index.weight_between(edge->at, settled) >= stride(awaited);
}

bool ReplicaStore::advance(bool awaited) {
  // A turn that brings no batch answers no read, like the one in which a read is sent ahead.
  awaited &= std::exchange(synced_at_last_turn_, log.synced_ordinal()) != log.synced_ordinal() ||
             !log.synced();
  follow_delivery();
  // They read the same batches, so they go together while those are in the cache.
  const bool moves_edge = edge_is_due(awaited);
  const bool more_for_tails =
      (moves_edge || index.delivered_weight() >= weight_in_tails_ + stride(true) * 4 / 3) &&
      advance_tails();
  const bool more_for_edge =
      (moves_edge || pictures_past_edge_ >= pictures_per_step) && advance_edge();
  if (more_for_tails || more_for_edge) return true;
  const bool will_rewrite = edge_hashes == false;
  index.keep_for_rewriting(will_rewrite ? shape.log_bytes * 5 / 4 * scale() : 0,
                           std::max(settled, beginning_of_time + kept_for) - kept_for);
  index.evict(edge->at, shape.recent_bytes * scale(), shape.pending_bytes * scale());
  return false;
}

void ReplicaStore::infer_delivery() {
  index.deliver_through(below_frontier(), below_late_frontier());
  advance_tails();
}

bool ReplicaStore::advance_tails() {
  reader.stay_in_memory(SIZE_MAX);
  if (tails_job_) return false;
  const std::size_t step_bytes = least_step_bytes * scale();
  std::vector<BatchRef> batches = not_in_tails(step_bytes);
  const bool needs_a_long_copy =
      sensor_tails.use_count() > 1 &&
      is_large(shape, sensor_tails->keys.size() * sizeof(SensorTails::Keys));
  if (batches.empty() || (at_hand(batches, step_bytes) && !needs_a_long_copy)) {
    CHECK(batches.empty() || unshared(sensor_tails).add(batches, reader, base->expired_through()),
          "a batch that was checked does not decode");
    const bool more = !batches.empty() && !not_in_tails(1).empty();
    if (!more) weight_in_tails_ = index.delivered_weight();
    return more;
  }
  tails_job_ = true;
  jobs.run(
      Lane::query,
      [from = sensor_tails, batches = not_in_tails(16 * step_bytes),
       horizon = base->expired_through()]() -> Result<SensorTails> {
        SensorTails next = *from;
        BatchReader reader;
        TRY(next.add(batches, reader, horizon));
        return next;
      },
      [this, from = sensor_tails](Result<SensorTails> next) {
        tails_job_ = false;
        if (!next) return on_failed(next.error());
        // Otherwise a peer's has been put in its place.
        if (sensor_tails == from) sensor_tails = std::make_shared<SensorTails>(std::move(*next));
      });
  return false;
}

bool ReplicaStore::advance_edge() {
  if (edge_job_ || edge->at >= settled) return false;
  pictures_past_edge_ = 0;
  follow_edge_hashes();
  const std::size_t step_bytes = least_step_bytes * scale();
  const Instant to = index.weight_between(edge->at, settled) > step_bytes
                         ? *index.cut(edge->at, step_bytes)
                         : settled;
  const std::vector<BatchRef> batches = index.overlapping(edge->at, to);
  const bool in_place = is_large(shape, edge->latest.bytes());
  if (!at_hand(batches, step_bytes) ||
      (in_place && (edge.use_count() > 1 || is_large(shape, edge->newcomers.bytes())))) {
    advance_edge_in_job();
    return false;
  }
  reader.stay_in_memory(SIZE_MAX);
  if (in_place) RARE_PATH("a large edge advances in place");
  Checkpoint& next = unshared(edge);
  CHECK(in_place ? next.advance_in_place(to, batches, reader) : next.advance(to, batches, reader),
        "a batch that was checked does not decode");
  weight_in_edge_ =
      index.added_weight() - std::min(index.added_weight(), index.weight_between(to, end_of_time));
  return to < settled;
}

void ReplicaStore::advance_edge_in_job() {
  RARE_PATH("the edge catches up from the log");
  // An archive's batches may all overlap, and then short steps would read them again and again.
  // Each step also copies the picture.
  const std::size_t weight = std::max({weight_of(index.overlapping(edge->at, edge->at + 1ns)),
                                       4 * shape.checkpoint_bytes, edge->latest.bytes()});
  const Instant to = std::min(settled, index.cut(edge->at, weight).value_or(settled));
  const std::vector<BatchRef> batches = index.overlapping(edge->at, to);
  edge_job_ = true;
  jobs.run(
      Lane::query,
      [from = edge, to, batches]() -> Result<Checkpoint> {
        Checkpoint next = *from;
        BatchReader reader;
        TRY(next.advance(to, batches, reader));
        return next;
      },
      [this](Result<Checkpoint> next) {
        edge_job_ = false;
        if (!next) return on_failed(next.error());
        if (next->at > edge->at) edge = std::make_shared<Checkpoint>(std::move(*next));
      });
}

// The edge does not wait to regain its digest. Jobs hash the log until the rest is in memory.
void ReplicaStore::follow_edge_hashes() {
  if (!edge_hashes || *edge_hashes == edge->digest.has_value() || digest_job_) return;
  if (edge->digest) return unshared(edge).digest.reset();
  Sources sources = sources_for_digest(edge->at);
  reader.stay_in_memory(least_step_bytes * scale());
  if (const Result<DigestSum> digest = digest_in_log(sources, reader, edge->at)) {
    unshared(edge).digest = *digest;
    return;
  }
  digest_job_ = true;
  jobs.run(
      Lane::upkeep,
      [sources = std::move(sources), at = edge->at] {
        BatchReader reader;
        return digest_in_log(sources, reader, at);
      },
      [this, at = edge->at](const Result<DigestSum>& digest) {
        digest_job_ = false;
        if (!digest) return on_failed(digest.error());
        note_digest(at, *digest);
        follow_edge_hashes();
      });
}

void ReplicaStore::save_checkpoint() {
  const std::size_t gap =
      std::max(shape.checkpoint_bytes,
               shape.checkpoint_spacing * likely_size(shape, *edge, checkpoint_size_));
  if (index.added_weight() < weight_in_checkpoint_ + gap) return;
  const Instant last = checkpoints_.empty() ? base->at() : checkpoints_.back().at;
  if (edge->at <= last || index.weight_between(last, edge->at) < gap || !picture_fits()) return;
  weight_in_checkpoint_ = weight_in_edge_;
  checkpoints_.push_back(
      {edge->at, nullptr, log.append(edge->log_entry()), edge->digest.has_value()});
  checkpoint_size_ = checkpoints_.back().place.size;
}

void ReplicaStore::note_what_has_long_been_final() {
  note_final_if_new(std::exchange(final_at_last_call_, below_frontier()));
}

void ReplicaStore::note_final_if_new(Instant through) {
  const Instant known =
      std::max(noted_final_, checkpoints_.empty() ? base->at() : checkpoints_.back().at);
  // I8. A forced recovery gives up all the instants after the last note, even in an idle group.
  constexpr Duration idle_note_every = std::chrono::seconds(10);
  if (through <= known ||
      (index.weight_between(known, through) == 0 && through < known + idle_note_every))
    return;
  noted_final_ = below_frontier();
  log.append(EndEntry{.final_through = noted_final_});
}

void ReplicaStore::describe_log(Base& next) const {
  next.clocks = index.clocks();
  next.first_ordinal =
      std::min(log.synced_ordinal(), index.first_ordinal(next.streams).value_or(UINT64_MAX));
  const auto first = std::ranges::upper_bound(checkpoints_, next.at(), {}, &CheckpointRef::at);
  if (first != checkpoints_.end()) {
    next.first_ordinal = std::min(next.first_ordinal, first->place.ordinal);
  }
}

bool ReplicaStore::picture_fits() const {
  return edge->latest.bytes() + edge->newcomers.bytes() +
             sensor_tails->keys.size() * sizeof(SensorTails::Keys) <=
         shape.picture_bytes_max;
}

bool ReplicaStore::could_release_log() const {
  // Each stream's first batch nearly always settles it, with no walk through all the others.
  for (const auto& [stream, state] : index.streams()) {
    if (!state.batches.empty() && !log.could_release(state.batches.front().place.ordinal))
      return false;
  }
  Base same{{base->at()}, {}, {}, base->streams};
  describe_log(same);
  return log.could_release(same.first_ordinal);
}

void ReplicaStore::install(std::shared_ptr<const Base> next, Checkpoint checkpoint) {
  CHECK(!base || next->at() >= base->at(), "the base is falling");
  base = std::move(next);
  CHECK(checkpoint.newcomers.rows().empty(), "a base's picture is one table");
  const auto own = std::make_shared<Checkpoint>(std::move(checkpoint));
  base_checkpoint_ = {base->at(), own, {}};
  if (edge->at < base->at()) edge = own;
  while (!checkpoints_.empty() && checkpoints_.front().at <= base->at()) checkpoints_.pop_front();
  digests_.erase(digests_.begin(), digests_.upper_bound(base->at()));
  settled = std::max(settled, base->at());
  index.raise_base(base->streams);
  follow_moves();
  sections_.drop_missing(index);
  log.release(base->first_ordinal);
}

}  // namespace freezeframe::storage
