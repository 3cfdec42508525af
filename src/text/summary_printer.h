// Prints a summary with one row for each sensor, window and channel. In JSON each is a line.
#pragma once

#include "freezeframe/reader.h"
#include "text/rows.h"

namespace freezeframe {

class SummaryPrinter {
 public:
  explicit SummaryPrinter(Notation notation);

  void add(const Summary& summary);

  // The text since the last call. The first call's starts with the headings.
  std::string take() { return rows_.take(); }

 private:
  RowPrinter rows_;
};

}  // namespace freezeframe
