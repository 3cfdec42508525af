// What a start finds in the log's files (S1).
#pragma once

#include "log/entry.h"
#include "log/folder.h"

namespace freezeframe::storage {

constexpr std::string_view vote_name = "vote";
constexpr std::string_view retired_name = "retired";  // All that a replica keeps once it has left.
constexpr std::string_view segment_prefix = "log-";

// The entries from `first` up to, but not including, `end` are missing.
struct LogHole {
  std::uint64_t first = 0;
  std::uint64_t end = 0;
};

struct VoteFile {
  Bytes vote;
  bool damaged = false;
  std::vector<LogHole> holes;  // Already judged. Later entries would make a torn one look damaged.
};

struct SegmentUse {
  std::shared_ptr<Segment> segment;
  std::uint64_t end_ordinal = 0;  // Above all its entries.
  std::uint64_t bytes = 0;
  // Just past the entries that a start found in it, if the log may go on there. Otherwise zero.
  std::uint64_t resume_at = 0;
};

struct RecoveredEntry {
  LogEntry entry;  // Without a batch's body or a checkpoint's picture.
  EntryPlace place;
};

struct RecoveredLog {
  VoteFile vote;
  bool vote_changed = false;            // By what recovery found.
  std::vector<RecoveredEntry> entries;  // In order.
  std::vector<SegmentUse> segments;     // By `end_ordinal`.
  std::vector<SegmentUse> spares;
  std::uint64_t next_ordinal = 0;
  std::uint64_t next_file = 0;
};

// Checks and syncs every entry from `first_ordinal` on. Needs no free space.
Result<RecoveredLog> recover_log(const Folder& folder, std::uint64_t first_ordinal);

}  // namespace freezeframe::storage
