#include "runtime/security/serial_numbers.h"

#include <openssl/bn.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <memory>
#include <optional>

#include "base/fail.h"

namespace freezeframe {
namespace {

constexpr std::size_t name_size_max = 64;
constexpr std::size_t digits_max = 64;  // A serial number has at most 20 bytes.

// Another authority may count from 1, and then "10" must not revoke both 0x10 and 0x0A. Among
// numbers this long, the other reading is nobody's.
constexpr std::size_t decimal_digits_min = 10;

std::optional<std::string> in_hexadecimal(const std::string& digits, bool decimal) {
  const bool sound =
      decimal ? boost::all(digits, boost::is_digit()) : boost::all(digits, boost::is_xdigit());
  if (digits.empty() || digits.size() > digits_max || !sound) return std::nullopt;
  BIGNUM* parsed = nullptr;
  (decimal ? BN_dec2bn : BN_hex2bn)(&parsed, digits.c_str());
  const std::unique_ptr<BIGNUM, decltype(&BN_free)> number(parsed, BN_free);
  char* printed = number ? BN_bn2hex(number.get()) : nullptr;
  if (printed == nullptr) return std::nullopt;
  std::string text = printed;
  OPENSSL_free(printed);
  return text == "0" ? "00" : text;
}

bool take_prefix(std::string& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.erase(0, prefix.size());
  return true;
}

}  // namespace

std::vector<std::string> serials_spelled_by(std::string_view text) {
  std::string rest = boost::to_lower_copy(std::string(text));
  std::erase_if(rest, boost::is_space());
  if (take_prefix(rest, "serial")) {
    take_prefix(rest, "number");
    if (!take_prefix(rest, "(hex):") && !take_prefix(rest, ":")) take_prefix(rest, "=");
  }
  if (const std::size_t open = rest.find("(0x"); open != rest.npos && rest.ends_with(')')) {
    const auto number = in_hexadecimal(rest.substr(open + 3, rest.size() - open - 4), false);
    const bool agrees = open == 0 || number == in_hexadecimal(rest.substr(0, open), true);
    return number && agrees ? std::vector{*number} : std::vector<std::string>();
  }
  const bool marked = take_prefix(rest, "0x");
  const bool grouped = std::erase_if(rest, boost::is_any_of(":-")) > 0;
  std::vector<std::string> serials;
  if (const auto number = in_hexadecimal(rest, false)) serials.push_back(*number);
  if (!marked && !grouped && rest.size() >= decimal_digits_min) {
    if (const auto number = in_hexadecimal(rest, true)) serials.push_back(*number);
  }
  return serials;
}

bool is_credential_name(std::string_view text) {
  return !text.empty() && text.size() <= name_size_max && boost::is_alnum()(text.front()) &&
         boost::all(text, boost::is_alnum() || boost::is_any_of("._@-"));
}

Result<> check_revocation(std::string_view entry) {
  const bool may_be_name = is_credential_name(entry) && !boost::istarts_with(entry, "0x");
  if (may_be_name || !serials_spelled_by(entry).empty()) return {};
  return fail(ErrorCode::invalid,
              "\"{}\" is neither a serial number, such as 3F9A61C07B2D44E1, nor a credential's "
              "name, so it would revoke nothing",
              entry);
}

}  // namespace freezeframe
