// What the group protocol needs of a replica's storage.
#pragma once

#include <functional>

#include "base/host.h"
#include "wire/group_messages.h"

namespace freezeframe {

class BatchView;

// One thread makes all calls, and none blocks. Changes reach the disk in the order of the calls,
// starting at the next `on_turn`. After `open`, everything that the store reports is synced (S1).
class Store {
 public:
  // Called on the owner's thread, from the `done` of a job, and never inside a call to the store.
  class Listener {
   public:
    virtual ~Listener() = default;

    // `held`, `vote`, `base` or `copying` may have changed.
    virtual void on_synced() = 0;

    // A write or a sync failed, or held batches turned out to be damaged. The store writes nothing
    // more. Its owner destroys it, waits for its jobs, and opens it again (S2).
    virtual void on_failed(const Error& error) = 0;
  };

  virtual ~Store() = default;

  // ---- The vote: a replica's promise and accepted config, opaque here ----

  // The latest that is synced. Empty on an empty disk, or if it was damaged.
  virtual const Bytes& vote() const = 0;
  virtual void save_vote(Bytes vote) = 0;

  // Whether synced data was found damaged or missing (a torn tail is not that). It stays true
  // across restarts, until `mark_repaired`.
  virtual bool damaged() const = 0;
  virtual void mark_repaired() = 0;

  // ---- Streams ----

  // The gapless prefix that is synced, and that which has been appended. Zero if unknown.
  virtual Prefix held(StreamId stream) const = 0;
  virtual Prefix appended(StreamId stream) const = 0;

  // It has no batch of any stream, and no base.
  virtual bool blank() const = 0;

  // Whether every call so far has reached the disk.
  virtual bool synced() const = 0;

  // Appended but not yet synced. The caller bounds this.
  virtual std::size_t unsynced_bytes() const = 0;

  // The batch is the next after `appended`, and its checksum and seal have been checked. Fails,
  // and stores nothing, if the body does not decode. A caller that has its view passes that too.
  Result<> append(const Batch& batch) { return append(batch, nullptr); }
  virtual Result<> append(const Batch& batch, std::shared_ptr<const BatchView> view) = 0;

  // The same for one that a peer holds. Disks fill at different batches, and an epoch whose members
  // cannot catch up with each other delivers nothing, not even the seals that retention needs. So
  // this may use half of the room that is kept free, or nearly all if a term waits for it.
  virtual Result<> append_fetched(const Batch& batch, bool for_a_term) = 0;

  // With `none`, batches with records are refused.
  enum class Room { plenty, little, none };
  virtual Room room() const = 0;

  // Whether its upkeep has lately been short of time.
  virtual bool is_busy() const { return false; }

  // Raises a clock stream, whose batches are all empty, in one step.
  virtual void skip_to(StreamId stream, Prefix prefix) = 0;

  // The stream is closed. Batches past `end` are dropped: `held`, `appended` and queries lose them
  // at once, and a later sync makes that durable. Does nothing if there are none.
  virtual void discard_after(StreamId stream, Prefix end) = 0;

  // W5. Drops the batches after the first `count`, but no delivered one, so that others can take
  // their numbers. Returns whether there were any.
  virtual bool rewind(StreamId stream, std::uint64_t count) = 0;

  // Of that many batches. It is unknown beneath the base, and past what is appended.
  virtual RunningSum sum_at(StreamId stream, std::uint64_t count) const = 0;

  // Of the first batch that is sealed at or past the instant.
  struct SealedSum {
    Instant seal;
    RunningSum sum{};
  };
  virtual SealedSum first_sealing(StreamId stream, Instant at) const = 0;

  // At most so many of those that are held: from the last delivered one on, or `from_base`.
  virtual LastBatches last_batches(StreamId stream, std::size_t count_max,
                                   bool from_base) const = 0;

  // The greatest seal or stamp of those that are held above the base.
  virtual Instant reach(StreamId stream) const = 0;

  // Held batches from `first` on, about `bytes_max` of them but at least one. Gives `expired` if
  // the first is beneath the base, and none if it is not held. `done` may run inside the call.
  virtual void read_batches(StreamId stream, std::uint64_t first, std::size_t bytes_max,
                            std::function<void(Result<std::vector<Batch>>)> done) = 0;

  // ---- What is final ----

  // The replica's config changed. Gives the settings, and the streams: those that it leaves out,
  // below `streams_opened`, need no longer be tracked once they are beneath the base.
  virtual void configure(const Config& current) = 0;

  // A config has committed. Its settings count at once, though its cuts may never be held.
  virtual void learn(const Settings& settings, const Nodes& peers) = 0;

  // `committed` may show that more of the log is final than the store knows by itself.
  virtual Keeping keeping(const Config* committed = nullptr) const = 0;

  // The first `count` batches of the stream are held and delivered, so their verdicts are final.
  virtual void deliver(StreamId stream, std::uint64_t count) = 0;
  virtual Instant delivered_seal(StreamId stream) const = 0;

  // Every record stamped at or before `frontier` is held, and no batch that may yet be discarded
  // has one. Checkpoints, rewriting and retention work at or below it. The late
  // frontier is the lesser of the two, and says the same of entries logged before it.
  virtual void settle(Instant frontier, Instant late_frontier = end_of_time) = 0;

  // The base cannot rise as it should until the late frontier is past this; or `end_of_time`.
  virtual Instant revision_wanted() const = 0;

  // The highest such instant. After a restart or a copy it is at least `base`.
  virtual Instant settled() const = 0;

  // The same for every stream, side streams too, which `settled` may pass (L2).
  virtual Instant late_settled() const = 0;

  // I8. How much is held and final, and would be kept by a forced term that is built on `accepted`.
  // After a restart the log shows more than `settled`. But a replica may have caught up with a
  // later config that it could not accept, and the term drops the batches that only the later one
  // allows.
  struct Final {
    Instant through;
    Instant revisions_before;
  };
  virtual Final final_under(const Config& accepted) const = 0;

  // While it is given settings, it expires by those, even if the frontier is stalled (E2).
  virtual void press(const Settings* latest) = 0;

  // ---- The base: beneath it, batches are no longer kept one by one ----

  // Every batch beneath the base has its seal and all its stamps at or before this instant.
  virtual Instant base() const = 0;

  // How many of the stream's batches are beneath the base.
  virtual std::uint64_t beneath_base(StreamId stream) const = 0;

  // Copies a peer's base and the history beneath it, by CopyMessages, then raises `held` to that
  // base. It gives up if the peer falls silent. It never lowers `held`, `base` or `settled`.
  // What is here and the peer has let go stays. `committed` shows how much of the log is final.
  // With `files_may_follow`, a store that has no files yet takes the base alone (E7).
  virtual void copy_base(NodeId from, const Config* committed = nullptr,
                         bool files_may_follow = false) = 0;
  virtual bool copying() const = 0;

  // Merges in what the peer has of these spans, and leaves the base where it is. The peer is asked
  // to raise its own as far as that needs, but not past `peer_through`.
  virtual void copy_spans(NodeId from, std::vector<Hold> spans, Instant peer_through,
                          bool files_may_follow = false) = 0;

  // E7. Replicas that have left the roster, and may still have files that this one has not fetched.
  virtual void set_leavers(Nodes leavers) = 0;
};

}  // namespace freezeframe
