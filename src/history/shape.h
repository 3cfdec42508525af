// The sizes that shape the files of a history.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/host.h"

namespace freezeframe {

// docs/stored-formats.md has both. Each is also the version in such a block's table of contents.
enum class BlockFormat : std::uint8_t { first = 1, second };

// Tests and the simulator shrink them, to reach every path with little data.
struct HistoryShape {
  // A segment of the log. At 10 MB/s one fills in 0.4 s. A long log gets larger ones.
  std::size_t segment_bytes = 4 << 20;
  // Batches kept in memory once they are final: 100 ms, so that a late live read needs no worker.
  std::size_t recent_bytes = 1 << 20;
  // The same for those that are not final yet: 0.8 s. Past that they are read back from the log.
  std::size_t pending_bytes = 8 << 20;
  // The log between checkpoints, which bounds the scan for a quiet sensor or a digest: this much,
  // and this many times the size of a checkpoint.
  std::size_t checkpoint_bytes = 512 << 10;
  std::size_t checkpoint_spacing = 32;
  // A picture or digest further than this above the newest checkpoint waits for that to catch up.
  std::size_t backlog_bytes = 1 << 20;
  // The log is rewritten into blocks beyond this size. One sensor is sought in it in 10 ms.
  std::size_t log_bytes = 24 << 20;
  // The same when retention is a minute or less, and rewriting would mostly be wasted.
  std::size_t brief_log_bytes = 512 << 20;
  // Rewrites the log as under a long retention however short that is, and expires only blocks. A
  // short benchmark then pays what a user would, in level memory. Off, since it only wastes work
  // otherwise. A scenario's `rewrite` turns it on. See journal/the-record-path.md.
  bool rewrites_all = false;
  // The log that makes one block: 1,000 records of each of 400 sensors.
  std::size_t block_bytes = 10 << 20;
  std::size_t block_bytes_max = 256 << 20;  // With many sensors; see `fitted_to`.
  // A picture decodes one slice of a block: this many records for each sensor, or in all.
  std::size_t slice_records_per_sensor = 64;
  std::size_t slice_records = 4096;
  // Of new blocks. Peers copy each other's files, so the compactor raises it with the config's
  // level. The second has twice as many records of each sensor in a slice.
  BlockFormat format = BlockFormat::first;
  // Sensors are read, and checked, together if they have no more than this in a block between them.
  // At 1,000 records a second each is alone, and a picture takes at most 700 reads at any rate.
  std::size_t band_bytes = 16 << 10;
  // Files of the late log are merged until they have about this many entries.
  std::size_t late_file_weight = 256 << 10;
  // Children of an index.
  std::size_t fanout = 16;
  // One message of a copy, sent every 4 ms at first: 130 MB/s, which leaves room for live traffic.
  std::size_t chunk_bytes = 512 << 10;
  // Batches are refused when less than this is free, so that votes and the directory still work.
  std::uint64_t reserve_bytes = 64 << 20;
  // The latest records and keys of a group's sensors. Their encoding cannot pass 4 GiB, so beyond
  // this the base stays as it is.
  std::size_t picture_bytes_max = std::size_t{3584} << 20;
  // Between two passes of the scrubber.
  Duration scrub_rest = 10min;

  // For a group with this picture. An index has totals for each sensor and channel in each child,
  // however few its records there. So with many, blocks are larger, and an index has fewer.
  // Each block repeats the picture, so they are also larger if that is.
  HistoryShape fitted_to(const Records& picture) const;

  // A few records fill a segment, a block and an index.
  static HistoryShape tiny();
};

}  // namespace freezeframe
