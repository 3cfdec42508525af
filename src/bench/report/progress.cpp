#include "bench/report/progress.h"

#include <fmt/format.h>

#include <algorithm>

#include "text/time_text.h"

namespace freezeframe::bench {
namespace {

double ms(Duration span) { return std::chrono::duration<double, std::milli>(span).count(); }

Histogram since(const Histogram& earlier, Histogram later) {
  for (std::size_t bucket = 0; bucket < earlier.buckets.size(); ++bucket) {
    later.buckets[bucket] -= earlier.buckets[bucket];
  }
  later.count -= earlier.count;
  return later;
}

std::uint64_t refused(const Report& report) {
  std::uint64_t total = 0;
  for (const auto& [code, count] : report.reads.refused) total += count;
  return total;
}

template <class List>
std::string news_in(const List& later, const List& earlier) {
  std::string text;
  for (const std::string& item : later) {
    if (std::ranges::count(earlier, item) == 0) text += fmt::format("  - {}\n", item);
  }
  return text;
}

}  // namespace

std::string Progress::describe(Elapsed now, const Report& so_far) {
  constexpr std::uint64_t megabyte = 1'000'000;
  const Findings& findings = so_far.checks.findings;
  const Elapsed start = std::max(std::exchange(time_, now), so_far.scenario.warmup);
  const Histogram lag = since(last_.reads.answer, so_far.reads.answer);
  std::string text = fmt::format(
      "{}: {:.4g} M records/s, {:.0f} ms behind; lag p50 {:.1f} ms, p99 {:.1f} ms; {} reads, {} "
      "refused; memory {} MB, nodes {} MB, largest {} MB. So far: {} wrong, {} lost, {} on time "
      "rejected, {} in outages, {} read-backs missed\n",
      format_duration(std::chrono::round<std::chrono::seconds>(now - so_far.scenario.warmup)),
      static_cast<double>(findings.saved() - last_.checks.findings.saved()) / ms(now - start) / 1e3,
      ms(since(last_.writes.behind, so_far.writes.behind).quantile(0.5)), ms(lag.quantile(0.5)),
      ms(lag.quantile(0.99)), so_far.reads.answered - last_.reads.answered,
      refused(so_far) - refused(last_), so_far.memory.total / megabyte,
      so_far.memory.nodes / megabyte, so_far.memory.largest_node / megabyte,
      so_far.checks.wrong_answers + findings.wrong_verdicts + findings.effects_without_cause,
      findings.lost_saved, findings.on_time_rejected, findings.rejected_in_outage,
      so_far.read_backs_owed());
  text += news_in(so_far.mishaps, last_.mishaps);
  text += news_in(so_far.reads.such_refusals, last_.reads.such_refusals);
  text += news_in(findings.examples, last_.checks.findings.examples);
  last_ = so_far;
  return text;
}

}  // namespace freezeframe::bench
