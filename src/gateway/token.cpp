#include "freezeframe/token.h"

#include <array>
#include <charconv>

#include "base/bytes.h"
#include "base/fail.h"

namespace freezeframe {
namespace {

// The life is printed above the group's number, where an earlier release takes both for a group
// that it has not heard of, and goes by the sensor.
constexpr std::uint32_t life_shift = 16;
constexpr std::uint32_t has_life = 1U << 31;

// A saved record's group is of no use. In its place is its stamp's counter, above this number,
// which to an earlier release is another such group.
constexpr std::uint32_t saved_from = 0xF000;

std::uint32_t place_of(const Token& token) {
  const std::uint32_t life = std::uint32_t{token.life} << life_shift;
  if (life != 0 && token.logical && *token.logical < (1U << life_shift) - saved_from)
    return life | (saved_from + *token.logical);
  return raw(token.group) < saved_from ? life | raw(token.group) : raw(token.group);
}

constexpr auto no_hint = static_cast<std::uint64_t>(beginning_of_time.time_since_epoch().count());

std::string with_checksum(char kind, std::initializer_list<std::uint64_t> fields) {
  std::array<char, 96> text{kind};
  char* end = &text[1];
  for (const std::uint64_t field : fields) {
    *end = '-';
    end = std::to_chars(end + 1, text.end(), field, 16).ptr;
  }
  const ByteSpan body(reinterpret_cast<const std::uint8_t*>(text.data()), end - text.data());
  // The leading 1 keeps the zeros, and the hyphen replaces it.
  std::to_chars(end, text.end(), 0x10000 | (checksum(body) & 0xFFFF), 16);
  *end = '-';
  return text.data();
}

// Takes a hyphen and a hexadecimal number off the front. Zero if they are not there.
template <class Number>
Number take_field(std::string_view& text) {
  Number number = 0;
  if (text.empty()) return number;
  const char* end = std::from_chars(text.begin() + 1, text.end(), number, 16).ptr;
  text.remove_prefix(static_cast<std::size_t>(end - text.begin()));
  return number;
}

}  // namespace

std::string format_token(const Token& token) {
  const auto instant = static_cast<std::uint64_t>(token.instant.time_since_epoch().count());
  if (!token.key) return with_checksum('r', {instant});
  // The content is printed as a hint that is too early to rule anything out.
  const std::uint64_t hint = token.content != 0 ? no_hint + token.content : instant;
  return with_checksum(
      'k', {hint, place_of(token), raw(token.key->sensor), token.key->session, token.key->seq});
}

// Any text is read as some token. It is that token only if printing it gives the text back.
Result<Token> parse_token(std::string_view text) {
  std::string_view rest = text.substr(std::min<std::size_t>(1, text.size()));
  Token token;
  const auto instant = take_field<std::uint64_t>(rest);
  token.instant = Instant{Duration{static_cast<std::int64_t>(instant)}};
  if (text.starts_with('k')) {
    const auto place = take_field<std::uint32_t>(rest);
    if ((place & has_life) != 0) token.life = static_cast<std::uint16_t>(place >> life_shift);
    token.group = GroupId{place - (std::uint32_t{token.life} << life_shift)};
    if (token.life != 0 && raw(token.group) >= saved_from)
      token.logical = raw(token.group) - saved_from;
    if (instant - no_hint <= Token::content_max) {
      token.content = instant - no_hint;
      token.instant = beginning_of_time;
    }
    token.key = Key{SensorId{take_field<std::uint32_t>(rest)}, take_field<std::uint32_t>(rest),
                    take_field<std::uint64_t>(rest)};
  }
  if (format_token(token) != text || token.instant < beginning_of_time ||
      token.instant > end_of_time) {
    return fail(ErrorCode::invalid, "\"{}\" is not a token; copy one whole from a write or a read",
                text.substr(0, 80));
  }
  return token;
}

}  // namespace freezeframe
