// Runs the judges off the timed path: on threads of their own, at idle priority.
#pragma once

#include <atomic>
#include <thread>

#include "bench/judge.h"

namespace freezeframe::bench {

struct CheckerReport {
  Findings findings;
  std::array<std::uint64_t, raw(Errand::read_back) + 1> checked{};  // Answers, by errand.
  std::uint64_t wrong_answers = 0;
  std::uint64_t too_old_to_check = 0;
  std::uint64_t digests_with_unacked_records = 0;  // Which those are, a digest does not say.
  bool left_idle_priority = false;
};

// Thread-safe. No call but `finish` waits for a judge.
class Checker {
 public:
  Checker(const Fleet& fleet, const Roll& roll);
  ~Checker();

  void on_fates(std::uint32_t gateway, Fates fates);
  void on_outage(const Outage& outage);
  void on_wrong_clock(std::uint32_t gateway);

  // If there is an `earlier` answer to the same read, they must be the same in every byte.
  void submit(std::shared_ptr<const Answer> answer, std::shared_ptr<const Answer> earlier = {});

  // Most refusals break no promise. One that says that retained data is gone does.
  void on_refusal(const Answer& wanted, Elapsed now, const Error& error);

  // Promises that no answer about anything before `time` will be submitted.
  void retire_before(Elapsed time) { retired_before_ = time; }

  // Of all judges so far.
  Duration cpu_time() const;

  // Judges whatever is waiting.
  CheckerReport finish();

 private:
  struct Case;
  class Court;

  void close_case(const Case& closed);

  const Fleet& fleet_;
  const Roll& roll_;
  Links links_;
  std::atomic<Elapsed> retired_before_{-forever};
  std::mutex report_mutex_;
  CheckerReport report_;
  std::vector<std::unique_ptr<Court>> courts_;
};

// The CPU time that the calling thread has used.
Duration thread_cpu_time();

}  // namespace freezeframe::bench
