// Cuts records, which come in any order, into the slices of a block. Each waits in its sensor's
// queue, and the end of a slice is found by a search of instants, so nothing is sorted by time.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "history/blocks/sensor_queue.h"
#include "history/checkpoint.h"

namespace freezeframe::storage {

class Slicer {
 public:
  // The earliest of the records that wait.
  struct Cut {
    std::vector<SensorQueue::Mark> ends;  // One for each queue.
    Amount amount;
    TimeSpan stamps;
  };

  // The picture's records count as taken already.
  explicit Slicer(const Records& picture);

  void add(const Records& records);

  // Blocks. Adds its saved records that are stamped in (after, through].
  Result<> add(const BatchRef& batch, BatchReader& reader, Instant after, Instant through);

  Amount waiting() const { return waiting_; }
  Amount in_picture() const { return in_picture_; }

  // The fewest that reach the limit, in the order of a range; or else all up to `through`. It
  // holds until the queues change.
  Cut cut(Amount limit, Instant through);

  // Gives the cut's runs, by sensor, each with a number for its sensor that counts from zero. They
  // start with the picture before it. Returns the digest of its records.
  using TakeRun = std::function<void(const RunColumns& run, std::size_t sensor_number)>;
  DigestSum take(const Cut& cut, const TakeRun& take_run);

  void drop_after(Instant instant);

  // The latest record of each sensor among those taken, by sensor.
  Records picture() const;

 private:
  std::uint32_t number_of(const Layout& layout) { return layouts_.intern(layout); }
  std::uint32_t number_of(SensorId sensor);
  SensorQueue& queue_of(SensorId sensor);
  void add(const Sheet& sheet, Instant after, Instant through);
  void put_in_order();
  void shorten(Cut& cut, Amount limit);
  void add_ties(Cut& cut, Amount limit, const std::vector<std::uint32_t>& numbers) const;
  DigestSum digest_of(const Cut& cut);

  Records layouts_;  // Only its layouts.
  std::vector<SensorQueue> queues_;
  boost::unordered_flat_map<SensorId, std::uint32_t> numbers_;
  std::size_t last_number_ = 0;
  std::vector<std::uint32_t> by_sensor_;
  Amount waiting_;
  Amount in_picture_;
  std::optional<DigestSum> digest_;  // Of all that wait, while that is cheap to keep.
  RunColumns run_;
};

}  // namespace freezeframe::storage
