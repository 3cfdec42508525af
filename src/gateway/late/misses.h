// The sensors of which a standby has been logging every record, though each reached it on time.
// The writer has taken them on, but no longer hears them.
#pragma once

#include <map>
#include <vector>

#include "base/host.h"
#include "freezeframe/records.h"

namespace freezeframe::gateway {

class Misses {
 public:
  // `rate` is the sensor's. Without one, nothing shows that the writer has missed every record.
  void add(SensorId sensor, Instant base, double rate, Uptime now);

  // Sorted. Those missed without a break for a second of their times, and until lately.
  std::vector<SensorId> lasting(Uptime now) const;

  void clear() { runs_.clear(); }

 private:
  struct Run {
    Instant first;
    Instant last;
    Uptime ends_at;  // Unless another is missed.
  };

  // A record whose base time may differ between gateways is put off, and logged after newer ones.
  // So each sensor has several runs, until the breaks between them are filled.
  std::map<SensorId, std::vector<Run>> runs_;
};

}  // namespace freezeframe::gateway
