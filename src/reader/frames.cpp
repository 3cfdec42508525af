#include "reader/frames.h"

#include <numeric>

#include "base/check.h"

namespace freezeframe::reads {
namespace {

// A caller that holds many tables gives them back in bursts, so it needs more spares too.
constexpr std::size_t few = 16;
std::size_t spares_max(std::size_t lent) { return std::max(few, 4 * lent); }

}  // namespace

struct Frames::GiveBack {
  void operator()(Records* records) const {
    Frame returned{shape, std::unique_ptr<Records>(records)};
    if (const auto frames = owner.lock()) frames->take_back(std::move(returned));
  }

  std::weak_ptr<Frames> owner;
  ShapePtr shape;
};

ShapePtr Frames::shape_near(Instant at) {
  const std::lock_guard lock(mutex_);
  const Instant halfway{Duration{
      std::midpoint(older_.at.time_since_epoch().count(), latest_.at.time_since_epoch().count())}};
  return older_.shape && at < halfway ? older_.shape : latest_.shape;
}

void Frames::set_shape(ShapePtr shape, Instant at) {
  const std::lock_guard lock(mutex_);
  // No instant could follow the end of time.
  if (at == end_of_time) at = latest_.at;
  Found& found = at >= latest_.at ? latest_ : older_;
  found.shape.swap(shape);
  found.at = at;
}

std::shared_ptr<Records> Frames::borrow(const ShapePtr& shape) {
  Frame frame = take_spare();
  if (shape && frame.shape != shape) shape->prepare(*frame.records);
  return {frame.records.release(), GiveBack{weak_from_this(), shape}};
}

void Frames::relabel(const std::shared_ptr<Records>& table, ShapePtr shape) {
  auto* give_back = std::get_deleter<GiveBack>(table);
  CHECK(give_back != nullptr, "only a borrowed table is relabelled");
  give_back->shape = std::move(shape);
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
