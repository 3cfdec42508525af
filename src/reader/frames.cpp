#include "reader/frames.h"

namespace freezeframe::reads {
namespace {

// A caller that holds many tables gives them back in bursts, so it needs more spares too.
constexpr std::size_t few = 16;
std::size_t spares_max(std::size_t lent) { return std::max(few, 4 * lent); }

}  // namespace

ShapePtr Frames::shape() {
  const std::lock_guard lock(mutex_);
  return shape_;
}

void Frames::set_shape(ShapePtr shape) {
  const std::lock_guard lock(mutex_);
  shape_ = std::move(shape);
}

std::shared_ptr<Records> Frames::borrow(const ShapePtr& shape) {
  Frame frame = take_spare();
  if (shape && frame.shape != shape) shape->prepare(*frame.records);
  const auto give_back = [owner = weak_from_this(), shape](Records* records) {
    Frame returned{shape, std::unique_ptr<Records>(records)};
    if (const auto frames = owner.lock()) frames->take_back(std::move(returned));
  };
  return {frame.records.release(), give_back};
}

bool Frames::exhausted() {
  const std::lock_guard lock(mutex_);
  return spare_.empty() && lent_ > few;
}

void Frames::reserve(std::size_t count, std::size_t rows, std::size_t value_bytes) {
  for (std::size_t made = 0; made < count; ++made) {
    // Filled, and not just allocated, since it is the first touch of a page that takes the time.
    auto records = std::make_unique<Records>();
    for_each_plain_column([&](auto column) { ((*records).*column).resize(rows); });
    records->layout.resize(rows);
    records->offset.resize(rows);
    records->values.resize(value_bytes);
    const std::lock_guard lock(mutex_);
    spare_.push_back({nullptr, std::move(records)});
    ++reserved_;
  }
}

Frames::Frame Frames::take_spare() {
  const std::lock_guard lock(mutex_);
  ++lent_;
  if (spare_.empty()) return {nullptr, std::make_unique<Records>()};
  Frame frame = std::move(spare_.back());
  spare_.pop_back();
  return frame;
}

void Frames::take_back(Frame frame) {
  std::vector<Frame> surplus;  // Freed after the lock is let go.
  const std::lock_guard lock(mutex_);
  --lent_;
  for (spare_.push_back(std::move(frame)); spare_.size() > std::max(reserved_, spares_max(lent_));
       spare_.pop_back()) {
    surplus.push_back(std::move(spare_.back()));
  }
}

}  // namespace freezeframe::reads
