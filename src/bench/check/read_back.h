// Reads saved records back from each replica before they expire, for the checker: all of them if
// the scenario's `read_back_rate` allows, or else an even sample and all those around a fault.
#pragma once

#include <deque>

#include "bench/check/coverage.h"
#include "bench/load/simulated_reader.h"
#include "wire/epoch.h"

namespace freezeframe::bench {

class ReadBack {
 public:
  // One for each roster position. A reader keeps few reads open in a group, so with only one, those
  // that wait for a restarting replica would hold up the rest.
  using Readers = std::array<std::unique_ptr<Reader>, replicas_read_back>;

  // `groups` has the sensors of each group. Starts at once.
  ReadBack(Readers readers, std::vector<Selection> groups, ReadContext context);
  ~ReadBack();

  // Thread-safe. Call it when the fault starts or ends.
  void on_fault(std::size_t group, Elapsed time);

  // Thread-safe. Gives the span that is read back for a fault at that time, which the caller is to
  // hold. It is then asked for however old it is.
  Hold count_on_a_hold(Elapsed time);

  // Thread-safe. For a death that no event planned: reads back what that gateway never reported.
  void on_death(const Death& death);

  // It may yet read from here on.
  Elapsed oldest_wanted() const;
  bool done() const;

  MissedReadBacks missed() const;
  MissedReadBacks missed_so_far() const;  // Without those that are under way.

 private:
  struct Task {
    Coverage::Slot slot;
    unsigned replica = 0;
    bool asked = false;  // While the records were retained, and not put off since.
    Duration retention = forever;
    Elapsed sent{};

    std::pair<std::size_t, unsigned> seat() const { return {slot.group, replica}; }
  };

  void run(const std::stop_token& stop);
  void plan_slot();
  std::optional<Task> next_task(Elapsed now);
  void note_round_trip(Duration took);
  Duration spacing_for_the_link() const;
  void send(Task task);
  void on_result(const Task& task, Answer answer, Result<Records> records);
  void retry_or_give_up(const Task& task, bool gone);
  bool is_too_old(const Task& task, Elapsed now) const;
  void give_up(const Task& task);
  Duration retention_at(Elapsed time) const;

  std::vector<Selection> groups_;
  ReadContext context_;
  double group_rate_;
  Duration slot_;
  double share_;

  mutable std::mutex mutex_;
  Elapsed planned_until_{};
  std::multimap<Elapsed, std::size_t> faults_;
  std::vector<Between<Elapsed>> held_;
  std::deque<Task> fresh_;
  std::multimap<Elapsed, Task> retries_;                       // By when they are due.
  std::map<std::pair<std::size_t, unsigned>, int> in_flight_;  // By seat.
  Coverage coverage_;
  std::array<Duration, 16> took_{};  // The last that were answered.

  Readers readers_;
  std::jthread thread_;
};

}  // namespace freezeframe::bench
