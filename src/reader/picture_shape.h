// Where each row of each group's part goes in the whole picture.
//
// One picture nearly always has the same sensors in the same groups as the last. So each part can
// be copied to its place as it arrives, and the last leaves nothing to merge.
#pragma once

#include "reader/run.h"

namespace freezeframe::reads {

class PictureShape {
 public:
  // Each part is in order of sensor. A sensor that is in several keeps its latest record.
  explicit PictureShape(std::span<const Records> parts);

  std::size_t parts() const { return parts_.size(); }

  // Whether `records` has the sensors and layouts that this part had.
  bool fits(std::size_t part, const Records& records) const;

  // Sizes `picture`, and fills the columns that the shape decides.
  void prepare(Records& picture) const;

  // Fills in a part that fits. Different parts may be placed side by side.
  void place(std::size_t part, const Records& records, Records& picture) const;

  // A sensor that has moved has left an old record behind. These compare such records, so a part
  // that has any must be kept until all are placed.
  bool has_outdated(std::size_t part) const { return !parts_[part].outdated.empty(); }
  bool still_outdated(std::size_t part, const Records& records, const Records& picture) const;

 private:
  struct Piece {
    std::vector<SensorId> sensor;
    std::vector<std::uint32_t> layout;
    std::vector<Layout> layouts;
    std::vector<Run> runs;
    std::vector<Run> outdated;  // Single rows, each with the place of the record that beat it.
  };

  std::vector<Piece> parts_;
  Records frame_;  // Only the columns that the shape decides.
  std::size_t value_bytes_ = 0;
};

}  // namespace freezeframe::reads
