#include "group/pace.h"

#include <algorithm>

#include "group/timing.h"

namespace freezeframe::protocol {
namespace {

template <class Counts>
bool covers(const Row* row, const Counts& counts) {
  return row != nullptr &&
         (counts.empty() ||
          std::ranges::equal(row->entries, counts, std::greater_equal(), &Row::Entry::held));
}

}  // namespace

Pace::Advice Pace::review(const Row& mine) {
  const Nodes replicas = state_.current->replicas();
  if (term_ != mine.epoch.term) {
    term_ = mine.epoch.term;
    std::erase_if(runners_, [&](const auto& entry) { return !contains(replicas, entry.first); });
    for (auto& [node, runner] : runners_) runner.target.clear();  // Its streams have changed.
  }
  Advice advice;
  const Counts majority = majority_holds(replicas, mine);
  for (const NodeId node : replicas) {
    // A member that has yet to adopt this view holds everything up, whatever batches it has.
    const Row* row = row_of(node);
    const bool outdated =
        row != nullptr && row->epoch < mine.epoch && contains(mine.epoch.view.members, node);
    watch(runners_[node], outdated ? nullptr : row, majority, advice);
  }
  advice.members = choose_members(replicas, mine);
  return advice;
}

const Row* Pace::row_of(NodeId node) const {
  const Row* row = state_.rows.latest_row(node);
  return row != nullptr && row->epoch.term == term_ ? row : nullptr;
}

Pace::Counts Pace::majority_holds(const Nodes& replicas, const Row& mine) const {
  Counts counts;
  for (const Row::Entry& entry : mine.entries) {
    std::uint64_t first = 0;
    std::uint64_t second = 0;
    for (const NodeId node : replicas) {
      const Row* row = row_of(node);
      const std::uint64_t held = row != nullptr ? row->held(entry.stream) : 0;
      second = std::max(second, std::min(first, held));
      first = std::max(first, held);
    }
    counts.push_back(second);
  }
  return counts;
}

void Pace::watch(Runner& runner, const Row* row, const Counts& majority, Advice& advice) {
  if (behind_for(runner) >= evict_after()) runner.steady_since = state_.running;
  if (runner.evictions > 0 && state_.running - runner.steady_since > timing::forgive_after) {
    --runner.evictions;
    runner.steady_since += timing::forgive_after / 4;
  }
  if (!runner.behind_since || covers(row, runner.target)) {
    runner.behind_since = covers(row, majority) ? std::nullopt : std::optional(state_.running);
    runner.target = majority;
    runner.asked = false;
  }
  if (!runner.behind_since) return;

  // The row may only be waiting in a gateway for its next batch.
  const Duration behind = behind_for(runner);
  const Duration suspect_after = evict_after() - timing::evict_after + timing::suspect_after;
  if (behind >= suspect_after && !std::exchange(runner.asked, true)) advice.ask = true;
  const Duration left = (runner.asked ? evict_after() : suspect_after) - behind;
  if (left > 0ns) advice.review_in = std::min(advice.review_in, left);
}

std::optional<Nodes> Pace::choose_members(const Nodes& replicas, const Row& mine) {
  const Nodes& members = mine.epoch.view.members;
  Nodes chosen;
  Nodes reserves;  // Keeping up at the moment, though not yet for long enough.
  for (const NodeId node : replicas) {
    const Runner& runner = runners_[node];
    if (behind_for(runner) >= evict_after()) continue;
    const Row* row = row_of(node);
    const Duration steady_for = state_.running - runner.steady_since;
    const Duration probation = timing::readmit_after * (1 << runner.evictions);
    // A row of this very view shows that the learner hears its peers too.
    const bool proven =
        row != nullptr && row->epoch == mine.epoch && !runner.asked && steady_for >= probation;
    if (contains(members, node) || proven) {
      chosen.push_back(node);
    } else if (row != nullptr && !runner.asked) {
      reserves.push_back(node);
    }
  }
  for (const NodeId node : reserves) {
    if (!state_.current->is_majority(chosen)) chosen.push_back(node);
  }
  std::ranges::sort(chosen);
  if (chosen == members || !contains(chosen, state_.self)) return std::nullopt;
  return state_.current->is_majority(chosen) ? std::optional(chosen) : std::nullopt;
}

void Pace::on_evicted(NodeId node) {
  Runner& runner = runners_[node];
  runner.evictions = std::min(runner.evictions + 1, timing::readmit_doublings_max);
  runner.steady_since = state_.running;
}

Duration Pace::behind_for(const Runner& runner) const {
  return runner.behind_since ? state_.running - *runner.behind_since : 0ns;
}

Duration Pace::evict_after() const {
  return state_.current->settings.kind == DatasetKind::live ? timing::evict_after
                                                            : timing::evict_from_archive_after;
}

}  // namespace freezeframe::protocol
