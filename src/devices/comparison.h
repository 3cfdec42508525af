// Tells a device that has moved here from its twin on another network with the same addresses, by
// comparing its frames with what the other gateway stores of the same instants. Without
// such evidence it is a twin.
#pragma once

#include "devices/feed.h"
#include "freezeframe/reader.h"

namespace freezeframe::devices {

class Comparison {
 public:
  enum class Finding { pending, same_source, other_source };
  enum class Writer { stranger, partner, silent_partner };

  Comparison(std::string cluster_file, std::string dataset, Feed& feed)
      : cluster_file_(std::move(cluster_file)), dataset_(std::move(dataset)), feed_(feed) {}

  // Of the frames that wait on the route. It does not wait for an instant to become stable.
  //
  // If the other of this pair writes the sensor, that is evidence too. Then only other values
  // count against it, and it waits for those only while that gateway is there to store them.
  Result<Finding> compare(const Route& route, SensorId sensor, Writer writer);

 private:
  struct Tally {
    std::set<Bytes> same;  // The distinct values that matched.
    bool differs = false;
  };

  Result<Tally> tally(const Route& route, Instant first, Instant last, const ReadOptions& options);

  std::string cluster_file_;
  std::string dataset_;
  Feed& feed_;
  std::unique_ptr<Reader> reader_;  // Most runs never need it.
};

}  // namespace freezeframe::devices
