#include "group/pace.h"

#include <algorithm>

#include "base/check.h"

namespace freezeframe::protocol {
namespace {

// However slow a majority is, a member that has died is evicted after this.
constexpr Duration slow_ack_time_max = 40 * timing::patience_max;

// A peer's row comes inside the next batch, or the one after if its ack was slow.
constexpr std::uint64_t relayed_batches_late = 2;

template <class Counts>
bool covers(const Row* row, const Counts& counts) {
  return row != nullptr &&
         (counts.empty() ||
          std::ranges::equal(row->entries, counts, std::greater_equal(), &Row::Entry::held));
}

// Moves `level` a step, so that it settles where one sample in `rarity` is above it. How far above
// counts for nothing.
void follow(Duration& level, Duration sample, int rarity, int steps, Duration least,
            Duration most) {
  level += sample > level ? level / steps : -level / (steps * (rarity - 1));
  level = std::clamp(level, least, most);
}

// What one replica does has no say in this, so a straggler cannot teach its group to wait.
template <class Runners, class Field>
Duration second_least(const Runners& runners, Field field) {
  Duration first = Duration::max();
  Duration second = Duration::max();
  for (const auto& [node, runner] : runners) {
    second = std::min(second, std::max(first, runner.*field));
    first = std::min(first, runner.*field);
  }
  return runners.size() > 1 ? second : Duration{};
}

}  // namespace

Pace::Advice Pace::review(const Row& mine) {
  const Nodes replicas = state_.current->replicas();
  if (term_ != mine.epoch.term) {
    term_ = mine.epoch.term;
    erase_where(runners_, [&](const auto& entry) { return !contains(replicas, entry.first); });
    majority_ack_time_ = {};
    for (auto& [node, runner] : runners_) runner.target.clear();  // Its streams have changed.
  }
  Advice advice;
  const Counts majority = majority_holds(replicas, mine);
  for (const NodeId node : replicas) {
    // A member that has yet to adopt this view holds everything up, whatever batches it has.
    const Row* row = row_of(node);
    const bool is_member = contains(mine.epoch.view.members, node);
    const bool outdated = row != nullptr && row->epoch < mine.epoch && is_member;
    Runner& runner = runners_[node];
    // Nothing turns on a learner that is kept out, so it is neither asked nor blamed.
    Advice unheeded;
    const bool kept_out = !is_member && is_penalised(runner);
    if (kept_out) runner.steady_since = state_.running;
    if (!is_member) runner.suspicions_fade = {};
    watch(runner, outdated ? nullptr : row, majority, kept_out ? unheeded : advice);
  }
  advice.members = choose_members(replicas, mine);
  const auto is_behind = [](const auto& each) { return each.second.behind_since.has_value(); };
  const bool in_step = !advice.members && mine.epoch.view.members.size() == replicas.size() &&
                       std::ranges::none_of(runners_, is_behind);
  view_in_step_ = in_step ? std::optional(mine.epoch.view.number) : std::nullopt;
  return advice;
}

bool Pace::is_in_step(const Row& mine) const {
  if (view_in_step_ != mine.epoch.view.number || term_ != mine.epoch.term) return false;
  const auto is_just_before = [](std::uint64_t theirs, std::uint64_t own) {
    return theirs <= own && own - theirs <= relayed_batches_late;
  };
  const Row* other = nullptr;
  for (const auto& [node, runner] : runners_) {
    if (runner.barred) return false;
    if (node == state_.self) continue;
    const Row* row = state_.rows.latest_row(node);
    if (row == nullptr || row->epoch != mine.epoch) return false;
    constexpr auto held = &Row::Entry::held;
    if (other != nullptr
            ? !std::ranges::equal(row->entries, other->entries, {}, held, held)
            : !std::ranges::equal(row->entries, mine.entries, is_just_before, held, held))
      return false;
    other = row;
  }
  return true;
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

void Pace::on_ack_times(const AckTimes& times) {
  if (times.empty() || !state_.current || state_.current->settings.kind != DatasetKind::live)
    return;
  for (const auto& [node, took] : times) {
    if (const auto found = runners_.find(node); found != runners_.end())
      found->second.ack_time = took;
  }

  const Duration majority = second_least(runners_, &Runner::ack_time);
  majority_ack_time_ = std::min(majority, slow_ack_time_max);
  follow(usual_ack_time_, majority, 10, 64, timing::patience_min / 2, timing::patience_max / 2);

  // A replica that trails by less than an eviction takes is better waited for.
  const Duration tolerance = std::max(second_least(runners_, &Runner::rare_delay), usual_ack_time_);
  for (auto& [node, runner] : runners_) {
    if (std::ranges::find(times, node, &AckTime::node) == times.end()) continue;
    const Duration delay = runner.ack_time - majority;
    follow(runner.rare_delay, delay, 200, 16, timing::tolerance_min, patience());
    const bool late = delay > tolerance + state_.allowance();
    if (!std::exchange(runner.late, late) && late) penalise(runner, timing::penalty_for_lateness);
  }
}

void Pace::watch(Runner& runner, const Row* row, const Counts& majority, Advice& advice) {
  if (behind_for(runner) >= evict_after()) note_stall(runner);
  if (!runner.behind_since || covers(row, runner.target)) {
    runner.kept_pace =
        runner.behind_since && !runner.target.empty() && behind_for(runner) < state_.allowance();
    const Duration from = state_.running + leeway_of(runner);
    runner.behind_since = covers(row, majority) ? std::nullopt : std::optional(from);
    runner.target = majority;
    runner.asked = false;
  }
  if (!runner.behind_since) return;

  // The row may only be waiting in a gateway for its next batch. Over half the patience is left
  // for asking, which takes a round trip.
  const Duration behind = behind_for(runner);
  const Duration suspect_after = evict_after() - patience() * 4 / 7;
  if (behind >= suspect_after && !std::exchange(runner.asked, true)) {
    advice.ask = true;
    if (leeway_of(runner) < timing::leeway_max) {
      runner.suspicions_fade =
          std::max(runner.suspicions_fade, state_.running) + timing::suspicion_lasts;
    }
  }
  const Duration left = (runner.asked ? evict_after() : suspect_after) - behind;
  if (left > 0ns) advice.review_in = std::min(advice.review_in, left);
}

// A member whose acks take longer than the gap between batches has its rows relayed a batch later.
// Asking it each time would be most of its group's messages. Whoever waits for it still evicts it
// as soon as ever (V5).
Duration Pace::leeway_of(const Runner& runner) const {
  const std::int64_t recent = (runner.suspicions_fade - state_.running) / timing::suspicion_lasts;
  return std::clamp<Duration>(recent * timing::leeway_per_suspicion, 0ns, timing::leeway_max);
}

// A stall counts once, however long it lasts and whoever notices it.
void Pace::note_stall(Runner& runner) {
  const Duration steady_for = state_.running - std::exchange(runner.steady_since, state_.running);
  if (steady_for >= 2 * evict_after()) penalise(runner, timing::penalty_for_a_stall);
}

void Pace::penalise(Runner& runner, Duration penalty) {
  const Duration now = state_.running;
  runner.penalty_ends =
      std::min(std::max(runner.penalty_ends, now) + penalty, now + timing::penalty_max);
  runner.barred = runner.penalty_ends > now + timing::penalty_to_evict;
}

bool Pace::is_penalised(const Runner& runner) const {
  return state_.running < runner.penalty_ends - timing::penalty_to_readmit;
}

// A row of this very view shows that the learner hears its peers too.
bool Pace::has_proved_itself(NodeId node, const Row& mine) const {
  const Runner& runner = runners_.at(node);
  const Row* row = row_of(node);
  // One that is further off than the time between batches never has the latest.
  const bool keeps_up = !runner.behind_since || (state_.spans_sites() && runner.kept_pace &&
                                                 behind_for(runner) < state_.allowance());
  // Or the two would take each other for stragglers at once.
  const auto is_cut_off_from = [&](NodeId member) {
    const auto other = runners_.find(member);
    return contains(runner.unheard, member) ||
           (other != runners_.end() && contains(other->second.unheard, node));
  };
  return row != nullptr && row->epoch == mine.epoch && keeps_up && !is_penalised(runner) &&
         std::ranges::none_of(mine.epoch.view.members, is_cut_off_from);
}

void Pace::on_hello(NodeId from, const Hello& hello) {
  if (const auto found = runners_.find(from); found != runners_.end())
    found->second.unheard = hello.unheard;
}

// Only a member chooses, and every majority has one. A learner may be working through a backlog of
// old rows, or may not hear a sound member, whose place it would then take again and again.
std::optional<Nodes> Pace::choose_members(const Nodes& replicas, const Row& mine) {
  const Nodes& members = mine.epoch.view.members;
  Nodes chosen;
  Nodes reserves;  // Keeping up at the moment, and taken only to make a majority.
  for (const NodeId node : replicas) {
    Runner& runner = runners_[node];
    const bool barred = std::exchange(runner.barred, false);
    if (behind_for(runner) >= evict_after()) continue;
    if (contains(members, node) && barred) {
      RARE_PATH("view: member often late");
      reserves.insert(reserves.begin(), node);
    } else if (contains(members, node) || has_proved_itself(node, mine)) {
      chosen.push_back(node);
    } else if (row_of(node) != nullptr && !runner.asked) {
      reserves.push_back(node);
    }
  }
  for (const NodeId node : reserves) {
    if (!state_.current->is_majority(chosen)) chosen.push_back(node);
  }
  std::ranges::sort(chosen);
  if (chosen == members || !contains(members, state_.self) || !contains(chosen, state_.self))
    return std::nullopt;
  return state_.current->is_majority(chosen) ? std::optional(chosen) : std::nullopt;
}

// A replica that is always a little further off would otherwise be let in as soon as one penalty
// had worn off, and be evicted for the next: a hundred views a second.
void Pace::on_evicted(NodeId node) {
  if (!state_.current) return;
  Runner& runner = runners_[node];
  // A stall that only another replica sees counts each time, or this one would readmit for ever.
  if (behind_for(runner) < evict_after()) runner.steady_since = -1h;
  note_stall(runner);
  if (is_penalised(runner)) runner.penalty_ends = state_.running + timing::penalty_max;
}

Duration Pace::behind_for(const Runner& runner) const {
  return runner.behind_since ? state_.running - *runner.behind_since : 0ns;
}

Duration Pace::evict_after() const {
  if (is_majority_slow()) return majority_ack_time_;
  return state_.current->settings.kind == DatasetKind::live ? patience()
                                                            : timing::evict_from_archive_after;
}

}  // namespace freezeframe::protocol
