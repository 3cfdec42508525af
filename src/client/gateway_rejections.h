// Says why records were rejected, and keeps count for each sensor.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "freezeframe/catalog.h"
#include "freezeframe/offer.h"
#include "wire/directory_messages.h"

namespace freezeframe::gateway {

// All that is needed to explain one verdict later.
struct Rejection {
  Verdict verdict = Verdict::late;
  Key key;
  SensorTime time;
  Instant base;
  Instant seal;
  std::uint32_t flags = 0;
  std::string why;
  std::optional<Duration> path_delay;  // The greatest of its sensor lately, if that is known.
  Instant now = end_of_time;           // Likewise.

  Rejection() = default;
  Rejection(const Verdicts& verdicts, std::size_t row);
};

// Names the sensor, the cause and the remedy.
std::string explain(const Rejection& rejection, const Dataset& dataset);

using PathDelay = std::function<std::optional<Duration>(SensorId)>;

class RejectionTally {
 public:
  void add(const Verdicts& verdicts, Instant now);
  bool empty() const { return sensors_.empty(); }
  std::vector<RejectionReport> report(const Dataset& dataset, const PathDelay& path_delay) const;

 private:
  struct Entry {
    std::uint64_t count = 0;
    Instant at;
    Rejection latest;
  };

  boost::unordered_flat_map<SensorId, Entry> sensors_;
};

}  // namespace freezeframe::gateway
