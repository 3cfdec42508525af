// Has every answer checked, off the timed path.
#pragma once

#include <list>
#include <set>

#include "bench/check/check_thread.h"

namespace freezeframe::bench {

struct CheckerReport {
  Findings findings;
  std::array<std::uint64_t, raw(ReadPurpose::read_back) + 1> checked{};  // Answers, by purpose.
  std::uint64_t wrong_answers = 0;
  std::uint64_t too_old_to_check = 0;
  std::uint64_t digests_with_unacked_records = 0;  // Which those are, a digest does not say.
  bool left_idle_priority = false;
};

// Thread-safe. No call but `finish` waits for a checker: a dispatcher stands between.
class Checker {
 public:
  Checker(const Fleet& fleet, const FleetIds& ids);

  void on_verdicts(std::uint32_t gateway, VerdictRuns runs);
  void on_outage(const Outage& outage);
  void on_death(const Death& death);
  void on_wrong_clock(std::uint32_t gateway, Duration by);

  // If there is an `earlier` answer to the same read, they must be the same in every byte.
  void submit(std::shared_ptr<const Answer> answer, std::shared_ptr<const Answer> earlier = {});

  // So much waits to be checked that whoever can wait should.
  bool swamped() const;

  // How long a full picture may have to wait for it, unless the machine is too small.
  static Duration holds_pictures_for(const Fleet& fleet);

  // Most refusals break no promise. One that says that retained data is gone does.
  void on_refusal(const Answer& wanted, Elapsed now, const Error& error);

  // Promises that no answer about anything before `time` will be submitted.
  void retire_before(Elapsed time);

  Duration cpu_time() const;

  // As of about a second ago.
  CheckerReport so_far() const;

  // Checks whatever is waiting.
  CheckerReport finish();

 private:
  // An answer on its way through all the threads.
  struct Pending {
    std::shared_ptr<const Answer> answer;
    std::shared_ptr<const Answer> earlier;
    std::vector<HashSum> expected;  // Each checker's share of a digest.
    bool like_last_picture = false;
    std::atomic<std::size_t> threads_left = 0;
    std::atomic<bool> wrong = false;
    std::atomic<bool> changed = false;

    void check_by(AnswerChecker& checker, std::size_t thread);
  };

  void post(std::uint32_t gateway, const std::function<void(AnswerChecker&)>& news);
  void do_rounds(const std::stop_token& stop);
  void dispatch_due(Uptime now);
  void dispatch(std::unique_ptr<Pending> next);
  void close_finished();
  void close(const Pending& done);

  const Fleet& fleet_;
  const FleetIds& ids_;
  Links links_;
  std::vector<std::set<std::uint32_t>> threads_of_;  // For each gateway, those with its sensors.
  std::atomic<std::size_t> rows_unchecked_ = 0;

  mutable std::mutex mutex_;
  std::vector<CheckThread::Tasks> news_;  // For each thread.
  std::multimap<Uptime, std::unique_ptr<Pending>> waiting_;
  Elapsed retire_before_ = -forever;
  CheckerReport report_;
  std::vector<Findings> interim_;  // For each thread.

  // Of the dispatcher.
  std::vector<CheckThread::Tasks> tasks_;  // For each thread, its next tasks.
  std::list<std::unique_ptr<Pending>> open_;
  Selection last_asked_;  // In the last picture.
  std::vector<SensorId> last_shown_;
  Elapsed retired_before_{};
  std::atomic<Duration> dispatcher_cpu_time_{};
  std::vector<std::unique_ptr<CheckThread>>
      threads_;  // They end before the answers that they check.
  std::jthread dispatcher_;
};

}  // namespace freezeframe::bench
