#include "gateway/records/saved_verdicts.h"

#include "base/check.h"

namespace freezeframe::gateway {
namespace {

// If more than one record in this many fits no run, a table of the whole batch costs less.
constexpr std::size_t records_per_odd_one = 8;

bool is_saved_as_offered(const Streak& streak) {
  const Line& stamps = streak.stamps;
  const Line& times = streak.times;
  return ((streak.flags & (flag::corrected | flag::lifted | flag::untimed)) | streak.logical) ==
             0 &&
         streak.seqs.wobble == nullptr && stamps.first == times.first &&
         stamps.step == times.step && stamps.wobble == times.wobble;
}

void report_table(Context& context, GroupId group, Instant seal,
                  std::span<const std::uint64_t> tickets) {
  Scratch& scratch = context.scratch;
  scratch.all_saved.resize(tickets.size(), Verdict::saved);
  context.report({scratch.acked, scratch.all_saved, tickets, group, seal});
}

// False if too few records fit, and then nothing is told.
[[gnu::flatten]] bool report_runs(Context& context, GroupId group, Instant seal,
                                  const BatchView& batch, std::span<const std::uint64_t> tickets) {
  Scratch& scratch = context.scratch;
  std::size_t streaks = 0;
  for (const Sheet& sheet : batch.sheets()) streaks += sheet.size();
  if (scratch.saved_runs.size() < streaks) scratch.saved_runs.resize(streaks);
  SavedRun* next_run = scratch.saved_runs.data();
  std::vector<std::pair<Streak, std::size_t>> odd;  // Each with its first row.
  const std::size_t odd_max = tickets.size() / records_per_odd_one;
  std::size_t odd_records = 0;
  std::size_t row = 0;
  for (const Sheet& sheet : batch.sheets()) {
    // An odd one is read again, so that `streak` need not lie in memory.
    sheet.for_each([&](const Streak& streak, std::size_t nth) {
      if (is_saved_as_offered(streak)) [[likely]] {
        next_run->first = {streak.sensor, streak.session, streak.seqs.first};
        next_run->seq_step = streak.count > 1 ? streak.seqs.step : 1;
        next_run++->count = streak.count;
        __builtin_prefetch(next_run + 16, 1);
      } else if ((odd_records += streak.count) <= odd_max) {
        odd.emplace_back(sheet[nth], row);
      }
      row += streak.count;
    });
  }
  if (odd_records > odd_max) return false;
  if (!odd.empty()) {
    std::vector<std::uint64_t> odd_tickets;
    scratch.acked.clear();
    scratch.tickets.clear();
    auto next = tickets.begin();
    for (const auto& [streak, first] : odd) {
      for (std::uint32_t nth = 0; nth < streak.count; ++nth) scratch.acked.push_back(streak[nth]);
      const auto its = tickets.subspan(first, streak.count);
      odd_tickets.insert(odd_tickets.end(), its.begin(), its.end());
      scratch.tickets.insert(scratch.tickets.end(), std::exchange(next, its.end()), its.begin());
    }
    scratch.tickets.insert(scratch.tickets.end(), next, tickets.end());
    tickets = scratch.tickets;
    report_table(context, group, seal, odd_tickets);
  }
  context.answered += tickets.size();
  context.counts.saved += tickets.size();
  context.setup.options.on_saved({{scratch.saved_runs.data(), next_run}, tickets, group});
  return true;
}

}  // namespace

void report_saved(Context& context, GroupId group, Instant seal, const BatchView& batch,
                  std::span<const std::uint64_t> tickets) {
  CHECK(batch.saved() == tickets.size(), "a batch saves every record of its draft");
  if (context.setup.options.on_saved && report_runs(context, group, seal, batch, tickets)) return;
  batch.get_saved(context.scratch.acked);
  report_table(context, group, seal, tickets);
}

}  // namespace freezeframe::gateway
