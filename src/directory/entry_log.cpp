#include "directory/entry_log.h"

#include "base/check.h"
#include "base/codec.h"
#include "directory/timing.h"

namespace freezeframe::directory {
namespace {

constexpr std::size_t pages_in_memory = 8;

// What a batch takes on the disk, and an entry in memory, besides its own bytes.
constexpr std::size_t overhead = 160;

// Clients ask again.
constexpr std::size_t old_reads_max = 16;

// Empty if the batch has no entry.
SharedBytes entry_in(const Batch& batch) {
  BatchContent content;
  CHECK(decode_batch(batch, content), "a delivered batch decodes");
  return content.edits.empty() ? SharedBytes() : SharedBytes(std::move(content.edits));
}

}  // namespace

Uptime EntryLog::follow(Now now) {
  const Config* config = replica_.current();
  if (config == nullptr || reading_) return never;
  // A forced recovery leaves a gap in the ids, and may lose what this node's writer had acked.
  auto stream = std::ranges::lower_bound(config->streams, stream_, {}, &Stream::id);
  if (stream != config->streams.end() && stream->closed && taken_ > stream->cut.count) {
    marks_.clear();
    recent_.clear();
    forgotten_ = {};
    trace_ = {};
    ++restarts_;
    recent_bytes_ = taken_ = 0;
    stream = config->streams.begin();
  }
  for (; stream != config->streams.end(); ++stream, taken_ = 0) {
    stream_ = stream->id;
    if (!stream->closed || taken_ < stream->cut.count) break;
    stream_ = StreamId{raw(stream_) + 1};
  }
  if (stream == config->streams.end()) return never;
  const std::uint64_t delivered = stream->closed ? stream->cut.count : replica_.delivered(stream_);
  if (taken_ >= delivered) return never;
  if (now.steady < read_at_) return read_at_;

  reading_ = true;
  read_at_ = now.steady + timing::repeat_every;
  store_.read_batches(stream_, taken_ + 1, page_bytes_,
                      [this, delivered, alive = std::weak_ptr(alive_)](const auto& batches) {
                        if (alive.expired()) return;
                        reading_ = false;
                        if (!batches || batches->empty()) return;
                        read_at_ = long_ago;
                        for (const Batch& batch : *batches) {
                          if (batch.number <= delivered) take(batch);
                        }
                      });
  return now.steady;
}

void EntryLog::take(const Batch& batch) {
  if (batch.stream != stream_ || batch.number != taken_ + 1) return;
  if (taken_ == 0 || bytes_since_mark_ >= page_bytes_) {
    marks_.push_back({stream_, taken_, size(), trace_.last_checksum});
    bytes_since_mark_ = 0;
  }
  SharedBytes stored = entry_in(batch);
  ++taken_;
  bytes_since_mark_ += overhead + stored.size();
  if (stored.empty()) return;
  trace_.add(stored.span());
  recent_bytes_ += overhead + stored.size();
  recent_.push_back({std::move(stored), {stream_, taken_, size() + 1, trace_.last_checksum}});
}

std::uint64_t EntryLog::checksum_of(std::uint64_t number) const {
  return number == forgotten_.entries ? forgotten_.checksum : recent_at(number).after.checksum;
}

void EntryLog::release(std::uint64_t number) {
  for (; forgotten_.entries < number && recent_bytes_ > pages_in_memory * page_bytes_;
       recent_.pop_front()) {
    forgotten_ = recent_.front().after;
    recent_bytes_ -= overhead + recent_.front().stored.size();
  }
}

std::vector<EntryLog::Mark>::const_iterator EntryLog::mark_past(std::uint64_t count) const {
  return std::ranges::upper_bound(marks_, count, {}, &Mark::entries);
}

std::uint64_t EntryLog::mark_before(std::uint64_t count) const {
  return std::prev(mark_past(count))->entries;
}

void EntryLog::read(std::uint64_t after, std::function<void(std::optional<Page>)> done) {
  if (after < forgotten_.entries) {
    if (old_reads_ == old_reads_max) return done(std::nullopt);
    RARE_PATH("directory: old entries are read from the disk");
    const auto next = mark_past(after);
    return read_from_disk(*std::prev(next), after, next != marks_.end() ? next->entries : size(),
                          {}, std::move(done));
  }
  Page page;
  if (after > 0 && after <= size()) page.last_skipped = checksum_of(after);
  for (std::size_t bytes = 0; after < size() && bytes < page_bytes_; ++after)
    bytes += page.entries.emplace_back(at(after + 1)).size();
  done(std::move(page));
}

// The entries up to `end` are all of that stream.
void EntryLog::read_from_disk(Mark from, std::uint64_t after, std::uint64_t end, Page page,
                              std::function<void(std::optional<Page>)> done) {
  if (from.entries == after && after > 0) page.last_skipped = from.checksum;
  if (from.entries == end) return done(std::move(page));
  ++old_reads_;
  store_.read_batches(
      from.stream, from.batches + 1, 2 * page_bytes_,
      [=, this, alive = std::weak_ptr(alive_), restarts = restarts_](const auto& batches) mutable {
        if (alive.expired()) return;
        --old_reads_;
        if (!batches || batches->empty() || restarts != restarts_) return done(std::nullopt);
        for (auto batch = batches->begin(); batch != batches->end() && from.entries < end;
             ++batch) {
          from.batches = batch->number;
          SharedBytes stored = entry_in(*batch);
          if (stored.empty()) continue;
          if (++from.entries == after)
            page.last_skipped = from.checksum = checksum_of_entry(stored);
          if (from.entries > after) page.entries.push_back(std::move(stored));
        }
        read_from_disk(from, after, end, std::move(page), std::move(done));
      });
}

std::optional<std::uint64_t> EntryLog::fingerprint_at(const Mark& mark) const {
  const Config* config = replica_.current();
  if (config == nullptr) return std::nullopt;
  Bytes bytes;
  for (const Stream& stream : config->streams) {
    const bool is_last = stream.id == mark.stream;
    if (is_last ? stream.closed && stream.cut.count < mark.batches : !stream.closed) break;
    const std::uint64_t count = is_last ? mark.batches : stream.cut.count;
    if (count == 0) continue;
    const RunningSum sum = store_.sum_at(stream.id, count);
    if (sum == unknown_sum || store_.held(stream.id).count < count) break;
    codec::Writer(bytes).put(Mark{stream.id, count, 0, raw(sum)});
    if (is_last) return checksum(bytes);
  }
  return std::nullopt;
}

std::optional<EntryLog::Place> EntryLog::place_after(std::uint64_t number) const {
  if (number == 0) return std::nullopt;
  const Mark& last = number == forgotten_.entries ? forgotten_ : recent_at(number).after;
  const std::optional<std::uint64_t> fingerprint = fingerprint_at(last);
  if (!fingerprint) return std::nullopt;
  Place place{{marks_.begin(), mark_past(number - 1)}, *fingerprint};
  place.marks.push_back(last);
  return place;
}

bool EntryLog::resume(const Place& place, const LogTrace& trace) {
  CHECK(size() == 0 && !reading_, "a log resumes before it follows");
  if (place.marks.empty() || place.marks.front().entries != 0 ||
      fingerprint_at(place.marks.back()) != place.fingerprint)
    return false;
  marks_ = place.marks;
  forgotten_ = marks_.back();
  trace_ = trace;
  stream_ = forgotten_.stream;
  taken_ = forgotten_.batches;
  return true;
}

}  // namespace freezeframe::directory
