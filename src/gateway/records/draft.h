// A batch as its gateway keeps it: from its first record until a little after its ack.
#pragma once

#include <memory>
#include <utility>

#include "gateway/context.h"
#include "gateway/records/parcel.h"
#include "stream/stream_writer.h"
#include "wire/batch_view.h"

namespace freezeframe::gateway {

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

  // `flags` replaces the offer's own. `latest` and `run` are the sensor's, and are moved on.
  [[gnu::always_inline]] void save(const Offer& offer, std::uint32_t flags, Stamp stamp,
                                   std::uint32_t layout, Link& latest, RunEnd& run) {
    latest = link_to(false, saved_.table.add_to(run, offer, flags, stamp, layout, latest));
  }

  // The same for many, as in `RunTable::take_runs`. It must have room for all of them.
  std::vector<std::uint32_t> save(const RunTable& records, const RunTable::Takes& takes) {
    return saved_.table.take_runs(records, number_, takes);
  }
  bool has_room_for(const RunTable& records) const { return bytes() + records.bytes() < bytes_max; }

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
  void send(StreamWriter& writer, Instant seal, Duration age);

  // Once it is acked: gives the verdicts of what its batch saves.
  void report_saved(GroupId group, const BatchView& batch);

  // Gives the other verdicts, in up to three calls of the listener. `keep` is first shown those of
  // records that it does not save, and returns true if it will tell them itself.
  using Keep = std::function<bool(Parcel label, const RunTable&, const std::vector<Verdict>&,
                                  Instant seal, bool repeats)>;
  void report(GroupId group, const Keep& keep);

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
  bool large() const { return bytes() >= bytes_max / 4 * 3; }

  // The record at `link` if it has this key. Otherwise moves `link` to the one before.
  std::optional<Judged> match(Link& link, const Key& key) const;

  // What it saves, rejects and repeats, for the outbox to spool or take back. Base times are in the
  // stamps, lifted or not.
  static constexpr std::size_t parts = 3;
  std::array<RunTable*, parts> tables() {
    return {&saved_.table, &rejected_.table, &repeats_.table};
  }

  // Of the rows of those, but for the first. A draft that is given both again can report them.
  std::array<std::vector<Verdict>*, parts> verdicts() {
    return {&saved_.verdicts, &rejected_.verdicts, &repeats_.verdicts};
  }
  Parcel label_of(const RunTable& table) const;

  // The spool has all that it holds so far.
  void on_spooled() { arrival_.unspooled = sent_at_ == never ? context_.now.steady : never; }

 private:
  // With one more record of the largest size, a draft still encodes within `batch_size_max`.
  static constexpr std::size_t bytes_max = 2 << 20;

  // The columns beside the table have an entry for each of its rows, or are not used.
  struct Part {
    RunTable table;
    std::vector<Verdict> verdicts;
  };

  Link link_to(bool rejected, std::size_t row) const { return {number_, rejected, row}; }
  void add_other(Part& part, const Offer& offer, Stamp stamp, Verdict verdict, std::uint32_t layout,
                 Link earlier = {});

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

}  // namespace freezeframe::gateway
