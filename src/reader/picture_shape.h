// Where each row of each group's part goes in the whole picture.
//
// One picture nearly always has the same sensors in the same groups as the last. So each part can
// be copied to its place as it arrives, and the last leaves nothing to merge. When some parts have
// changed, the next shape shares the rest with this one, and their rows only move along the table.
#pragma once

#include <functional>
#include <memory>

#include "reader/run.h"

namespace freezeframe::reads {

class PictureShape {
 public:
  // The columns of a part that the shape depends on.
  struct Outline {
    explicit Outline(const Records& part);

    std::vector<SensorId> sensor;
    std::vector<std::uint32_t> layout;
    std::vector<Layout> layouts;
    std::vector<std::size_t> offset;  // And last, the size of all the values.
  };
  using OutlinePtr = std::shared_ptr<const Outline>;
  using RecordsOf = std::function<const Records&(std::size_t part)>;

  // Each part is in order of sensor, with none twice. A sensor that is in several keeps its latest
  // record, and `records_of` is called only for such parts.
  PictureShape(std::vector<OutlinePtr> outlines, const RecordsOf& records_of);

  std::size_t parts() const { return parts_.size(); }
  const OutlinePtr& outline(std::size_t part) const { return parts_[part].outline; }

  // Whether `records` has the sensors and layouts that this part had.
  bool fits(std::size_t part, const Records& records) const;

  // Sizes `picture`, and fills the columns that the shape decides.
  void prepare(Records& picture) const;

  // Fills in a part that fits. Different parts may be placed side by side.
  void place(std::size_t part, const Records& records, Records& picture) const;

  // As `prepare`, for a picture of the `former` shape, whose `kept` parts stay placed. Those have
  // the same outline in both shapes, and no outdated rows in either.
  void reshape(const PictureShape& former, const std::vector<bool>& kept, Records& picture) const;

  // A sensor that has moved has left an old record behind. These compare such records, so a part
  // that has any must be kept until all are placed.
  bool has_outdated(std::size_t part) const { return !parts_[part].outdated.empty(); }
  bool still_outdated(std::size_t part, const Records& records, const Records& picture) const;

 private:
  struct Place : Run {
    std::size_t value_target = 0;
  };

  struct Piece {
    OutlinePtr outline;
    std::vector<std::uint32_t> layout_ids;  // In the picture, of each of the part's layouts.
    std::vector<Place> runs;
    std::vector<Run> outdated;  // Single rows, each with the place of the record that beat it.
  };

  void add_run(std::uint32_t part, std::uint32_t first, std::uint32_t count);

  std::vector<Piece> parts_;
  std::vector<std::uint32_t> run_order_;  // The part of each run of the picture.
  std::vector<Layout> layouts_;
  std::size_t rows_ = 0;
  std::size_t value_bytes_ = 0;
};

}  // namespace freezeframe::reads
