#include "text/rows.h"

#include <fmt/format.h>

#include "text/time_text.h"

namespace freezeframe {

RowPrinter::RowPrinter(Notation notation, std::vector<std::string> headings)
    : notation_(notation), headings_(std::move(headings)), table_(headings_) {
  if (notation == Notation::csv) text_ = fmt::format("{}\n", fmt::join(headings_, ","));
}

std::string RowPrinter::text(std::string_view text) const {
  std::string cell;
  append_text(cell, text, notation_);
  return cell;
}

std::string RowPrinter::instant(Instant instant) const {
  return notation_ == Notation::json ? '"' + format_instant(instant) + '"'
                                     : format_instant(instant);
}

std::string RowPrinter::words(const std::vector<std::string>& words) const {
  if (notation_ != Notation::json) return fmt::format("{}", fmt::join(words, " "));
  return words.empty() ? "[]" : fmt::format(R"(["{}"])", fmt::join(words, R"(",")"));
}

void RowPrinter::add(std::vector<std::string> cells) {
  if (notation_ == Notation::table) {
    table_.add(std::move(cells));
    text_ += table_.take_if_full();
    return;
  }
  const bool json = notation_ == Notation::json;
  for (std::size_t i = 0; i < cells.size(); ++i) {
    if (json) text_.append(i == 0 ? "{\"" : "\"").append(headings_.at(i)).append("\":");
    text_.append(cells[i]) += ',';
  }
  text_.pop_back();
  text_ += json ? "}\n" : "\n";
}

std::string RowPrinter::take() {
  if (notation_ == Notation::table) text_ += table_.take();
  return take_ready();
}

}  // namespace freezeframe
