#include "formats/last_line.h"

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <tuple>

#include "base/fail.h"
#include "formats/characters.h"

namespace freezeframe::formats {
namespace {

constexpr std::size_t compared_max = 100;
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

// Whether the cell could be the start of one that is spelled like the other.
bool is_shorter(std::string_view cell, std::string_view other) {
  if (!is_number(other)) return other.starts_with(cell) && other != cell;
  // So 9.75 is as long as 10.25.
  const auto reach = [](std::string_view number) {
    const std::size_t mark = number.find_last_of(".,");
    const auto digits =
        std::ranges::count_if(number.substr(mark + 1), [](char c) { return is_digit(c); });
    return std::tuple(mark != number.npos, digits);
  };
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
  while (!rows.empty() && compared < compared_max) {
    const std::string_view line = take_last_line(rows);
    if (!has_values(line)) continue;
    ++compared;
    are_numbers = are_numbers && is_number(last_cell(line));
    if (is_shorter(cell, last_cell(line))) ++longer;
  }
  if (longer == 0) return {};
  const std::string question = fmt::format(
      "it ends in {} with no line end, so that value may be cut short: delete the last line, or "
      "end it if it is whole",
      quote(cell));
  if (are_numbers && longer == compared && compared > 1)
    return fail(ErrorCode::invalid, "{}", question);
  guesses.push_back(
      {fmt::format("it ends in {} with no line end, and that value is taken to be whole",
                   quote(cell)),
       question});
  return {};
}

}  // namespace freezeframe::formats
