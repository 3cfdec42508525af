#include "gateway/live/acked_verdicts.h"

#include <algorithm>

namespace freezeframe::gateway {
namespace {

// For the whole gateway. A sensor that reports evenly needs next to none of it, and any other 16
// bytes for each record.
constexpr std::size_t bytes_max = 64 << 20;

// Of stamps. Groups that wait for each other's causes do not drift so far apart.
constexpr Duration span_kept = 60s;

// A record that is further out of order is left to the log.
constexpr std::ptrdiff_t overtakes_max = 64;

// But a batch's rejections come after all that it saves, and so an effect after its whole line.
constexpr std::ptrdiff_t line_max = 8192;

bool wobbles(const Line& line, std::uint32_t count) {
  return line.wobble != nullptr &&
         std::any_of(line.wobble, line.wobble + count, [](std::int8_t by) { return by != 0; });
}

}  // namespace

bool AckedVerdicts::Run::lengthen(const Run& next) {
  if (next.seq <= seq || next.seq - seq != count || next.session != session ||
      next.logical != logical || next.verdict != verdict || count > UINT16_MAX - next.count) {
    return false;
  }
  if (count == 1 && next.first >= first && next.first <= first + Duration{UINT32_MAX})
    step_ns = static_cast<std::uint32_t>((next.first - first).count());
  if (next.first != first + Duration{step_ns} * count ||
      (next.count > 1 && next.step_ns != step_ns))
    return false;
  count += next.count;
  return true;
}

void AckedVerdicts::add(const Batch& batch, const Sensors& sensors) {
  const Result<BatchView> view = BatchView::of_body(batch.body);
  if (!view) return;
  latest_.resize(sensors.size());
  earlier_.resize(sensors.size());
  view->for_each_streak({}, [&](const Streak& streak) {
    const std::optional<std::uint32_t> index = sensors.find(streak.sensor);
    const bool is_even = streak.seqs.step == 1 && streak.stamps.step <= UINT32_MAX &&
                         !wobbles(streak.seqs, streak.count) &&
                         !wobbles(streak.stamps, streak.count);
    const auto count = static_cast<std::uint16_t>(is_even ? streak.count : 1);
    for (std::uint32_t nth = 0; index && nth < streak.count; nth += count) {
      add(*index, {streak.seqs[nth], streak.stamp(nth), streak.session, streak.logical,
                   static_cast<std::uint32_t>(streak.stamps.step), count});
    }
  });
  const BatchContent& rest = view->rest();
  for (std::size_t row = 0; row < rest.rejected.size(); ++row) {
    const Record record = rest.rejected[row];
    // Stamps tell what to forget, so none may be wild.
    const Instant stamp = rest.reasons[row] == Verdict::future ? batch.seal : record.stamp.instant;
    if (const std::optional<std::uint32_t> index = sensors.find(record.key.sensor))
      add(*index, {record.key.seq, stamp, record.key.session, 0, 0, 1, rest.reasons[row]});
  }
}

void AckedVerdicts::add(std::uint32_t index, Run run) {
  Run& latest = latest_[index];
  if (latest.lengthen(run)) return;
  if (run.number() >= latest.number()) std::swap(run, latest);
  if (run.count > 0) keep(earlier_[index], run);
}

void AckedVerdicts::keep(std::vector<Run>& runs, const Run& run) {
  if (runs.size() == runs.capacity()) make_room(runs);
  const std::ptrdiff_t most = run.verdict == Verdict::cause_rejected ? line_max : overtakes_max;
  auto place = runs.end();
  for (; place != runs.begin() && run.number() < std::prev(place)->number(); --place) {
    if (runs.end() - place == most) return;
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
  latest_ = {};
  for (const std::vector<Run>& runs : std::exchange(earlier_, {})) {
    context_.acked_verdict_bytes -= runs.capacity() * sizeof(Run);
  }
}

std::optional<Judged> AckedVerdicts::find(std::uint32_t index, const Key& key) const {
  if (index >= latest_.size()) return std::nullopt;
  const std::vector<Run>& runs = earlier_[index];
  const std::pair number(key.session, key.seq);
  const auto after = std::ranges::upper_bound(runs, number, {}, &Run::number);
  const bool is_latest = number >= latest_[index].number();
  if (!is_latest && after == runs.begin()) return std::nullopt;
  const Run& run = is_latest ? latest_[index] : *std::prev(after);
  if (run.session != key.session || key.seq - run.seq >= run.count) return std::nullopt;
  const auto nth = static_cast<std::int64_t>(key.seq - run.seq);
  return Judged{{key, {run.first + Duration{run.step_ns} * nth, run.logical}}, run.verdict};
}

bool AckedVerdicts::may_get(std::uint32_t index, const Key& key) const {
  if (index >= latest_.size() || latest_[index].count == 0) return false;
  const Run& last = latest_[index];
  return std::pair(key.session, key.seq) > std::pair(last.session, last.seq + (last.count - 1));
}

}  // namespace freezeframe::gateway
