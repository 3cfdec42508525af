#include "bench/check/checker.h"

#include <algorithm>
#include <cmath>
#include <future>

#include "base/columns.h"
#include "base/fail.h"
#include "bench/report/cpu_time.h"
#include "runtime/clock.h"
#include "text/time_text.h"

namespace freezeframe::bench {
namespace {

// Verdicts are passed on every few milliseconds. Checking before they come is as right, but slower.
constexpr Duration wait_for_verdicts = 50ms;

// A digest cannot settle which records are stored, so it waits for the read-back to do that.
constexpr Duration wait_for_read_back = 1s;

constexpr Duration round_period = 10ms;
constexpr Duration retirement_step = 250ms;
constexpr Duration interim_period = 1s;

// Full pictures may wait this long, or until they take about 1.5 GB.
constexpr Duration pictures_wait_max = 2s;
constexpr double picture_rows_max = 20e6;

constexpr double records_per_thread_second = 10e6;

// About 2 GB of answers: twice what the read-back asks for when a rack fails at full load.
constexpr std::size_t rows_unchecked_max = 30'000'000;

std::size_t rows_in(const Answer& answer) { return answer.records ? answer.records->size() : 0; }

bool same_bytes(const Answer& one, const Answer& other) {
  if (one.digest) return one.digest == other.digest;
  const auto columns = [](const Records& records) {
    return std::tie(records.sensor, records.session, records.seq, records.stamp, records.logical,
                    records.time, records.flags, records.offset, records.values);
  };
  return columns(*one.records) == columns(*other.records);
}

// How soon unchecked live pictures would reach their bound.
Duration time_to_fill(const Fleet& fleet) {
  double rows_per_second = 1;
  for (const ReaderClass& kind : fleet.scenario().readers) {
    if (kind.watches_all()) rows_per_second += kind.count * kind.rate * fleet.size();
  }
  return std::chrono::duration_cast<Duration>(picture_rows_max / rows_per_second * 1s);
}

std::uint32_t threads_for(const Fleet& fleet) {
  double rows = fleet.scenario().records_per_second();
  for (const ReaderClass& kind : fleet.scenario().readers) {
    rows += 6 * kind.count * kind.rate * (kind.subset > 0 ? kind.subset : fleet.size());
    // A digest has every record hashed.
    if (kind.kind == ReadKind::digest) rows += 4 * fleet.scenario().records_per_second();
  }
  // A record with a stamp of its own takes longer. And on a machine that is nearly full, a checker
  // gets only what is left of one core.
  for (const SensorClass& kind : fleet.scenario().sensors) {
    if (!kind.locked) rows += 4 * kind.count * kind.rate;
  }
  // Around each fault, everything is read back from three replicas.
  if (!fleet.scenario().events.empty()) rows += 4 * fleet.scenario().records_per_second();
  const auto wanted = static_cast<std::uint32_t>(std::ceil(rows / records_per_thread_second));
  return std::clamp(wanted, 1U, std::max(1U, std::thread::hardware_concurrency()));
}

// Each sensor's checker. A checker has few gateways, and about as many sensors and records as any
// other.
std::vector<std::uint32_t> deal_to_threads(const Fleet& fleet, std::uint32_t checkers) {
  const double total = 2 * fleet.scenario().records_per_second();
  std::vector<std::uint32_t> thread_of(fleet.size());
  double dealt = 0;
  for (std::uint32_t gateway = 0; gateway < fleet.gateways(); ++gateway) {
    for (const SensorIndex sensor : fleet.sensors_of(gateway)) {
      thread_of[sensor] = std::min(static_cast<std::uint32_t>(dealt * checkers), checkers - 1);
      dealt += 0.5 / fleet.size() + (total > 0 ? fleet[sensor].kind().rate / total : 0);
    }
  }
  return thread_of;
}

}  // namespace

Checker::Checker(const Fleet& fleet, const FleetIds& ids) : fleet_(fleet), ids_(ids) {
  const std::uint32_t checkers = threads_for(fleet);
  const std::vector<std::uint32_t> thread_of = deal_to_threads(fleet, checkers);
  threads_of_.resize(fleet.gateways());
  for (SensorIndex sensor = 0; sensor < fleet.size(); ++sensor) {
    threads_of_[fleet[sensor].gateway()].insert(thread_of[sensor]);
  }
  for (std::uint32_t share = 0; share < checkers; ++share) {
    threads_.push_back(
        std::make_unique<CheckThread>(AnswerChecker(fleet, ids, links_, share, thread_of)));
  }
  news_.resize(checkers);
  tasks_.resize(checkers);
  interim_.resize(checkers);
  dispatcher_ = std::jthread(std::bind_front(&Checker::do_rounds, this));
}

void Checker::post(std::uint32_t gateway, const std::function<void(AnswerChecker&)>& news) {
  const std::lock_guard lock(mutex_);
  for (const std::uint32_t thread : threads_of_.at(gateway)) news_[thread].push_back(news);
}

void Checker::on_verdicts(std::uint32_t gateway, VerdictRuns runs) {
  post(gateway, [shared = std::make_shared<const VerdictRuns>(std::move(runs)),
                 now = wall_now() - ids_.origin()](AnswerChecker& checker) {
    checker.on_verdicts(*shared, now);
  });
}

void Checker::on_outage(const Outage& outage) {
  post(outage.gateway, [outage](AnswerChecker& checker) { checker.on_outage(outage); });
}

void Checker::on_death(const Death& death) {
  post(death.gateway, [death](AnswerChecker& checker) { checker.on_death(death); });
}

void Checker::on_wrong_clock(std::uint32_t gateway, Duration by) {
  post(gateway, [gateway, by](AnswerChecker& checker) { checker.on_wrong_clock(gateway, by); });
}

void Checker::retire_before(Elapsed time) {
  const std::lock_guard lock(mutex_);
  retire_before_ = time;
}

void Checker::submit(std::shared_ptr<const Answer> answer, std::shared_ptr<const Answer> earlier) {
  const Uptime due = steady_now() + (answer->digest ? wait_for_read_back : wait_for_verdicts);
  const Elapsed oldest = answer->from.value_or(answer->through);
  auto next = std::make_unique<Pending>();
  next->answer = std::move(answer);
  next->earlier = std::move(earlier);
  const std::lock_guard lock(mutex_);
  if (oldest < retire_before_) {
    ++report_.too_old_to_check;
  } else {
    rows_unchecked_ += rows_in(*next->answer);
    waiting_.emplace(due, std::move(next));
  }
}

Duration Checker::holds_pictures_for(const Fleet& fleet) {
  return std::min(pictures_wait_max, time_to_fill(fleet));
}

bool Checker::swamped() const { return rows_unchecked_ > rows_unchecked_max; }

void Checker::on_refusal(const Answer& wanted, Elapsed now, const Error& error) {
  // A horizon trails the frontier by the retention, and no frontier is this far ahead of true time.
  constexpr Duration skew_allowed = 200ms;
  const Elapsed oldest = wanted.from.value_or(wanted.through);
  const std::optional<Duration> retention = fleet_.scenario().cluster.retention;
  const bool retained = !retention || oldest > now - *retention + skew_allowed;
  const bool gone_too_soon = error.code == ErrorCode::expired && retained && oldest > 0s;
  if (error.code != ErrorCode::lost && !gone_too_soon) return;
  const std::lock_guard lock(mutex_);
  ++report_.findings.lost_saved;
  report_.findings.note(fmt::format("a read at {} was refused as {}: {}",
                                    format_instant(ids_.origin() + wanted.through),
                                    name_of(error.code), error.message));
}

void Checker::do_rounds(const std::stop_token& stop) {
  std::vector<Uptime> opened(threads_.size());
  // On a machine with no idle time, unchecked answers would pile up without end.
  const Duration idle_work_max = std::min(pictures_wait_max / 2, time_to_fill(fleet_) / 4);
  std::vector<Uptime> interim_due(threads_.size());
  for (; !stop.stop_requested(); std::this_thread::sleep_for(round_period)) {
    const Uptime now = steady_now();
    dispatch_due(now);
    for (std::size_t thread = 0; thread < threads_.size(); ++thread) {
      if (!threads_[thread]->busy()) {
        if (now >= interim_due[thread]) {
          const std::lock_guard lock(mutex_);
          interim_[thread] = threads_[thread]->so_far();
          interim_due[thread] = now + interim_period;
        }
        threads_[thread]->open(std::exchange(tasks_[thread], {}));
        opened[thread] = now;
      } else if (now - opened[thread] > idle_work_max) {
        threads_[thread]->hurry();
        const std::lock_guard lock(mutex_);
        report_.left_idle_priority = true;
      }
    }
    close_finished();
    dispatcher_cpu_time_ = cpu_time_of(CLOCK_THREAD_CPUTIME_ID);
  }
}

// Verdicts first, then the answers that are due, and only then may the checkers forget.
void Checker::dispatch_due(Uptime now) {
  std::unique_lock lock(mutex_);
  for (std::size_t thread = 0; thread < threads_.size(); ++thread) {
    std::ranges::move(std::exchange(news_[thread], {}), std::back_inserter(tasks_[thread]));
  }
  std::vector<std::unique_ptr<Pending>> ready;
  while (!waiting_.empty() && waiting_.begin()->first <= now) {
    ready.push_back(std::move(waiting_.extract(waiting_.begin()).mapped()));
  }
  Elapsed time = retire_before_;
  for (const auto& [due, later] : waiting_) {
    time = std::min(time, later->answer->from.value_or(later->answer->through));
  }
  lock.unlock();
  for (std::unique_ptr<Pending>& next : ready) dispatch(std::move(next));
  if (time < retired_before_ + retirement_step) return;
  retired_before_ = time;
  for (CheckThread::Tasks& tasks : tasks_) {
    tasks.emplace_back([time](AnswerChecker& checker) { checker.retire_before(time); });
  }
}

void Checker::dispatch(std::unique_ptr<Pending> next) {
  Pending& due = *open_.emplace_back(std::move(next));
  if (const Answer& answer = *due.answer; !answer.digest && !answer.from && !answer.revision) {
    const std::vector<SensorId>& shown = answer.records->sensor;
    due.like_last_picture = last_asked_ &&
                            (answer.sensors == last_asked_ || *answer.sensors == *last_asked_) &&
                            same_ids(shown, last_shown_);
    last_asked_ = answer.sensors;
    if (!due.like_last_picture) last_shown_ = shown;
  }
  due.expected.resize(threads_.size());
  due.threads_left = threads_.size();
  for (std::size_t thread = 0; thread < threads_.size(); ++thread) {
    tasks_[thread].emplace_back(
        [&due, thread](AnswerChecker& checker) { due.check_by(checker, thread); });
  }
}

void Checker::Pending::check_by(AnswerChecker& checker, std::size_t thread) {
  if (answer->digest) {
    expected[thread] = checker.hash_up_to(answer->through);
  } else if (!checker.check(*answer, like_last_picture)) {
    wrong = true;
  }
  if (thread == 0 && earlier) changed = !same_bytes(*earlier, *answer);
  --threads_left;
}

void Checker::close_finished() {
  for (; !open_.empty() && open_.front()->threads_left == 0; open_.pop_front())
    close(*open_.front());
}

void Checker::close(const Pending& done) {
  const Answer& answer = *done.answer;
  rows_unchecked_ -= rows_in(answer);
  HashSum expected;
  for (const HashSum& share : done.expected) expected += share;
  const bool surplus = answer.digest && answer.digest->records > expected.records;
  const char* flaw = done.changed ? "a second read gave other bytes" : nullptr;
  if (answer.digest && !surplus && *answer.digest != expected.digest()) {
    flaw = "the digest is not that of the saved records";
  }

  const std::lock_guard lock(mutex_);
  if (flaw != nullptr) {
    report_.findings.note(
        fmt::format("at {}, {}", format_instant(ids_.origin() + answer.through), flaw));
  }
  if (done.wrong || flaw != nullptr) ++report_.wrong_answers;
  ++(surplus ? report_.digests_with_unacked_records : report_.checked.at(raw(answer.purpose)));
}

Duration Checker::cpu_time() const {
  Duration total = dispatcher_cpu_time_;
  for (const auto& thread : threads_) total += thread->cpu_time();
  return total;
}

CheckerReport Checker::so_far() const {
  const std::lock_guard lock(mutex_);
  CheckerReport report = report_;
  for (const Findings& share : interim_) report.findings.merge(share);
  return report;
}

CheckerReport Checker::finish() {
  dispatcher_ = {};
  dispatch_due(never);
  std::vector<std::future<Findings>> findings;
  findings.reserve(threads_.size());
  for (std::size_t thread = 0; thread < threads_.size(); ++thread) {
    findings.push_back(std::async(std::launch::async, &CheckThread::finish, threads_[thread].get(),
                                  std::cref(tasks_[thread])));
  }
  for (std::future<Findings>& share : findings) report_.findings.merge(share.get());
  close_finished();
  return report_;
}

}  // namespace freezeframe::bench
