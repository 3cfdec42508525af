// Between a device's counts and the values that they stand for.
#pragma once

#include <cmath>

#include "base/numbers.h"
#include "freezeframe/catalog.h"

namespace freezeframe {

class Scaler {
 public:
  // No double is 0.001, so 9 * 0.001 is not 0.009. But 9 / 1000 is.
  explicit Scaler(Scaling scaling) : factor_(scaling.scale), offset_(scaling.offset) {
    const double inverse = std::round(1 / scaling.scale);
    if (scaling.of_a_file || inverse == 0 || 1 / inverse != scaling.scale) return;
    factor_ = 1;
    divisor_ = inverse;
  }

  double value_of(double count) const { return count * factor_ / divisor_ + offset_; }

  // Stores the count, of a type that `is_counts`, which stands for that value. False if none does.
  bool store_count(double value, ChannelType type, std::uint8_t* to) const {
    const double exact = (value - offset_) * divisor_ / factor_;
    const double count = std::round(exact);
    const double end = type == ChannelType::int16 ? 0x1p15 : 0x1p31;
    const bool is_whole = value_of(count) == value || std::abs(exact - count) < rounding_max;
    if (!is_whole || count < -end || count >= end) return false;
    type == ChannelType::int16 ? store(to, static_cast<std::int16_t>(count))
                               : store(to, static_cast<std::int32_t>(count));
    return true;
  }

 private:
  static constexpr double rounding_max = 0x1p-20;  // Of a count, in somebody else's arithmetic.

  double factor_;
  double divisor_ = 1;
  double offset_;
};

}  // namespace freezeframe
