#include "log/log.h"

#include <algorithm>

#include "base/check.h"

namespace freezeframe::storage {
namespace {

// Retention frees ten at once after a stall of four seconds, and new pages are costly.
constexpr std::size_t spares_max = 10;

// A longer body ends its system call, which is cheaper than to copy it.
constexpr std::size_t copied_body_max = 8 << 10;

// Each segment holds a file open, so those of a long log grow: one step for every 16 of them.
constexpr std::size_t segments_per_step = 16;
constexpr std::size_t steps_max = 16;

// A burst's buffer is not kept.
constexpr std::size_t idle_buffer_max = 256 << 10;

}  // namespace

Log::Log(Folder folder, Jobs& jobs, std::size_t segment_bytes, RecoveredLog& recovered,
         std::function<void(Result<>)> on_flushed)
    : folder_(std::make_shared<const Folder>(std::move(folder))),
      jobs_(jobs),
      segment_bytes_(segment_bytes),
      on_flushed_(std::move(on_flushed)),
      vote_(recovered.vote),
      synced_vote_(vote_.vote),
      vote_is_stale_(recovered.vote_changed),
      segments_(recovered.segments.begin(), recovered.segments.end()),
      spares_(recovered.spares),
      next_file_(recovered.next_file),
      next_ordinal_(recovered.next_ordinal),
      synced_ordinal_(recovered.next_ordinal) {}

EntryPlace Log::append(LogEntry entry) {
  if (vote_is_stale_) queue_vote();
  if (capacity_ == 0) resume_segment();
  if (offset_ >= capacity_ && may_end_segment()) start_segment();
  witnessed_ = synced_ordinal_;
  if (std::holds_alternative<BatchEntry>(entry)) batches_end_ = next_ordinal_ + 1;
  SegmentUse& last = segments_.back();
  if (waiting_.empty() || waiting_.back().segment != last.segment ||
      !waiting_.back().tail.empty()) {
    waiting_.push_back({last.segment, offset_, std::exchange(idle_buffer_, {})});
  }
  Write& write = waiting_.back();
  const std::size_t start = write.bytes.size();
  SharedBytes body =
      frame_entry(std::move(entry), next_ordinal_, synced_ordinal_, offset_, write.bytes);
  EntryPlace place{last.segment, next_ordinal_, static_cast<std::uint32_t>(offset_),
                   static_cast<std::uint32_t>(write.bytes.size() - start + body.size())};
  if (body.size() > copied_body_max) {
    write.tail = std::move(body);
  } else {
    write.bytes.insert(write.bytes.end(), body.span().begin(), body.span().end());
  }
  offset_ += place.size;
  written_bytes_ += place.size;
  last.end_ordinal = ++next_ordinal_;
  last.bytes = std::max(last.bytes, offset_);
  if (offset_ > capacity_ / 2 && spares_.empty() && !spare_requested_) prepare_spare();
  return place;
}

void Log::save_vote(Bytes vote) {
  vote_.vote = std::move(vote);
  queue_vote();
}

void Log::set_damaged(bool damaged) {
  if (std::exchange(vote_.damaged, damaged) != damaged) queue_vote();
}

void Log::queue_vote() {
  vote_is_stale_ = false;
  if (waiting_.empty() || !waiting_.back().vote) waiting_.emplace_back();
  waiting_.back().vote = vote_;
}

void Log::flush(Lane lane) {
  if (flushing_ || waiting_.empty()) return;
  flushing_ = true;
  // New space must never queue ahead of retention, whose segments would make it unnecessary.
  spare_lane_ = lane == Lane::log ? Lane::archive : Lane::upkeep;
  auto writes = std::make_shared<std::vector<Write>>(std::exchange(waiting_, {}));
  jobs_.run(
      lane, [folder = folder_, writes] { return perform(*folder, *writes); },
      [this, writes, ordinal = next_ordinal_, bytes = written_bytes_](Result<> result) {
        if (result) {
          flushing_ = false;
          synced_ordinal_ = ordinal;
          synced_bytes_ = bytes;
          for (Write& write : *writes) {
            if (write.vote) synced_vote_ = std::move(write.vote->vote);
            if (write.segment && write.bytes.capacity() <= idle_buffer_max) {
              idle_buffer_ = std::move(write.bytes);
              idle_buffer_.clear();
            }
          }
        }
        on_flushed_(std::move(result));
      });
}

Result<> Log::perform(const Folder& folder, const std::vector<Write>& writes) {
  for (auto write = writes.begin(); write != writes.end(); ++write) {
    if (write->vote) {
      TRY(folder.save(vote_name, *write->vote));
      continue;
    }
    Segment& segment = *write->segment;
    if (!segment.file) {
      segment.file = TRY(folder.disk->create(segment.path));
      TRY(folder.disk->sync_folder(folder.path));
    }
    TRY(segment.file->write_both(write->offset, write->bytes, write->tail.span()));
    if (write + 1 == writes.end() || write[1].segment != write->segment) TRY(segment.file->sync());
  }
  return {};
}

std::size_t Log::segment_size() const {
  return segment_bytes_ * std::min(1 + segments_.size() / segments_per_step, steps_max);
}

std::shared_ptr<Segment> Log::name_segment() {
  const std::string name = fmt::format("{}{:06}", segment_prefix, next_file_++);
  return std::make_shared<Segment>(Segment{folder_->path_of(name), nullptr});
}

// Each segment holds a file open, so a start must not add one.
void Log::resume_segment() {
  if (segments_.empty() || segments_.back().resume_at == 0) return;
  offset_ = segments_.back().resume_at;
  capacity_ = segment_size();
}

// Each further segment in a flush is one more sync, and one that is no spare is another. A slow
// disk would then take only a segment or less for each sync, so there a segment grows instead.
bool Log::may_end_segment() const {
  if (!flushing_ || capacity_ == 0 || offset_ >= segment_bytes_ * steps_max) return true;
  return waiting_.empty() && (!spares_.empty() || !keeps_spares_);
}

void Log::start_segment() {
  release(released_);  // A read that pinned a segment may have ended.
  capacity_ = segment_size();
  offset_ = 0;
  spare_requested_ = false;
  if (spares_.empty()) {
    segments_.push_back({name_segment()});
  } else {
    segments_.push_back(std::move(spares_.back()));
    spares_.pop_back();
  }
}

// If this fails or comes too late, the next segment merely grows as it is written.
void Log::prepare_spare() {
  spare_requested_ = true;
  if (!keeps_spares_ || std::exchange(preparing_spare_, true)) return;
  jobs_.run(
      spare_lane_,
      [folder = folder_, spare = SegmentUse{name_segment(), 0, segment_size()}]() {
        const auto prepare = [&]() -> Result<SegmentUse> {
          spare.segment->file = TRY(folder->disk->create(spare.segment->path));
          TRY(spare.segment->file->resize(spare.bytes));
          TRY(spare.segment->file->sync());
          TRY(folder->disk->sync_folder(folder->path));
          return spare;
        };
        Result<SegmentUse> prepared = prepare();
        if (!prepared) static_cast<void>(folder->disk->remove(spare.segment->path));
        return prepared;
      },
      [this](Result<SegmentUse> spare) {
        preparing_spare_ = false;
        if (spare) spares_.push_back(std::move(*spare));
      });
}

std::uint64_t Log::stored_bytes() const {
  std::uint64_t bytes = 0;
  for (const SegmentUse& use : segments_) bytes += use.bytes;
  for (const SegmentUse& use : spares_) bytes += use.bytes;
  return bytes;
}

std::uint64_t Log::bytes_in_ended_segments() const {
  std::uint64_t bytes = 0;
  for (const SegmentUse& use : segments_) bytes += use.bytes;
  return capacity_ > 0 ? bytes - segments_.back().bytes : bytes;
}

bool Log::could_release(std::uint64_t first_needed) const {
  const std::size_t being_written = capacity_ > 0 ? 1 : 0;
  return segments_.size() > being_written && segments_.front().end_ordinal <= first_needed &&
         segments_.front().segment.use_count() == 1;
}

void Log::keep_spares(bool keep) {
  keeps_spares_ = keep;
  if (!keep && !spares_.empty()) release(released_);
}

void Log::release(std::uint64_t first_needed) {
  CHECK(first_needed <= synced_ordinal_, "a base covers entries that are not synced");
  released_ = first_needed;
  std::erase_if(vote_.holes, [&](const LogHole& hole) { return hole.end <= first_needed; });
  for (; could_release(first_needed); segments_.pop_front()) {
    spares_.push_back(std::move(segments_.front()));
  }
  for (; spares_.size() > (keeps_spares_ ? spares_max : 0); spares_.pop_back()) {
    // A file that outlives this is harmless: the next start finds it to be a spare.
    jobs_.run(
        Lane::upkeep,
        [folder = folder_, segment = std::move(spares_.back().segment)] {
          Result<> removed = folder->disk->remove(segment->path);
          segment->file.reset();  // Closing frees the space, which takes a while.
          return removed;
        },
        [](const Result<>&) {});
  }
}

}  // namespace freezeframe::storage
