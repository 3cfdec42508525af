// A stream's batches, from the open one until a little after their acks.
//
// A gateway goes on judging records and cutting batches whether or not any is acked. One that has
// waited is copied to the spool as it was encoded. In a long outbox it is then **shelved**: it
// leaves memory, and is read back only to be sent or reported. So no record is judged or encoded
// twice while its stream lasts.
//
//   acked | shelved: read back, only in the spool | whole: spooled, not yet | open
#pragma once

#include <deque>

#include "gateway/records/draft.h"

namespace freezeframe::gateway {

// That each of its streams may always have unacked.
inline std::size_t window_bytes_of(const Context& context) {
  constexpr std::size_t windows_per_buffer = 32;
  return std::min(SendWindow::usual_bytes,
                  context.setup.options.buffer_bytes / windows_per_buffer + 1);
}

class Outbox {
 public:
  // A side stream's is short, so it shelves nothing.
  Outbox(Context& context, GroupId group, bool shelves);

  Draft& open() { return *open_; }
  const Draft& open() const { return *open_; }

  // Of the last batch that was cut. Every new stamp must be above it.
  Instant seal() const { return open_->seal_before(); }

  // Forgets everything, for a new stream.
  void restart(Instant floor);

  // Gives the writer the open draft, whose last record came `age` ago, and opens the next.
  void cut(StreamWriter& writer, Instant seal, Duration age = {});

  // Whether the oldest that is unacked is at hand; and that one, which has been acked now. If it
  // was shelved, this reports what it saved, and gives the rest.
  bool can_ack() const { return shelved_ == 0 || cut_[acked_].is_back; }
  Draft& ack();

  // Acked drafts are kept only so that a quick duplicate needs no look-up.
  void forget_acked(Uptime sent_before);

  // A key has come again this long after its time. If acked drafts are kept at all, they now are
  // for as long, since a look-up costs the cluster a thousand times what they answer for.
  void on_repeat(Duration trail);

  // Searches a sensor's last few records. Finding nothing proves nothing.
  std::optional<Judged> find(Link latest, const Key& key) const;

  // G3: the records of all that have not been through `ack`, oldest first. The first `in_doubt`
  // batches of the stream may have been delivered. Then it forgets everything.
  std::vector<Parcel> take_back_unacked(std::uint64_t in_doubt = 0,
                                        Origin origin = Origin::unacked);

  // Copies to the spool each that has a record which had arrived by then, and is not there yet.
  // In a rewriting it copies all, and gives a date that no later record may go before.
  Uptime spool(Uptime arrived_by);

  // Call it in each turn. It shelves what it can, and reads back what will soon be needed. False if
  // some of that is unreadable, and then the stream cannot go on.
  bool tend(StreamWriter& writer);

  // How many batches hold every verdict given so far, once the open one is sent.
  std::uint64_t count_with_open() const { return open_->number() - (open_->offers() > 0 ? 0 : 1); }
  bool is_acked(std::uint64_t number) const { return number + unacked_batches() < open_->number(); }

  // Since the oldest that is unacked was cut.
  Duration waited() const {
    return unacked_batches() > 0 ? context_.now.steady - cut_[acked_].at : 0ns;
  }
  bool unacked_for(Duration span) const { return unacked_batches() > 0 && waited() >= span; }

  std::size_t unacked_batches() const { return cut_.size() - acked_; }
  std::size_t unacked_bytes() const { return bytes_ + open_->bytes(); }  // In memory.
  bool any_shelved() const { return shelved_ > 0; }

  // That batch left no earlier than this, if it is still kept.
  std::optional<Uptime> sent_at(std::uint64_t number) const;

  // No record without a verdict was offered before this.
  Uptime oldest() const;

 private:
  // One of a draft's tables, as the spool has it.
  struct Spooled {
    std::size_t part = 0;
    Parcel parcel;
    std::vector<Verdict> verdicts;
  };

  struct Cut {
    std::unique_ptr<Draft> draft;  // Null while it is shelved.
    SharedBytes body;              // Until it is shelved or acked.
    Instant seal_before;
    Uptime at;
    std::size_t bytes = 0;  // In memory, while it is unacked.
    std::vector<Spooled> spooled;
    bool is_back = false;          // It is shelved, and has been read.
    Uptime spooled_as = long_ago;  // The date by which a later run orders it.

    std::size_t spooled_bytes() const;
  };

  std::uint64_t number_of(std::size_t nth) const { return open_->number() - (cut_.size() - nth); }
  std::unique_ptr<Draft> new_draft(std::uint64_t number, Instant seal_before);
  void give_back(std::unique_ptr<Draft> draft);
  const Draft* draft_of(Link link) const;
  void set_bytes(Cut& cut, std::size_t bytes) { bytes_ += bytes - std::exchange(cut.bytes, bytes); }

  // shelf.cpp
  void put_dates_in_order(Uptime arrived_by);
  bool spool(Cut& cut, Uptime rewritten_as);  // False if the spool refuses it.
  void shelve(StreamWriter& writer);
  std::optional<std::size_t> read_back(std::size_t first, std::size_t bytes, StreamWriter& writer);
  void unshelve(Cut& cut, std::uint64_t number);

  Context& context_;
  const GroupId group_;
  const bool shelves_;
  std::unique_ptr<Draft> open_;
  std::size_t open_spooled_ = 0;  // Of its records.
  Uptime spooled_through_ = context_.now.steady;
  std::deque<Cut> cut_;
  std::size_t acked_ = 0;            // How many of `cut_`.
  std::size_t shelved_ = 0;          // How many after those.
  std::uint64_t released_seen_ = 0;  // By the writer's window, as of the last turn.
  std::size_t bytes_ = 0;
  // The number and first arrival of each unacked batch whose records are older than any after it.
  std::deque<std::pair<std::uint64_t, Uptime>> oldest_;
  std::vector<std::unique_ptr<Draft>> spare_;
  Duration trail_{};  // The longest of recent repeats.
  Uptime trailed_at_ = long_ago;
};

}  // namespace freezeframe::gateway
