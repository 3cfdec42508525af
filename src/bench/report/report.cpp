#include "bench/report/report.h"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "text/time_text.h"

namespace freezeframe::bench {
namespace {

using Json = nlohmann::ordered_json;

// A pause of a gateway, and its catching up, do not reach the median; a lack of cores does.
constexpr Duration simulator_delay_max = 100ms;

double ms(Duration span) { return static_cast<double>(span / 1us) / 1e3; }
double megabytes(std::uint64_t bytes) { return std::round(static_cast<double>(bytes) / 1e5) / 10; }

double ratio(std::uint64_t part, std::uint64_t whole) {
  return whole == 0 ? 0 : static_cast<double>(part) / static_cast<double>(whole);
}

double per_second(const Report& report, std::uint64_t count) {
  return ratio(count, report.scenario.duration.count()) * 1e9;
}

double cores(const Report& report, Duration cpu) {
  return static_cast<double>(cpu * 100 / report.scenario.duration) / 100;
}

Duration product_cpu(const Report& report) {
  return report.usage.node_cpu + report.usage.gateway_cpu + report.usage.collector_cpu +
         report.reader_cpu;
}

std::uint64_t refused(const Report& report) {
  std::uint64_t total = 0;
  for (const auto& [code, count] : report.reads.refused) total += count;
  return total;
}

std::uint64_t wrong_answers(const Report& report) {
  const Findings& findings = report.checks.findings;
  return report.checks.wrong_answers + findings.wrong_verdicts + findings.effects_without_cause;
}

double read_back_share(const Report& report) {
  const Findings& findings = report.checks.findings;
  return ratio(findings.records_read_back, 3 * (findings.saved() + findings.stored_unacked));
}

// On a cluster that somebody else runs, faults come from outside, and any group may have had one.
std::uint64_t read_backs_excused(const Report& report) {
  const MissedReadBacks& missed = report.read_backs_missed;
  return missed.in_struck_groups + (report.storage == "remote" ? missed.in_calm_groups : 0);
}

double node_messages_per_s(const Report& report) {
  return std::round(per_second(report, report.usage.node_messages) /
                    report.scenario.cluster.nodes());
}

double cpu_ns_per_record(const Report& report) {
  return std::round(ratio(product_cpu(report).count(), report.checks.findings.saved()));
}

double two_member_share(const Report& report) {
  return ratio(report.groups.time_as_learner.count(),
               report.scenario.duration.count() * report.scenario.cluster.groups);
}

// With no live reader, the acks are all that shows when instants became stable.
Duration longest_stall(const Report& report) {
  return report.reads.stable.count > 0 ? report.reads.longest_stall : report.writes.ack.max;
}

// Whether its events leave records with no verdict, by taking a gateway or a majority of a group
// for good.
bool may_strand_records(const Scenario& scenario) {
  std::size_t lasting = 0;
  for (const Occurrence& occurrence : scenario.occurrences()) {
    const Event& event = scenario.events[occurrence.event];
    if (event.fault == Fault::narrow_link && event.width > 1) continue;
    const bool ends = occurrence.until < scenario.end();
    if ((event.target == Target::gateway || event.target == Target::all) && !ends) return true;
    if (event.target >= Target::collector) continue;
    if (event.fault == Fault::replace || ends) continue;
    lasting += event.target == Target::group ? event.count : 1;
  }
  return lasting > 1;
}

bool strikes_gateways(const Scenario& scenario) {
  return std::ranges::any_of(scenario.events, [](const Event& event) {
    return event.target == Target::gateway || event.target == Target::all;
  });
}

Json quantiles(const Histogram& histogram) {
  return {{"p50", ms(histogram.quantile(0.5))},
          {"p99", ms(histogram.quantile(0.99))},
          {"p999", ms(histogram.quantile(0.999))},
          {"max", ms(histogram.max)}};
}

std::string row(std::string_view name, const Histogram& histogram) {
  if (histogram.count == 0) return {};
  return fmt::format("  {:<16}{:>9.2f}{:>9.2f}{:>9.2f}{:>9.2f}\n", name,
                     ms(histogram.quantile(0.5)), ms(histogram.quantile(0.99)),
                     ms(histogram.quantile(0.999)), ms(histogram.max));
}

Json stage_quantiles(const Stages& stages) {
  Json json;
  for (std::size_t stage = 0; stage < stages.size(); ++stage) {
    json[stage_names.at(stage)] = quantiles(stages.at(stage));
  }
  return json;
}

Json rejections(const Findings& findings) {
  Json counts = Json::object();
  for (std::size_t verdict = raw(Verdict::late); verdict < Findings::verdict_count; ++verdict) {
    counts[std::string(name_of(static_cast<Verdict>(verdict)))] = findings.verdicts.at(verdict);
  }
  return counts;
}

Json refusals(const Report& report) {
  Json counts = Json::object();
  for (const auto& [code, count] : report.reads.refused) counts[std::string(name_of(code))] = count;
  return counts;
}

// Such as " (12 late, 3 future)".
std::string itemise(const Json& counts) {
  std::vector<std::string> items;
  for (const auto& [name, count] : counts.items()) {
    if (count != 0) items.push_back(fmt::format("{} {}", count.get<std::uint64_t>(), name));
  }
  return items.empty() ? "" : fmt::format(" ({})", fmt::join(items, ", "));
}

Duration sent_ahead(const Scenario& scenario) {
  Duration ahead{};
  for (const ReaderClass& kind : scenario.readers) {
    if (kind.live()) ahead = std::max(ahead, kind.ahead);
  }
  return ahead;
}

std::string describe_writes(const Report& report) {
  const Findings& findings = report.checks.findings;
  std::string text = fmt::format(
      "Ingest   {:.4g} M records/s, {:.4g} MB/s, stored in {:.1f} bytes each\n"
      "         {} offered, {} saved, {} rejected{}, {} of them on time\n",
      per_second(report, findings.saved()) / 1e6, per_second(report, findings.saved_bytes) / 1e6,
      ratio(report.groups.written_bytes, findings.saved()), report.offered(), findings.saved(),
      findings.rejected(), itemise(rejections(findings)), findings.on_time_rejected);
  if (findings.rejected() > 0)
    text += fmt::format("         such as: {}\n", report.writes.rejection);
  if (!report.scenario.cluster.tier.empty()) {
    text += fmt::format(
        "         {} MB uploaded; at the end the tier's blocks were at most {} behind\n",
        report.groups.uploaded_bytes / 1'000'000, describe_duration(report.groups.upload_lag));
  }
  if (report.unaccounted() + findings.stored_unacked + findings.rejected_in_outage > 0) {
    text += fmt::format(
        "         {} got no verdict, {} were stored with no ack, {} rejected in a gateway's "
        "outage\n",
        report.unaccounted(), findings.stored_unacked, findings.rejected_in_outage);
  }
  return text;
}

std::string describe_reads(const Report& report) {
  std::string text = fmt::format(
      "Reads    {} answered, {} refused{}; live ones are sent {} ahead\n", report.reads.answered,
      refused(report), itemise(refusals(report)), format_duration(sent_ahead(report.scenario)));
  if (refused(report) > 0) text += fmt::format("         such as: {}\n", report.reads.refusal);
  if (const std::uint64_t count = report.reads.refused_with_nothing_out; count > 0) {
    text += fmt::format("         {} of them with no group or gateway out\n", count);
  }
  text += fmt::format("\n  {:<16}{:>9}{:>9}{:>9}{:>9}\n", "ms", "p50", "p99", "p99.9", "max");
  text += row("answer lag", report.reads.answer);
  for (std::size_t stage = 0; stage < stage_names.size(); ++stage) {
    text += row(fmt::format("  {}", stage_names.at(stage)), report.stages.at(stage));
  }
  text += row("stable lag", report.reads.stable) + row("ack", report.writes.ack);
  text += row("history read", report.reads.history);
  text += row("  past picture", report.reads.past_picture);
  const Histogram& stamp_error = report.checks.findings.stamp_error;
  if (stamp_error.max > 0ns) text += row("stamp error", stamp_error);
  text += fmt::format("\nStalls   longest {:.2f} ms", ms(longest_stall(report)));
  if (!report.scenario.events.empty()) {
    text += fmt::format("; worst answer at an event {:.2f} ms; recovery {:.0f} ms",
                        ms(report.reads.at_faults), ms(report.reads.recovery));
  }
  return text + "\n";
}

std::string describe_costs(const Report& report) {
  std::string text = fmt::format(
      "Groups   {} epoch changes, {} false evictions, {:.2f}% of the time on two members\n",
      report.groups.epoch_changes, report.groups.false_evictions, 100 * two_member_share(report));
  if (report.storage == "remote" || report.hosts > 0) {
    text += fmt::format("Clocks   gateways kept true time to within {:.2f} ms\n",
                        ms(report.writes.clock_error_bound));
  }
  if (report.storage == "remote") return text;
  return text + fmt::format(
                    "CPU      {} ns a record, or {} cores: nodes {}, gateways {} (of which the "
                    "simulator {}), collectors {}, readers {}; and {} for the checker\n"
                    "Messages {} a second, sent and received by the mean node\n"
                    "Memory   largest node {} MB, gateway {} MB; all {} MB (first half {} MB)\n",
                    cpu_ns_per_record(report), cores(report, product_cpu(report)),
                    cores(report, report.usage.node_cpu), cores(report, report.usage.gateway_cpu),
                    cores(report, report.usage.simulator_cpu),
                    cores(report, report.usage.collector_cpu), cores(report, report.reader_cpu),
                    cores(report, report.checker_cpu), node_messages_per_s(report),
                    megabytes(report.memory.largest_node), megabytes(report.memory.largest_gateway),
                    megabytes(report.memory.total), megabytes(report.early_memory));
}

std::string describe_checks(const Report& report) {
  const CheckerReport& checks = report.checks;
  std::string text = fmt::format(
      "Checked  {} answers, {} second reads, {} records; {:.1f}% read back from each replica\n",
      checks.checked[raw(ReadPurpose::measured)], checks.checked[raw(ReadPurpose::recheck)],
      checks.findings.records_checked, 100 * read_back_share(report));
  if (read_backs_excused(report) > 0) {
    text += fmt::format(
        "         {} read-backs found one replica out; the other two gave the records\n",
        read_backs_excused(report));
  }
  if (report.read_backs_owed() > 0) {
    text +=
        fmt::format("         INCOMPLETE: {} read-backs were missed\n", report.read_backs_owed());
  }
  if (checks.findings.links_checked > 0) {
    text += fmt::format("         {} causal links, {} broken\n", checks.findings.links_checked,
                        checks.findings.effects_without_cause);
  }
  text += fmt::format("         {} wrong answers, {} saved records lost\n", wrong_answers(report),
                      checks.findings.lost_saved);
  for (const std::string& example : checks.findings.examples)
    text += fmt::format("  - {}\n", example);
  for (const std::string& refusal : report.refused_operations) {
    text += fmt::format("  - an operation was refused: {}\n", refusal);
  }
  return text;
}

}  // namespace

std::uint64_t Report::offered() const {
  const Findings& findings = checks.findings;
  return findings.saved() + findings.rejected() +
         std::clamp(writes.unanswered, findings.stored_unacked,
                    findings.stored_unacked + unaccounted());
}

std::uint64_t Report::unaccounted() const {
  const Findings& findings = checks.findings;
  const std::uint64_t accounted =
      findings.lost_on_the_way + findings.saved() + findings.rejected() + findings.stored_unacked;
  return findings.taken - std::min(findings.taken, accounted);
}

bool Report::kept_its_rate() const {
  // An event that stalls a group for long fills the gateways, which then push back.
  return writes.behind.quantile(0.5) < simulator_delay_max ||
         (writes.pushed_back && !scenario.events.empty());
}

std::uint64_t Report::read_backs_owed() const {
  const auto [unchecked, in_struck_groups, in_calm_groups] = read_backs_missed;
  return unchecked + in_struck_groups + in_calm_groups - read_backs_excused(*this);
}

std::vector<std::string> Report::failures() const {
  const Findings& findings = checks.findings;
  std::vector<std::string> reasons = mishaps;
  const auto fail_on = [&reasons](std::uint64_t count, std::string_view what) {
    if (count > 0) reasons.push_back(fmt::format("{} {}", count, what));
  };
  fail_on(wrong_answers(*this), "answers or verdicts were wrong");
  fail_on(findings.lost_saved, "saved records were lost");
  fail_on(findings.on_time_rejected - findings.on_time_rejected_with_reason,
          "on-time records were rejected");
  fail_on(checks.too_old_to_check,
          "answers came too late to be checked, so the check is incomplete");
  fail_on(read_backs_owed(), "read-backs were missed, so the check is incomplete");
  fail_on(findings.effects_wrongly_rejected,
          "effects were rejected though their causes were saved");
  if (!may_strand_records(scenario) && findings.without_verdict > writes.unreported) {
    fail_on(findings.without_verdict, "records got no verdict");
  }
  if (scenario.stall_max && longest_stall(*this) > *scenario.stall_max) {
    reasons.push_back(fmt::format("reads stalled for {}, and `stall_max` is {}",
                                  describe_duration(longest_stall(*this)),
                                  format_duration(*scenario.stall_max)));
  }
  if (scenario.must_answer) {
    fail_on(reads.refused_with_nothing_out, "reads were refused with no group or gateway out");
  }
  if (writes.interruptions == 0 && !may_strand_records(scenario) &&
      !(scenario.cluster.standby && strikes_gateways(scenario))) {
    fail_on(checks.digests_with_unacked_records, "digests count records that were never acked");
  }
  // The log grows while a block is being written, so one may be overdue.
  if (scenario.cluster.rewrite && groups.blocks_overdue > 1) {
    reasons.push_back(fmt::format("rewriting fell behind, by {} blocks", groups.blocks_overdue));
  }
  if (!groups.tier_trouble.empty()) reasons.push_back(groups.tier_trouble);
  if (scenario.cluster.retention && groups.upload_lag >= *scenario.cluster.retention)
    reasons.emplace_back("uploads fell behind, so records expired before they were in the tier");
  if (!kept_its_rate()) {
    reasons.push_back(fmt::format("the simulator could not keep its rate: it ran {} behind",
                                  describe_duration(writes.behind.quantile(0.5))));
  }
  return reasons;
}

std::string as_text(const Report& report) {
  const Scenario& scenario = report.scenario;
  std::uint64_t sensors = 0;
  for (const SensorClass& kind : scenario.sensors) sensors += kind.count;
  std::string lateness = format_duration(scenario.cluster.lateness);
  for (const SensorClass& kind : scenario.sensors) {
    if (kind.lateness)
      lateness += fmt::format(", {} in class {}", format_duration(*kind.lateness), kind.name);
  }
  std::string text = fmt::format(
      "Run      {} nodes, {} gateways, {} sensors, {}, seed {}\n"
      "         lateness {}; storage {}; scheduling {}{}\n",
      report.scenario.cluster.nodes(), report.gateways, sensors, format_duration(scenario.duration),
      scenario.seed, lateness, report.storage, report.scheduling,
      scenario.cluster.tls ? "; mutual TLS" : "");
  text += describe_writes(report) + describe_reads(report);
  text += describe_costs(report) + describe_checks(report);
  return text + (report.failures().empty() ? "\nPASS\n" : "\nFAIL\n");
}

std::string as_json(const Report& report) {
  const Scenario& scenario = report.scenario;
  const Findings& findings = report.checks.findings;
  std::uint64_t sensors = 0;
  for (const SensorClass& kind : scenario.sensors) sensors += kind.count;
  const Json json{{"nodes", report.scenario.cluster.nodes()},
                  {"gateways", report.gateways},
                  {"collectors", scenario.cluster.collectors.value_or(0)},
                  {"hosts", report.hosts},
                  {"sensors", sensors},
                  {"storage", report.storage},
                  {"scheduling", report.scheduling},
                  {"tls", scenario.cluster.tls},
                  {"seed", scenario.seed},
                  {"seconds", ms(scenario.duration) / 1e3},
                  {"records_per_s", per_second(report, findings.saved())},
                  {"bytes_per_s", per_second(report, findings.saved_bytes)},
                  {"offered", report.offered()},
                  {"saved", findings.saved()},
                  {"rejected", rejections(findings)},
                  {"on_time_rejected", findings.on_time_rejected},
                  {"rejected_in_outage", findings.rejected_in_outage},
                  {"stored_unacked", findings.stored_unacked},
                  {"missed", report.unaccounted()},
                  {"without_verdict", findings.without_verdict},
                  {"lost_on_the_way", findings.lost_on_the_way},
                  {"pictures", report.reads.answered},
                  {"refused", refused(report)},
                  {"refused_as", refusals(report)},
                  {"refused_with_nothing_out", report.reads.refused_with_nothing_out},
                  {"checked", report.checks.checked[raw(ReadPurpose::measured)]},
                  {"rechecked", report.checks.checked[raw(ReadPurpose::recheck)]},
                  {"records_checked", findings.records_checked},
                  {"late_records_checked", findings.late_records_checked},
                  {"causal_links_checked", findings.links_checked},
                  {"effects_without_cause", findings.effects_without_cause},
                  {"effects_wrongly_rejected", findings.effects_wrongly_rejected},
                  {"wrong_answers", wrong_answers(report)},
                  {"lost_saved", findings.lost_saved},
                  {"answer_lag_ms", quantiles(report.reads.answer)},
                  {"stable_lag_ms", quantiles(report.reads.stable)},
                  {"ack_ms", quantiles(report.writes.ack)},
                  {"history_read_ms", quantiles(report.reads.history)},
                  {"past_picture_ms", quantiles(report.reads.past_picture)},
                  {"stamp_error_ms", quantiles(findings.stamp_error)},
                  {"lag_stages_ms", stage_quantiles(report.stages)},
                  {"longest_stall_ms", ms(longest_stall(report))},
                  {"fault_lag_ms", ms(report.reads.at_faults)},
                  {"recovery_ms", ms(report.reads.recovery)},
                  {"lateness_ms", ms(scenario.cluster.lateness)},
                  {"read_ahead_ms", ms(sent_ahead(scenario))},
                  {"clock_error_bound_ms", ms(report.writes.clock_error_bound)},
                  {"read_back_share", read_back_share(report)},
                  {"read_backs_missed", report.read_backs_owed()},
                  {"read_backs_excused", read_backs_excused(report)},
                  {"epoch_changes", report.groups.epoch_changes},
                  {"false_evictions", report.groups.false_evictions},
                  {"two_member_share", two_member_share(report)},
                  {"cpu_cores", cores(report, product_cpu(report))},
                  {"cpu_ns_per_record", cpu_ns_per_record(report)},
                  {"simulator_cpu_cores", cores(report, report.usage.simulator_cpu)},
                  {"node_messages_per_s", node_messages_per_s(report)},
                  {"blocks_overdue", report.groups.blocks_overdue},
                  {"uploaded_bytes", report.groups.uploaded_bytes},
                  {"upload_lag_ms", report.groups.upload_lag / 1ms},
                  {"cpu_cores_of",
                   {{"nodes", cores(report, report.usage.node_cpu)},
                    {"gateways", cores(report, report.usage.gateway_cpu)},
                    {"collectors", cores(report, report.usage.collector_cpu)},
                    {"readers", cores(report, report.reader_cpu)}}},
                  {"checker_cpu_cores", cores(report, report.checker_cpu)},
                  {"checker_left_idle_priority", report.checks.left_idle_priority},
                  {"peak_rss_mb", megabytes(report.memory.largest_node)},
                  {"gateway_peak_rss_mb", megabytes(report.memory.largest_gateway)},
                  {"total_rss_mb", megabytes(report.memory.total)},
                  {"first_half_total_rss_mb", megabytes(report.early_memory)},
                  {"stored_bytes_per_record", ratio(report.groups.written_bytes, findings.saved())},
                  {"refused_operations", report.refused_operations},
                  {"examples", findings.examples},
                  {"failures", report.failures()}};
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace freezeframe::bench
