#include "directory/names.h"

#include <boost/locale/encoding_utf.hpp>
#include <cmath>
#include <set>

#include "base/fail.h"

namespace freezeframe::directory {
namespace {

constexpr std::size_t tags_max = 64;
constexpr double rate_max = 1e9;  // One record each nanosecond.

Result<> check_optional_text(std::string_view what, const std::string& text) {
  return text.empty() ? Result<>() : check_text(what, text);
}

Result<> check_channel_list(const std::vector<Channel>& channels) {
  if (channels.size() > fields_max) {
    return fail(ErrorCode::invalid, "{} channels are more than the limit of {}", channels.size(),
                fields_max);
  }
  std::set<std::string_view> names;
  for (const Channel& channel : channels) {
    const std::string& name = channel.name;
    const Field field = channel.field;
    TRY(check_text("a channel's name", name));
    TRY(check_optional_text("a unit", channel.unit));
    TRY(check_optional_text("a phase", channel.phase));
    TRY(check_optional_text("a circuit", channel.circuit));
    if (const auto& ratio = channel.transformer;
        ratio && (!std::isfinite(ratio->primary) || !std::isfinite(ratio->secondary) ||
                  ratio->side > Transformer::Side::secondary)) {
      return fail(ErrorCode::invalid, "channel '{}' has no valid transformer ratio", name);
    }
    if (!names.insert(name).second) {
      return fail(ErrorCode::invalid, "two channels are named '{}'", name);
    }
    if (!is_known(field.type) || field != field_of(field.type, field.size)) {
      return fail(ErrorCode::invalid, "channel '{}' has no known type", name);
    }
    if (const auto [scale, offset, of_a_file] = channel.scaling;
        channel.is_scaled() && (!is_counts(field.type) || !std::isnormal(scale) ||
                                !std::isfinite(std::abs(scale) * 0x1p31 + std::abs(offset)))) {
      return fail(ErrorCode::invalid,
                  "channel '{}' cannot be scaled so: it must be an int16 or int32, with a scale "
                  "that is not zero, and finite values",
                  name);
    }
  }
  if (const std::size_t size = size_of(layout_of(channels)); size > values_size_max) {
    return fail(ErrorCode::invalid, "its values take {} bytes, and the limit is {}", size,
                values_size_max);
  }
  return {};
}

Result<> check_facts(const SensorSpec& spec) {
  if (spec.tags.size() > tags_max) {
    return fail(ErrorCode::invalid, "{} tags are more than the limit of {}", spec.tags.size(),
                tags_max);
  }
  for (const Tag& tag : spec.tags) {
    TRY(check_text("a tag's key", tag.key));
    TRY(check_optional_text("a tag's value", tag.value));
  }
  if (const bool in_range = spec.timing.rate >= 0 && spec.timing.rate <= rate_max; !in_range) {
    return fail(ErrorCode::invalid, "its rate is {}, and must be from 0 to {}", spec.timing.rate,
                rate_max);
  }
  TRY(check_optional_text("a station's name", spec.installation.station));
  TRY(check_optional_text("a device's name", spec.installation.device));
  if (const double hertz = spec.installation.nominal_hertz; !std::isfinite(hertz) || hertz < 0) {
    return fail(ErrorCode::invalid, "its nominal frequency cannot be {}", hertz);
  }
  if (spec.timing.clock > ClockKind::tracked) {
    return fail(ErrorCode::invalid, "its kind of clock is unknown");
  }
  return {};
}

Result<> about_sensor(const std::string& sensor, Result<> result) {
  if (result) return result;
  return fail(result.error().code, "sensor '{}': {}", sensor, result.error().message);
}

}  // namespace

Result<> check_text(std::string_view what, const std::string& text) {
  if (text.empty()) return fail(ErrorCode::invalid, "{} is empty", what);
  if (text.size() > text_size_max) {
    return fail(ErrorCode::invalid, "{} is {} bytes long, and the limit is {}", what, text.size(),
                text_size_max);
  }
  // The conversion leaves out whatever is not UTF-8.
  const std::string valid = boost::locale::conv::utf_to_utf<char>(text);
  if (valid != text || text.find('\0') != std::string::npos) {
    return fail(ErrorCode::invalid, "{} ('{}') is not UTF-8 text", what, valid.c_str());
  }
  return {};
}

Result<> check_channels(const std::string& sensor, const std::vector<Channel>& channels) {
  return about_sensor(sensor, check_channel_list(channels));
}

Result<> check_sensor(const SensorSpec& spec) {
  TRY(check_text("a sensor's name", spec.name));
  return about_sensor(spec.name, check_facts(spec));
}

std::string describe_channels(const std::vector<Channel>& channels) {
  std::string text;
  for (const Channel& channel : channels) {
    text +=
        fmt::format("{}{}:{}", text.empty() ? "" : ", ", channel.name, name_of(channel.field.type));
    if (channel.is_scaled())
      text += fmt::format("*{}{:+}", channel.scaling.scale, channel.scaling.offset);
    for (const std::string& fact : {channel.unit, channel.phase, channel.circuit}) {
      if (!fact.empty()) text += " " + fact;
    }
    if (const auto& ratio = channel.transformer) {
      text += fmt::format(" {}/{} {}", ratio->primary, ratio->secondary,
                          ratio->side == Transformer::Side::primary ? "primary" : "secondary");
    }
  }
  return text;
}

}  // namespace freezeframe::directory
