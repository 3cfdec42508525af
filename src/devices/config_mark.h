// What a sensor's tag says of the configuration by which its latest values were read.
#pragma once

#include <optional>

#include "directory/registration.h"
#include "formats/c37/config.h"

namespace freezeframe::devices {

using directory::config_tag;

// The count wraps. It is negative for a PMU that has begun to count afresh.
inline int changes_between(std::uint16_t former_count, std::uint16_t count) {
  return static_cast<std::int16_t>(count - former_count);
}

// Of one PMU's part of a configuration.
struct ConfigMark {
  static ConfigMark of(const formats::c37::StreamConfig& config, std::size_t place);

  // Two counted changes may have been from one scale to another, and back.
  bool vouches_for(const ConfigMark& earlier) const {
    return digest == earlier.digest && changes_between(earlier.change_count, change_count) <= 1;
  }

  std::uint64_t digest = 0;
  std::uint16_t change_count = 0;
  auto operator<=>(const ConfigMark&) const = default;
};

// The tag's value, such as "9c1f6a0b52d3e874/3/60s".
struct ConfigTag {
  static std::optional<ConfigTag> parse(std::string_view text);
  std::string text() const;

  ConfigMark mark;
  std::chrono::seconds
      unchecked_max{};  // A configuration has followed every value older than this.
  bool operator==(const ConfigTag&) const = default;
};

}  // namespace freezeframe::devices
