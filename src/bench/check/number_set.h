// A set of record numbers, kept as runs.
#pragma once

#include "bench/load/fleet.h"

namespace freezeframe::bench {

class NumberSet {
 public:
  bool contains(Number number) const { return covers(number, number + 1); }

  // Of the numbers in [first, end).
  bool covers(Number first, Number end) const;
  std::uint64_t count_in(Number first, Number end) const;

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
