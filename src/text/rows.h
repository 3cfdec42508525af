// Prints rows that all have the same columns: as a table, as CSV, or as one JSON object a line.
#pragma once

#include <utility>

#include "text/cells.h"
#include "text/table.h"

namespace freezeframe {

class RowPrinter {
 public:
  RowPrinter(Notation notation, std::vector<std::string> headings);

  Notation notation() const { return notation_; }

  // Cells, in this notation.
  std::string text(std::string_view text) const;
  std::string instant(Instant instant) const;
  std::string words(const std::vector<std::string>& words) const;  // They need no escaping.

  void add(std::vector<std::string> cells);

  // The text since the last call. The first call's starts with the headings.
  std::string take();

  // The same in the midst of a stream, where a table's last rows wait for those that follow.
  std::string take_ready() { return std::exchange(text_, {}); }

 private:
  Notation notation_;
  std::vector<std::string> headings_;
  Table table_;
  std::string text_;
};

}  // namespace freezeframe
