// A channel's value as a number, whatever its type.
#pragma once

#include <limits>

#include "base/bytes.h"
#include "freezeframe/records.h"

namespace freezeframe {

// NaN for a blob or text.
inline double number_at(const std::uint8_t* value, ChannelType type) {
  switch (type) {
    case ChannelType::float32:
      return load<float>(value);
    case ChannelType::float64:
      return load<double>(value);
    case ChannelType::int64:
      return static_cast<double>(load<std::int64_t>(value));
    case ChannelType::uint16:
      return load<std::uint16_t>(value);
    case ChannelType::int16:
      return load<std::int16_t>(value);
    case ChannelType::int32:
      return load<std::int32_t>(value);
    case ChannelType::boolean:
      return *value;
    default:
      return std::numeric_limits<double>::quiet_NaN();
  }
}

// The bytes that `number_at` reads.
constexpr std::size_t number_size(ChannelType type) {
  switch (type) {
    case ChannelType::float64:
    case ChannelType::int64:
      return 8;
    case ChannelType::float32:
    case ChannelType::int32:
      return 4;
    case ChannelType::int16:
    case ChannelType::uint16:
      return 2;
    case ChannelType::boolean:
      return 1;
    default:
      return 0;
  }
}

}  // namespace freezeframe
