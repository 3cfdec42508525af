#include "bench/report/sampler.h"

#include <condition_variable>

namespace freezeframe::bench {
namespace {

constexpr Duration period = 250ms;
constexpr Duration weighing_period = 1s;
constexpr Duration last_reading_patience = 3s;

// What the replica has counted since `first`, or since it restarted.
ReplicaStatus since(const ClusterStatus& first, GroupId group, NodeId node, ReplicaStatus last) {
  if (!first.contains(group) || !first.at(group).contains(node)) return last;
  const ReplicaStatus& earlier = first.at(group).at(node);
  if (last.written_bytes < earlier.written_bytes || last.epoch_changes < earlier.epoch_changes ||
      last.uptime - earlier.uptime < (last.clock - earlier.clock) / 2) {
    return last;
  }
  last.written_bytes -= earlier.written_bytes;
  last.epoch_changes -= earlier.epoch_changes;
  last.evictions -= std::min(last.evictions, earlier.evictions);
  last.time_as_learner -= std::min(last.time_as_learner, earlier.time_as_learner);
  return last;
}

// The directory has no blocks, and neither has a group whose log is still short.
void add_uploads(const ClusterStatus& loaded, Instant origin, GroupFigures& figures) {
  for (const auto& [group, replicas] : loaded) {
    std::optional<Duration> lag;
    for (const auto& [node, status] : replicas) {
      if (!status.tier) continue;
      figures.uploaded_bytes += status.tier->uploaded_bytes;
      if (!status.tier->trouble.empty()) figures.tier_trouble = status.tier->trouble;
      if (status.tier->local_bytes.value_or(0) == 0) continue;
      lag = std::min(lag.value_or(Duration::max()),
                     status.clock - std::max(status.tier->stored_through, origin));
    }
    figures.upload_lag = std::max(figures.upload_lag, lag.value_or(0ns));
  }
}

}  // namespace

Sampler::Sampler(const Scenario& scenario, Instant origin, Admin& admin, Lags& lags,
                 const Processes* processes, const LocalProcesses* local)
    : scenario_(scenario),
      origin_(origin),
      admin_(admin),
      lags_(lags),
      processes_(processes),
      local_(local),
      thread_(std::bind_front(&Sampler::watch, this)) {}

void Sampler::watch(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  const auto sleep_until = [&](Elapsed time) {
    return !stopped.wait_until(lock, stop, origin_ + time, [&] { return stop.stop_requested(); });
  };
  if (sleep_until(scenario_.warmup)) first_ = admin_.status();
  // A reading that a busy machine delayed would hide what the first events did.
  for (auto& [group, replicas] : first_) {
    std::erase_if(replicas, [this](const auto& replica) {
      return replica.second.clock > origin_ + scenario_.warmup + period;
    });
  }
  for (Elapsed time = scenario_.warmup; processes_ != nullptr && sleep_until(time);
       time += period) {
    for (const LiveAnswer& answer : lags_.take_samples()) {
      if (local_ != nullptr) break_down(answer);
    }
    const bool has_upkeep = scenario_.cluster.rewrite || !scenario_.cluster.tier.empty();
    if (has_upkeep && time < scenario_.end() && time + period >= scenario_.end())
      loaded_ = admin_.status();
    if ((time - scenario_.warmup) % weighing_period != 0s) continue;
    weigh(time);
    // Events look their targets up in the catalogue, and a replacement changes it.
    if (scenario_.cluster.spares > 0) std::ignore = admin_.catalog();
  }
}

void Sampler::weigh(Elapsed time) {
  const Memory now = processes_->memory();
  memory_ = {std::max(memory_.largest_node, now.largest_node),
             std::max(memory_.largest_gateway, now.largest_gateway),
             std::max(memory_.nodes, now.nodes), std::max(memory_.total, now.total)};
  if (time <= scenario_.warmup + scenario_.duration / 2) early_memory_ = memory_.total;
}

void Sampler::break_down(const LiveAnswer& answer) {
  const Instant at = origin_ + answer.at;
  const Instant stable = origin_ + answer.stable;
  Instant sealed = at;
  Instant received = at;
  Instant held = at;
  for (ProcessIndex process = 0; process < local_->collector(0); ++process) {
    const std::optional<Trace::Mark> mark = local_->switches(process).trace.first_to_pass(at);
    if (!mark || mark->done > stable) continue;  // The answer did not wait for this one.
    if (process >= scenario_.cluster.nodes()) {
      sealed = std::max(sealed, mark->done);
    } else {
      received = std::max(received, mark->received);
      held = std::max(held, mark->done);
    }
  }
  if (held == at) return;
  const std::array ends{sealed, received, held, stable, origin_ + answer.whole};
  Instant start = at;
  for (std::size_t stage = 0; stage < stages_.size(); ++stage) {
    const Instant end = std::max(start, ends.at(stage));
    stages_.at(stage).add(end - std::exchange(start, end));
  }
}

void Sampler::finish(const std::set<NodeId>& struck, Report& report) {
  thread_ = {};
  report.stages = stages_;
  report.memory = memory_;
  report.early_memory = early_memory_;
  GroupFigures& figures = report.groups;
  add_uploads(loaded_, origin_, figures);
  const ClusterStatus last = admin_.status(last_reading_patience);
  for (const ClusterStatus* reading : {&std::as_const(loaded_), &last}) {
    for (const auto& [group, replicas] : *reading) {
      for (const auto& [node, status] : replicas) {
        if (!struck.contains(node))
          figures.blocks_overdue = std::max(figures.blocks_overdue, status.blocks_overdue);
      }
    }
  }
  for (const auto& [group, replicas] : last) {
    if (group == directory_group) continue;
    std::uint64_t epoch_changes = 0;
    std::uint64_t written_bytes = 0;
    for (const auto& [node, status] : replicas) {
      const ReplicaStatus counted = since(first_, group, node, status);
      epoch_changes = std::max(epoch_changes, counted.epoch_changes);
      figures.time_as_learner += counted.time_as_learner;
      if (!struck.contains(node)) figures.false_evictions += counted.evictions;
      written_bytes = std::max(written_bytes, counted.written_bytes);
    }
    figures.epoch_changes += epoch_changes;
    figures.written_bytes += written_bytes;
  }
}

}  // namespace freezeframe::bench
