// A stream's batches, from the open one until a little after their acks.
#pragma once

#include <deque>

#include "gateway/records/draft.h"

namespace freezeframe::gateway {

// The drafts of one stream, oldest first: some that are acked, those that are not, and the open
// one.
class Outbox {
 public:
  explicit Outbox(Context& context);

  Draft& open() { return *open_; }
  const Draft& open() const { return *open_; }

  // Of the last batch sent. Every new stamp must be above it.
  Instant seal() const { return open_->seal_before(); }

  // Forgets everything, for a new stream.
  void restart(Instant floor);

  // Sends the open draft, and opens the next.
  void cut(StreamWriter& writer, Instant seal);

  // The oldest that was sent and not acked has been acked now.
  Draft& ack();

  // Acked drafts are kept only so that a quick duplicate needs no look-up.
  void forget_acked(Uptime sent_before);

  // Searches a sensor's last few records. Finding nothing proves nothing.
  std::optional<Judged> find(Link latest, const Key& key) const;

  // G3: the records of all that are not acked, oldest first. Then it forgets everything.
  std::vector<Parcel> take_back_unacked();

  // Copies to the spool each that has a record which had arrived by then, and is not there yet.
  void spool(GroupId group, Uptime arrived_by);

  // A long deafness would fill the memory, and one that stopped the seal would make records late.
  bool is_outgrowing_memory() const;

  // Keeps only in the spool the oldest that are not acked. Gives how many more have left.
  std::size_t leave_memory();

  // Then they can be neither sent again nor reported, so their stream must be replaced.
  bool any_left_memory() const { return left_ > 0; }

  // How many batches hold every verdict given so far, once the open one is sent.
  std::uint64_t count_with_open() const { return open_->number() - (open_->offers() > 0 ? 0 : 1); }
  bool is_acked(std::uint64_t number) const { return number + unacked_batches() < open_->number(); }
  bool unacked_for(Duration span) const;

  // Whether no more should be judged until some are acked.
  bool is_saturated() const;
  void set_deaf(bool deaf) { deaf_ = deaf; }
  void set_stuck(bool stuck) { stuck_ = stuck; }

  std::size_t unacked_batches() const { return sent_.size() - acked_; }
  std::size_t unacked_bytes() const { return unacked_bytes_ + open_->bytes(); }

  // When that batch was sent, if it is still kept.
  std::optional<Uptime> sent_at(std::uint64_t number) const;

  // No record without a verdict was offered before this.
  Uptime oldest() const;

 private:
  struct Spooled {
    std::optional<Parcel> left;  // In place of the table, once only the spool has that.
    std::size_t rows = 0;
    std::optional<SpoolExtent> extent;
  };

  struct Kept : Draft {
    using Draft::Draft;
    void take_back(std::vector<Parcel>& parcels, Origin origin, Context& context);
    void spool(GroupId group, Uptime arrived_by, Spool& spool);
    bool leave_memory();

    std::array<Spooled, parts> spooled;
  };

  const Draft* draft_of(Link link) const;
  Kept& unacked(std::size_t nth) const;  // The last is the open one.

  Context& context_;
  std::unique_ptr<Kept> open_;
  std::deque<std::unique_ptr<Kept>> sent_;
  std::size_t acked_ = 0;  // How many of `sent_`.
  std::size_t left_ = 0;   // How many after those are only in the spool.
  std::size_t unacked_bytes_ = 0;
  bool deaf_ = false;   // No replica is heard, so the batches may be delivered all the same.
  bool stuck_ = false;  // An effect has waited for a grace, which a deaf stream does not outlast.
  std::vector<std::unique_ptr<Kept>> spare_;
};

}  // namespace freezeframe::gateway
