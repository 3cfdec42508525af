#include "bench/report/lags.h"

#include <fmt/format.h>

#include <algorithm>

#include "text/time_text.h"

namespace freezeframe::bench {
namespace {

constexpr Duration near_a_fault = 100ms;
constexpr Duration spells_apart = 1s;
constexpr std::size_t samples_max = 50;

void raise_to(Duration& worst, Duration value) { worst = std::max(worst, value); }

}  // namespace

Lags::Lags(const Scenario& scenario, std::uint32_t gateways)
    : scenario_(scenario), downtime_(scenario, plan_faults(scenario, gateways)) {
  for (const Occurrence& occurrence : scenario.occurrences()) {
    edges_.insert(edges_.end(), {occurrence.from, occurrence.until});
  }
  std::ranges::sort(edges_);
}

void Lags::note_live(Elapsed at, Duration lag) {
  const auto edge = std::ranges::lower_bound(edges_, at - near_a_fault);
  if (edge != edges_.end() && *edge <= at + near_a_fault) raise_to(figures_.at_faults, lag);

  const double share = (at - scenario_.warmup) / std::chrono::duration<double>(scenario_.duration);
  LagFigures::Column& column = figures_.timeline.at(std::min(
      static_cast<std::size_t>(share * LagFigures::column_count), LagFigures::column_count - 1));
  ++column.reads;
  column.total += lag;
  raise_to(column.worst, lag);
}

void Lags::on_live_answer(const LiveAnswer& answer) {
  const auto [at, stable, whole] = answer;
  const std::lock_guard lock(mutex_);
  if (samples_.size() < samples_max) samples_.push_back(answer);
  ++figures_.answered;
  figures_.answer.add(whole - at);
  figures_.stable.add(stable - at);
  note_live(at, whole - at);
  recovery_.add(at, whole - at);
  raise_to(latest_answered_, at);
  raise_to(figures_.longest_stall, stable - at);
  if (stalled_since_ && at >= *stalled_since_) {
    raise_to(figures_.longest_stall, stable - *std::exchange(stalled_since_, {}));
  }
}

void Lags::on_history_answer(ReadKind kind, Duration took) {
  const std::lock_guard lock(mutex_);
  ++figures_.answered;
  figures_.history.add(took);
  if (kind == ReadKind::picture) figures_.past_picture.add(took);
}

void Lags::on_refusal(bool live, Elapsed due, Elapsed now, const Error& error) {
  const std::lock_guard lock(mutex_);
  ++figures_.refused[error.code];
  if (figures_.refusal.empty()) figures_.refusal = error.message;
  if (!downtime_.excuses(due, now)) {
    ++figures_.refused_with_nothing_out;
    if (std::exchange(spell_ends_, now + spells_apart) < now &&
        figures_.such_refusals.size() < samples_max) {
      figures_.such_refusals.push_back(fmt::format(
          "a read due at {} was refused with nothing out: {}",
          format_duration(std::chrono::round<std::chrono::milliseconds>(due - scenario_.warmup)),
          error.message));
    }
  }
  if (!live) return figures_.history.add_failure(now - due);
  figures_.answer.add_failure(now - due);
  figures_.stable.add_failure(now - due);
  note_live(due, now - due);
  recovery_.add(due, std::nullopt);
  if (due > latest_answered_) stalled_since_ = std::min(stalled_since_.value_or(due), due);
}

std::vector<LiveAnswer> Lags::take_samples() {
  const std::lock_guard lock(mutex_);
  return std::exchange(samples_, {});
}

LagFigures Lags::finish(Elapsed now) {
  const std::lock_guard lock(mutex_);
  if (stalled_since_) raise_to(figures_.longest_stall, now - *stalled_since_);
  if (now < scenario_.end()) return figures_;  // Readers wait for this lock.
  std::vector<Occurrence> faults = scenario_.occurrences();
  std::ranges::sort(faults, {}, &Occurrence::from);
  for (const Occurrence& fault : faults) {
    if (fault.until >= scenario_.end()) continue;
    const auto next = std::ranges::lower_bound(faults, fault.until, {}, &Occurrence::from);
    raise_to(figures_.recovery,
             recovery_.after(fault.until, next != faults.end() ? next->from : forever));
  }
  return figures_;
}

}  // namespace freezeframe::bench
