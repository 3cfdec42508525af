// The CPU time of a thread or a process.
#pragma once

#include <ctime>

#include "freezeframe/time.h"

namespace freezeframe::bench {

inline Duration cpu_time_of(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace freezeframe::bench
