// The one excuse for rejecting an on-time record as late: its gateway was silent for its grace, so
// its streams were closed. No fault of storage is an excuse (P10), nor a shorter pause, nor a
// gateway that was only busy.
#pragma once

#include <vector>

#include "bench/load/scenario.h"

namespace freezeframe::bench {

// A gateway's grace, less a margin.
constexpr Duration stream_may_close_after = 400ms;

// A time in which one process of a gateway was not running or could not be heard.
struct Outage {
  std::uint32_t gateway = 0;
  bool standby = false;
  Elapsed from{};
  Elapsed until{};
  bool dead = false;  // It then holds no record to reject.
};

// Those of one gateway.
class Outages {
 public:
  explicit Outages(bool paired) : paired_(paired) {}

  // Call it as the outage starts, and no sooner: it excuses earlier records that have no verdict
  // yet.
  void add(Outage outage);

  bool excuse(Elapsed arrival) const { return arrival < excused_until_; }

  void forget_before(Elapsed time);

 private:
  void on_silence(Elapsed from, Elapsed until);

  bool paired_;
  std::vector<Outage> outages_;
  Elapsed excused_until_ = -forever;
};

}  // namespace freezeframe::bench
