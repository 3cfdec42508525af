// A set of record numbers, kept as runs.
#pragma once

#include "bench/load/fleet.h"

namespace freezeframe::bench {

class NumberSet {
 public:
  bool contains(Number number) const { return covers(number, number + 1); }
  bool all_below(Number number) const { return runs_.empty() || runs_.back().end <= number; }

  // Of the numbers in [first, end).
  bool covers(Number first, Number end) const;
  std::uint64_t count_in(Number first, Number end) const;

  // Calls `visit(first, end)` for each run.
  template <class Visit>
  void for_each_run(const Visit& visit) const {
    for (const Run& run : runs_) visit(run.first, run.end);
  }

  // Of the numbers in [first, end), which must be above all that this set has.
  void append_those_not_in(const NumberSet& other, Number first, Number end);

  // Each returns whether it changed the set.
  bool add(Number number);
  bool remove(Number number);

  // Drops the runs that lie wholly before `number`.
  void forget_before(Number number);

 private:
  struct Run {
    Number first;
    Number end;
  };

  std::vector<Run> runs_;
};

}  // namespace freezeframe::bench
