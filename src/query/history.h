// One replica's stored history: the Store that the protocol writes, and the queries that read it.
// docs/storage.md explains the files.
#pragma once

#include "history/shape.h"
#include "log/store.h"
#include "tier/host.h"
#include "wire/copy_messages.h"
#include "wire/key_runs.h"
#include "wire/query.h"

namespace freezeframe {

// One thread makes all calls, and none blocks. A query's callback runs once: inside the call if
// the answer was in memory, and otherwise from the `done` of a job or in `on_turn`. It never runs
// after the History is destroyed. Queries go on after a write has failed. The errors are:
//
//   expired       past retention, and not kept by a hold
//   damaged       or missing here, so ask another replica; a repair has been started
//   unavailable   it needs the tier, which cannot be read at present, or a file not yet fetched
//   overloaded    too many queries are waiting for the disk
//   usage         the query makes no sense, or its answer would be too large
class History : public Store {
 public:
  template <class T>
  using Done = std::function<void(Result<T>)>;

  // Blocks while it checks the log. Its time does not depend on the length of the history.
  static Result<std::unique_ptr<History>> open(Disk& disk, Workers& workers, Network& network,
                                               GroupId group, std::string folder,
                                               Listener& listener, const HistoryShape& shape = {},
                                               tier::Seat seat = {});

  // Deletes all the files of a History that is not open. Blocks.
  static Result<> erase(Disk& disk, const std::string& folder);

  // Answers from every batch appended so far. The caller decides when that is final: once
  // `instant_needed` is at or below the frontier, or as a provisional read.
  virtual void query(Query query, Done<QueryAnswer> done) = 0;

  // The same for a writer, who holds the frontier meanwhile. So it waits for neither the edge nor
  // any reader.
  virtual void query_urgently(Query query, Done<QueryAnswer> done) = 0;

  // It changes between two calls only if readers' queries have all got somewhere meanwhile.
  virtual std::uint64_t progress() = 0;

  // The tails of those of `sensors` that this group has heard of, in the order asked.
  virtual void tails(std::vector<SensorId> sensors, Done<std::vector<SensorTail>> done) = 0;

  // Searches newest first. The caller knows that all were stamped, or rejected, in [since, until].
  virtual void find_keys(std::vector<Key> keys, Instant since, Done<FoundKeys> done,
                         Instant until = end_of_time, bool paced = false) = 0;

  // The same for any number of keys, without their records.
  virtual void find_runs(KeySought sought, Done<FoundRuns> done) = 0;

  // The moves out of this group at instants in [since, before).
  virtual std::vector<MovedSensor> moves(Instant since, Instant before) const = 0;

  // A peer whose frontier is past the base has these, in order, up to `before`. Any other that the
  // base has never happened.
  virtual void confirm_moves(const std::vector<MovedSensor>& real, Instant before) = 0;
  virtual bool has_moves_in_base() const = 0;

  // Every instant from here on can be read. Earlier ones have expired, unless a hold keeps them.
  virtual Instant horizon() const = 0;

  // The parts of a span that are no longer here.
  virtual std::vector<Hold> missing_of(Hold span, bool with_late_view) const = 0;

  struct Usage {
    std::uint64_t stored_bytes = 0;   // Of the log and the blocks.
    std::uint64_t free_bytes = 0;     // As of a second ago.
    std::uint64_t written_bytes = 0;  // To the log, since `open`.
    std::string trouble;              // Damage not yet repaired, or a full disk; else empty.
    bool full = false;                // Batches with records are refused.
    double growth = 0;                // Of the blocks, in bytes a second. Zero if it is unknown.
    std::uint32_t blocks_overdue = 0;
    std::optional<TierStatus> tier;
  };
  virtual Usage usage() const = 0;

  // Whether a live read waits, or has just been answered. Work that can is then put off a little.
  virtual void set_awaited(bool awaited) = 0;

  // E1. How far the dataset's other groups are known to be stable. Until this is called, it has
  // none.
  virtual void set_others_stable(Instant stable) = 0;

  // E7. Until then it fetches none of the records that its base was taken without.
  virtual void put_off_backfill(Uptime until) = 0;

  // E8. The spans of the files that no source has sent, each time that they should be sought among
  // all the nodes. The list is empty if only files of other kinds are missing.
  virtual std::optional<std::vector<Hold>> take_search() = 0;

  // E8. Tells that replica which files have the records of these spans, as far as they are here. It
  // makes any that are needed for that. This and serving those files need no turns.
  virtual void offer_records(Peer to, CopyNumber copy, std::vector<Hold> spans) = 0;

  // As in a Machine. Call `on_turn` last in a turn: it starts the writes.
  virtual void on_message(Peer from, CopyMessage&& message, Now now) = 0;
  virtual Uptime on_turn(Now now) = 0;
};

}  // namespace freezeframe
