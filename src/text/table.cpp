#include "text/table.h"

#include <algorithm>
#include <utility>

#include "text/cells.h"

namespace freezeframe {
namespace {

constexpr std::size_t gap = 2;

// Counts the characters of UTF-8: every byte but those that continue one.
std::size_t width_of(const std::string& text) {
  return std::ranges::count_if(text, [](char c) { return (c & 0xC0) != 0x80; });
}

}  // namespace

void Table::add(std::vector<std::string> row) {
  widths_.resize(std::max(widths_.size(), row.size()));
  for (std::size_t column = 0; column < row.size(); ++column) {
    std::string printable;
    append_text(printable, row[column], Notation::table);
    widths_[column] = std::max(widths_[column], width_of(printable));
    row[column] = std::move(printable);
  }
  rows_.push_back(std::move(row));
}

std::string Table::take() {
  std::string out;
  for (const auto& row : rows_) {
    std::size_t padding = 0;
    for (std::size_t column = 0; column < row.size(); ++column) {
      if (!row[column].empty()) out.append(std::exchange(padding, 0), ' ').append(row[column]);
      padding += widths_[column] - width_of(row[column]) + gap;
    }
    out += '\n';
  }
  rows_.clear();
  return out;
}

}  // namespace freezeframe
