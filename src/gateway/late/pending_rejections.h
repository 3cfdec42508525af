// Rejections that are acked, but that the caller is not told of yet.
//
// Two gateways that hear one sensor may each log a key, for different reasons or with different
// values, and the entry that was logged first stands. So theirs wait here, until `Confirmer` has
// seen which that is.
#pragma once

#include <deque>

#include "gateway/door/sensors.h"
#include "wire/group_messages.h"

namespace freezeframe::gateway {

class PendingRejections {
 public:
  struct Part {
    Parcel parcel;
    std::vector<Verdict> verdicts;
    Instant seal;
    bool repeats = false;
    Instant revision;  // Its entries were logged by then.
  };

  PendingRejections(Context& context, const Sensors& sensors)
      : context_(context), sensors_(sensors) {}

  // Call it first for each of the group's messages.
  void on_message(const GroupMessage& message);

  // Call these before a draft is reported: for its batch, or for the entries that it repeats.
  void on_acked(const Batch& batch) { on_logged(std::max(batch.seal, batch.greatest)); }
  void on_logged(Instant at) { reach_ = std::max(reach_, at); }

  // Gives the draft's verdicts, but for those that must wait here.
  void report(Draft& draft, GroupId group);

  // Whether another gateway may yet log one of these keys, ahead of this one's entry.
  bool may_be_overtaken() const { return any_shared_ || may_have_a_rival(); }

  const std::deque<Part>& parts() const { return parts_; }
  Part pop_front();

  // After a kill, the next run can then tell of them.
  void spool(GroupId group, Uptime arrived_by);

  bool empty() const { return parts_.empty(); }
  bool full() const { return bytes_ >= bytes_max; }
  std::size_t bytes() const { return bytes_; }
  std::uint64_t count() const { return count_; }
  Uptime oldest() const;

 private:
  // Half a second of a group at full load. Past it, no more is logged.
  static constexpr std::size_t bytes_max = 16 << 20;

  // L5. A term that is not known yet may have opened a rival's side stream.
  bool may_have_a_rival() const { return had_a_rival_ || term_heard_of_ > term_known_; }
  bool is_shared(const RunTable& records) const;

  Context& context_;
  const Sensors& sensors_;
  std::deque<Part> parts_;
  Instant reach_ = beginning_of_time;
  bool any_shared_ = false;
  bool had_a_rival_ = false;  // The keys that it has logged seem new here for good.
  Term term_heard_of_;
  Term term_known_;
  std::uint64_t streams_known_ = UINT64_MAX;
  std::size_t bytes_ = 0;
  std::uint64_t count_ = 0;
};

}  // namespace freezeframe::gateway
