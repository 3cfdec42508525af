// The mean of a signal over the last cycle of the grid.
#pragma once

#include <complex>
#include <vector>

#include "freezeframe/time.h"

namespace freezeframe::derive {

// Every value of an expression is one of these. A truth is 0 or 1, and what is missing is NaN.
using Value = std::complex<double>;

constexpr Value missing{NAN, NAN};
inline bool is_missing(Value value) {
  return !std::isfinite(value.real()) || !std::isfinite(value.imag());
}

// Samples in a cycle.
constexpr double cycle_size_min = 6;
constexpr double cycle_size_max = 4096;

struct Cycle {
  Cycle(double rate, double grid_hertz);

  // The conjugate of a cosine of the grid's frequency that peaked at the start of 1970.
  Value turn_at(Instant stamp) const;

  double hertz;
  Duration period;              // Of the samples.
  std::vector<double> weights;  // Of the last samples. They add up to one.
  Duration length{};            // From the first of those to the last.
};

class CycleMean {
 public:
  // Missing unless all of the last cycle's samples are there, at their rate. It depends on those
  // alone, to the bit, so a read gives the same values wherever it starts.
  Value add(const Cycle& cycle, SensorTime time, Value sample);

 private:
  std::vector<Value> samples_;     // The last ones, with none left out.
  std::vector<SensorTime> times_;  // Theirs.
};

}  // namespace freezeframe::derive
