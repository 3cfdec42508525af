#include "formats/csv/stat_word.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <string>
#include <vector>

#include "formats/characters.h"
#include "formats/csv/angles.h"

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

std::vector<std::string> words_in(std::string_view heading) {
  std::vector<std::string> words;
  boost::split(words, boost::to_lower_copy(std::string(heading)), !boost::is_alnum());
  std::erase(words, "");
  return words;
}

bool names_a_measurement_of(const std::vector<std::string>& pmu, const Heading& heading) {
  const std::vector<std::string> words = words_in(heading.name);
  if (words.size() <= pmu.size() || !boost::starts_with(words, pmu)) return false;
  const std::string& next = words[pmu.size()];
  return next == "freq" || next == "frequency" || next == "dfreq" || next == "rocof" ||
         unit_of_angle(heading).has_value();
}

// A leading zero alone may pad a reading, such as 0998.
bool are_spelled_as_words(const Cells& cells) {
  return is_in_bare_hex(cells) && std::ranges::any_of(cells, [](std::string_view cell) {
           return cell == "0000" || (as_bare_hex(cell) && !std::ranges::all_of(cell, is_digit));
         });
}

}  // namespace

bool names_stat(std::string_view heading) {
  const std::string name = plain_name(heading);
  return name == "stat" || name == "statword";
}

bool holds_stat_words(std::span<const Heading> headings, std::size_t column,
                      const std::function<Cells()>& cells) {
  const std::string& heading = headings[column].name;
  if (names_stat(heading)) return true;
  std::vector<std::string> words = words_in(heading);
  // A heading that repeats gets a number from pandas.
  if (boost::istarts_with(heading, "stat.") && words.size() == 2 &&
      std::ranges::all_of(words[1], is_digit))
    return true;
  if (boost::icontains(heading, "pmu")) return std::ranges::any_of(words, names_stat);
  if (words.empty() || !names_stat(words.back())) return false;
  words.pop_back();
  const auto is_its_own = [&](const Heading& each) { return names_a_measurement_of(words, each); };
  return heading.find(':') != heading.npos || std::ranges::any_of(headings, is_its_own) ||
         are_spelled_as_words(cells());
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
