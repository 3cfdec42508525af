#include "bench/auditor.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/fail.h"

namespace freezeframe::bench {
namespace {

constexpr unsigned roster_size = 3;

// In records a second. Past the first, reading everything back would disturb what is measured.
constexpr double whole_load_max = 1e6;
constexpr double sampling_rate = 250e3;

constexpr double records_per_task = 10'000;
constexpr double sampled_slots_per_second_max = 200;
constexpr Duration around_a_fault = 50ms;
constexpr Duration settling = 150ms;  // Verdicts, and news of faults, come well within this.

// A fault of a whole rack asks for millions of records. They are spread out, so that reading them
// is not a fault of its own.
constexpr double records_per_second_max = 12e6;
constexpr Duration task_spacing_min = 200us;

// A replica that is down is asked again until the records are this old. The checker must remember
// them for as long.
constexpr Duration age_max = 6s;
constexpr Duration retry_pause = 100ms;

Duration seconds(double count) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(count));
}

}  // namespace

Auditor::Auditor(std::unique_ptr<Reader> reader, std::vector<Selection> groups, ReadContext context)
    : groups_(std::move(groups)), context_(context), reader_(std::move(reader)) {
  const Scenario& scenario = context_.fleet.scenario();
  const auto group_count = static_cast<double>(groups_.size());
  group_rate_ = scenario.records_per_second() / group_count;
  slot_ = seconds(std::clamp(records_per_task / group_rate_, 0.005, 0.2));
  const double slots_per_second = group_count / std::chrono::duration<double>(slot_).count();
  const double load = scenario.records_per_second();
  const double rate =
      scenario.read_back_rate.value_or(load <= whole_load_max ? load : sampling_rate);
  share_ = std::min({1.0, rate / load, sampled_slots_per_second_max / slots_per_second});
  planned_until_ = (scenario.first_read() / slot_ - 1) * slot_;
  thread_ = std::jthread(std::bind_front(&Auditor::run, this));
}

Auditor::~Auditor() {
  thread_ = {};
  reader_.reset();
}

void Auditor::on_fault(std::size_t group, Elapsed time) {
  const std::lock_guard lock(mutex_);
  faults_.emplace(time, group);
}

Elapsed Auditor::oldest_wanted() const {
  const std::lock_guard lock(mutex_);
  return unfinished_.empty() ? planned_until_ : *unfinished_.begin();
}

bool Auditor::done() const { return oldest_wanted() > context_.fleet.scenario().end() + slot_; }

std::uint64_t Auditor::missed() const {
  const std::lock_guard lock(mutex_);
  return given_up_ + unfinished_.size();
}

void Auditor::run(const std::stop_token& stop) {
  const Duration spacing =
      std::max(task_spacing_min,
               std::chrono::duration_cast<Duration>(slot_ * group_rate_ / records_per_second_max));
  const Elapsed end = context_.fleet.scenario().end() + slot_;
  for (; !stop.stop_requested(); std::this_thread::sleep_for(spacing)) {
    const Elapsed now = context_.now();
    std::unique_lock lock(mutex_);
    while (planned_until_ <= end && planned_until_ + slot_ + settling <= now) plan_slot();
    if (queue_.empty() || queue_.begin()->first > now) continue;
    const Task task = queue_.extract(queue_.begin()).mapped();
    lock.unlock();
    if (context_.checker.swamped()) {
      on_result(task, {}, fail(ErrorCode::overloaded, "the checker is behind"));
    } else {
      send(task);
    }
  }
}

void Auditor::plan_slot() {
  const Elapsed from = std::exchange(planned_until_, planned_until_ + slot_);
  std::vector<bool> wanted(groups_.size());
  faults_.erase(faults_.begin(), faults_.lower_bound(from - around_a_fault));
  for (const auto& [time, group] : faults_) {
    if (time < planned_until_ + around_a_fault) wanted[group] = true;
  }
  const auto slot_number = static_cast<double>(from / slot_);
  for (std::size_t group = 0; group < groups_.size(); ++group) {
    // Each group's turns come evenly, and the golden ratio keeps the groups out of step.
    const double phase = slot_number * share_ + static_cast<double>(group) * std::numbers::phi;
    const bool sampled = phase - std::floor(phase) < share_;
    if (groups_[group]->empty() || !(sampled || wanted[group])) continue;
    for (unsigned replica = 0; replica < roster_size; ++replica) {
      queue_.emplace(planned_until_ + settling, Task{group, from, replica});
      unfinished_.insert(from);
    }
  }
}

void Auditor::send(const Task& task) {
  const Answer answer{.sensors = groups_[task.group],
                      .from = task.from,
                      .through = task.from + slot_,
                      .errand = Errand::read_back};
  ReadOptions options = context_.options_for(answer.sensors);
  options.replica = task.replica;
  const Instant from = context_.roll.origin() + task.from;
  reader_->async_range(from, from + slot_, options,
                       std::bind_front(&Auditor::on_result, this, task, answer));
}

void Auditor::on_result(const Task& task, Answer answer, Result<Records> records) {
  const Elapsed now = context_.now();
  if (records) {
    answer.received = now;
    answer.records = std::make_shared<Records>(std::move(*records));
    context_.checker.submit(std::make_shared<Answer>(std::move(answer)));
  } else {
    context_.checker.on_refusal(answer, now, records.error());
  }
  const Scenario& scenario = context_.fleet.scenario();
  const bool worth_a_retry =
      !records && records.error().code != ErrorCode::expired &&
      records.error().code != ErrorCode::lost &&
      now - task.from < std::min(age_max, scenario.cluster.retention.value_or(age_max));
  const std::lock_guard lock(mutex_);
  if (worth_a_retry) {
    queue_.emplace(now + retry_pause, task);
  } else {
    if (!records) ++given_up_;
    unfinished_.erase(unfinished_.find(task.from));
  }
}

}  // namespace freezeframe::bench
