#include "admin/backup/live_cut.h"

#include <thread>

#include "admin/timing.h"
#include "directory/health.h"
#include "runtime/clock.h"
#include "text/time_text.h"

namespace freezeframe::backup {
namespace {

using Copiers = std::vector<GroupCopier*>;

// All the groups must be copied at once, or the first would move on meanwhile.
constexpr std::size_t live_threads_max = 512;

constexpr int rounds_max = 1500;  // Half a minute of waiting, however long the copying takes.

Result<> for_each(const Copiers& copiers, const std::function<Result<>(GroupCopier&)>& work) {
  return in_parallel(copiers.size(), live_threads_max,
                     [&](std::size_t i) { return work(*copiers[i]); });
}

// Gives the present, by the middle of the replicas' clocks, since any may be wrong. A tie goes to
// the later, as the group's ceiling keeps a fast one down. And whatever they all say, what is
// stable has passed.
Instant choose_sources(const Copiers& copiers, Duration slack) {
  std::mutex mutex;
  std::vector<Instant> clocks;
  std::vector<Instant> frontiers;
  std::ignore = for_each(copiers, [&](GroupCopier& copier) -> Result<> {
    const GroupStatus replicas = copier.choose_source(slack);
    const std::scoped_lock lock(mutex);
    Instant& frontier = frontiers.emplace_back(beginning_of_time);
    for (const auto& [node, status] : replicas) {
      if (!status.awaits_time) clocks.push_back(status.clock);
      frontier = std::max(frontier, status.frontier);
    }
    return {};
  });
  if (clocks.empty()) clocks.push_back(wall_now());
  std::ranges::sort(clocks);
  return std::max(clocks[clocks.size() / 2], std::ranges::min(frontiers));
}

Instant whole_to(const GroupCopier* copier) { return copier->copy().whole_to; }
Instant revised_to(const GroupCopier* copier) { return copier->revised_to(); }

Instant least(const Copiers& copiers, Instant (*reach)(const GroupCopier*)) {
  return reach(std::ranges::min(copiers, {}, reach));
}

// No base may reach past the instant.
Instant highest_base(const Copiers& copiers) {
  Instant highest = beginning_of_time;
  for (const GroupCopier* copier : copiers) highest = std::max(highest, copier->copy().base_at);
  return highest;
}

// Goes on for as long as the copies get nearer. Returns whether they all have that revision.
Result<bool> follow(const Copiers& copiers, Instant start, Duration patience) {
  Instant reached = Instant::min();
  Uptime moved_at = steady_now();
  Uptime chosen_at = moved_at;
  for (;; std::this_thread::sleep_for(timing::agreement_pause)) {
    const Instant wanted = std::max(start, highest_base(copiers));
    Copiers behind = copiers;
    std::erase_if(behind, [&](const GroupCopier* each) { return revised_to(each) >= wanted; });
    if (behind.empty()) return true;
    // An idle side stream stands until it is asked, and it is not asked before the frontier is
    // there.
    const Instant frontier = least(behind, whole_to);
    const Instant reach = frontier > wanted ? least(behind, revised_to) : frontier;
    if (std::exchange(reached, reach) != reach) moved_at = steady_now();
    const Duration stood = steady_now() - moved_at;
    if (stood > patience && chosen_at > moved_at + patience) return false;
    if (steady_now() - chosen_at > timing::source_slack) {
      choose_sources(behind, stood > timing::source_slack ? 0ns : timing::source_slack);
      chosen_at = steady_now();
    }
    TRY(for_each(behind, [&](GroupCopier& copier) { return copier.catch_up_to(wanted); }));
  }
}

// Returns whether they all get past the highest base. Blocks cannot be cut at an earlier instant.
Result<bool> reach_the_bases(const Copiers& copiers) {
  for (int round = 0; round < rounds_max; ++round) {
    const Instant wanted = highest_base(copiers);
    Copiers behind = copiers;
    std::erase_if(behind, [&](const GroupCopier* each) { return whole_to(each) >= wanted; });
    if (behind.empty()) return true;
    std::this_thread::sleep_for(timing::agreement_pause);
    TRY(for_each(behind, [](GroupCopier& copier) { return copier.catch_up(false); }));
  }
  return false;
}

// The other groups' blocks have records whose causes may be missing, so a restore must not show
// them. That must not take the place of a backup that can show some.
Result<> lose_the_rest(const Copiers& copiers, const DatasetCut& last, DatasetCut& cut) {
  cut.saved_through = std::max(
      {highest_base(copiers), last.reach(), whole_to(std::ranges::max(copiers, {}, whole_to))});
  cut.rest_is_lost = true;
  if (last.rest_is_lost || last.reach() <= cut.at) {
    Result<> done = for_each(copiers, [&](GroupCopier& each) { return each.rewind_to(cut.at); });
    if (done || done.error().code == ErrorCode::no_space) return done;
  }
  const GroupCopy& stalled = std::ranges::min(copiers, {}, whole_to)->copy();
  return fail(ErrorCode::unstable,
              "{} is stable only up to {}, and the other groups of '{}' cannot be copied as they "
              "were then. The last backup stands; see `freezeframe status`",
              describe_group(stalled.id), format_instant(stalled.whole_to), cut.name);
}

Result<Instant> last_stamp(const Copiers& copiers) {
  Instant last = beginning_of_time;
  for (const GroupCopier* copier : copiers) last = std::max(last, TRY(copier->last_stamp()));
  return last;
}

// Gives a stamp up to which the copies have what was saved, though the frontier is short of it; or
// none, if a stalled group cannot show what it has acked. P5: the causes of all that one pass has
// copied were acked before the next began, so a pass that adds nothing is the last.
Result<std::optional<Instant>> copy_past_stall(const Copiers& copiers, Instant start,
                                               Instant last) {
  const Instant wanted = std::max(start, highest_base(copiers));
  Copiers stalled;
  Copiers moving;
  for (GroupCopier* each : copiers) (revised_to(each) < wanted ? stalled : moving).push_back(each);
  std::optional<Instant> through;
  if (!moving.empty()) through = least(moving, whole_to);
  for (Uptime deadline = never; steady_now() < deadline;
       deadline = std::min(deadline, steady_now() + timing::frontier_patience)) {
    std::this_thread::sleep_for(timing::agreement_pause);
    TRY(for_each(stalled, [](GroupCopier& copier) { return copier.catch_up_with_acks(); }));
    if (!std::ranges::all_of(stalled, &GroupCopier::has_all_acked)) continue;
    if (!through) through = std::max(TRY(last_stamp(stalled)), last);
    if (highest_base(copiers) > *through) break;
    const auto has_grown = [&](const GroupCopier* each) { return each->added_from() <= *through; };
    if (std::ranges::none_of(stalled, has_grown)) return through;
  }
  return std::nullopt;
}

Result<DatasetCut> cut_stalled(const Dataset& dataset, const Copiers& copiers, Instant start,
                               const DatasetCut& last) {
  const std::optional<Instant> through = TRY(copy_past_stall(copiers, start, last.reach()));
  const bool can_be_cut = through || TRY(reach_the_bases(copiers));
  const Instant at = least(copiers, whole_to);
  DatasetCut cut{dataset.name, at, std::min(at, least(copiers, revised_to)),
                 through > at ? through : std::nullopt};
  if (!can_be_cut) TRY(lose_the_rest(copiers, last, cut));
  return cut;
}

}  // namespace

Result<DatasetCut> copy_live(const Dataset& dataset, const Copiers& copiers,
                             const DatasetCut& last) {
  const Instant start = std::max(choose_sources(copiers, timing::source_slack), last.reach());
  TRY(for_each(copiers, [](GroupCopier& copier) { return copier.catch_up(true); }));
  const bool whole =
      TRY(follow(copiers, start, timing::frontier_patience + dataset.longest_lateness()));
  DatasetCut cut = whole ? DatasetCut{dataset.name, least(copiers, revised_to)}
                         : TRY(cut_stalled(dataset, copiers, start, last));
  if (cut.at < last.at || (cut.reach() < last.reach() && !last.rest_is_lost)) {
    return fail(ErrorCode::unsafe,
                "'{}' is stable only up to {}, and the backup there reaches {}; see `freezeframe "
                "status`, or give another folder",
                dataset.name, format_instant(cut.at), format_instant(last.reach()));
  }
  TRY(for_each(copiers, [&](GroupCopier& copier) -> Result<> {
    TRY(copier.check_keeps_last(last.at));
    return copier.take_digest(cut.at);
  }));
  return cut;
}

}  // namespace freezeframe::backup
