// One replica's stored history: the Store that the protocol writes, and the queries that read it.
// docs/storage.md explains the files.
#pragma once

#include "log/store.h"
#include "wire/copy_messages.h"
#include "wire/query.h"

namespace freezeframe {

// The sizes that shape the files. Tests and the simulator shrink them, to reach every path with
// little data.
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
  // The log that makes one block: 1,000 records of each of 400 sensors.
  std::size_t block_bytes = 10 << 20;
  // A picture decodes one slice of a block: this many records for each sensor, or in all.
  std::size_t slice_records_per_sensor = 64;
  std::size_t slice_records = 4096;
  // Sensors are read, and checked, together if they have no more than this in a block between them.
  // At 1,000 records a second each is alone, and a picture takes at most 700 reads at any rate.
  std::size_t band_bytes = 16 << 10;
  // Children of an index.
  std::size_t fanout = 16;
  // One message of a copy, sent every 4 ms at first: 130 MB/s, which leaves room for live traffic.
  std::size_t chunk_bytes = 512 << 10;
  // Batches are refused when less than this is free, so that votes, and so reads, still work.
  std::uint64_t reserve_bytes = 64 << 20;
  // Between two passes of the scrubber.
  Duration scrub_rest = 10min;

  // A few records fill a segment, a block and an index.
  static HistoryShape tiny();
};

// One thread makes all calls, and none blocks. A query's callback runs once: inside the call if
// the answer was in memory, and otherwise from the `done` of a job or in `on_turn`. It never runs
// after the History is destroyed. Queries go on after a write has failed. The errors are:
//
//   expired       past retention, and not kept by a hold
//   damaged       or missing here, so ask another replica; a repair has been started
//   overloaded    too many queries are waiting for the disk
//   usage         the query makes no sense, or its answer would be too large
class History : public Store {
 public:
  template <class T>
  using Done = std::function<void(Result<T>)>;

  // Blocks while it checks the log. Its time does not depend on the length of the history.
  static Result<std::unique_ptr<History>> open(Disk& disk, Workers& workers, Network& network,
                                               GroupId group, std::string folder,
                                               Listener& listener, const HistoryShape& shape = {});

  // Deletes all the files of a History that is not open. Blocks.
  static Result<> erase(Disk& disk, const std::string& folder);

  // Answers from every batch appended so far. The caller decides when that is final: once
  // `instant_needed` is at or below the frontier, or as a provisional read.
  virtual void query(Query query, Done<QueryAnswer> done) = 0;

  // The tails of those of `sensors` that this group has heard of, in the order asked.
  virtual void tails(std::vector<SensorId> sensors, Done<std::vector<SensorTail>> done) = 0;

  // Searches newest first. The caller knows that all were stamped, or rejected, in [since, until].
  virtual void find_keys(std::vector<Key> keys, Instant since, Done<FoundKeys> done,
                         Instant until = end_of_time) = 0;

  // The moves out of this group at instants in [since, before).
  virtual std::vector<MovedSensor> moves(Instant since, Instant before) const = 0;

  // Every instant from here on can be read. Earlier ones have expired, unless a hold keeps them.
  virtual Instant horizon() const = 0;

  struct Usage {
    std::uint64_t stored_bytes = 0;   // Of the log and the blocks.
    std::uint64_t free_bytes = 0;     // As of a second ago.
    std::uint64_t written_bytes = 0;  // To the log, since `open`.
    std::string trouble;              // Damage not yet repaired, or a full disk; else empty.
  };
  virtual Usage usage() const = 0;

  // As in a Machine. Call `on_turn` last in a turn: it starts the writes.
  virtual void on_message(Peer from, CopyMessage&& message, Now now) = 0;
  virtual Uptime on_turn(Now now) = 0;
};

}  // namespace freezeframe
