// Tells the kernel which threads are on the live path. Whatever it declines is skipped.
#pragma once

#include <sched.h>

#include <atomic>
#include <map>
#include <optional>
#include <span>

#include "base/host.h"
#include "runtime/timing.h"

namespace freezeframe::runtime {

// Of a thread, since its start.
struct CoreTime {
  Duration ran{};
  Duration waited{};  // For a core.
};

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
  // starve, so one that must be heard keeps it, and gives way to its equals after each piece.
  void review(Uptime now) {
    if (now >= next_review_) review_now(now);
    if (shares_) sched_yield();
  }

  // A thread that is off the live path for now gives the priority up, so as not to delay the rest.
  void set_needed(bool needed);

  bool held() const { return held_; }

 private:
  void review_now(Uptime now);
  void set(bool wanted);
  void pin(std::optional<int> cpu);

  std::function<int()> cpu_;
  std::optional<int> pinned_to_;
  bool must_be_heard_;
  bool shares_ = false;
  bool held_ = false;
  bool needed_ = true;
  Uptime reviewed_;
  Uptime next_review_ = never;
  Duration cpu_time_{};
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

// Live threads can take every core between them. Then retention stops, no picture is kept up to
// date, and the log and its index grow for as long as the load lasts. So a node whose workers
// starve rests between turns, and takes batches only as fast as it can digest them. It keeps its
// priority, since beside others that have it, it would wait for a core at every message.
class Starvation {
 public:
  // Call these on the live thread. The second takes the ids of the workers that must keep up.
  bool is_due(Uptime now) const { return now >= reviewed_ + timing::review_workers_every; }
  void review(Uptime now, std::span<const pid_t> workers);

  // For the work done since the last call. It grows while they starve, and shrinks once they do
  // not.
  Duration rest_due();

 private:
  std::map<pid_t, CoreTime> workers_;
  Duration own_{};
  Duration rested_for_{};  // Of the live thread's time on a core.
  int rest_per_run_ = 0;
  Uptime reviewed_ = long_ago;
};

// A frontier may be waiting for a worker, and live threads that wait keep each other busy with
// asking. On a full machine the worker would then never run. So while it has work and gets too
// little of a core, a live thread lends it its own priority.
class PriorityLoan {
 public:
  // On the worker's thread, at its start.
  void begin();

  // On the live thread, after each turn. Gives the time by which to call it again.
  Uptime review(Uptime now, bool has_work);

  // Call it between the steps of a long job. A borrower must not keep a live thread off its core
  // for the whole of the kernel's slice.
  static void give_way();

 private:
  void lend(bool wanted);

  std::atomic<pid_t> worker_ = 0;  // Once it is set, so are the next two.
  clockid_t clock_{};
  int own_policy_ = 0;
  std::atomic<bool> lent_ = false;
  Uptime watched_from_ = never;
  Duration ran_{};  // By then.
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
