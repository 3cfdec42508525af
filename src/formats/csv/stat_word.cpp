#include "formats/csv/stat_word.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <string>
#include <vector>

#include "formats/characters.h"

namespace freezeframe::formats {
namespace {

std::optional<std::uint16_t> as_bare_hex(std::string_view cell) {
  std::uint16_t word = 0;
  if (cell.size() != 4 || std::from_chars(cell.begin(), cell.end(), word, 16).ptr != cell.end())
    return std::nullopt;
  return word;
}

bool shows_bare_hex(std::string_view cell) {
  return as_bare_hex(cell) && (cell[0] == '0' || !std::ranges::all_of(cell, is_digit));
}

// Of any width. Nobody writes a word in decimal with a leading zero or an exponent.
bool is_no_decimal(std::string_view cell) {
  return cell.find_first_not_of("0123456789abcdefABCDEF") == std::string_view::npos &&
         cell.find_first_not_of('0') != std::string_view::npos &&
         (cell[0] == '0' || !std::ranges::all_of(cell, is_digit));
}

bool is_missing(std::string_view cell) { return parse_value(cell, {}).kind == CellValue::missing; }

}  // namespace

bool names_stat(std::string_view heading) {
  const std::string name = plain_name(heading);
  return name == "stat" || name == "statword";
}

bool names_any_stat(std::string_view heading) {
  std::vector<std::string> words;
  boost::split(words, heading, !boost::is_alnum());
  std::erase(words, "");
  if (names_stat(heading) || words.empty()) return !words.empty();
  if (boost::icontains(heading, "pmu")) return std::ranges::any_of(words, names_stat);
  return names_stat(words.back()) && heading.find(':') != heading.npos;
}

bool is_in_bare_hex(const Cells& words) {
  return std::ranges::any_of(words, shows_bare_hex) &&
         std::ranges::all_of(
             words, [](std::string_view cell) { return as_bare_hex(cell) || is_missing(cell); });
}

CellValue parse_stat(std::string_view cell, NumberStyle style, bool in_bare_hex) {
  if (!in_bare_hex) return is_no_decimal(cell) ? CellValue{} : parse_value(cell, style);
  if (const auto word = as_bare_hex(cell)) return {CellValue::number, static_cast<double>(*word)};
  return is_missing(cell) ? parse_value(cell, style) : CellValue{};
}

}  // namespace freezeframe::formats
