// Rejections that are acked, but that the caller is not told of yet.
//
// Two gateways that hear one sensor may each log a key, for different reasons or with different
// values, and the entry that was logged first stands. So theirs wait here, until `Confirmer` has
// seen which that is.
#pragma once

#include <deque>

#include "gateway/door/sensors.h"

namespace freezeframe::gateway {

class Untold {
 public:
  struct Part {
    Parcel parcel;
    std::vector<Verdict> verdicts;
    Instant seal;
    bool repeats = false;
    Instant revision;  // Its entries were logged by then.
  };

  Untold(Context& context, const Sensors& sensors) : context_(context), sensors_(sensors) {}

  // Call these before a draft is reported: for its batch, or for the entries that it repeats.
  void on_acked(const Batch& batch) { on_logged(std::max(batch.seal, batch.greatest)); }
  void on_logged(Instant at) { reach_ = std::max(reach_, at); }

  // Gives the draft's verdicts, but for those that must wait here.
  void report(Draft& draft, GroupId group);

  const std::deque<Part>& parts() const { return parts_; }
  Part pop_front();

  bool empty() const { return parts_.empty(); }
  bool full() const { return bytes_ >= bytes_max; }
  std::size_t bytes() const { return bytes_; }
  std::uint64_t count() const { return count_; }
  Uptime oldest() const;

 private:
  // Half a second of a group at full load. Past it, no more is logged.
  static constexpr std::size_t bytes_max = 16 << 20;

  bool may_be_logged_twice(const RunTable& records, const std::vector<Verdict>& verdicts) const;

  Context& context_;
  const Sensors& sensors_;
  std::deque<Part> parts_;
  Instant reach_ = beginning_of_time;
  std::size_t bytes_ = 0;
  std::uint64_t count_ = 0;
};

}  // namespace freezeframe::gateway
