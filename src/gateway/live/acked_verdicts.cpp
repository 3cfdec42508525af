#include "gateway/live/acked_verdicts.h"

#include <algorithm>

namespace freezeframe::gateway {
namespace {

// For the whole gateway. A sensor that reports evenly needs next to none of it, and any other 16
// bytes for each record.
constexpr std::size_t bytes_max = 64 << 20;

// Of stamps. Groups that wait for each other's causes do not drift so far apart.
constexpr Duration span_kept = 10s;

// A record that is further out of order is left to the log.
constexpr std::ptrdiff_t overtakes_max = 64;

}  // namespace

bool AckedVerdicts::Run::lengthen(const Run& next) {
  if (next.seq - seq != count || next.seq < seq || next.session != session ||
      next.logical != logical || next.verdict != verdict || count == UINT16_MAX) {
    return false;
  }
  if (count == 1 && next.first >= first && next.first <= first + Duration{UINT32_MAX}) {
    step_ns = static_cast<std::uint32_t>((next.first - first).count());
  }
  if (next.first != first + Duration{step_ns} * count) return false;
  ++count;
  return true;
}

void AckedVerdicts::add(const Draft& draft, const Sensors& sensors) {
  runs_.resize(sensors.size());
  draft.for_each_verdict([&](const Key& key, Verdict verdict, Stamp stamp) {
    const std::optional<std::uint32_t> index = sensors.find(key.sensor);
    if (!index || verdict == Verdict::future) return;
    add(runs_[*index], {key.seq, stamp.instant, key.session, stamp.logical, 0, 1, verdict});
  });
}

void AckedVerdicts::add(std::vector<Run>& runs, const Run& run) {
  if (!runs.empty() && runs.back().lengthen(run)) return;
  if (runs.size() == runs.capacity()) make_room(runs);
  auto place = runs.end();
  for (; place != runs.begin() && run.number() < std::prev(place)->number(); --place) {
    if (runs.end() - place == overtakes_max) return;
  }
  runs.insert(place, run);
}

// Each sensor forgets for itself, half of what it has at a time, so no turn has much to do.
void AckedVerdicts::make_room(std::vector<Run>& runs) {
  const auto middle = runs.begin() + std::ssize(runs) / 2;
  if (middle != runs.begin() && (context_.acked_verdict_bytes >= bytes_max ||
                                 middle->first + span_kept < runs.back().first)) {
    runs.erase(runs.begin(), middle);
    return;
  }
  context_.acked_verdict_bytes -= runs.capacity() * sizeof(Run);
  runs.reserve(2 * runs.size() + 2);
  context_.acked_verdict_bytes += runs.capacity() * sizeof(Run);
}

void AckedVerdicts::clear() {
  for (const std::vector<Run>& runs : std::exchange(runs_, {})) {
    context_.acked_verdict_bytes -= runs.capacity() * sizeof(Run);
  }
}

std::optional<Judged> AckedVerdicts::find(std::uint32_t index, const Key& key) const {
  if (index >= runs_.size()) return std::nullopt;
  const std::vector<Run>& runs = runs_[index];
  const auto after =
      std::ranges::upper_bound(runs, std::pair(key.session, key.seq), {}, &Run::number);
  if (after == runs.begin()) return std::nullopt;
  const Run& run = *std::prev(after);
  if (run.session != key.session || key.seq - run.seq >= run.count) return std::nullopt;
  const auto nth = static_cast<std::int64_t>(key.seq - run.seq);
  return Judged{{key, {run.first + Duration{run.step_ns} * nth, run.logical}}, run.verdict};
}

bool AckedVerdicts::may_get(std::uint32_t index, const Key& key) const {
  if (index >= runs_.size() || runs_[index].empty()) return false;
  const Run& last = runs_[index].back();
  return std::pair(key.session, key.seq) > std::pair(last.session, last.seq + (last.count - 1));
}

}  // namespace freezeframe::gateway
