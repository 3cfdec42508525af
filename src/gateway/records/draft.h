// A batch as its gateway keeps it: from its first record until a little after its ack.
#pragma once

#include <deque>
#include <memory>
#include <utility>

#include "gateway/context.h"
#include "gateway/records/parcel.h"
#include "stream/stream_writer.h"

namespace freezeframe::gateway {

// The row in which a record lies, among a stream's drafts. Each record has one to its sensor's
// record before it. The numbers wrap, so a link may lead astray, and only the key proves a match.
struct Link {
  static constexpr std::uint32_t nowhere = (1 << 15) - 1;

  std::uint32_t batch : 16 = 0;
  std::uint32_t row : 15 = nowhere;
  std::uint32_t rejected : 1 = 0;
};

// A record that has been judged, in a batch that may or may not be acked.
struct Judged {
  Record record;
  Verdict verdict = Verdict::saved;
  std::uint64_t batch = 0;  // Of this gateway's open stream, if it was found in a draft.
};

// Whether the offer is that record again, and not another with its key.
bool is_retry_of(const Offer& offer, const Record& record);

class Draft {
 public:
  explicit Draft(Context& context);

  void start(std::uint64_t number, Instant seal_before);

  // `flags` replaces the offer's own. `latest` is the sensor's link, which is moved on.
  [[gnu::always_inline]] void save(const Offer& offer, std::uint32_t flags, Stamp stamp,
                                   std::uint32_t layout, Link& latest) {
    saved_.table.add(offer, flags, stamp, layout);
    saved_.earlier.push_back(latest);
    latest = link_to_last(saved_);
  }

  // `latest(nth)` is the link of the frame's nth sensor.
  template <class Latest>
  void save(Frame frame, std::uint32_t layout, Latest latest) {
    saved_.table.add(frame, layout);
    saved_.earlier.resize(saved_.table.size());
    const std::size_t first = saved_.table.size() - frame.size();
    Link* const earlier = &saved_.earlier[first];
    const Link link = link_to(saved_, first);
    for (std::uint32_t nth = 0; nth < frame.size(); ++nth) {
      earlier[nth] = std::exchange(latest(nth), {link.batch, link.row + nth, link.rejected});
    }
  }

  void reject(const Offer& offer, Instant base, Verdict reason, std::uint32_t layout, Link& latest);

  // Takes these, leaving an empty table, as all that it has. Links do not lead to them.
  void reject_all(RunTable& records, Verdict reason);

  // A retry of `first`, or in conflict with it. It is not stored, but is answered with this batch.
  void repeat(const Offer& offer, const Judged& first, std::uint32_t layout);

  // The very record that `first` is, whose verdict has not been told. The draft is not sent.
  void restore(Offer offer, const Judged& first, std::uint32_t layout);

  void add_note(SensorNote note) { notes_.push_back(std::move(note)); }

  void set_seal_before(Instant seal) { seal_before_ = seal; }

  // It is about to be given a record that has waited elsewhere.
  void include(const Arrival& arrival) { arrival_.include(arrival); }

  // It has something that has held the seal already, so it should go soon.
  void hurry() { urgent_ = true; }
  bool urgent() const { return urgent_; }

  // Nothing may be added afterwards.
  void send(StreamWriter& writer, Instant seal);

  // Gives the verdicts, in up to three calls of the listener. `keep` is first shown those of
  // records that it does not save, and returns true if it will tell them itself.
  using Keep = std::function<bool(Parcel label, const RunTable&, const std::vector<Verdict>&,
                                  Instant seal, bool repeats)>;
  void report(GroupId group, const Keep& keep);

  // Calls `visit(key, verdict, stamp)` for each record that it stores.
  template <class Visit>
  void for_each_verdict(Visit visit) const {
    std::size_t row = 0;
    saved_.table.for_each([&](const Offer& offer, Instant stamp, std::uint32_t /*layout*/) {
      const bool lifted = (offer.flags & flag::lifted) != 0;
      visit(offer.key, Verdict::saved, lifted ? saved_.table.record(row).stamp : Stamp{stamp});
      ++row;
    });
    row = 0;
    rejected_.table.for_each([&](const Offer& offer, Instant base, std::uint32_t /*layout*/) {
      visit(offer.key, rejected_.verdicts[row++], Stamp{base});
    });
  }

  std::uint64_t number() const { return number_; }
  Instant seal_before() const { return seal_before_; }
  Uptime sent_at() const { return sent_at_; }
  const Arrival& arrival() const { return arrival_; }
  std::size_t offers() const;
  bool empty() const { return offers() == 0 && notes_.empty(); }
  std::size_t bytes() const { return saved_.table.bytes() + other_bytes_; }
  std::size_t unsaved_bytes() const { return other_bytes_; }
  bool full() const { return bytes() >= bytes_max; }

  // A longer batch would save nothing more, and might fill in the middle of its sensors' round.
  bool large() const { return bytes() >= bytes_max / 2; }

  // The record at `link` if it has this key. Otherwise moves `link` to the one before.
  std::optional<Judged> match(Link& link, const Key& key) const;

  // Gives up its records, with retries last. Their base times are their stamps, lifted or not.
  void take_back(std::vector<Parcel>& parcels, Origin origin);

  void spool(GroupId group, Uptime arrived_by);

  // False unless the spool has all its records. Afterwards it can only be taken back.
  bool leave_memory();

 private:
  // With one more record of the largest size, a draft still encodes within `batch_size_max`.
  static constexpr std::size_t bytes_max = 2 << 20;

  // The columns beside the table have an entry for each of its rows, or are not used.
  struct Part {
    RunTable table;
    std::vector<Link> earlier;
    std::vector<Verdict> verdicts;
    std::optional<Parcel> left;         // In place of the table, once only the spool has that.
    std::size_t spooled = 0;            // Rows.
    std::optional<SpoolExtent> extent;  // Of those.
  };

  Link link_to(const Part& part, std::size_t row) const {
    return {static_cast<std::uint16_t>(number_), static_cast<std::uint32_t>(row),
            &part == &rejected_};
  }
  Link link_to_last(const Part& part) const { return link_to(part, part.table.size() - 1); }
  Parcel label_of(const RunTable& table) const;
  void add_other(Part& part, const Offer& offer, Stamp stamp, Verdict verdict,
                 std::uint32_t layout);

  Context& context_;
  std::uint64_t number_ = 0;
  Instant seal_before_ = beginning_of_time;
  std::size_t other_bytes_ = 0;
  Part saved_;
  Part rejected_;
  Part repeats_;
  std::vector<SensorNote> notes_;
  bool urgent_ = false;
  Arrival arrival_;
  Uptime sent_at_ = never;
};

// The drafts of one stream, oldest first: some that are acked, those that are not, and the open
// one.
class Drafts {
 public:
  explicit Drafts(Context& context);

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
  const Draft* draft_of(Link link) const;
  Draft& unacked(std::size_t nth) const;  // The last is the open one.

  Context& context_;
  std::unique_ptr<Draft> open_;
  std::deque<std::unique_ptr<Draft>> sent_;
  std::size_t acked_ = 0;  // How many of `sent_`.
  std::size_t left_ = 0;   // How many after those are only in the spool.
  std::size_t unacked_bytes_ = 0;
  bool deaf_ = false;   // No replica is heard, so the batches may be delivered all the same.
  bool stuck_ = false;  // An effect has waited for a grace, which a deaf stream does not outlast.
  std::vector<std::unique_ptr<Draft>> spare_;
};

}  // namespace freezeframe::gateway
