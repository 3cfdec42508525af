#include "devices/heard.h"

namespace freezeframe::devices {
namespace {

std::atomic<std::uint64_t> numbered = 0;

}  // namespace

void add_tags(SensorSpec& spec, const std::vector<Tag>& tags, std::string origin) {
  spec.tags.insert(spec.tags.end(), tags.begin(), tags.end());
  const bool taken = std::ranges::count(spec.tags, origin_tag, &Tag::key) > 0;
  spec.tags.push_back({std::string(taken ? spare_origin_tag : origin_tag), std::move(origin)});
}

bool is_same(const SensorSpec& one, const SensorSpec& other) {
  return one.name == other.name && one.channels == other.channels && one.tags == other.tags &&
         one.timing == other.timing && one.installation == other.installation &&
         one.sensor_class == other.sensor_class;
}

Heard::Heard(std::string name) : number(numbered++), label(std::move(name)) {}

}  // namespace freezeframe::devices
