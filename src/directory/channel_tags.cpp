#include "directory/channel_tags.h"

#include <algorithm>
#include <set>

#include "base/fail.h"

namespace freezeframe {
namespace {

constexpr std::string_view alias_prefix = "alias:";
constexpr std::string_view description_prefix = "description:";

}  // namespace

Tag alias_tag(const std::string& channel, std::string alias) {
  return {std::string(alias_prefix) + channel, std::move(alias)};
}

Tag description_tag(const std::string& channel, std::string description) {
  return {std::string(description_prefix) + channel, std::move(description)};
}

bool is_alias_tag(const Tag& tag) { return tag.key.starts_with(alias_prefix); }

bool is_channel_tag(const Tag& tag) {
  return is_alias_tag(tag) || tag.key.starts_with(description_prefix);
}

std::string_view channel_of(const Tag& tag) {
  return std::string_view(tag.key).substr(tag.key.find(':') + 1);
}

ChannelNotes notes_of(const Sensor& sensor, std::string_view channel) {
  const auto aliased = std::ranges::find_if(
      sensor.tags, [&](const Tag& tag) { return is_alias_tag(tag) && tag.value == channel; });
  if (aliased != sensor.tags.end()) channel = channel_of(*aliased);
  ChannelNotes notes;
  for (const Tag& tag : sensor.tags) {
    if (is_channel_tag(tag) && channel_of(tag) == channel)
      (is_alias_tag(tag) ? notes.alias : notes.description) = tag.value;
  }
  return notes;
}

Result<std::vector<Tag>> with_channel_tags(const Sensor& sensor, std::span<const Tag> changes) {
  std::set<std::string_view> names;
  for (const Channel& channel : sensor.schema->channels) names.insert(channel.name);
  std::vector<Tag> tags = sensor.tags;
  for (const Tag& change : changes) {
    if (!is_channel_tag(change) || !names.contains(channel_of(change)))
      return fail(ErrorCode::invalid, "'{}' is no note on a channel of '{}'", change.key,
                  sensor.name);
    const bool removes =
        change.value.empty() || (is_alias_tag(change) && change.value == channel_of(change));
    if (!removes && std::ranges::count(tags, change) > 0) continue;
    std::erase_if(tags, [&](const Tag& tag) { return tag.key == change.key; });
    if (!removes) tags.push_back(change);
  }
  for (const Tag& tag : tags) {
    if (!is_alias_tag(tag) || names.insert(tag.value).second) continue;
    return fail(ErrorCode::invalid,
                "in sensor '{}', the alias '{}' of '{}' is the name or alias of another channel",
                sensor.name, tag.value, channel_of(tag));
  }
  return tags;
}

void keep_channel_tags(std::vector<Tag>& declared, std::span<const Tag> present) {
  for (const Tag& tag : present) {
    if (is_channel_tag(tag) && std::ranges::count(declared, tag.key, &Tag::key) == 0)
      declared.push_back(tag);
  }
}

}  // namespace freezeframe
