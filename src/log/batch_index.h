// Where each batch above the base is, what instants it covers, and how much of each stream is held.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>

#include "log/recovery.h"
#include "wire/batch_view.h"
#include "wire/running_sum.h"

namespace freezeframe::storage {

struct BatchRef {
  StreamId stream{};
  std::uint64_t number = 0;
  Instant seal;
  TimeSpan stamps;
  TimeSpan rejected;
  // The greatest seal or stamp of the stream up to here, so it never falls. It is the logging stamp
  // of the rejected records.
  Instant reach;
  std::uint64_t weight_before = 0;  // Of the stream, from some start.
  std::uint64_t checksum = 0;
  RunningSum sum{};
  std::uint32_t saved = 0;
  EntryPlace place;
  std::shared_ptr<const BatchView> recent;  // Kept at least until it is synced.
  std::weak_ptr<const Batch> kept;          // After that, perhaps, until it is rewritten.
  bool checked = false;                     // Its streaks were, as it came in this run.

  // Its size; but even an empty batch costs memory here, and time at a start.
  std::size_t weight() const { return std::max<std::size_t>(place.size, weight_min); }
  static constexpr std::size_t weight_min = 1024;
};

struct StreamPrefix {
  StreamId stream{};
  Prefix prefix;
  RunningSum sum{};
};

class BatchIndex {
 public:
  struct StreamState {
    Prefix base;
    Prefix held;
    Prefix appended;
    std::uint64_t delivered = 0;
    std::deque<BatchRef> batches;  // From base.count + 1 on. A clock stream has none.
    bool side = false;
    RunningSum base_sum = first_sum;

    bool is_clock() const { return appended.count > base.count + batches.size(); }

    // Null beneath the base, and past what is appended.
    const BatchRef* find(std::uint64_t number) const;
    RunningSum sum_at(std::uint64_t count) const;
    Instant seal_at(std::uint64_t count) const;  // The base's, if there is no such batch.

    // The number of the first batch that is sealed at or past the instant, or else of the last.
    std::uint64_t first_sealing(Instant at) const;
  };

  // Takes, of each stream, the entries that follow its base with no gap.
  BatchIndex(const std::vector<StreamPrefix>& bases, const std::vector<StreamPrefix>& clocks,
             const std::vector<RecoveredEntry>& entries);
  BatchIndex(const BatchIndex&) = delete;
  BatchIndex& operator=(const BatchIndex&) = delete;

  const std::map<StreamId, StreamState>& streams() const { return streams_; }
  const StreamState& operator[](StreamId stream) const;
  std::size_t weight() const { return weight_; }

  void add(const BatchEntry& entry, const EntryPlace& place, std::shared_ptr<const BatchView> view);
  void skip(const SkipEntry& entry, const EntryPlace& place);
  void discard(const EndEntry& entry);
  void relocate(StreamId stream, std::uint64_t number,
                const EntryPlace& to);  // If it is still here.
  void mark_synced(std::uint64_t synced_ordinal);

  void deliver(StreamId stream, std::uint64_t count);
  // A seal beneath the frontier proves delivery, even in a stream that the config has forgotten.
  // A side stream's has to be beneath the late frontier.
  void deliver_through(Instant instant, Instant logged);
  Instant delivered_seal(StreamId stream) const;

  // Of all the batches that it has had in this run.
  std::uint64_t added_weight() const { return added_weight_; }

  // Of all the batches that were delivered in this run.
  std::uint64_t delivered_weight() const { return delivered_weight_; }

  // Lets go of the oldest bodies that are synced: while more than `final_bytes` are in memory,
  // those that a checkpoint at `edge` has passed; and any while more than `bytes_max` are.
  void evict(Instant edge, std::size_t final_bytes, std::size_t bytes_max);

  // Up to so many bytes of what `evict` lets go stay in memory all the same, for the jobs that will
  // rewrite them. They go once they are beneath the base, or if they reach no further than `since`.
  void keep_for_rewriting(std::size_t bytes_max, Instant since);

  // Those with a saved record in (after, through].
  std::vector<BatchRef> overlapping(Instant after, Instant through) const;
  // Those that have a rejected record, and reach no further than this.
  std::vector<BatchRef> with_rejections(Instant through) const;
  // Those of a stream from number `first` to `last`, but none after `bytes_max` is reached.
  std::vector<BatchRef> slice(StreamId stream, std::uint64_t first, std::uint64_t last,
                              std::size_t bytes_max = SIZE_MAX) const;

  // Of the batches whose reach is in (after, through], but for those of side streams.
  std::size_t weight_between(Instant after, Instant through) const;

  // The first instant by which batches reaching past `after` weigh this much. If that instant is
  // final, every replica finds the same one.
  std::optional<Instant> cut(Instant after, std::size_t weight, bool with_side = false) const;

  LastBatches last_batches(StreamId stream, std::size_t count_max, bool from_base) const;

  // What would be beneath a base at this instant.
  std::vector<StreamPrefix> prefixes_through(Instant instant) const;
  std::vector<StreamPrefix> clocks() const;
  void raise_base(const std::vector<StreamPrefix>& bases);
  void forget(StreamId stream);

  // The least ordinal of a batch above these bases.
  std::optional<std::uint64_t> first_ordinal(const std::vector<StreamPrefix>& bases) const;

 private:
  struct Unsynced {
    std::uint64_t ordinal = 0;
    StreamPrefix reached;
  };
  struct Recent {
    StreamId stream{};
    std::uint64_t number = 0;
    std::size_t bytes = 0;
  };

  struct Kept {
    Recent batch;
    Instant reach;
    std::shared_ptr<const Batch> bytes;
  };

  void keep(BatchRef& batch);
  void drop_oldest_kept();
  StreamState& find_or_add(StreamId stream);
  BatchRef& push(const BatchEntry& entry, const EntryPlace& place);
  BatchRef* find(StreamId stream, std::uint64_t number);

  std::map<StreamId, StreamState> streams_;
  // Each turn looks every stream up several times, and a group may have a thousand.
  boost::unordered_flat_map<std::uint64_t, StreamState*> by_id_;
  std::size_t weight_ = 0;
  std::uint64_t added_weight_ = 0;
  std::uint64_t delivered_weight_ = 0;
  std::deque<Unsynced> unsynced_;
  std::deque<Recent> recent_;
  std::size_t recent_bytes_ = 0;
  std::deque<Kept> kept_;
  std::size_t kept_bytes_ = 0;
  std::size_t kept_bytes_max_ = 0;
};

}  // namespace freezeframe::storage
