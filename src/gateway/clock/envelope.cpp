#include "gateway/clock/envelope.h"

#include <algorithm>

namespace freezeframe::gateway {
namespace {

// Over less than this, jitter swamps any drift.
constexpr Duration slope_span_min = std::chrono::milliseconds(600);

double slope_between(const Envelope::Point& from, const Envelope::Point& to) {
  return static_cast<double>((to.value - from.value).count()) /
         static_cast<double>((to.time - from.time).count());
}

}  // namespace

void Envelope::add(Point point) {
  if (!points_.empty() && point.time <= points_.back().time) points_.clear();
  if (points_.size() == points_max) points_.erase(points_.begin());
  points_.push_back(point);
}

void Envelope::shift(Duration times, Duration values) {
  for (Point& point : points_) point = {point.time + times, point.value + values};
}

// The best line is the edge of the lower convex hull that spans the middle of the points.
double Envelope::slope_of_hull() const {
  Points hull;
  for (const Point& point : points_) {
    while (hull.size() >= 2 &&
           slope_between(hull[hull.size() - 2], hull.back()) >= slope_between(hull.back(), point)) {
      hull.pop_back();
    }
    hull.push_back(point);
  }
  const SensorTime middle = hull.front().time + (hull.back().time - hull.front().time) / 2;
  const auto right = std::ranges::upper_bound(hull, middle, {}, &Point::time);
  return std::clamp(slope_between(*(right - 1), *right), -drift_max, drift_max);
}

ClockLine Envelope::fit(SensorTime at, double former_slope) const {
  const bool shows_slope =
      points_.size() >= 3 && points_.back().time - points_.front().time >= slope_span_min;
  ClockLine line{at, Duration::zero(), shows_slope ? slope_of_hull() : former_slope};
  Duration least = Duration::max();
  for (const Point& point : points_) least = std::min(least, point.value - line.at(point.time));
  line.offset = least;
  return line;
}

Duration Envelope::scatter(const ClockLine& line) const {
  Duration highest{};
  for (const Point& point : points_) highest = std::max(highest, point.value - line.at(point.time));
  return highest;
}

}  // namespace freezeframe::gateway
