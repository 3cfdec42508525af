#include "log/batch_index.h"

#include <algorithm>

#include "base/check.h"

namespace freezeframe::storage {
namespace {

using Batches = std::deque<BatchRef>;

// So few are found sooner in the tree, which touches no other memory.
constexpr std::size_t few_streams = 4;

Batches::const_iterator first_past(const Batches& batches, Instant instant) {
  // The live path asks about the last few batches, and a search of all would touch cold memory.
  std::ptrdiff_t last_few = 1;
  while (last_few < std::ssize(batches) && (batches.end() - last_few)->reach > instant)
    last_few *= 2;
  return std::ranges::upper_bound(batches.end() - std::min(last_few, std::ssize(batches)),
                                  batches.end() - last_few / 2, instant, {}, &BatchRef::reach);
}

}  // namespace

const BatchRef* BatchIndex::StreamState::find(std::uint64_t number) const {
  if (number <= base.count || number > base.count + batches.size()) return nullptr;
  return &batches[number - base.count - 1];
}

RunningSum BatchIndex::StreamState::sum_at(std::uint64_t count) const {
  if (const BatchRef* batch = find(count)) return batch->sum;
  return count == base.count ? base_sum : unknown_sum;
}

Instant BatchIndex::StreamState::seal_at(std::uint64_t count) const {
  const BatchRef* batch = find(count);
  return batch != nullptr ? batch->seal : base.seal;
}

std::uint64_t BatchIndex::StreamState::first_sealing(Instant at) const {
  if (base.seal >= at) return base.count;
  const auto first = std::ranges::lower_bound(first_past(batches, at - 1ns), batches.end(), at, {},
                                              &BatchRef::seal);
  return first != batches.end() ? first->number : base.count + batches.size();
}

BatchIndex::BatchIndex(const std::vector<StreamPrefix>& bases,
                       const std::vector<StreamPrefix>& clocks,
                       const std::vector<RecoveredEntry>& entries) {
  raise_base(bases);
  for (const StreamPrefix& clock : clocks) find_or_add(clock.stream).appended = clock.prefix;

  // A batch fetched to mend a hole lies after its successors, so the order of the log won't do.
  std::map<std::pair<StreamId, std::uint64_t>, const RecoveredEntry*> batches;
  for (const RecoveredEntry& recovered : entries) {
    if (const auto* entry = std::get_if<BatchEntry>(&recovered.entry)) {
      batches[{entry->batch.stream, entry->batch.number}] = &recovered;
    } else if (const auto* skip = std::get_if<SkipEntry>(&recovered.entry)) {
      Prefix& appended = find_or_add(skip->stream).appended;
      appended = std::max(appended, skip->prefix);
    } else if (const auto* end = std::get_if<EndEntry>(&recovered.entry); end && end->rewinds) {
      batches.erase(batches.upper_bound({end->stream, end->end.count}),
                    batches.upper_bound({end->stream, UINT64_MAX}));
    }
  }
  for (const auto& [name, recovered] : batches) {
    if (name.second == (*this)[name.first].appended.count + 1) {
      push(std::get<BatchEntry>(recovered->entry), recovered->place);
    }
  }
  for (const RecoveredEntry& recovered : entries) {
    const auto* end = std::get_if<EndEntry>(&recovered.entry);
    if (end != nullptr && !end->rewinds) discard(*end);
  }
  for (auto& [stream, state] : streams_) state.held = state.appended;
}

const BatchIndex::StreamState& BatchIndex::operator[](StreamId stream) const {
  static const StreamState unknown;
  if (streams_.size() > few_streams) {
    const auto found = by_id_.find(raw(stream));
    return found == by_id_.end() ? unknown : *found->second;
  }
  const auto found = streams_.find(stream);
  return found == streams_.end() ? unknown : found->second;
}

BatchIndex::StreamState& BatchIndex::find_or_add(StreamId stream) {
  const auto [entry, is_new] = streams_.try_emplace(stream);
  if (is_new) by_id_[raw(stream)] = &entry->second;
  return entry->second;
}

BatchRef& BatchIndex::push(const BatchEntry& entry, const EntryPlace& place) {
  const Batch& batch = entry.batch;
  StreamState& state = find_or_add(batch.stream);
  CHECK(batch.number == state.base.count + state.batches.size() + 1, "a stream has a gap");
  BatchRef added{
      batch.stream, batch.number, batch.seal, {batch.least, batch.greatest}, entry.rejected};
  added.reach = std::max(batch.seal, batch.greatest);
  if (!state.batches.empty()) {
    const BatchRef& last = state.batches.back();
    added.reach = std::max(added.reach, last.reach);
    added.weight_before = last.weight_before + last.weight();
  }
  added.checksum = batch.checksum;
  added.sum = sum_after(state.sum_at(batch.number - 1), batch.checksum);
  added.saved = entry.saved;
  added.place = place;
  state.batches.push_back(std::move(added));
  state.appended = batch.prefix();
  state.side = batch.side;
  weight_ += state.batches.back().weight();
  added_weight_ += state.batches.back().weight();
  return state.batches.back();
}

BatchRef* BatchIndex::find(StreamId stream, std::uint64_t number) {
  const auto found = streams_.find(stream);
  if (found == streams_.end()) return nullptr;
  StreamState& state = found->second;
  if (number <= state.base.count || number > state.base.count + state.batches.size())
    return nullptr;
  return &state.batches[number - state.base.count - 1];
}

void BatchIndex::add(const BatchEntry& entry, const EntryPlace& place,
                     std::shared_ptr<const BatchView> view) {
  BatchRef& added = push(entry, place);
  added.recent = std::move(view);
  added.checked = true;
  unsynced_.push_back({place.ordinal, {added.stream, entry.batch.prefix()}});
  recent_.push_back({added.stream, added.number, added.weight()});
  recent_bytes_ += added.weight();
}

void BatchIndex::skip(const SkipEntry& entry, const EntryPlace& place) {
  StreamState& state = find_or_add(entry.stream);
  CHECK(state.batches.empty(), "only a clock stream can skip");
  state.appended = entry.prefix;
  unsynced_.push_back({place.ordinal, {entry.stream, entry.prefix}});
}

void BatchIndex::discard(const EndEntry& entry) {
  if ((*this)[entry.stream].appended.count <= entry.end.count) return;
  StreamState& state = find_or_add(entry.stream);
  CHECK(entry.end.count >= std::max(state.base.count, state.delivered),
        "P2: a delivered batch is being discarded");
  for (; !state.batches.empty() && state.batches.back().number > entry.end.count;
       state.batches.pop_back()) {
    weight_ -= state.batches.back().weight();
  }
  // Their sync says nothing of the batches that take their numbers.
  for (Unsynced& each : unsynced_) {
    if (each.reached.stream == entry.stream)
      each.reached.prefix = std::min(each.reached.prefix, entry.end);
  }
  state.appended = entry.end;
  state.held = std::min(state.held, entry.end);
}

void BatchIndex::relocate(StreamId stream, std::uint64_t number, const EntryPlace& to) {
  BatchRef* batch = find(stream, number);
  if (batch == nullptr) return;
  weight_ -= batch->weight();
  batch->place = to;
  weight_ += batch->weight();
}

void BatchIndex::mark_synced(std::uint64_t synced_ordinal) {
  for (; !unsynced_.empty() && unsynced_.front().ordinal < synced_ordinal; unsynced_.pop_front()) {
    const StreamPrefix& reached = unsynced_.front().reached;
    if (const auto found = streams_.find(reached.stream); found != streams_.end()) {
      StreamState& state = found->second;
      state.held = std::max(state.held, std::min(reached.prefix, state.appended));
    }
  }
}

void BatchIndex::deliver(StreamId stream, std::uint64_t count) {
  if (const auto found = streams_.find(stream); found != streams_.end()) {
    StreamState& state = found->second;
    count = std::min(count, state.held.count);
    if (count <= state.delivered) return;
    const BatchRef* first = state.find(std::exchange(state.delivered, count) + 1);
    const BatchRef* last = state.find(count);
    if (first != nullptr && last != nullptr)
      delivered_weight_ += last->weight_before + last->weight() - first->weight_before;
  }
}

void BatchIndex::deliver_through(Instant instant, Instant logged) {
  for (const auto& [stream, state] : streams_) {
    const auto past = first_past(state.batches, state.side ? logged : instant);
    if (past != state.batches.begin()) deliver(stream, std::prev(past)->number);
  }
}

Instant BatchIndex::delivered_seal(StreamId stream) const {
  const StreamState& state = (*this)[stream];
  if (state.delivered <= state.base.count || state.is_clock()) return state.base.seal;
  return state.batches[state.delivered - state.base.count - 1].seal;
}

void BatchIndex::evict(Instant edge, std::size_t final_bytes, std::size_t bytes_max) {
  for (; recent_bytes_ > final_bytes; recent_.pop_front()) {
    const Recent& oldest = recent_.front();
    if (BatchRef* batch = find(oldest.stream, oldest.number)) {
      if (batch->number > find_or_add(batch->stream).held.count) return;
      if (batch->stamps.greatest > edge && recent_bytes_ <= bytes_max) return;
      keep(*batch);
    }
    recent_bytes_ -= oldest.bytes;
  }
}

// Those beneath the base go as others come, so that no turn frees a whole block's, and each new
// batch finds the memory of an old one.
void BatchIndex::keep(BatchRef& batch) {
  const std::shared_ptr<const BatchView> view = std::move(batch.recent);
  const auto is_needless = [this](const Recent& each) {
    return find(each.stream, each.number) == nullptr;
  };
  for (std::size_t freed = 0;
       freed < batch.weight() && !kept_.empty() && is_needless(kept_.front().batch);) {
    freed += kept_.front().batch.bytes;
    drop_oldest_kept();
  }
  // If rewriting is behind, the oldest are those that it wants next.
  if (!view || kept_bytes_ + batch.weight() > kept_bytes_max_) return;
  // The view's many small allocations would break up the heap.
  auto bytes = std::make_shared<const Batch>(view->batch());
  batch.kept = bytes;
  kept_.push_back({{batch.stream, batch.number, batch.weight()}, batch.reach, std::move(bytes)});
  kept_bytes_ += batch.weight();
}

void BatchIndex::drop_oldest_kept() {
  kept_bytes_ -= kept_.front().batch.bytes;
  kept_.pop_front();
}

void BatchIndex::keep_for_rewriting(std::size_t bytes_max, Instant since) {
  kept_bytes_max_ = bytes_max;
  while (!kept_.empty() && (kept_bytes_ > bytes_max || kept_.front().reach <= since))
    drop_oldest_kept();
}

std::vector<BatchRef> BatchIndex::overlapping(Instant after, Instant through) const {
  std::vector<BatchRef> found;
  for (const auto& [stream, state] : streams_) {
    if (state.side) continue;
    for (auto batch = first_past(state.batches, after); batch != state.batches.end(); ++batch) {
      if (batch->stamps.meets(after, through)) found.push_back(*batch);
      if (batch->seal >= through) break;
    }
  }
  return found;
}

std::vector<BatchRef> BatchIndex::with_rejections(Instant through) const {
  std::vector<BatchRef> found;
  for (const auto& [stream, state] : streams_) {
    std::copy_if(state.batches.begin(), first_past(state.batches, through),
                 std::back_inserter(found),
                 [](const BatchRef& batch) { return batch.rejected != TimeSpan(); });
  }
  return found;
}

std::vector<BatchRef> BatchIndex::slice(StreamId stream, std::uint64_t first, std::uint64_t last,
                                        std::size_t bytes_max) const {
  const StreamState& state = (*this)[stream];
  last = std::min(last, state.base.count + state.batches.size());
  std::vector<BatchRef> found;
  std::size_t bytes = 0;
  for (std::uint64_t number = std::max(first, state.base.count + 1); number <= last; ++number) {
    found.push_back(state.batches[number - state.base.count - 1]);
    bytes += found.back().place.size;
    if (bytes >= bytes_max) break;
  }
  return found;
}

std::size_t BatchIndex::weight_between(Instant after, Instant through) const {
  std::size_t weight = 0;
  for (const auto& [stream, state] : streams_) {
    const auto first = first_past(state.batches, after);
    const auto end = first_past(state.batches, through);
    if (first >= end || state.side) continue;
    weight += std::prev(end)->weight_before + std::prev(end)->weight() - first->weight_before;
  }
  return weight;
}

std::optional<Instant> BatchIndex::cut(Instant after, std::size_t weight, bool with_side) const {
  struct Cursor {
    Instant reach;
    Batches::const_iterator batch;
    const Batches* all = nullptr;
  };
  std::vector<Cursor> heap;
  for (const auto& [stream, state] : streams_) {
    if (state.side && !with_side) continue;
    const auto first = first_past(state.batches, after);
    if (first != state.batches.end()) heap.push_back({first->reach, first, &state.batches});
  }
  std::ranges::make_heap(heap, std::greater(), &Cursor::reach);
  while (!heap.empty()) {
    std::ranges::pop_heap(heap, std::greater(), &Cursor::reach);
    Cursor& next = heap.back();
    if (next.batch->weight() >= weight) return next.reach;
    weight -= next.batch->weight();
    if (++next.batch == next.all->end()) {
      heap.pop_back();
    } else {
      next.reach = next.batch->reach;
      std::ranges::push_heap(heap, std::greater(), &Cursor::reach);
    }
  }
  return {};
}

LastBatches BatchIndex::last_batches(StreamId stream, std::size_t count_max, bool from_base) const {
  const StreamState& state = (*this)[stream];
  const std::uint64_t held = state.held.count;
  const std::uint64_t first = from_base ? state.base.count : state.delivered;
  LastBatches last{state.delivered};
  for (std::uint64_t count = held - std::min<std::uint64_t>(held - first, count_max); count <= held;
       ++count) {
    last.sums.push_back(state.sum_at(count));
    last.seals.push_back(state.seal_at(count));
  }
  return last;
}

std::vector<StreamPrefix> BatchIndex::prefixes_through(Instant instant) const {
  std::vector<StreamPrefix> prefixes;
  for (const auto& [stream, state] : streams_) {
    const auto past = first_past(state.batches, instant);
    const Prefix prefix = past == state.batches.begin()
                              ? state.base
                              : Prefix{std::prev(past)->number, std::prev(past)->seal};
    if (prefix.count > 0) prefixes.push_back({stream, prefix, state.sum_at(prefix.count)});
  }
  return prefixes;
}

std::vector<StreamPrefix> BatchIndex::clocks() const {
  std::vector<StreamPrefix> prefixes;
  for (const auto& [stream, state] : streams_) {
    if (state.is_clock()) prefixes.push_back({stream, state.held});
  }
  return prefixes;
}

void BatchIndex::raise_base(const std::vector<StreamPrefix>& bases) {
  for (const auto& [stream, prefix, sum] : bases) {
    StreamState& state = find_or_add(stream);
    const RunningSum own = state.sum_at(prefix.count);
    for (; !state.batches.empty() && state.batches.front().number <= prefix.count;
         state.batches.pop_front()) {
      weight_ -= state.batches.front().weight();
    }
    if (prefix.count > state.base.count) state.base_sum = sum;
    state.base = std::max(state.base, prefix);
    // The base is a peer's, which may have had other batches, or no sums.
    if (own != sum) {
      for (BatchRef& batch : state.batches)
        batch.sum = sum_after(state.sum_at(batch.number - 1), batch.checksum);
    }
    state.held = std::max(state.held, prefix);
    state.appended = std::max(state.appended, prefix);
    state.delivered = std::max(state.delivered, prefix.count);
  }
}

void BatchIndex::forget(StreamId stream) {
  for (const BatchRef& batch : (*this)[stream].batches) weight_ -= batch.weight();
  by_id_.erase(raw(stream));
  streams_.erase(stream);
}

std::optional<std::uint64_t> BatchIndex::first_ordinal(
    const std::vector<StreamPrefix>& bases) const {
  std::optional<std::uint64_t> least;
  for (const auto& [stream, state] : streams_) {
    const auto base = std::ranges::find(bases, stream, &StreamPrefix::stream);
    const std::uint64_t beneath = base == bases.end() ? 0 : base->prefix.count;
    for (const BatchRef& batch : state.batches) {
      if (batch.number > beneath) least = std::min(least.value_or(UINT64_MAX), batch.place.ordinal);
    }
  }
  return least;
}

}  // namespace freezeframe::storage
