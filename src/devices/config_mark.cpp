#include "devices/config_mark.h"

#include <fmt/format.h>

#include <charconv>

#include "base/codec.h"

namespace freezeframe::devices {

ConfigMark ConfigMark::of(const formats::c37::StreamConfig& config, std::size_t place) {
  formats::c37::Pmu pmu = config.pmus[place];
  const std::uint16_t count = std::exchange(pmu.change_count, 0);
  return {checksum(serialize(pmu), config.time_base), count};
}

std::optional<ConfigTag> ConfigTag::parse(std::string_view text) {
  const auto take = [&](auto& number, int base, char then) {
    const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base);
    text = {end, text.end()};
    if (error != std::errc() || !text.starts_with(then)) return false;
    text.remove_prefix(1);
    return true;
  };
  ConfigMark mark;
  std::uint32_t seconds = 0;
  if (!take(mark.digest, 16, '/') || !take(mark.change_count, 10, '/') || !take(seconds, 10, 's'))
    return std::nullopt;
  return ConfigTag{mark, std::chrono::seconds(seconds)};
}

std::string ConfigTag::text() const {
  return fmt::format("{:016x}/{}/{}s", mark.digest, mark.change_count, unchecked_max.count());
}

}  // namespace freezeframe::devices
