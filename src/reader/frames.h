// The shapes of recent full pictures, and tables that are prepared for them. One of 40,000 sensors
// is 3 MB, and takes longer to make than to fill.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "reader/picture_shape.h"

namespace freezeframe::reads {

using ShapePtr = std::shared_ptr<const PictureShape>;

// Any thread may call it.
class Frames : public std::enable_shared_from_this<Frames> {
 public:
  // The likeliest shape of the picture at this instant, if any is known.
  ShapePtr shape_near(Instant at);

  // The shape of the latest instant is kept apart, so that reads of history do not slow live ones.
  void set_shape(ShapePtr shape, Instant at);

  // The table comes back here when it is dropped.
  std::shared_ptr<Records> borrow(const ShapePtr& shape);

  // The caller has prepared this table, which it borrowed, for another shape.
  static void relabel(const std::shared_ptr<Records>& table, ShapePtr shape);

  // Whether the caller holds many tables, and `borrow` would have to make yet another.
  bool exhausted();

  // Makes this many more spares now, and keeps as many for good.
  void reserve(std::size_t count, std::size_t rows, std::size_t value_bytes);

  std::atomic<std::size_t> filling_early = 0;
  std::atomic<std::size_t> in_flight = 0;  // Pictures that have been asked for.

 private:
  struct Frame {
    ShapePtr shape;
    std::unique_ptr<Records> records;
  };

  struct Found {
    ShapePtr shape;
    Instant at = beginning_of_time;
  };

  struct GiveBack;

  Frame take_spare();
  void take_back(Frame frame);

  std::mutex mutex_;
  Found latest_;
  Found older_;  // The last to be found for an instant before that.
  std::vector<Frame> spare_;
  std::size_t lent_ = 0;
  std::size_t reserved_ = 0;
};

}  // namespace freezeframe::reads
