// Records that are not judged yet, in the order of their arrival. Many wait together, and most are
// moved, spooled or dropped unread.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "gateway/records/held.h"
#include "gateway/records/run_table.h"

namespace freezeframe::gateway {

struct SpoolFile;
struct SpoolRead;

// Some entries that follow each other in a file of the spool.
struct SpoolExtent {
  std::shared_ptr<const SpoolFile> file;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

using SharedSensors = std::shared_ptr<const std::set<SensorId>>;

struct Parcel {
  // About a tenth of a millisecond of work, and as much as a side stream's batch should hold.
  static constexpr std::size_t bytes_max = 256 << 10;

  // One that is kept for an open stream is longer, so that its runs are. It still fits a draft.
  static constexpr std::size_t long_bytes_max = 3 << 19;

  std::unique_ptr<RunTable> records;  // Stamped with their base times. Null if only in the spool.
  std::size_t count = 0;
  Arrival arrival;
  // Every record that had reached the gateway by then was offered before these.
  Instant drained = beginning_of_time;
  Instant greatest_base = beginning_of_time;  // Or more.
  bool has_untimed = false;
  bool all_untimed = false;
  bool is_long = false;  // It is spooled as runs, and comes back in order of sensor.
  // Of an earlier run, by its clock if that was confirmed: when it was spooled, and its `drained`.
  Instant left_at = end_of_time;
  Instant left_drained = beginning_of_time;
  std::optional<Uptime> left_came;  // When its first record came, by this boot's uptime.
  SharedSensors sensors;            // It has no others. Null if that is not known.

  std::optional<SpoolExtent> extent;
  std::function<bool(SensorId)> has;  // Which of its sensors, if it is shared with another group.
  std::shared_ptr<SpoolRead> read;    // While the records are being brought back.

  // Puts it in order among those of any run.
  Uptime came() const { return left_came.value_or(arrival.earliest); }
};

// Divides parcels between the sensors that leave for another group and those that stay.
class SensorSplit {
 public:
  explicit SensorSplit(std::set<SensorId> leaving)
      : leaving_(std::make_shared<const std::set<SensorId>>(std::move(leaving))) {}

  bool leaves(SensorId sensor) const { return leaving_->contains(sensor); }

  // Both are false unless the parcel's `sensors` tell.
  bool takes_none_of(const Parcel& parcel);
  bool takes_all_of(const Parcel& parcel);

  // The part that leaves, as yet with no records.
  Parcel begin_part_of(Parcel& parcel);

  // The same with its records, for a parcel that is only in the spool.
  Parcel share_unread(Parcel& parcel);

 private:
  struct Halves {
    SharedSensors leaving;
    SharedSensors staying;
  };

  const Halves& halves_of(const SharedSensors& sensors);

  SharedSensors leaving_;
  std::map<SharedSensors, Halves> halves_;  // A file's parcels share one set.
};

}  // namespace freezeframe::gateway
