#include "history/holdings.h"

#include <boost/range/adaptor/reversed.hpp>

#include "base/check.h"

namespace freezeframe::storage {
namespace {

// One step on the machine's thread takes about this much of the log: 25 ms of a group at full load,
// in 0.2 ms.
constexpr std::size_t least_step_bytes = 256 << 10;

// A group of 6,000 sensors or more then keeps 8 MB of final batches in memory.
constexpr std::size_t scale_max = 8;

std::size_t weight_of(const std::vector<BatchRef>& batches) {
  std::size_t weight = 0;
  for (const BatchRef& batch : batches) weight += batch.weight();
  return weight;
}

// Whether those that matter can be decoded here without holding up the next batch.
template <class Matters>
bool at_hand(const std::vector<BatchRef>& batches, std::size_t step_bytes, Matters matters) {
  std::size_t weight = 0;
  for (const BatchRef& batch : batches) {
    if (!matters(batch)) continue;
    if (!batch.recent) return false;
    weight += batch.weight();
  }
  return weight <= 3 * step_bytes;
}

}  // namespace

Holdings::Holdings(const HistoryShape& shape, const Folder& folder, Workers& workers, Base base,
                   Checkpoint checkpoint, RecoveredLog& recovered,
                   std::function<void(Result<>)> on_flushed, std::function<void(Error)> on_failed)
    : shape(shape),
      folder(folder),
      tree_folder{folder.disk, folder.path_of(tree_name)},
      on_failed(std::move(on_failed)),
      jobs(workers),
      log(folder, jobs, shape.segment_bytes, recovered, std::move(on_flushed)),
      index(base.streams, base.clocks, recovered.entries),
      settled(base.at()),
      edge(std::make_shared<Checkpoint>(checkpoint)),
      sensor_tails(std::make_shared<SensorTails>(base.sensor_tails)),
      ring_(shape.pending_bytes),
      caches_(std::make_shared<Caches>()) {
  for (const RecoveredEntry& found : recovered.entries) {
    if (const auto* batch = std::get_if<BatchEntry>(&found.entry)) {
      note_moves(*batch);
    } else if (const auto* saved = std::get_if<CheckpointEntry>(&found.entry)) {
      if (checkpoints_.empty() || saved->at > checkpoints_.back().at) {
        checkpoints_.push_back({saved->at, nullptr, found.place});
      }
    }
  }
  install(std::make_shared<const Base>(std::move(base)), std::move(checkpoint));
  if (checkpoints_.empty()) return;
  // Recovery has just read it, so this can hardly fail; and if it does, the base will serve.
  if (const auto newest = checkpoints_.back().load(true)) {
    *edge = **newest;
  } else {
    checkpoints_.clear();
  }
}

Instant Holdings::whole_through(const Config* committed) const {
  const Instant known = log.damaged() ? settled : std::max(settled, edge->at);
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

Result<> Holdings::append(const Batch& batch) {
  bool in_ring = false;
  const std::deque<BatchRef>& earlier = index[batch.stream].batches;
  const bool wide =
      !batch.side && Ring::is_wide(batch, earlier.empty() ? batch.greatest : earlier.back().reach);
  const auto digested = batch.side || wide ? std::nullopt : digester_.digest(batch);
  if (digested) {
    const BatchEntry entry{batch, digested->saved};
    BatchRef& added = index.add(entry, log.append(entry));
    added.digest = digested->digest;
    for (const auto& [number, at] : digested->superseded) index.supersede(number, added, at);
  } else {
    const BatchContent& content = *TRY(reader.decode(batch));
    const BatchEntry entry = entry_for(batch, content);
    in_ring = wide && ring_.add(batch, content.saved);
    index.add(entry, log.append(entry)).in_ring = in_ring;
    note_moves(entry);
  }
  if (!batch.body.empty() && !batch.side && (!digested || !digested->steady)) {
    Instant& until = in_ring ? tails_eager_until_ : eager_until_;
    until = std::max({until, batch.greatest, batch.seal + 1ns});
  }
  return {};
}

void Holdings::discard(const EndEntry& entry) {
  index.discard(entry);
  digester_.forget(entry.stream);
  if (entry.rewinds) reader.forget();
  log.append(entry);
  empty_ring();
  follow_moves();
}

void Holdings::note_moves(const BatchEntry& entry) {
  for (const MovedSensor& move : entry.moves) {
    moves_in_log_.push_back({entry.batch.stream, entry.batch.number, move});
    moves.insert(move);
  }
}

// Once the index has lost batches, whether to the base or for good.
void Holdings::follow_moves() {
  std::erase_if(moves_in_log_, [this](const MoveInLog& each) {
    const BatchIndex::StreamState& state = index[each.stream];
    return each.number <= state.base.count || each.number > state.appended.count;
  });
  moves = {base->moves.begin(), base->moves.end()};
  for (const MovedSensor& move : false_moves_) moves.erase(move);
  for (const MoveInLog& each : moves_in_log_) moves.insert(each.move);
}

void Holdings::add_moves(Base& next) const {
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

void Holdings::confirm_moves(const std::vector<MovedSensor>& real, Instant before) {
  for (const MovedSensor& move : base->moves) {
    if (move.after < before && !std::ranges::binary_search(real, move)) false_moves_.insert(move);
  }
  follow_moves();
}

bool Holdings::base_has_false_moves() const {
  return !false_moves_.empty() && std::ranges::any_of(base->moves, [this](const MovedSensor& move) {
    return false_moves_.contains(move);
  });
}

void Holdings::forget(StreamId stream) {
  if (!index[stream].batches.empty()) empty_ring();
  index.forget(stream);
  follow_moves();
  sections_.drop_missing(index);
  digester_.forget(stream);
  std::erase_if(unshared(sensor_tails).progress,
                [&](const SensorTails::Progress& progress) { return progress.stream == stream; });
}

// It cannot tell whose records it has, so those that remain are read from their batches again.
void Holdings::empty_ring() {
  ring_ = Ring(shape.pending_bytes);
  index.leave_ring();
}

CheckpointRef Holdings::checkpoint_before(Instant at) const {
  if (at >= edge->at) return {edge->at, edge, {}};
  auto past = std::ranges::upper_bound(checkpoints_, at, {}, &CheckpointRef::at);
  while (past != checkpoints_.begin()) {
    if ((--past)->place.ordinal < log.synced_ordinal()) return *past;
  }
  return base_checkpoint_;
}

Folder Holdings::all_files() const {
  return {tree_folder.disk, tree_folder.path,
          remote ? std::make_shared<TierAccess>(remote) : nullptr};
}

Sources Holdings::sources_at(Instant at) const {
  Sources sources = sources_of({});
  if (at < base->at()) return sources;
  sources.before = checkpoint_before(at);
  if (sources.before.at == at) return sources;
  if (at > edge->at) {
    sources.batches = index.outside_ring(edge->at, at);
    sources.tables = ring_.through(at);
  } else {
    sources.batches = index.overlapping(sources.before.at, at);
    // The edge is in memory, so it is the better one if the instant is recent.
    const auto next = std::ranges::upper_bound(checkpoints_, at, {}, &CheckpointRef::at);
    const bool old = next != checkpoints_.end() && next->place.ordinal < log.synced_ordinal() &&
                     (sources.batches.empty() || !sources.batches.back().recent);
    sources.after = old ? *next : CheckpointRef{edge->at, edge, {}};
  }
  return sources;
}

Sources Holdings::sources_of(std::vector<BatchRef> batches) const {
  return {
      .tree = tree(), .before = base_checkpoint_, .batches = std::move(batches), .caches = caches_};
}

// An outline has an entry or two for each sensor, and should be far smaller than its section.
void Holdings::follow_delivery() {
  constexpr std::size_t bytes_per_sensor = 256;
  sections_.follow(index,
                   std::clamp(bytes_per_sensor * sensor_tails->keys.size(), shape.checkpoint_bytes,
                              std::max(shape.checkpoint_bytes, shape.pending_bytes)));
}

Sources Holdings::sources_for_keys(TimeSpan span) {
  Sources sources = sources_of({});
  sources.rejected = rejections();
  sources.saved = sections_.saved(index, span, sources.batches);
  return sources;
}

SectionList Holdings::sections_in(TimeSpan span) const {
  std::vector<BatchRef> newest;
  return sections_.saved(index, span, newest);
}

SectionList Holdings::rejections() {
  index.deliver_through(below_frontier(), below_late_frontier());
  follow_delivery();
  return sections_.rejected();
}

SectionList Holdings::held_rejections() {
  SectionList all = rejections();
  std::ranges::move(undelivered_rejections(index), std::back_inserter(all));
  return all;
}

Instant Holdings::last_logged(Instant through) {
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

std::vector<BatchRef> Holdings::not_in_tails(std::size_t bytes_max) const {
  std::vector<BatchRef> batches;
  for (const auto& [stream, state] : index.streams()) {
    if (state.batches.empty()) continue;
    std::ranges::move(index.unsuperseded(stream, sensor_tails->count(stream), bytes_max),
                      std::back_inserter(batches));
  }
  return batches;
}

// Each step of the edge decodes a record of every sensor, so with many sensors it must be longer.
std::size_t Holdings::scale() const {
  const std::size_t wanted = shape.checkpoint_spacing * checkpoint_size_ / shape.checkpoint_bytes;
  return std::clamp<std::size_t>(wanted, 1, scale_max);
}

bool Holdings::advance(bool awaited) {
  follow_delivery();
  const std::size_t stride = shape.checkpoint_bytes / 4 * (awaited ? 3 : 2) * scale();
  if (edge->at < eager_until_ || settled == end_of_time ||
      index.weight_between(edge->at, settled) >= stride) {
    const bool more_for_tails = advance_tails();
    if (advance_edge() || more_for_tails) return true;
  } else if (edge->at < tails_eager_until_ && advance_tails()) {
    return true;
  }
  ring_.drop_through(edge->at);
  index.evict(edge->at, settled, shape.recent_bytes * scale(), shape.pending_bytes * scale());
  return false;
}

void Holdings::infer_delivery() {
  index.deliver_through(below_frontier(), below_late_frontier());
  advance_tails();
}

bool Holdings::advance_tails() {
  reader.stay_in_memory(SIZE_MAX);
  if (tails_job_) return false;
  const std::size_t step_bytes = least_step_bytes * scale();
  std::vector<BatchRef> batches = not_in_tails(step_bytes);
  if (batches.empty()) return false;
  if (at_hand(batches, step_bytes, [](const BatchRef&) { return true; })) {
    CHECK(unshared(sensor_tails).add(batches, reader, base->expired_through()),
          "a batch that was checked does not decode");
    return !not_in_tails(1).empty();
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

// Tracked clocks spread a tick's stamps a little past its seal. A step that ended among them would
// decode and hash that batch, and so would the next.
Instant Holdings::between_batches_by(Instant instant) const {
  if (instant == end_of_time || edge->at >= instant || edge->at < eager_until_) return instant;
  const std::vector<BatchRef> cut = index.overlapping(instant - 1ns, instant);
  if (cut.size() != 1 || cut.front().stamps.greatest <= instant) return instant;
  const Instant before = cut.front().stamps.least - 1ns;
  return before > edge->at && before < instant && index.overlapping(before - 1ns, before).empty()
             ? before
             : instant;
}

// Part of a table costs as much to hash as all of it.
Instant Holdings::edge_goal() const { return between_batches_by(ring_.boundary_by(settled)); }

bool Holdings::advance_edge() {
  const Instant goal = edge_goal();
  if (edge_job_ || edge->at >= goal) return false;
  const std::size_t step_bytes = least_step_bytes * scale();
  // All the way, if that needs few batches; or else one step.
  for (const std::size_t weight : {16 * step_bytes, step_bytes}) {
    const Instant to =
        index.weight_between(edge->at, goal) > weight ? *index.cut(edge->at, weight) : goal;
    const std::vector<BatchRef> batches = index.outside_ring(edge->at, to);
    const auto matters = [&](const BatchRef& batch) { return batch.matters_for(edge->at, to); };
    if (!at_hand(batches, step_bytes, matters)) continue;
    CHECK(unshared(edge).advance(to, batches, ring_.through(to), reader),
          "a batch that was checked does not decode");
    return to < goal;
  }
  advance_edge_in_job();
  return false;
}

void Holdings::advance_edge_in_job() {
  RARE_PATH("the edge catches up from the log");
  // An archive's batches may all overlap, and then short steps would read them again and again.
  const std::size_t weight =
      std::max(weight_of(index.overlapping(edge->at, edge->at + 1ns)), 4 * shape.checkpoint_bytes);
  const Instant to = std::min(settled, index.cut(edge->at, weight).value_or(settled));
  std::vector<BatchRef> batches = index.overlapping(edge->at, to);
  edge_job_ = true;
  jobs.run(
      Lane::query,
      [from = edge, to, batches = std::move(batches)]() -> Result<Checkpoint> {
        Checkpoint next = *from;
        BatchReader reader;
        TRY(next.advance(to, batches, {}, reader));
        return next;
      },
      [this](Result<Checkpoint> next) {
        edge_job_ = false;
        if (!next) return on_failed(next.error());
        if (next->at > edge->at) edge = std::make_shared<Checkpoint>(std::move(*next));
      });
}

void Holdings::save_checkpoint() {
  const Instant last = checkpoints_.empty() ? base->at() : checkpoints_.back().at;
  const std::size_t gap =
      std::max(shape.checkpoint_bytes, shape.checkpoint_spacing * checkpoint_size_);
  if (edge->at <= last || index.weight_between(last, edge->at) < gap) return;
  checkpoints_.push_back({edge->at, nullptr, log.append(edge->entry())});
  checkpoint_size_ = checkpoints_.back().place.size;
}

void Holdings::describe_log(Base& next) const {
  next.clocks = index.clocks();
  next.first_ordinal =
      std::min(log.synced_ordinal(), index.first_ordinal(next.streams).value_or(UINT64_MAX));
  const auto first = std::ranges::upper_bound(checkpoints_, next.at(), {}, &CheckpointRef::at);
  if (first != checkpoints_.end()) {
    next.first_ordinal = std::min(next.first_ordinal, first->place.ordinal);
  }
}

bool Holdings::could_release_log() const {
  // Each stream's first batch nearly always settles it, with no walk through all the others.
  for (const auto& [stream, state] : index.streams()) {
    if (!state.batches.empty() && !log.could_release(state.batches.front().place.ordinal))
      return false;
  }
  Base same{{base->at()}, {}, {}, base->streams};
  describe_log(same);
  return log.could_release(same.first_ordinal);
}

void Holdings::install(std::shared_ptr<const Base> next, Checkpoint checkpoint) {
  CHECK(!base || next->at() >= base->at(), "the base is falling");
  base = std::move(next);
  base_checkpoint_ = {base->at(), std::make_shared<const Checkpoint>(std::move(checkpoint)), {}};
  if (edge->at < base->at()) edge = std::make_shared<Checkpoint>(*base_checkpoint_.loaded);
  while (!checkpoints_.empty() && checkpoints_.front().at <= base->at()) checkpoints_.pop_front();
  settled = std::max(settled, base->at());
  index.raise_base(base->streams);
  follow_moves();
  sections_.drop_missing(index);
  log.release(base->first_ordinal);
}

}  // namespace freezeframe::storage
