// A gateway's way into one group's late log: one side stream after another. It claims no sensor and
// holds no frontier, so a standby has one too.
#pragma once

#include "gateway/late/pending_rejections.h"
#include "gateway/outbox/outbox.h"

namespace freezeframe::gateway {

class SideStream {
 public:
  SideStream(Context& context, GroupId group, PendingRejections& rejections)
      : context_(context), group_(group), rejections_(rejections), drafts_(context, group, false) {}

  // Asks for a stream of these nodes, unless it has one or was refused lately.
  void start(const Nodes& replicas);
  Nonce nonce() const { return writer_ && !of_a_rival_ ? nonce_ : Nonce{}; }  // To open with.

  // L5. Whether it may log a sensor that another slot writes, and the group lacked when that was
  // asked. If not, it is replaced by one that may.
  bool make_a_rivals(Uptime asked_at);
  Term term() const { return has_stream() ? opened_in_ : Term{}; }

  // Closes it once all is acked.
  void finish();

  // If the stream has closed, gives the records that it did not deliver.
  std::optional<std::vector<Parcel>> on_message(NodeId from, const GroupMessage& message);
  Uptime on_turn();

  // Call it for each of the group's other messages.
  void on_heard() { heard_at_ = context_.now.steady; }

  bool is_open() const { return has_stream() && !finishing_; }
  bool closed() const { return !writer_; }

  // Whether it can take a parcel more without delaying the replicas' live syncs.
  bool has_room() const;

  // `frontier` has passed the records.
  void log(const Offer& offer, Instant base, std::uint32_t layout, const Arrival& arrival,
           Instant frontier);
  void log(Parcel& parcel, Instant frontier);

  // L6. Every record from now on is logged at or past this.
  void set_past_arrivals(Instant instant) { past_arrivals_ = instant; }

  // Call it when tails are loaded. Keys of records up to that base time may be on their way to the
  // late log, though no tail has them.
  void on_tails() { unlisted_through_ = logged_through_; }
  Instant unlisted_through() const { return unlisted_through_; }

  StreamId id() const { return has_stream() ? writer_->stream() : StreamId{}; }

  // How many of its batches hold every record logged so far.
  std::uint64_t send_all();

  Outbox& drafts() { return drafts_; }
  const Outbox& drafts() const { return drafts_; }

 private:
  std::size_t batch_bytes() const;
  Instant logging_time() const;
  bool has_stream() const { return writer_ && writer_->state() == StreamWriter::State::open; }

  Context& context_;
  const GroupId group_;
  PendingRejections& rejections_;
  std::optional<StreamWriter> writer_;
  Nonce nonce_{};
  Outbox drafts_;  // Not of the batches that the writer cuts by itself, which are empty.
  Instant frontier_ = beginning_of_time;        // As last told.
  Instant logged_through_ = beginning_of_time;  // No logged record has a later base time.
  Instant unlisted_through_ = beginning_of_time;
  Instant past_arrivals_ = beginning_of_time;
  bool finishing_ = false;
  bool of_a_rival_ = false;
  Term opened_in_;
  Uptime opened_at_ = long_ago;
  Uptime heard_at_ = long_ago;
  Uptime silent_until_ = long_ago;  // While it is deaf.
  Uptime start_at_ = long_ago;
  Uptime send_at_ = long_ago;
};

}  // namespace freezeframe::gateway
