// The columns of Records that are copied as they are, for code that treats them all alike.
#pragma once

#include <cstring>

#include "freezeframe/records.h"

namespace freezeframe {

// Those that differ between one record of a sensor and the next, apart from the values.
template <class Visit>
void for_each_changing_column(Visit visit) {
  visit(&Records::session);
  visit(&Records::seq);
  visit(&Records::stamp);
  visit(&Records::logical);
  visit(&Records::time);
  visit(&Records::flags);
}

// All but `layout` and `offset`, which point into their own table.
template <class Visit>
void for_each_plain_column(Visit visit) {
  visit(&Records::sensor);
  for_each_changing_column(visit);
}

// The standard library compares enums one at a time, which takes ten times as long.
inline bool same_ids(const std::vector<SensorId>& a, const std::vector<SensorId>& b) {
  return a.size() == b.size() &&
         (a.empty() || std::memcmp(a.data(), b.data(), a.size() * sizeof(SensorId)) == 0);
}

}  // namespace freezeframe
