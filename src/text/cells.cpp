#include "text/cells.h"

#include <fmt/format.h>

#include <array>
#include <boost/locale/encoding_utf.hpp>
#include <charconv>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "base/bytes.h"

namespace freezeframe {
namespace {

template <class Number>
void append_digits(std::string& out, Number number) {
  std::array<char, 32> digits;
  out.append(digits.data(), std::to_chars(digits.begin(), digits.end(), number).ptr);
}

template <class Float>
void append_float(std::string& out, Float number, Notation notation) {
  if (!std::isfinite(number)) {
    const char* quote = notation == Notation::json ? "\"" : "";
    const char* infinity = number > 0 ? "Infinity" : "-Infinity";
    out.append(quote).append(std::isnan(number) ? "NaN" : infinity).append(quote);
  } else if (number == 0 && std::signbit(number)) {
    out += "-0.0";  // Most parsers would take "-0" for an integer and drop its sign.
  } else {
    append_digits(out, number);
  }
}

void append_blob(std::string& out, ByteSpan bytes, Notation notation) {
  const char* quote = notation == Notation::json ? "\"" : "";
  fmt::format_to(std::back_inserter(out), "{0}0x{1:02x}{0}", quote, fmt::join(bytes, ""));
}

bool is_formula(std::string_view text) {
  const std::size_t first = text.find_first_not_of(' ');
  return first != std::string_view::npos && first == text.find_first_of("=+-@\t\r\n");
}

void append_csv_text(std::string& out, std::string_view text, bool guarded) {
  // Some spreadsheets split at semicolons and tabs too.
  const bool quoted = text.find_first_of(",;\t\"\r\n") != std::string_view::npos;
  if (quoted) out += '"';
  if (guarded) out += '\'';
  for (const char c : text) out.append(c == '"' ? 2 : 1, c);
  if (quoted) out += '"';
}

void append_printable(std::string& out, std::string_view text) {
  for (std::size_t at = 0; at < text.size(); ++at) {
    const auto byte = static_cast<unsigned char>(text[at]);
    const auto next = static_cast<unsigned char>(at + 1 < text.size() ? text[at + 1] : 0);
    if (byte == 0xc2 && next >= 0x80 && next <= 0x9f) {  // U+0080 to U+009F, which terminals obey.
      out += fmt::format("\\u{:04x}", next);
      ++at;
    } else if (std::iscntrl(byte) != 0) {
      out += fmt::format("\\x{:02x}", byte);
    } else {
      out += text[at];
    }
  }
}

}  // namespace

void append_number(std::string& out, float number, Notation notation) {
  append_float(out, number, notation);
}

void append_number(std::string& out, double number, Notation notation) {
  append_float(out, number, notation);
}

std::string text_in(ByteSpan value) {
  namespace utf = boost::locale::utf;
  const auto end = std::ranges::find(value, 0);
  std::string text;
  for (auto at = value.begin(); at != end;) {
    const auto start = at;
    const utf::code_point letter = utf::utf_traits<char>::decode(at, end);
    if (letter != utf::illegal && letter != utf::incomplete) {
      text.append(start, at);
    } else {
      // The decoder may have passed sound letters before it gave up.
      text += "\uFFFD";
      at = start + 1;
    }
  }
  return text;
}

void append_value(std::string& out, Field field, ByteSpan bytes, Notation notation) {
  switch (field.type) {
    case ChannelType::float32:
      return append_float(out, load<float>(bytes.data()), notation);
    case ChannelType::float64:
      return append_float(out, load<double>(bytes.data()), notation);
    case ChannelType::int64:
      return append_digits(out, load<std::int64_t>(bytes.data()));
    case ChannelType::uint16:
      return append_digits(out, load<std::uint16_t>(bytes.data()));
    case ChannelType::int16:
      return append_digits(out, load<std::int16_t>(bytes.data()));
    case ChannelType::int32:
      return append_digits(out, load<std::int32_t>(bytes.data()));
    case ChannelType::boolean:
      out += bytes[0] != 0 ? "true" : "false";
      return;
    case ChannelType::blob:
      return append_blob(out, bytes.first(field.size), notation);
    case ChannelType::text:
      return append_text(out, text_in(bytes.first(field.size)), notation);
  }
}

bool needs_guard(std::string_view text) {
  return is_formula(text.substr(std::min(text.find_first_not_of('\''), text.size())));
}

void append_text(std::string& out, std::string_view text, Notation notation) {
  switch (notation) {
    case Notation::table:
      return append_printable(out, text);
    case Notation::csv:
      return append_csv_text(out, text, needs_guard(text));
    case Notation::early_csv:
      return append_csv_text(out, text, is_formula(text));
    case Notation::json:
      out += nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  }
}

std::vector<std::string> flag_names(std::uint32_t flags) {
  static constexpr std::array<std::pair<std::uint32_t, const char*>, 8> known{{
      {flag::corrected, "corrected"},
      {flag::lifted, "lifted"},
      {flag::unlocked, "unlocked"},
      {flag::leap_second, "leap_second"},
      {flag::bad_data, "bad_data"},
      {flag::trigger, "trigger"},
      {flag::untimed, "untimed"},
      {flag::late, "late"},
  }};
  std::vector<std::string> names;
  for (const auto& [bit, name] : known) {
    if ((flags & bit) != 0) names.emplace_back(name);
  }
  if (const std::uint32_t quality = flags & flag::clock_quality_mask; quality != 0) {
    names.push_back(fmt::format("clock={}", quality >> flag::clock_quality_shift));
  }
  if (const std::uint32_t word = flags >> flag::device_shift; word != 0) {
    names.push_back(fmt::format("device=0x{:04x}", word));
  }
  return names;
}

std::optional<std::uint32_t> flag_named(std::string_view name) {
  static const auto known = [] {
    std::map<std::string, std::uint32_t, std::less<>> bits;
    const auto add = [&](std::uint32_t flags) {
      for (const std::string& each : flag_names(flags)) bits[each] = flags;
    };
    for (unsigned bit = 0; bit < flag::clock_quality_shift; ++bit) add(1U << bit);
    for (unsigned quality = 1; quality < 16; ++quality) add(quality << flag::clock_quality_shift);
    return bits;
  }();
  if (const auto found = known.find(name); found != known.end()) return found->second;
  constexpr std::string_view device = "device=0x";
  if (!name.starts_with(device)) return std::nullopt;
  std::uint16_t word = 0;
  const auto [end, error] = std::from_chars(name.begin() + device.size(), name.end(), word, 16);
  if (error != std::errc() || end != name.end()) return std::nullopt;
  return std::uint32_t{word} << flag::device_shift;
}

std::optional<ChannelType> channel_type_named(std::string_view name) {
  for (std::uint8_t type = 0; is_known(ChannelType{type}); ++type) {
    if (name_of(ChannelType{type}) == name) return ChannelType{type};
  }
  return std::nullopt;
}

}  // namespace freezeframe
