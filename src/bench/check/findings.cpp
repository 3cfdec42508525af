#include <numeric>

#include "base/fail.h"
#include "bench/check/answer_checker.h"
#include "text/time_text.h"

namespace freezeframe::bench {

std::uint64_t Findings::rejected() const {
  return std::accumulate(verdicts.begin(), verdicts.end(), std::uint64_t{0}) - saved();
}

void Findings::merge(const Findings& other) {
  for (const auto count :
       {&Findings::taken, &Findings::lost_on_the_way, &Findings::stored_unacked,
        &Findings::saved_bytes, &Findings::on_time_rejected,
        &Findings::on_time_rejected_with_reason, &Findings::rejected_in_outage,
        &Findings::records_checked, &Findings::late_records_checked, &Findings::records_read_back,
        &Findings::lost_saved, &Findings::wrong_verdicts, &Findings::links_checked,
        &Findings::effects_without_cause, &Findings::effects_wrongly_rejected,
        &Findings::without_verdict}) {
    this->*count += other.*count;
  }
  for (std::size_t verdict = 0; verdict < verdict_count; ++verdict) {
    verdicts.at(verdict) += other.verdicts.at(verdict);
  }
  stamp_error.merge(other.stamp_error);
  for (const std::string& example : other.examples) note(example);
}

void Findings::note(std::string example) {
  if (examples.size() < examples_max) examples.push_back(std::move(example));
}

void Links::post(const Fleet& fleet, SensorIndex cause_sensor, Number cause_number, bool by_cause,
                 End end, Findings& findings) {
  const std::lock_guard lock(mutex_);
  const auto [half, is_first] = halves_.try_emplace({cause_sensor, cause_number}, end);
  if (is_first) return;
  const End cause = by_cause ? end : half->second;
  const End effect = by_cause ? half->second : end;
  halves_.erase(half);

  if (effect.stamp && !cause.stamp && !cause.not_stored) return;
  ++findings.links_checked;
  // P12: an effect cannot wait for a gateway that is past its grace, whatever that saves on return.
  if (effect.cause_rejected && cause.stamp && !cause.in_outage &&
      cause.arrival <= effect.arrival + fleet.scenario().lateness_of(fleet[cause_sensor].kind()) &&
      ++findings.effects_wrongly_rejected == 1) {
    findings.note(fmt::format(
        "record {} of {} came in time, at {}, and is saved, but its effect is cause_rejected",
        cause_number, fleet.name(cause_sensor),
        format_duration(cause.arrival - fleet.scenario().warmup)));
  }
  if (!effect.stamp || (cause.stamp && *cause.stamp < *effect.stamp)) return;
  ++findings.effects_without_cause;
  findings.note(fmt::format(
      "record {} of {} {}", cause_number, fleet.name(cause_sensor),
      cause.stamp ? "is not stamped before its effect" : "is not stored, but its effect is"));
}

}  // namespace freezeframe::bench
