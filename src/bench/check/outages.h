// What a gateway's outages excuse. An on-time record may be late only if its gateway was silent for
// its grace, so that its streams were closed: no fault of storage is an excuse (P10), nor a shorter
// pause, nor a gateway that was only busy. A record may lack a verdict only if its gateway died
// (P11).
#pragma once

#include <vector>

#include "bench/load/scenario.h"

namespace freezeframe::bench {

// A gateway's grace, less a margin.
constexpr Duration stream_may_close_after = 450ms;

// From the end of a silence until the gateway has a new stream.
constexpr Duration reopening = 100ms;

// A gateway that is killed may lose what it heard for so long before.
constexpr Duration unspooled = 200ms;

// A time in which one process of a gateway was not running or could not be heard.
struct Outage {
  std::uint32_t gateway = 0;
  bool standby = false;
  Elapsed from{};
  Elapsed until{};
  bool dead = false;  // It then hears nothing that it could reject.
  // Faults of storage that run into it keep records from their acks, and streams from opening.
  Duration stalled_before{};
  Duration stalled_after{};
};

// From a process's last report until its successor hears records.
struct Death {
  std::uint32_t gateway = 0;
  bool standby = false;
  Elapsed from{};
  Elapsed until = forever;
  Elapsed dead_by{};  // It may have stored records until then that it never reported.
};

// Those of one gateway.
class Outages {
 public:
  explicit Outages(const ClusterShape& cluster);

  // Call it as the outage starts, or sooner, and again if it lasts longer than it was to.
  void add(Outage outage);
  void add(const Death& death) { deaths_.push_back(death); }

  bool excuse_late(Elapsed arrival) const;
  bool excuse_no_verdict(Elapsed arrival) const;

 private:
  struct Span {
    Elapsed from{};
    Elapsed until{};
  };

  void on_silence(const Outage& outage, Span silence);
  void on_death_beside(const Outage& death, const Outage& other);

  bool paired_;
  Duration unacked_;  // How long a record may wait for its ack when nothing is wrong.
  std::vector<Outage> outages_;
  std::vector<Span> excused_;
  std::vector<Death> deaths_;
};

}  // namespace freezeframe::bench
