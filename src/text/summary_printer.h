// Prints a summary with one row for each sensor, window and channel. In JSON each is a line.
#pragma once

#include "freezeframe/reader.h"
#include "text/cells.h"
#include "text/table.h"

namespace freezeframe {

class SummaryPrinter {
 public:
  explicit SummaryPrinter(Notation notation);

  void add(const Sensor& sensor, const Summary& summary);

  // The text since the last call. The first call's starts with the headings.
  std::string take();

 private:
  void add_row(std::vector<std::string> cells);

  Notation notation_;
  Table table_;
  std::string text_;
};

}  // namespace freezeframe
