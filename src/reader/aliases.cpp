#include "reader/aliases.h"

#include <boost/algorithm/string/trim.hpp>
#include <set>

#include "base/fail.h"
#include "base/glob.h"

namespace freezeframe::reads {
namespace {

// The parts of a phasor, and a value and its quality, are renamed together.
std::optional<std::string> name_by(const ChannelAlias& alias, const std::string& name) {
  const auto matches = [&](std::string_view text) {
    return text == alias.glob || glob_matches(alias.glob, text);
  };
  const std::size_t dot = name.rfind('.');
  if (dot != std::string::npos && matches(std::string_view(name).substr(0, dot)))
    return alias.name + name.substr(dot);
  return matches(name) ? std::optional(alias.name) : std::nullopt;
}

}  // namespace

Result<std::vector<Channel>> with_aliases(std::vector<Channel> channels,
                                          std::span<const ChannelAlias> aliases,
                                          std::vector<bool>& used) {
  used.resize(aliases.size());
  std::map<std::string, std::string> own_names;
  for (Channel& channel : channels) {
    const std::string own = channel.name;
    for (std::size_t i = 0; i < aliases.size(); ++i) {
      const std::optional<std::string> name = name_by(aliases[i], own);
      if (!name) continue;
      channel.name = *name;
      used[i] = true;
      break;
    }
    if (const auto [other, fresh] = own_names.try_emplace(channel.name, own); !fresh) {
      return fail(ErrorCode::usage, "'{}' and '{}' would both be named '{}'", other->second, own,
                  channel.name);
    }
  }
  return channels;
}

Result<> check_aliases(const Dataset& dataset, std::span<const SensorId> sensors,
                       std::span<const ChannelAlias> aliases, const Unrecorded& unrecorded) {
  std::vector<bool> used(aliases.size());
  const Schema* last = nullptr;
  for (const SensorId id : sensors) {
    const Sensor& sensor = *dataset.find(id);
    if (std::exchange(last, sensor.schema.get()) == sensor.schema.get()) continue;
    const auto renamed = with_aliases(last->channels, aliases, used);
    if (!renamed) last = nullptr;  // The next with those channels may have records.
    if (!renamed && !unrecorded.has(id))
      return fail(ErrorCode::usage, "in sensor '{}', {}: narrow the alias", sensor.name,
                  renamed.error().message);
  }
  std::set<std::string_view> given;
  for (std::size_t i = 0; i < aliases.size(); ++i) {
    if (used[i]) given.insert(aliases[i].name);
  }
  for (const auto& [name, glob] : aliases) {
    if (given.contains(name)) continue;
    return fail(ErrorCode::not_found,
                "none of those sensors has a channel for the alias '{}={}'; `sensors` lists them",
                name, glob);
  }
  return {};
}

Result<ChannelAlias> parse_alias(const std::string& text) {
  const std::size_t equals = text.find('=');
  ChannelAlias alias{boost::trim_copy(text.substr(0, equals)),
                     boost::trim_copy(text.substr(equals + 1))};
  if (equals != std::string::npos && !alias.name.empty() && !alias.glob.empty()) return alias;
  return fail(ErrorCode::usage, "the alias '{}' is not NAME=GLOB", text);
}

}  // namespace freezeframe::reads
