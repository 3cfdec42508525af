#include "formats/decimal.h"

#include <array>
#include <charconv>

#include "base/fail.h"
#include "formats/characters.h"

namespace freezeframe::formats {
namespace {

constexpr int power_max = 37;

constexpr auto powers_of_ten = [] {
  std::array<Int128, power_max + 1> powers{1};
  for (std::size_t i = 1; i < powers.size(); ++i) powers[i] = powers[i - 1] * 10;
  return powers;
}();

std::optional<Int128> multiply(Int128 first, Int128 second) {
  Int128 product = 0;
  if (__builtin_mul_overflow(first, second, &product)) return std::nullopt;
  if (product > powers_of_ten.back() || product < -powers_of_ten.back()) return std::nullopt;
  return product;
}

std::optional<int> parse_exponent(std::string_view text) {
  if (text.empty()) return 0;
  if (text.front() != 'e' && text.front() != 'E') return std::nullopt;
  text.remove_prefix(text.substr(1).starts_with('+') ? 2 : 1);
  std::int16_t exponent = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), exponent);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return exponent;
}

}  // namespace

std::optional<Int128> Decimal::times(Int128 factor) const {
  if (exponent < -power_max || digits == 0) return 0;
  const auto product = multiply(digits, factor);
  if (!product || exponent > power_max) return std::nullopt;
  if (exponent < 0) return divide_rounding(*product, powers_of_ten[-exponent]);
  return multiply(*product, powers_of_ten[exponent]);
}

std::optional<Decimal> parse_decimal(std::string_view text) {
  constexpr std::size_t size_max = 400;
  constexpr int digits_max = 24;
  const bool negative = text.starts_with('-');
  if (negative || text.starts_with('+')) text.remove_prefix(1);
  if (text.size() > size_max) return std::nullopt;

  Decimal number;
  bool past_mark = false;
  std::size_t at = 0;
  for (; at < text.size(); ++at) {
    if (!past_mark && (text[at] == '.' || text[at] == ',')) {
      past_mark = true;
    } else if (!is_digit(text[at])) {
      break;
    } else if (number.digits < powers_of_ten[digits_max - 1]) {
      number.digits = number.digits * 10 + (text[at] - '0');
      number.exponent -= past_mark ? 1 : 0;
    } else {
      number.exponent += past_mark ? 0 : 1;
    }
  }
  const auto exponent = parse_exponent(text.substr(at));
  if (!exponent || at == (past_mark ? 1 : 0)) return std::nullopt;
  number.exponent += *exponent;
  if (negative) number.digits = -number.digits;
  return number;
}

Result<SensorTime> time_of_nanos(std::optional<Int128> nanos) {
  if (!nanos || *nanos <= beginning_of_time.time_since_epoch().count() ||
      *nanos >= end_of_time.time_since_epoch().count()) {
    return fail(ErrorCode::invalid, "times must lie between the years 1823 and 2116");
  }
  return SensorTime(Duration(static_cast<std::int64_t>(*nanos)));
}

}  // namespace freezeframe::formats
