#include "wire/angle_setting.h"

#include <algorithm>
#include <array>

#include "base/fail.h"
#include "base/glob.h"

namespace freezeframe {
namespace {

constexpr std::string_view tag_prefix = "angle:";

// In the order of AngleUnit.
constexpr std::array<std::string_view, 3> unit_names{"none", "rad", "deg"};

std::string name_of(AngleUnit unit) {
  return std::string(unit_names.at(static_cast<std::size_t>(unit)));
}

std::optional<AngleUnit> unit_named(std::string_view name) {
  const auto* found = std::ranges::find(unit_names, name);
  if (found == unit_names.end()) return std::nullopt;
  return static_cast<AngleUnit>(found - unit_names.begin());
}

}  // namespace

Result<std::vector<AngleSetting>> parse_angle_settings(std::span<const std::string> texts) {
  std::vector<AngleSetting> settings;
  for (const std::string& text : texts) {
    const std::size_t equals = text.rfind('=');
    const auto unit = equals != text.npos ? unit_named(text.substr(equals + 1)) : std::nullopt;
    if (!unit || equals == 0) {
      return fail(ErrorCode::usage, "--angle {}: write CHANNEL=deg, CHANNEL=rad or CHANNEL=none",
                  text);
    }
    settings.push_back({text.substr(0, equals), *unit});
  }
  return settings;
}

const AngleSetting* setting_for(const Channel& channel, std::span<const AngleSetting> settings) {
  auto found = std::ranges::find(settings, channel.name, &AngleSetting::channel);
  if (found == settings.end()) {
    found = std::ranges::find_if(settings, [&](const AngleSetting& setting) {
      return glob_matches(setting.channel, channel.name);
    });
  }
  return found != settings.end() ? &*found : nullptr;
}

bool may_be_an_angle(const Channel& channel) {
  return !is_bytes(channel.field.type) && channel.field.type != ChannelType::boolean;
}

void set_angle_unit(Channel& channel, AngleUnit unit) {
  if (channel.in_units().angle_unit() != unit)
    channel.unit = unit == AngleUnit::none ? "" : name_of(unit);
}

bool is_angle_tag(const Tag& tag) { return tag.key.starts_with(tag_prefix); }

std::vector<Tag> tags_with_angles(const Sensor& sensor, std::span<const AngleSetting> settings) {
  std::vector<Tag> tags = sensor.tags;
  for (const Channel& channel : sensor.schema->channels) {
    const AngleSetting* setting = setting_for(channel, settings);
    if (setting == nullptr || !may_be_an_angle(channel)) continue;
    const Tag tag{std::string(tag_prefix) + channel.name, name_of(setting->unit)};
    if (std::ranges::count(tags, tag) > 0) continue;
    std::erase_if(tags, [&](const Tag& each) { return each.key == tag.key; });
    if (channel.in_units().angle_unit() != setting->unit) tags.push_back(tag);
  }
  return tags;
}

std::vector<Tag> keeping_angle_tags(std::vector<Tag> declared, std::span<const Tag> present) {
  for (const Tag& tag : present) {
    if (is_angle_tag(tag) && std::ranges::count(declared, tag.key, &Tag::key) == 0)
      declared.push_back(tag);
  }
  return declared;
}

std::vector<Channel> with_angle_tags(std::vector<Channel> channels, std::span<const Tag> tags) {
  for (const Tag& tag : tags) {
    const std::optional<AngleUnit> unit = is_angle_tag(tag) ? unit_named(tag.value) : std::nullopt;
    if (!unit) continue;
    const auto channel =
        std::ranges::find(channels, tag.key.substr(tag_prefix.size()), &Channel::name);
    if (channel != channels.end() && may_be_an_angle(*channel)) set_angle_unit(*channel, *unit);
  }
  return channels;
}

}  // namespace freezeframe
