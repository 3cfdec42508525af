// Tells the kernel which threads are on the live path. Whatever it declines is skipped.
#pragma once

#include <sched.h>

#include <atomic>
#include <optional>

#include "base/host.h"
#include "runtime/timing.h"

namespace freezeframe::runtime {

// Gives the calling thread the lowest real-time priority while this object lasts, so that other
// work never delays a batch. All live threads share that one priority, so none preempts another.
// It needs CAP_SYS_NICE or RLIMIT_RTPRIO. FREEZEFRAME_REALTIME=0 turns it off, and so does
// starting the process under any scheduling policy but the ordinary one.
class LivePriority {
 public:
  // While it has the priority, the thread stays on `cpu` and its neighbour. Each review asks again.
  explicit LivePriority(std::function<int()> cpu = {}, bool must_be_heard = false);
  LivePriority(const LivePriority&) = delete;
  LivePriority& operator=(const LivePriority&) = delete;
  ~LivePriority() { set(false); }

  // Call it between pieces of work. A thread that takes a whole core would starve the machine, so
  // it loses the priority until it is quieter. On a full machine it would then be the one to
  // starve, so one that must be heard keeps it.
  //
  // P10. The kernel lets each of equal priority run for 100 ms, so ten that are behind would keep a
  // gateway from their core for its whole grace. One that has not slept gives way much sooner.
  void review(Uptime began);

  // A thread that is off the live path for now gives the priority up, so as not to delay the rest.
  void set_needed(bool needed);

  bool held() const { return held_; }

 private:
  void review_now(Uptime now);
  void set(bool wanted, bool roams = false);
  void pin(std::optional<int> cpu);

  std::function<int()> cpu_;
  std::optional<int> pinned_to_;
  bool must_be_heard_;
  bool held_ = false;
  bool needed_ = true;
  Uptime ended_ = long_ago;  // The last piece of work.
  Uptime runs_since_;
  Uptime reviewed_;
  Uptime next_review_ = never;
  Duration cpu_time_{};
};

// The same for a process that is starting. Its group, or its grace, may be waiting for it, and on a
// full machine an ordinary thread takes seconds to read a log. End it before the thread runs a
// loop.
class StartingPriority {
 public:
  StartingPriority();
  StartingPriority(const StartingPriority&) = delete;
  StartingPriority& operator=(const StartingPriority&) = delete;
  ~StartingPriority();

 private:
  LivePriority priority_;
  std::atomic<bool> held_ = priority_.held();
};

// Lowers the calling thread's claim on cores and disks, and that of the threads that it starts.
void yield_to_live_path(int niceness);

// A low priority is not enough for bulk work: its answers are sent by live threads, and it leaves
// no core idle for one that wakes. So it rests if it had to wait for a core, and runs flat out if
// there are cores to spare.
class Contention {
 public:
  Contention();               // Before a piece of work,
  Duration rest_due() const;  // and after it, on the same thread.

 private:
  Duration ran_;
  Duration waited_;
};

// Live threads can take every core between them. Then a frontier may wait for a worker that never
// runs, or retention stops and the log grows for as long as the load lasts. So a worker that has
// work is owed a share of a core, and a live thread lends it its own priority until it has had
// that.
class PriorityLoan {
 public:
  explicit PriorityLoan(Lane lane);

  // On the worker's thread, at its start.
  void begin();

  // On the live thread, after each turn. Gives the time by which to call it again.
  Uptime review(Uptime now, bool has_work);

  // Call it between the steps of a long job. A borrower must not keep a live thread off its core
  // for the whole of the kernel's slice.
  static void give_way();

 private:
  double take_share(Duration elapsed);  // Of a core, that it was owed since the last call.
  void lend(bool wanted);

  Lane lane_;
  std::atomic<pid_t> worker_ = 0;  // Once it is set, so are the next two.
  clockid_t clock_{};
  int own_policy_ = 0;
  std::atomic<bool> lent_ = false;
  bool had_work_ = false;
  Uptime counted_to_ = long_ago;
  Duration ran_{};  // By then.
  Duration lender_ran_{};
  Duration short_for_{};  // It is owed its share of so much time.
};

// Lends the live priority to an ordinary thread of this process, and returns once it is taken back.
// Only one has it at a time, so that busy ones cannot keep the lender from every core.
void lend_priority_for_a_moment(pid_t thread);

// For a worker thread, at its start.
void schedule_as_lane(Lane lane, bool is_live);

// The core for process `index` of `count` that share this machine, if they so outnumber the cores
// that moving them about would cost more than it gains. The last core is left for readers.
std::optional<int> core_for(std::size_t index, std::size_t count);

}  // namespace freezeframe::runtime
