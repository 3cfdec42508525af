// Prints the sequence of events, with one row for each. In JSON each is a line.
#pragma once

#include "freezeframe/events.h"
#include "text/rows.h"

namespace freezeframe {

class EventPrinter {
 public:
  explicit EventPrinter(Notation notation);

  void add(std::span<const Event> events);

  // As in a RowPrinter.
  std::string take_ready() { return rows_.take_ready(); }
  std::string take() { return rows_.take(); }

 private:
  RowPrinter rows_;
};

}  // namespace freezeframe
