// The entries of the log, and the frame around each.
#pragma once

#include "base/host.h"
#include "wire/query.h"

namespace freezeframe {
class BatchView;
}

namespace freezeframe::storage {

// A closed span of instants. Upside down if it is empty.
struct TimeSpan {
  Instant least = end_of_time;
  Instant greatest = beginning_of_time;

  void cover(const TimeSpan& other) {
    least = std::min(least, other.least);
    greatest = std::max(greatest, other.greatest);
  }
  // Whether it shares an instant with (after, through].
  bool meets(Instant after, Instant through) const {
    return least <= greatest && greatest > after && least <= through;
  }
  bool operator==(const TimeSpan&) const = default;
};

// A batch, with what recovery would otherwise have to decode it for.
struct BatchEntry {
  Batch batch;
  std::uint32_t saved = 0;
  TimeSpan rejected;
  std::vector<MovedSensor> moves;
};

BatchEntry entry_for(const BatchView& batch);

// A clock stream has reached this prefix.
struct SkipEntry {
  StreamId stream{};
  Prefix prefix;
};

// The stream's batches past this prefix are void.
struct EndEntry {
  StreamId stream{};
  Prefix end;
  bool rewinds = false;  // Only those before this entry are, and others may take their numbers.
  // In one that ends no stream: the entries before it have every record up to here, and no other.
  Instant final_through = beginning_of_time;
};

// The snapshot at an instant, in brief. It is a fact about the group, true on any replica.
struct CheckpointEntry {
  Instant at = beginning_of_time;
  DigestSum digest;
  Bytes latest;  // The picture, encoded; or nothing if it is empty.
};

// A checkpoint with no digest. Release 0.8.0 refuses a log that has one.
struct PictureEntry {
  Instant at = beginning_of_time;
  Bytes latest;
};

using LogEntry = std::variant<BatchEntry, SkipEntry, EndEntry, CheckpointEntry, PictureEntry>;

struct EntryFrame {
  // Counts entries over the log's whole life. A recycled file's old entries are still well formed,
  // and only this gives them away.
  std::uint64_t ordinal = 0;
  // All entries before this one were synced when the frame was made. So a hole beneath it is
  // damage, and any other is a torn write.
  std::uint64_t synced = 0;
  Result<LogEntry> entry;  // An error if it comes from a later version.
  std::size_t offset = 0;  // In its segment.
  std::size_t size = 0;
};

// Appends the frame to `out`, all but a batch's body, which it returns and which must follow. So
// the body need be neither copied nor hashed again. The frame is valid only at that offset.
SharedBytes frame_entry(LogEntry entry, std::uint64_t ordinal, std::uint64_t synced,
                        std::uint64_t offset, Bytes& out);

// The first valid frame that starts at or after `offset` in a segment's bytes.
std::optional<EntryFrame> next_frame(ByteSpan segment, std::size_t offset);

// One life of one file. It is not recycled while anyone shares it.
struct Segment {
  std::string path;
  std::shared_ptr<File> file;  // Set by the time that an entry in it is synced.
};

struct EntryPlace {
  std::shared_ptr<const Segment> segment;
  std::uint64_t ordinal = 0;
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
};

// Blocks. The entry must be synced. Any failure is `damaged`.
Result<LogEntry> read_entry(const EntryPlace& place);

// Never blocks: gives nothing unless the entry is in the kernel's cache, and is sound.
std::optional<LogEntry> read_cached_entry(const EntryPlace& place);

}  // namespace freezeframe::storage
