// The lower envelope of a clock's one-way samples: a line beneath the least sample of each window.
#pragma once

#include <boost/container/static_vector.hpp>

#include "freezeframe/time.h"

namespace freezeframe::gateway {

// A difference of two clocks that changes at a steady rate.
struct ClockLine {
  SensorTime anchor;
  Duration offset{};  // At the anchor.
  double slope = 0;

  Duration at(SensorTime time) const {
    const auto elapsed = static_cast<double>((time - anchor).count());
    return offset + Duration{static_cast<std::int64_t>(slope * elapsed)};
  }
};

// Five times what a cheap crystal drifts.
constexpr double drift_max = 500e-6;

class Envelope {
 public:
  struct Point {
    SensorTime time;
    Duration value{};
  };

  // Times must rise. The oldest point gives way.
  void add(Point point);
  void clear() { points_.clear(); }
  bool empty() const { return points_.empty(); }
  std::size_t size() const { return points_.size(); }
  void shift(Duration times, Duration values);

  // The line that touches the points from below and is closest to them on average, anchored at
  // `at`. A delay can only raise a point, so delayed windows leave it where it is. With too few
  // points to show a slope, it has `former_slope`. There must be a point.
  ClockLine fit(SensorTime at, double former_slope) const;

  // How far the points lie above `line`, at most.
  Duration scatter(const ClockLine& line) const;

 private:
  // Four seconds of windows: enough to show a drift, and few enough to follow a change in it.
  static constexpr std::size_t points_max = 16;
  using Points = boost::container::static_vector<Point, points_max>;

  double slope_of_hull() const;

  Points points_;
};

}  // namespace freezeframe::gateway
