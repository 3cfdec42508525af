#include "bench/check/read_back.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace freezeframe::bench {
namespace {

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

// A link may carry less than that. So many tasks are 5 MB, which the readers' answers queue behind.
constexpr int in_flight_wanted = 12;

// A replica that is down is asked again until the records expire, or for this long after the other
// two gave them. Their age is no measure, since a backlog may be older than that when it is stable.
// With no majority it goes on for much longer. The checker must remember them for as long.
constexpr Duration last_replica_wait = 6s;
constexpr Duration unchecked_age_max = 60s;
constexpr Duration retry_pause = 100ms;

Duration seconds(double count) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(count));
}

}  // namespace

ReadBack::ReadBack(Readers readers, std::vector<Selection> groups, ReadContext context)
    : groups_(std::move(groups)), context_(context), readers_(std::move(readers)) {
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
  thread_ = std::jthread(std::bind_front(&ReadBack::run, this));
}

ReadBack::~ReadBack() {
  thread_ = {};
  readers_ = {};
}

void ReadBack::on_fault(std::size_t group, Elapsed time) {
  const std::lock_guard lock(mutex_);
  faults_.emplace(time, group);
  coverage_.on_fault(group);
}

Hold ReadBack::count_on_a_hold(Elapsed time) {
  const Duration reach = around_a_fault + slot_;
  const std::lock_guard lock(mutex_);
  held_.push_back({time - reach, time + reach});
  return {context_.ids.origin() + time - reach, context_.ids.origin() + time + reach};
}

void ReadBack::on_death(const Death& death) {
  const auto is_its = [&](SensorIndex sensor) {
    return context_.fleet[sensor].gateway() == death.gateway;
  };
  for (std::size_t group = 0; group < groups_.size(); ++group) {
    if (std::ranges::none_of(*groups_[group], is_its)) continue;
    on_fault(group, death.from);
    on_fault(group, death.dead_by);
  }
}

Elapsed ReadBack::oldest_wanted() const {
  const std::lock_guard lock(mutex_);
  return coverage_.oldest().value_or(planned_until_);
}

bool ReadBack::done() const { return oldest_wanted() > context_.fleet.scenario().end() + slot_; }

MissedReadBacks ReadBack::missed() const {
  const std::lock_guard lock(mutex_);
  return coverage_.missed();
}

MissedReadBacks ReadBack::missed_so_far() const {
  const std::lock_guard lock(mutex_);
  return coverage_.missed_so_far();
}

void ReadBack::run(const std::stop_token& stop) {
  const Duration spacing =
      std::max(task_spacing_min,
               std::chrono::duration_cast<Duration>(slot_ * group_rate_ / records_per_second_max));
  for (Elapsed due = context_.now(); !stop.stop_requested(); context_.sleep_until(due)) {
    const Elapsed now = context_.now();
    const std::optional<Task> task = next_task(now);
    if (!task) {
      const std::lock_guard lock(mutex_);
      due = now + spacing;
      if (retries_.empty()) due = std::max(due, planned_until_ + slot_ + settling);
      continue;
    }
    const bool urgent = !task->asked && now - task->slot.from > task->retention / 2;
    // A busy machine wakes this thread late. That must not slow it, or records would expire unread.
    due = std::max(due, now - settling) +
          std::max(urgent ? spacing / 2 : spacing, spacing_for_the_link());
    if (context_.checker.swamped()) {
      retry_or_give_up({task->slot, task->replica, false, task->retention}, false);
    } else {
      send(*task);
    }
  }
}

// First tries go first: asking a dead replica over and over must not keep the others waiting. A
// replica that has yet to answer is not asked again, since that may only lengthen its queue.
std::optional<ReadBack::Task> ReadBack::next_task(Elapsed now) {
  const Elapsed end = context_.fleet.scenario().end() + slot_;
  const std::lock_guard lock(mutex_);
  while (planned_until_ <= end && planned_until_ + slot_ + settling <= now) plan_slot();
  if (!fresh_.empty()) {
    const Task task = fresh_.front();
    fresh_.pop_front();
    return task;
  }
  for (auto retry = retries_.begin(); retry != retries_.end() && retry->first <= now;) {
    if (in_flight_[retry->second.seat()] == 0) return retries_.extract(retry).mapped();
    const bool too_old = is_too_old(retry->second, now);
    if (too_old) give_up(retry->second);
    retry = too_old ? retries_.erase(retry) : std::next(retry);
  }
  return {};
}

void ReadBack::plan_slot() {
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
    for (unsigned replica = 0; replica < replicas_read_back; ++replica) {
      fresh_.push_back({{from, group}, replica, false, retention_at(from)});
    }
    coverage_.plan({from, group});
  }
}

void ReadBack::note_round_trip(Duration took) {
  const std::lock_guard lock(mutex_);
  std::shift_left(took_.begin(), took_.end(), 1);
  took_.back() = took;
}

// The quickest recent answer waited for no fault, only for the link.
Duration ReadBack::spacing_for_the_link() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::min(took_) / in_flight_wanted;
}

void ReadBack::send(Task task) {
  task.sent = context_.now();
  {
    const std::lock_guard lock(mutex_);
    ++in_flight_[task.seat()];
  }
  const Answer answer{.sensors = groups_[task.slot.group],
                      .from = task.slot.from,
                      .through = task.slot.from + slot_,
                      .purpose = ReadPurpose::read_back};
  ReadOptions options = context_.options_for(answer.sensors);
  options.replica = task.replica;
  options.wait += context_.fleet[answer.sensors->front()].kind().lateness.value_or(0ns);
  const Instant from = context_.ids.origin() + task.slot.from;
  // A first try that comes only after the records may have expired says nothing of the replica.
  task.asked |= context_.now() - task.slot.from < task.retention;
  readers_.at(task.replica)
      ->async_range(from, from + slot_, options,
                    std::bind_front(&ReadBack::on_result, this, task, answer));
}

void ReadBack::on_result(const Task& task, Answer answer, Result<Records> records) {
  const Elapsed now = context_.now();
  {
    const std::lock_guard lock(mutex_);
    --in_flight_[task.seat()];
  }
  // Refusals count too, or a pace that lets everything expire would never recover.
  if (records || records.error().code == ErrorCode::expired) note_round_trip(now - task.sent);
  if (!records) {
    const ErrorCode code = records.error().code;
    context_.checker.on_refusal(answer, now, records.error());
    return retry_or_give_up(task, code == ErrorCode::expired || code == ErrorCode::lost);
  }
  answer.received = now;
  answer.records = std::make_shared<Records>(std::move(*records));
  context_.checker.submit(std::make_shared<Answer>(std::move(answer)));
  const std::lock_guard lock(mutex_);
  coverage_.settle(task.slot, Coverage::Outcome::given, now);
}

void ReadBack::retry_or_give_up(const Task& task, bool gone) {
  const Elapsed now = context_.now();
  const std::lock_guard lock(mutex_);
  if (gone || is_too_old(task, now)) return give_up(task);
  retries_.emplace(now + retry_pause, task);
}

bool ReadBack::is_too_old(const Task& task, Elapsed now) const {
  const std::optional<Elapsed> given_at = coverage_.given_at(task.slot);
  return now - task.slot.from >= unchecked_age_max ||
         (task.asked && given_at && now - *given_at >= std::min(last_replica_wait, task.retention));
}

void ReadBack::give_up(const Task& task) {
  using Outcome = Coverage::Outcome;
  coverage_.settle(task.slot, task.asked ? Outcome::withheld : Outcome::not_asked, context_.now());
}

// Of the slot that starts then.
Duration ReadBack::retention_at(Elapsed time) const {
  const bool is_held = std::ranges::any_of(held_, [&](const Between<Elapsed>& span) {
    return span.least <= time && time + slot_ <= span.most;
  });
  return is_held ? forever : context_.fleet.scenario().cluster.retention.value_or(forever);
}

}  // namespace freezeframe::bench
