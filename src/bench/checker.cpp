#include "bench/checker.h"

#include <pthread.h>

#include <algorithm>
#include <cmath>

#include "base/fail.h"
#include "runtime/clock.h"
#include "text/time_text.h"

namespace freezeframe::bench {
namespace {

// Verdicts are passed on every few milliseconds. Judging before they come is as right, but slower.
constexpr Duration wait_for_verdicts = 50ms;

// A digest cannot settle which records are stored, so it waits for the read-back to do that.
constexpr Duration wait_for_read_back = 1s;

constexpr Duration nap = 10ms;
constexpr Duration retirement_step = 250ms;

// On a machine with no idle time, unchecked answers would pile up without end.
constexpr Duration idle_backlog_max = 2s;

constexpr double records_per_judge_second = 10e6;

bool same_bytes(const Answer& one, const Answer& other) {
  if (one.digest) return one.digest == other.digest;
  const auto columns = [](const Records& records) {
    return std::tie(records.sensor, records.session, records.seq, records.stamp, records.logical,
                    records.time, records.flags, records.offset, records.values);
  };
  return columns(*one.records) == columns(*other.records);
}

std::uint32_t judges_for(const Fleet& fleet) {
  double rows = fleet.scenario().records_per_second();
  for (const ReaderClass& kind : fleet.scenario().readers) {
    rows += 2 * kind.count * kind.rate * (kind.subset > 0 ? kind.subset : fleet.size());
  }
  const auto wanted = static_cast<std::uint32_t>(std::ceil(rows / records_per_judge_second));
  return std::min(
      {wanted, fleet.gateways(), std::max(1U, std::thread::hardware_concurrency() / 2)});
}

}  // namespace

Duration thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// An answer on its way through all the judges.
struct Checker::Case {
  std::shared_ptr<const Answer> answer;
  std::shared_ptr<const Answer> earlier;
  Uptime due;
  bool too_old;
  std::atomic<std::size_t> judges_left;
  std::atomic<bool> wrong = false;
  std::mutex mutex;
  HashSum expected;  // Of a digest.
};

// One judge, its queue and its thread.
class Checker::Court {
 public:
  Court(Checker& checker, Judge judge)
      : checker_(checker),
        judge_(std::move(judge)),
        idle_thread_([this](const std::stop_token& stop) { sit_when_idle(stop); }) {}

  void post(std::function<void(Judge&)> news) {
    const std::lock_guard lock(mutex_);
    news_.push_back(std::move(news));
    hurry_if_starved();
  }

  void post(std::shared_ptr<Case> next) {
    const std::lock_guard lock(mutex_);
    const Uptime due = next->due;
    cases_.emplace(due, std::move(next));
  }

  Duration cpu_time() const { return cpu_time_; }
  bool hurried() const { return hurried_; }

  Findings finish() {
    for (std::jthread* thread : {&normal_thread_, &idle_thread_}) {
      thread->request_stop();
      if (thread->joinable()) thread->join();
    }
    work(never);
    return judge_.finish();
  }

 private:
  void sit_when_idle(const std::stop_token& stop) {
    const sched_param none{};
    ::pthread_setschedparam(::pthread_self(), SCHED_IDLE, &none);
    sit(stop);
  }

  void sit(const std::stop_token& stop) {
    const Duration before = cpu_time_;
    while (!stop.stop_requested()) {
      work(steady_now());
      cpu_time_ = before + thread_cpu_time();
      std::this_thread::sleep_for(nap);
    }
  }

  // A thread may not leave idle priority without privilege, so another takes over from it.
  void hurry_if_starved() {
    if (hurried_ || steady_now() - last_work_ < idle_backlog_max) return;
    hurried_ = true;
    normal_thread_ = std::jthread([this](const std::stop_token& stop) {
      idle_thread_.request_stop();
      idle_thread_.join();
      sit(stop);
    });
  }

  void work(Uptime now) {
    Elapsed retire_before = checker_.retired_before_;
    std::vector<std::function<void(Judge&)>> news;
    std::vector<std::shared_ptr<Case>> due;
    {
      const std::lock_guard lock(mutex_);
      last_work_ = now;
      news.swap(news_);
      while (!cases_.empty() && cases_.begin()->first <= now) {
        due.push_back(cases_.extract(cases_.begin()).mapped());
      }
      for (const auto& [when, waiting] : cases_) {
        const Answer& answer = *waiting->answer;
        retire_before = std::min(retire_before, answer.from.value_or(answer.through) - 1ms);
      }
    }
    for (auto& item : news) std::exchange(item, {})(judge_);
    for (auto& item : due) hear(*std::exchange(item, {}));
    if (retire_before > retired_before_ + retirement_step) {
      retired_before_ = retire_before;
      judge_.retire_before(retire_before);
    }
  }

  void hear(Case& heard) {
    if (heard.answer->digest) {
      const HashSum share = judge_.hash_up_to(heard.answer->through);
      const std::lock_guard lock(heard.mutex);
      heard.expected += share;
    } else if (!heard.too_old && !judge_.check(*heard.answer)) {
      heard.wrong = true;
    }
    if (--heard.judges_left == 0) checker_.close_case(heard);
  }

  Checker& checker_;
  Judge judge_;
  Elapsed retired_before_{};
  std::atomic<Duration> cpu_time_{};
  std::atomic<bool> hurried_ = false;

  std::mutex mutex_;
  std::vector<std::function<void(Judge&)>> news_;
  std::multimap<Uptime, std::shared_ptr<Case>> cases_;
  Uptime last_work_ = steady_now();

  std::jthread idle_thread_;
  std::jthread normal_thread_;
};

Checker::Checker(const Fleet& fleet, const Roll& roll) : fleet_(fleet), roll_(roll) {
  const std::uint32_t judges = judges_for(fleet);
  for (std::uint32_t share = 0; share < judges; ++share) {
    courts_.push_back(std::make_unique<Court>(*this, Judge(fleet, roll, links_, share, judges)));
  }
}

Checker::~Checker() = default;

void Checker::on_fates(std::uint32_t gateway, Fates fates) {
  courts_[gateway % courts_.size()]->post(
      [fates = std::move(fates)](Judge& judge) { judge.on_fates(fates); });
}

void Checker::on_outage(const Outage& outage) {
  courts_[outage.gateway % courts_.size()]->post(
      [outage](Judge& judge) { judge.on_outage(outage); });
}

void Checker::on_wrong_clock(std::uint32_t gateway) {
  courts_[gateway % courts_.size()]->post(
      [gateway](Judge& judge) { judge.on_wrong_clock(gateway); });
}

void Checker::submit(std::shared_ptr<const Answer> answer, std::shared_ptr<const Answer> earlier) {
  const bool too_old = answer->from.value_or(answer->through) < retired_before_.load();
  const Uptime due = steady_now() + (answer->digest ? wait_for_read_back : wait_for_verdicts);
  const std::shared_ptr<Case> next(
      new Case{std::move(answer), std::move(earlier), due, too_old, courts_.size()});
  for (const auto& court : courts_) court->post(next);
}

void Checker::close_case(const Case& closed) {
  const Answer& answer = *closed.answer;
  const bool surplus = answer.digest && answer.digest->records > closed.expected.records;
  const char* flaw = nullptr;
  if (answer.digest && !surplus && !closed.too_old && *answer.digest != closed.expected.digest()) {
    flaw = "the digest is not that of the saved records";
  }
  if (closed.earlier && !same_bytes(*closed.earlier, answer))
    flaw = "a second read gave other bytes";

  const std::lock_guard lock(report_mutex_);
  if (flaw != nullptr) {
    report_.findings.note(
        fmt::format("at {}, {}", format_instant(roll_.origin() + answer.through), flaw));
  }
  if (closed.wrong || flaw != nullptr) ++report_.wrong_answers;
  if (closed.too_old) {
    ++report_.too_old_to_check;
  } else if (surplus) {
    ++report_.digests_with_unacked_records;
  } else {
    ++report_.checked.at(raw(answer.errand));
  }
}

void Checker::on_refusal(const Answer& wanted, Elapsed now, const Error& error) {
  // A horizon trails the frontier by the retention, and no frontier is this far ahead of true time.
  constexpr Duration skew_allowed = 200ms;
  const Elapsed oldest = wanted.from.value_or(wanted.through);
  const std::optional<Duration> retention = fleet_.scenario().cluster.retention;
  const bool retained = !retention || oldest > now - *retention + skew_allowed;
  const bool gone_too_soon = error.code == ErrorCode::expired && retained && oldest > 0s;
  if (error.code != ErrorCode::lost && !gone_too_soon) return;
  const std::lock_guard lock(report_mutex_);
  ++report_.findings.lost_saved;
  report_.findings.note(fmt::format("a read at {} was refused as {}: {}",
                                    format_instant(roll_.origin() + wanted.through),
                                    name_of(error.code), error.message));
}

Duration Checker::cpu_time() const {
  Duration total{};
  for (const auto& court : courts_) total += court->cpu_time();
  return total;
}

CheckerReport Checker::finish() {
  std::vector<Findings> findings;
  for (const auto& court : courts_) findings.push_back(court->finish());
  for (const Findings& share : findings) report_.findings.merge(share);
  report_.left_idle_priority = std::ranges::any_of(courts_, &Court::hurried);
  return report_;
}

}  // namespace freezeframe::bench
