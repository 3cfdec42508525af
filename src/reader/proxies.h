// V7: the view that an asker may put in force on behalf of two replicas, with no round trip.
//
// In an epoch of three members, each replica gives its proxy to one asker. So at most one asker has
// two, and it names at most one view: those two. That view comes straight after the epoch, and
// their rows of the epoch count as rows of it.
#pragma once

#include "stream/row_table.h"

namespace freezeframe::reads {

class Proxies {
 public:
  // Takes a row that came with its sender's proxy.
  void add(const Row& row);

  // Whether a view could be named whose members both hold `at` in that term.
  bool could_name(const Term& term, Instant at) const { return holders(term, at).size() == 2; }
  void name(const Term& term, Instant at);

  // As RowTable::stable, by the views that have been named.
  Instant stable(const Term& term) const { return named_rows_.stable(term); }

 private:
  Nodes holders(const Term& term, Instant at) const;
  void count(Row row);

  Few<Row, 3> rows_;  // Of one epoch: the latest in which a proxy was given.
  Nodes named_;       // In that epoch.
  RowTable named_rows_;
};

}  // namespace freezeframe::reads
