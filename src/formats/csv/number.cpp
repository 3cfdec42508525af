#include "formats/csv/number.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <cmath>
#include <optional>

#include "formats/characters.h"

namespace freezeframe::formats {
namespace {

constexpr double exact_integers_end = 0x1p53;
constexpr std::size_t spelling_max = 64;

bool is_one_of(std::string_view cell, std::initializer_list<std::string_view> lower_case_words) {
  return std::ranges::any_of(lower_case_words, [&](std::string_view word) {
    return std::ranges::equal(cell, word, [](char c, char lower) { return (c | 0x20) == lower; });
  });
}

template <class Number, class... Base>
bool parse_all(std::string_view text, Number& number, Base... base) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base...);
  return error == std::errc() && end == text.end();
}

CellValue value_of_integer(std::int64_t integer) {
  const auto value = static_cast<double>(integer);
  return {std::abs(value) < exact_integers_end ? CellValue::number : CellValue::wide_integer, value,
          integer};
}

CellValue parse_plain(std::string_view text) {
  double value = 0;
  if (!parse_all(text, value)) return {};
  if (std::abs(value) < exact_integers_end) return {CellValue::number, value};
  if (std::isnan(value)) return {CellValue::missing, NAN};
  if (!std::ranges::all_of(text.substr(1), is_digit)) return {CellValue::number, value};
  std::int64_t integer = 0;
  return parse_all(text, integer) ? value_of_integer(integer) : CellValue{};
}

// Whether these are digits in threes after a first one to three, as in "1_234_567".
bool is_well_grouped(std::string_view whole) {
  if (whole.starts_with('-')) whole.remove_prefix(1);
  if (whole.size() % 4 == 0 || whole.starts_with('0')) return false;
  for (std::size_t i = 0; i < whole.size(); ++i) {
    if ((whole.size() - i) % 4 == 0 ? whole[i] != '_' : !is_digit(whole[i])) return false;
  }
  return true;
}

// From a spreadsheet's spelling to a program's.
CellValue parse_local(std::string_view cell, NumberStyle style) {
  if (cell.size() > spelling_max) return {};
  std::string text(cell.substr(cell.starts_with('+') && !cell.starts_with("+-") ? 1 : 0));
  bool grouped = false;
  if (std::ranges::any_of(text, [](char c) { return (c & 0x80) != 0; })) {
    boost::replace_first(text, "\u2212", "-");
    for (const char* space : {"\u00A0", "\u202F", "\u2019"}) boost::replace_all(text, space, " ");
  }
  const auto is_mark = [](char c) { return c == '.' || c == ','; };
  const bool may_group =
      style.grouped && (!style.needs_two_marks || std::ranges::count_if(text, is_mark) > 1);
  for (char& c : text) {
    if (c == style.decimal_mark) {
      c = '.';
    } else if (c == '.' || c == ',' || c == ' ' || c == '\'') {
      if (!may_group && is_mark(c)) return {};
      c = '_';
      grouped = true;
    }
  }
  if (grouped) {
    const std::size_t mark = text.find('.');
    if (!is_well_grouped(std::string_view(text).substr(0, mark))) return {};
    if (text.find('_', mark) != std::string::npos) return {};
    std::erase(text, '_');
  }
  return parse_plain(text);
}

}  // namespace

CellValue parse_value(std::string_view cell, NumberStyle style) {
  if (style.decimal_mark == '.') {
    if (const CellValue plain = parse_plain(cell); plain.kind != CellValue::other) return plain;
  }
  if (is_one_of(cell, {"false"})) return {CellValue::boolean, 0};
  if (is_one_of(cell, {"true"})) return {CellValue::boolean, 1};
  if (is_one_of(cell, {"", "na", "n/a", "#n/a", "<na>", "null", "none"})) {
    return {CellValue::missing, NAN};
  }
  if (cell.size() > 2 && is_one_of(cell.substr(0, 2), {"0x"})) {
    std::int64_t word = 0;
    return parse_all(cell.substr(2), word, 16) && word >= 0 ? value_of_integer(word) : CellValue{};
  }
  return parse_local(cell, style);
}

}  // namespace freezeframe::formats
