// Gathers a block's records, which come in any order, by sensor, and then cuts them into slices.
// The end of a slice is found by a search of instants, so nothing is sorted by time.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "history/blocks/sensor_queue.h"
#include "log/batch_reader.h"

namespace freezeframe::storage {

class Slicer {
 public:
  // The earliest of the records that wait.
  struct Cut {
    std::vector<SensorQueue::Mark> ends;  // One for each queue.
    Amount amount;
    TimeSpan stamps;
  };

  // The picture's records count as taken already. Values are left in their batches, unless those
  // take over `spare_bytes` plus one and a half times as much memory.
  Slicer(const Records& picture, std::size_t spare_bytes);

  void add(const Records& records);

  // Blocks. Adds its saved records that are stamped in (after, through]. It and those before it are
  // about that `share` of all the batches.
  Result<> add(const BatchRef& batch, BatchReader& reader, Instant after, Instant through,
               double share);

  void drop_after(Instant instant);

  Amount waiting() const { return waiting_; }
  Amount in_picture() const { return in_picture_; }
  std::size_t sensors() const;  // That have a record.

  // The fewest that reach the limit, in the order of a range; or else all.
  Cut cut(Amount limit);

  // Makes the next slice of them. From then on, no record can be added or dropped.
  void take(Cut cut);

  // The latest record of each sensor among those taken, by sensor.
  Records picture() const;

  // Once all are taken. Gives each sensor's runs in turn, by slice, and then ends that sensor. In
  // each slice they start with the picture before it. `next` is for the run that follows.
  using TakeRun =
      std::function<void(const RunColumns& run, std::size_t slice, ValueRope::Lookahead& next)>;
  Result<> give_runs(const TakeRun& take_run, const std::function<Result<>(SensorId)>& end_sensor);

 private:
  std::uint32_t number_of(const Layout& layout) { return layouts_.intern(layout); }
  std::uint32_t number_of(SensorId sensor);
  void let_go_of_batches();
  void put_in_order();
  void shorten(Cut& cut, Amount limit);
  void add_ties(Cut& cut, Amount limit, const std::vector<std::uint32_t>& numbers) const;

  Records layouts_;  // Only its layouts.
  std::size_t spare_bytes_;
  std::vector<std::shared_ptr<const void>> lenders_;  // Of the queues' values.
  std::size_t lenders_bytes_ = 0;
  std::vector<SensorQueue> queues_;
  boost::unordered_flat_map<SensorId, std::uint32_t> numbers_;
  std::vector<std::uint32_t> by_sensor_;
  bool is_in_order_ = false;
  std::size_t carried_ = 0;  // The first so many queues start with a record of the picture.
  std::vector<SensorQueue::Mark> taken_;
  std::vector<std::vector<std::uint32_t>> slice_ends_;  // In records of each queue.
  Amount waiting_;
  Amount in_picture_;
};

}  // namespace freezeframe::storage
