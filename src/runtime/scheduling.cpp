#include "runtime/scheduling.h"

#include <pthread.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

namespace freezeframe::runtime {
namespace {

// From <linux/ioprio.h>, which does not compile as C++.
constexpr int io_priority_of_thread = 1;
constexpr int lowest_best_effort = 2 << 13 | 7;

// A batch thread never preempts another when it wakes. The idle classes would be gentler still,
// but on a busy machine they starve, and then retention stops and the disk fills.
void yield_to_live_path(int niceness) {
  const sched_param unused{};
  if (sched_getscheduler(0) == SCHED_OTHER) sched_setscheduler(0, SCHED_BATCH, &unused);
  [[maybe_unused]] const int ignored = nice(niceness);
  syscall(SYS_ioprio_set, io_priority_of_thread, 0, lowest_best_effort);
}

}  // namespace

void schedule_as_loop() { prctl(PR_SET_TIMERSLACK, 1); }

void schedule_as_lane(Lane lane) {
  constexpr std::array names{"log", "archive", "query", "upkeep"};
  pthread_setname_np(pthread_self(), names.at(static_cast<std::size_t>(lane)));
  if (lane != Lane::log) yield_to_live_path(lane == Lane::upkeep ? 10 : 5);
}

}  // namespace freezeframe::runtime
