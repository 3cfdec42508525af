// Times the long messages of one connection as their bytes come.
#pragma once

#include "base/host.h"

namespace freezeframe::runtime {

class InflowMeter {
 public:
  // After each read of the socket. `unfinished_size` is that of the frame which is still to be
  // completed, if its header has come.
  void on_read(std::size_t bytes, bool completed_a_frame, std::size_t unfinished_size, Uptime now);

  // With nothing of the others.
  const Inflow& inflow() const { return inflow_; }

  // Adds this connection to another's inflow.
  void add_as_other(Inflow& inflow, Uptime now) const;

 private:
  Inflow inflow_;
  bool is_within_a_frame_ = false;
  std::size_t bytes_ = 0;  // Since the frame's first read.
};

}  // namespace freezeframe::runtime
