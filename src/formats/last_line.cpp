#include "formats/last_line.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <optional>
#include <string>
#include <utility>

#include "base/fail.h"
#include "formats/characters.h"

namespace freezeframe::formats {
namespace {

constexpr std::size_t compared_max = 100;
constexpr std::size_t uneven_min = 20;
constexpr std::string_view line_ends = "\r\n";

std::string_view take_last_line(std::string_view& text) {
  const std::size_t start = text.find_last_of(line_ends) + 1;
  const std::string_view line = text.substr(start);
  text = text.substr(0, start > 0 ? start - 1 : 0);
  return line;
}

bool is_number(std::string_view cell) {
  const std::size_t first = cell.find_first_not_of("+-.,");
  return first != std::string_view::npos && is_digit(cell[first]);
}

// So 9.75 is as long as 10.25.
std::pair<bool, std::ptrdiff_t> reach(std::string_view number) {
  const std::size_t mark = number.find_last_of(".,");
  return {mark != number.npos,
          std::ranges::count_if(number.substr(mark + 1), [](char c) { return is_digit(c); })};
}

// The magnitude of a whole number that is spelled with no leading zero.
std::optional<double> plain_integer(std::string_view cell) {
  if (cell.starts_with('-') || cell.starts_with('+')) cell.remove_prefix(1);
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(cell.begin(), cell.end(), number);
  if (error != std::errc() || end != cell.end() || (cell.size() > 1 && cell[0] == '0'))
    return std::nullopt;
  return static_cast<double>(number);
}

// The digits after its sign. Zero if there is none.
std::size_t exponent_size(std::string_view number) {
  const std::size_t sign = number.find_last_of("+-");
  const bool has_one = sign != number.npos && sign > 0 && (number[sign - 1] | 0x20) == 'e';
  return has_one ? number.size() - sign - 1 : 0;
}

// Whether the cell could be the start of one that is spelled like the other.
bool is_shorter(std::string_view cell, std::string_view other) {
  if (!is_number(other)) return other.starts_with(cell) && other != cell;
  // A digit more makes it ten times as large, so 99 is no start of a number like 100.
  if (const auto own = plain_integer(cell), its = plain_integer(other);
      own && its && (*own == 0 || *its < 5.5 * *own))
    return false;
  // Small numbers get an exponent in place of their zeros. It has two digits, or always three.
  if (exponent_size(cell) >= std::max<std::size_t>(exponent_size(other), 2)) return false;
  return (cell.empty() || std::ranges::any_of(cell, is_digit)) && reach(cell) < reach(other);
}

}  // namespace

Result<> check_last_line(std::string_view rows, char separator, std::vector<Guess>& guesses) {
  const std::string_view last = take_last_line(rows);
  const auto last_cell = [&](std::string_view line) {
    return trim(line.substr(line.rfind(separator) + 1));
  };
  const auto has_values = [&](std::string_view line) {
    return line.find(separator) != line.npos && !line.starts_with('#') &&
           std::ranges::any_of(line, is_digit);
  };
  const std::string_view cell = last_cell(last);
  if (!has_values(last) || cell.ends_with('"')) return {};
  std::size_t compared = 0;
  std::size_t longer = 0;
  bool are_numbers = true;
  bool are_even = true;
  std::string_view below;
  while (!rows.empty() && compared < compared_max) {
    const std::string_view line = take_last_line(rows);
    if (!has_values(line)) continue;
    if (compared++ > 0) are_even = are_even && reach(last_cell(line)) == reach(below);
    below = last_cell(line);
    are_numbers = are_numbers && is_number(last_cell(line));
    if (is_shorter(cell, last_cell(line))) ++longer;
  }
  if (longer == 0) return {};
  // A few numbers that are as long as they need to be may all be longer by chance.
  const bool is_telling = compared >= (are_even ? 2 : uneven_min);
  const std::string question = fmt::format(
      "it ends in {} with no line end, so that value may be cut short: delete the last line, or "
      "end it if it is whole",
      quote(cell));
  if (are_numbers && longer == compared && is_telling)
    return fail(ErrorCode::invalid, "{}", question);
  guesses.push_back(
      {fmt::format("it ends in {} with no line end, and that value is taken to be whole",
                   quote(cell)),
       question});
  return {};
}

}  // namespace freezeframe::formats
