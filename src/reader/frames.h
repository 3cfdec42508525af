// The shape of the last full picture, and tables that are prepared for it. One of 40,000 sensors is
// 3 MB, and takes longer to make than to fill.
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
  ShapePtr shape();
  void set_shape(ShapePtr shape);

  // The table comes back here when it is dropped.
  std::shared_ptr<Records> borrow(const ShapePtr& shape);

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

  Frame take_spare();
  void take_back(Frame frame);

  std::mutex mutex_;
  ShapePtr shape_;
  std::vector<Frame> spare_;
  std::size_t lent_ = 0;
  std::size_t reserved_ = 0;
};

}  // namespace freezeframe::reads
