// What a backup holds. docs/stored-formats.md has the format.
#pragma once

#include "history/base.h"
#include "wire/query.h"

namespace freezeframe::backup {

// A file that is named by the checksum of its bytes.
struct Piece {
  FileName name{};
  std::uint64_t size = 0;
};

// Delivered batches of one stream, from `first` to `last`.
struct LogPiece {
  StreamId stream{};
  std::uint64_t first = 0;
  Prefix last;
  Piece file;
};

struct GroupCopy {
  GroupId id{};
  NodeId source{};  // The next backup prefers it, since another may have cut its blocks elsewhere.
  Config config;    // Every stream is closed, where the copy of it ends, but keeps its claims.
  Piece base;
  Instant base_at = beginning_of_time;
  std::vector<LogPiece> log;  // Each stream's in order. The first may begin beneath the base.
  Instant whole_to = beginning_of_time;  // It has every record up to here, and some later ones.
  std::optional<DigestSum> digest;       // At its dataset's instant.
  std::uint64_t bytes = 0;               // Of all its files.
};

struct DatasetCut {
  std::string name;
  // Answers up to here were final. It is the end of time for an archive.
  Instant at;
  // Set if the dataset was stalled short of the backup's start: the last revision that is whole.
  std::optional<Instant> stalled_with_revision;
  // Set if it also has the records that were saved past a stalled frontier, up to this stamp.
  std::optional<Instant> saved_through;
  bool rest_is_lost = false;  // Some of its records past `at` are missing, so none is shown.

  // A restore leaves out later records, which some groups have and others lack.
  Instant reach() const { return saved_through.value_or(at); }
};

// One dataset as an earlier backup had it. It stays because the next backup lacked some of it.
struct EarlierCopy {
  struct Part {
    GroupId group{};
    Piece copy;  // A GroupCopy, in that group's folder.
  };

  std::uint32_t number = 0;
  DatasetCut cut;
  std::uint64_t entry_count = 0;  // So many of the directory's entries make its catalogue.
  std::vector<Part> parts;
  Instant kept_since;    // When that next backup began.
  bool dropped = false;  // Otherwise some of its history had expired.
  storage::Spans spans;  // That all its groups have.
  std::optional<std::uint64_t> records;
  bool has_remainder = false;  // It lacks a file, and what is left of it is a copy of its own.
};

// A dataset that the latest backup could not copy. It is as an earlier backup had it, or left out.
struct LeftBehind {
  std::string name;
  std::uint64_t entry_count = 0;  // Its edits in any later entries do not count.
};

struct Manifest {
  static constexpr std::uint16_t latest_version = 4;

  std::uint16_t version = 1;
  std::string cluster;
  Instant taken_at;
  std::vector<Piece> entries;  // The directory's log, which is the catalogue and its history.
  std::uint64_t entry_count = 0;
  std::vector<DatasetCut> datasets;
  std::vector<GroupCopy> groups;
  std::vector<EarlierCopy> earlier;  // Oldest first.
  std::uint32_t copies_numbered = 0;
  // A program decodes what it copies, and would drop the parts that a later release has added.
  std::string release;
  std::vector<LeftBehind> left_behind;

  const GroupCopy* find(GroupId id) const {
    const auto found = std::ranges::find(groups, id, &GroupCopy::id);
    return found != groups.end() ? &*found : nullptr;
  }

  std::uint64_t entry_count_of(const std::string& dataset) const {
    const auto found = std::ranges::find(left_behind, dataset, &LeftBehind::name);
    return found != left_behind.end() ? found->entry_count : entry_count;
  }
};

}  // namespace freezeframe::backup
