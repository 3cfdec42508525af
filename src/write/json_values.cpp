// From the values of a JSON record to a sensor's channels and bytes.
#include <algorithm>
#include <array>
#include <boost/algorithm/hex.hpp>
#include <charconv>
#include <cmath>

#include "base/bytes.h"
#include "base/fail.h"
#include "base/scaling.h"
#include "directory/names.h"
#include "text/cells.h"
#include "write/json_record.h"

namespace freezeframe {
namespace {

using Value = JsonRecord::Value;

constexpr std::string_view blob_prefix = "0x";

// The digits of a number, without its sign, point, exponent and outer zeros.
std::string significant_digits(std::string_view number) {
  std::string digits;
  for (const char c : number.substr(0, number.find_first_of("eE"))) {
    if (c >= '0' && c <= '9' && (c != '0' || !digits.empty())) digits += c;
  }
  digits.erase(digits.find_last_not_of('0') + 1);
  return digits;
}

// Whether printing `number` to as many digits as `text` has gives those digits back.
template <class Float>
bool keeps_digits(Float number, std::string_view text) {
  const bool is_normal = std::isnormal(number);
  if (is_normal && text.size() <= std::numeric_limits<Float>::digits10) return true;
  const bool is_whole = text.find_first_of(".eE") == std::string_view::npos;
  const std::string given = significant_digits(text);
  if (given.empty()) return true;
  // A whole number's trailing zeros are digits too: it must be exact.
  if (is_whole) return significant_digits(fmt::format("{:.0f}", number)) == given;
  std::array<char, 32> shortest{};
  std::to_chars(shortest.begin(), shortest.end() - 1, number, std::chars_format::scientific);
  return significant_digits(shortest.data()) == given ||
         significant_digits(fmt::format("{:.{}e}", number, given.size() - 1)) == given;
}

template <class Float>
Result<Float> float_of(const Value& value, ChannelType type) {
  if (value.kind == Value::Kind::null) return std::numeric_limits<Float>::quiet_NaN();
  if (value.kind == Value::Kind::text) {
    if (value.text == "NaN") return std::numeric_limits<Float>::quiet_NaN();
    if (value.text == "Infinity") return std::numeric_limits<Float>::infinity();
    if (value.text == "-Infinity") return -std::numeric_limits<Float>::infinity();
    return fail(ErrorCode::invalid, "must be a number, not text");
  }
  Float number = 0;
  const char* text = value.text.data();
  if (std::from_chars(text, text + value.text.size(), number).ec == std::errc{} &&
      keeps_digits(number, value.text)) {
    return number;
  }
  return fail(ErrorCode::invalid,
              R"(is {}, which would lose digits as a {}: round it, or give a new sensor "types")",
              value.text.substr(0, 60), name_of(type));
}

template <class Integer>
Result<Integer> integer_of(const Value& value, Integer least, Integer most) {
  std::string_view text = value.text;
  const std::size_t point = text.find('.');
  if (point != text.npos && text.find_first_not_of('0', point + 1) == text.npos) {
    text = text.substr(0, point);
  }
  Integer number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (value.kind != Value::Kind::text && error == std::errc{} && end == text.end() &&
      number <= most) {
    return number;
  }
  return fail(ErrorCode::invalid, "must be a whole number from {} to {}", least, most);
}

template <class T>
Result<> append_number(Result<T> number, Bytes& out) {
  const T value = TRY(std::move(number));
  out.resize(out.size() + sizeof value);
  store(&out[out.size() - sizeof value], value);
  return {};
}

Result<> append_blob(const Value& value, std::size_t size, Bytes& out) {
  const std::string_view text = value.text;
  if (value.kind != Value::Kind::text || !text.starts_with(blob_prefix) ||
      text.size() != blob_prefix.size() + 2 * size ||
      text.find_first_not_of("0123456789abcdefABCDEF", blob_prefix.size()) != text.npos) {
    return fail(ErrorCode::invalid, "must be \"0x\" and {} hexadecimal digits", 2 * size);
  }
  boost::algorithm::unhex(text.substr(blob_prefix.size()), std::back_inserter(out));
  return {};
}

Result<> append_padded(const Value& value, std::size_t size, Bytes& out) {
  if (value.kind != Value::Kind::text || value.text.size() > size ||
      value.text.find('\0') != std::string::npos) {
    return fail(ErrorCode::invalid, "must be text of at most {} bytes", size);
  }
  out.insert(out.end(), value.text.begin(), value.text.end());
  out.resize(out.size() + size - value.text.size());
  return {};
}

// It is given in its unit, as a read prints it.
Result<> append_count(const Value& value, const Channel& channel, Bytes& out) {
  const Result<double> number = float_of<double>(value, ChannelType::float64);
  const auto [type, size] = channel.field;
  out.resize(out.size() + size);
  const Scaler scaler(channel.scaling);
  if (number && scaler.store_count(*number, type, &out[out.size() - size])) return {};
  const double end = std::ldexp(0.5, static_cast<int>(8 * size));
  return fail(ErrorCode::invalid, "must be from {} to {}, in steps of {}", scaler.value_of(-end),
              scaler.value_of(end - 1), channel.scaling.scale);
}

Result<> append_value(const Value& value, const Channel& channel, Bytes& out) {
  const Field field = channel.field;
  using Int64 = std::numeric_limits<std::int64_t>;
  if (value.kind == Value::Kind::null && field.type != ChannelType::float32 &&
      field.type != ChannelType::float64) {
    return fail(ErrorCode::invalid, "is null, but a {} channel has no NaN for a missing value",
                name_of(field.type));
  }
  switch (field.type) {
    case ChannelType::float32:
      return append_number(float_of<float>(value, field.type), out);
    case ChannelType::float64:
      return append_number(float_of<double>(value, field.type), out);
    case ChannelType::int64:
      return append_number(integer_of(value, Int64::min(), Int64::max()), out);
    case ChannelType::uint16:
      return append_number(integer_of<std::uint16_t>(value, 0, 0xFFFF), out);
    case ChannelType::int16:
    case ChannelType::int32:
      return append_count(value, channel, out);
    case ChannelType::boolean:
      return append_number(integer_of<std::uint8_t>(value, 0, 1), out);
    case ChannelType::text:
      return append_padded(value, field.size, out);
    case ChannelType::blob:
      break;
  }
  return append_blob(value, field.size, out);
}

Result<ChannelType> type_named(const std::string& name) {
  if (const auto type = channel_type_named(name); type && type != ChannelType::text) return *type;
  return fail(
      ErrorCode::invalid,
      "\"{}\" is not a type; use float32, float64, int16, int32, int64, uint16, bool or blob",
      name);
}

const std::string* entry_for(const std::vector<Tag>& entries, const std::string& key) {
  const auto entry = std::ranges::find(entries, key, &Tag::key);
  return entry != entries.end() ? &entry->value : nullptr;
}

Error mismatch(const JsonRecord& record, const std::vector<Channel>& channels,
               const std::string& fault) {
  return {ErrorCode::invalid,
          fmt::format("{} {}; each of its records gives exactly these, which never change: {}",
                      record.sensor, fault, directory::describe_channels(channels))};
}

}  // namespace

Result<SensorSpec> spec_of(const JsonRecord& record) {
  SensorSpec spec{record.sensor, {}, record.tags};
  for (const auto* entries : {&record.types, &record.units}) {
    for (const Tag& entry : *entries) {
      if (std::ranges::count(record.values, entry.key, &Value::channel) > 0) continue;
      return fail(ErrorCode::invalid, R"("{}" is declared, but is not in "values")", entry.key);
    }
  }
  for (const Value& value : record.values) {
    ChannelType type =
        value.kind == Value::Kind::boolean ? ChannelType::boolean : ChannelType::float64;
    if (const auto* name = entry_for(record.types, value.channel)) type = TRY(type_named(*name));
    const auto blob_size =
        static_cast<std::uint32_t>(std::max<std::size_t>(value.text.size() / 2, 2) - 1);
    const std::string* unit = entry_for(record.units, value.channel);
    spec.channels.push_back(
        {value.channel, field_of(type, blob_size), unit != nullptr ? *unit : ""});
  }
  TRY(directory::check_sensor(spec));
  TRY(directory::check_channels(spec.name, spec.channels));
  return spec;
}

Result<> pack_values(const JsonRecord& record, const std::vector<Channel>& channels, Bytes& out) {
  const std::vector<Value>& values = record.values;
  for (std::size_t i = 0; i < channels.size(); ++i) {
    const Channel& channel = channels[i];
    // Records mostly give their values in the order of the first.
    const auto value = i < values.size() && values[i].channel == channel.name
                           ? values.begin() + static_cast<std::ptrdiff_t>(i)
                           : std::ranges::find(values, channel.name, &Value::channel);
    if (value == values.end()) {
      return fail(mismatch(record, channels, fmt::format("lacks \"{}\"", channel.name)));
    }
    const std::string* declared = entry_for(record.types, channel.name);
    if (declared != nullptr && *declared != name_of(channel.field.type)) {
      return fail(
          mismatch(record, channels, fmt::format("has no {} \"{}\"", *declared, channel.name)));
    }
    if (const std::string* unit = entry_for(record.units, channel.name);
        unit != nullptr && !unit->empty() && !channel.unit.empty() && *unit != channel.unit) {
      return fail(
          mismatch(record, channels, fmt::format("has no \"{}\" in {}", channel.name, *unit)));
    }
    if (const Result<> packed = append_value(*value, channel, out); !packed) {
      return fail(ErrorCode::invalid, "\"{}\" of {} {}", channel.name, record.sensor,
                  packed.error().message);
    }
  }
  if (values.size() == channels.size()) return {};
  const auto stranger = std::ranges::find_if(values, [&](const Value& value) {
    return std::ranges::count(channels, value.channel, &Channel::name) == 0;
  });
  return fail(mismatch(record, channels,
                       stranger != values.end()
                           ? fmt::format("has no channel \"{}\"", stranger->channel)
                           : "has a value given twice"));
}

}  // namespace freezeframe
