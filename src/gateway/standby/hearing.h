// Whether a standby gets all of each sensor's records. Any that only the writer got would be late
// after a takeover, so it counts them for a while before one that is not needed.
#pragma once

#include "gateway/door/sensors.h"

namespace freezeframe::gateway {

class Hearing {
 public:
  // It is on the hot path.
  void on_record(std::uint32_t index) {
    if (index < counts_.size()) [[unlikely]]
      ++counts_[index];
  }

  // Call it often. It begins to count if it is not doing so, and is true at the end of a good
  // count.
  bool is_whole(const Sensors& sensors, Uptime now);
  void stop() { counts_.clear(); }

 private:
  bool lacks_records(const Sensors& sensors, Duration span) const;

  std::vector<std::uint32_t> counts_;  // By the sensor's index.
  Uptime since_ = long_ago;
};

}  // namespace freezeframe::gateway
