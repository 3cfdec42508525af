#include "log/recovery.h"

#include <algorithm>
#include <charconv>

#include "base/check.h"

namespace freezeframe::storage {
namespace {

class Recovery {
 public:
  Recovery(const Folder& folder, std::uint64_t first_ordinal)
      : folder_(folder), first_ordinal_(first_ordinal) {}

  Result<RecoveredLog> run() {
    TRY(read_vote());
    const std::vector<std::string> names = TRY(folder_.disk->list(folder_.path));
    for (const std::string& name : names) {
      if (name.starts_with(segment_prefix)) TRY(scan(name));
    }
    std::ranges::sort(log_.entries, {}, [](const auto& entry) { return entry.place.ordinal; });
    std::ranges::sort(log_.segments, {}, &SegmentUse::end_ordinal);
    judge_holes();
    // Damage may be a bad place on the disk, so the log then goes on in another file.
    if (log_.vote_changed && !log_.segments.empty()) log_.segments.back().resume_at = 0;
    if (!names.empty()) TRY(sync());
    return std::move(log_);
  }

 private:
  Result<> read_vote() {
    Result<VoteFile> vote = folder_.load<VoteFile>(vote_name);
    if (vote) {
      log_.vote = std::move(*vote);
    } else if (vote.error().code == ErrorCode::damaged) {
      RARE_PATH("the vote is damaged");
      log_.vote.damaged = log_.vote_changed = true;
    } else if (vote.error().code != ErrorCode::not_found) {
      return fail(vote.error());
    }
    return {};
  }

  Result<> scan(const std::string& name) {
    std::uint64_t number = 0;
    std::from_chars(name.data() + segment_prefix.size(), name.data() + name.size(), number);
    log_.next_file = std::max(log_.next_file, number + 1);

    const std::string path = folder_.path_of(name);
    SegmentUse use{std::make_shared<Segment>(Segment{path, TRY(folder_.disk->open(path))})};
    use.bytes = TRY(use.segment->file->size());
    bytes_.resize(use.bytes);
    TRY(read_exactly(*use.segment->file, 0, bytes_));
    for (auto frame = next_frame(bytes_, 0); frame;
         frame = next_frame(bytes_, frame->offset + frame->size)) {
      if (frame->ordinal >= first_ordinal_) TRY(take(*frame, use));
    }
    (use.end_ordinal == 0 ? log_.spares : log_.segments).push_back(use);
    return {};
  }

  Result<> take(EntryFrame& frame, SegmentUse& use) {
    Result<LogEntry>& entry = frame.entry;
    if (!entry) {
      return fail(ErrorCode::invalid, "{}: the entry at byte {} is from a later version",
                  use.segment->path, frame.offset);
    }
    if (auto* batch = std::get_if<BatchEntry>(&*entry)) batch->batch.body = {};
    if (auto* checkpoint = std::get_if<CheckpointEntry>(&*entry)) checkpoint->latest = Bytes();
    if (auto* picture = std::get_if<PictureEntry>(&*entry)) picture->latest = Bytes();
    log_.entries.push_back({std::move(*entry),
                            {use.segment, frame.ordinal, static_cast<std::uint32_t>(frame.offset),
                             static_cast<std::uint32_t>(frame.size)}});
    use.end_ordinal = std::max(use.end_ordinal, frame.ordinal + 1);
    use.resume_at = frame.offset + frame.size;
    known_synced_ = std::max(known_synced_, frame.synced);
    return {};
  }

  // Entries past a hole are kept either way: each is whole, and the index takes only those that
  // leave no gap in their stream.
  void judge_holes() {
    std::vector<LogHole>& holes = log_.vote.holes;
    std::erase_if(holes, [this](const LogHole& hole) { return hole.end <= first_ordinal_; });
    log_.next_ordinal = first_ordinal_;
    for (const RecoveredEntry& entry : log_.entries) {
      if (entry.place.ordinal > log_.next_ordinal) judge({log_.next_ordinal, entry.place.ordinal});
      log_.next_ordinal = entry.place.ordinal + 1;
    }
    // A number inside a judged hole must not be used again, or its loss would go unnoticed.
    for (const LogHole& hole : holes) log_.next_ordinal = std::max(log_.next_ordinal, hole.end);
  }

  void judge(LogHole hole) {
    const auto covers = [&](LogHole known) {
      return known.first <= hole.first && hole.end <= known.end;
    };
    if (std::ranges::any_of(log_.vote.holes, covers)) return;
    if (hole.first < known_synced_) {
      RARE_PATH("synced entries of the log are damaged");
      log_.vote.damaged = true;
    } else {
      RARE_PATH("a torn write left a hole in the log");
    }
    log_.vote.holes.push_back(hole);
    log_.vote_changed = true;
  }

  // After a failed sync the kernel may show bytes that it will never write, and report the next
  // sync as a success. So whatever is not known to be synced is written again first.
  Result<> sync() {
    for (const RecoveredEntry& entry : log_.entries) {
      if (entry.place.ordinal < known_synced_) continue;
      bytes_.resize(entry.place.size);
      TRY(read_exactly(*entry.place.segment->file, entry.place.offset, bytes_));
      TRY(entry.place.segment->file->write(entry.place.offset, bytes_));
    }
    for (const SegmentUse& use : log_.segments) {
      if (use.end_ordinal > known_synced_) TRY(use.segment->file->sync());
    }
    return folder_.disk->sync_folder(folder_.path);
  }

  const Folder& folder_;
  std::uint64_t first_ordinal_;
  std::uint64_t known_synced_ = 0;
  RecoveredLog log_;
  Bytes bytes_;
};

}  // namespace

Result<RecoveredLog> recover_log(const Folder& folder, std::uint64_t first_ordinal) {
  return Recovery(folder, first_ordinal).run();
}

}  // namespace freezeframe::storage
