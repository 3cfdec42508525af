#include "formats/csv/rows.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

#include "base/bytes.h"
#include "formats/characters.h"

namespace freezeframe::formats {
namespace {

// Sets the top bit of the lowest byte of `word` that equals `wanted`, and of none below it.
constexpr std::uint64_t mark_first(std::uint64_t word, char wanted) {
  constexpr std::uint64_t ones = 0x0101'0101'0101'0101;
  const std::uint64_t differences = word ^ (ones * static_cast<std::uint8_t>(wanted));
  return (differences - ones) & ~differences & (ones << 7);
}

// Most cells need no trimming, and cannot start with a quote.
bool is_bare(std::string_view cell) {
  const auto plain = [](char c) { return static_cast<signed char>(c) > '"'; };
  return cell.empty() || (plain(cell.front()) && plain(cell.back()));
}

}  // namespace

const char* RowReader::end_of_cell(const char* from) const {
  for (; end_ - from >= 8; from += 8) {
    const auto word = load<std::uint64_t>(reinterpret_cast<const std::uint8_t*>(from));
    const auto marks =
        mark_first(word, separator_) | mark_first(word, '\n') | mark_first(word, '\r');
    if (marks != 0) return from + std::countr_zero(marks) / 8;
  }
  return std::find_if(from, end_,
                      [&](char c) { return c == separator_ || c == '\n' || c == '\r'; });
}

bool RowReader::take_quoted(Cells& cells) {
  const char* first = std::find(at_, end_, '"') + 1;
  const char* last = std::find(first, end_, '"');
  while (end_ - last > 1 && last[1] == '"') last = std::find(last + 2, end_, '"');
  if (last == end_) {
    cells.emplace_back(first, last);
    at_ = end_;
    return false;
  }
  const std::string_view cell(first, last);
  cells.push_back(spaces_ == Spaces::kept ? cell : trim(cell));
  at_ = end_of_cell(last + 1);
  return trim({last + 1, at_}).empty();
}

bool RowReader::next(Cells& cells) {
  cells.clear();
  bool sound = true;
  while (true) {
    const std::string_view cell(at_, end_of_cell(at_));
    const std::string_view trimmed = is_bare(cell) ? cell : trim(cell);
    if (trimmed.starts_with('"')) {
      sound &= take_quoted(cells);
    } else {
      cells.push_back(spaces_ == Spaces::kept ? cell : trimmed);
      at_ = cell.end();
    }
    if (done()) return sound;
    const char mark = *at_++;
    if (mark == separator_) continue;
    if (mark == '\r' && !done() && *at_ == '\n') ++at_;
    return sound;
  }
}

bool is_blank(const Cells& cells) { return std::ranges::all_of(cells, &std::string_view::empty); }

std::string text_of_cell(std::string_view cell) {
  return boost::replace_all_copy(to_utf8(cell).value_or(""), "\"\"", "\"");
}

}  // namespace freezeframe::formats
