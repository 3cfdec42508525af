#include "gateway/live/acked_verdicts.h"

#include <algorithm>
#include <bit>

#include "wire/content_mark.h"

namespace freezeframe::gateway {
namespace {

// For the whole gateway. A sensor that reports evenly needs next to none of it, one whose clock
// drifts about a byte for each record, and any other 20.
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

bool is_even(const Streak& streak) {
  return streak.seqs.step == 1 && (streak.flags & flag::corrected) == 0 &&
         streak.stamps.step <= UINT32_MAX && !wobbles(streak.seqs, streak.count) &&
         !wobbles(streak.stamps, streak.count);
}

std::uint64_t mixed(const Key& key, std::uint64_t content) {
  return checksum(ByteSpan(), key.seq) + (std::uint64_t{key.session} << 32) + content;
}

}  // namespace

AckedVerdicts::Run AckedVerdicts::Run::of(const Streak& streak, std::uint32_t nth,
                                          std::uint32_t count) {
  return {streak.seqs[nth],
          streak.stamp(nth),
          streak.session,
          streak.logical,
          static_cast<std::uint32_t>(streak.stamps.step),
          static_cast<std::uint16_t>(count)};
}

Instant AckedVerdicts::Run::stamp(std::uint32_t nth) const {
  const std::uint64_t steps = (std::uint64_t{1} << std::min(nth, rounded_steps_max)) - 1;
  return first + Duration{step_ns} * nth +
         Duration{std::popcount(longer & steps) - std::popcount(shorter & steps)};
}

// By the next record of its count.
inline bool AckedVerdicts::Run::lengthen(Instant stamp) {
  if (count == UINT16_MAX || stamp < first) return false;
  if (count == 1 && stamp <= first + Duration{UINT32_MAX})
    step_ns = static_cast<std::uint32_t>((stamp - first).count());
  const Instant due = first + Duration{step_ns} * count + Duration{rounding_ns};
  const Duration slack{count <= rounded_steps_max ? 1 : 0};
  if (stamp < due - slack || stamp > due + slack) return false;
  const std::uint32_t bit = (count++ - 1U) % rounded_steps_max;
  longer |= static_cast<std::uint32_t>(stamp > due) << bit;
  shorter |= static_cast<std::uint32_t>(stamp < due) << bit;
  rounding_ns = static_cast<std::int8_t>(rounding_ns + (stamp - due).count());
  return true;
}

// `next` has no rounded step.
inline bool AckedVerdicts::Run::lengthen(const Run& next) {
  // Compared as one word, these two would go through memory.
  const bool differs = ((next.session ^ session) | (next.logical ^ logical)) != 0;
  if (next.seq <= seq || next.seq - seq != count || differs || next.verdict != verdict ||
      count > UINT16_MAX - next.count) {
    return false;
  }
  const bool keeps_step =
      count > 1 ? next.step_ns == step_ns : next.first == first + Duration{next.step_ns};
  if ((next.count > 1 && !keeps_step) || !lengthen(next.first)) return false;
  count += next.count - 1;
  return true;
}

inline void AckedVerdicts::add(std::uint32_t index, Run run) {
  Run& latest = latest_[index];
  if (latest.lengthen(run)) return;
  if (run.number() >= latest.number()) std::swap(run, latest);
  if (run.count > 0) keep(earlier_[index], run);
}

[[gnu::noinline]] void AckedVerdicts::add(std::uint32_t index, const Streak& streak) {
  if (is_even(streak)) return add(index, Run::of(streak, 0, streak.count));
  const bool is_consecutive = streak.seqs.step == 1 && !wobbles(streak.seqs, streak.count);
  for (std::uint32_t nth = 0; nth < streak.count;) {
    add(index, Run::of(streak, nth++, 1));
    Run latest = latest_[index];  // A copy stays in registers.
    if (!is_consecutive || latest.session != streak.session ||
        latest.seq + latest.count != streak.seqs.first + nth) {
      continue;
    }
    while (nth < streak.count && latest.lengthen(streak.stamp(nth))) ++nth;
    latest_[index] = latest;
  }
}

// Each sensor forgets for itself, half of what it has at a time, so no turn has much to do.
template <class Entry>
void AckedVerdicts::make_room(std::vector<Entry>& entries, bool half_are_old) {
  if (entries.size() > 1 && (context_.acked_verdict_bytes >= bytes_max || half_are_old)) {
    entries.erase(entries.begin(), entries.begin() + std::ssize(entries) / 2);
    return;
  }
  context_.acked_verdict_bytes -= entries.capacity() * sizeof(Entry);
  entries.reserve(2 * entries.size() + 2);
  context_.acked_verdict_bytes += entries.capacity() * sizeof(Entry);
}

[[gnu::noinline]] void AckedVerdicts::add_contents(std::uint32_t index, const Streak& streak) {
  std::vector<std::uint64_t>& contents = contents_[index];
  for (std::uint32_t nth = 0; nth < streak.count; ++nth) {
    if (contents.size() == contents.capacity()) make_room(contents, false);
    const Record record = streak[nth];
    contents.push_back(mixed(record.key, content_of(record)));
  }
}

bool AckedVerdicts::has_content(std::uint32_t index, const Key& key, std::uint64_t content) const {
  if (content == 0 || index >= contents_.size()) return false;
  const std::vector<std::uint64_t>& contents = contents_[index];
  return std::find(contents.rbegin(), contents.rend(), mixed(key, content)) != contents.rend();
}

[[gnu::flatten]] void AckedVerdicts::add(const BatchView& batch, const Sensors& sensors,
                                         bool with_contents) {
  latest_.resize(sensors.size());
  earlier_.resize(sensors.size());
  if (with_contents) contents_.resize(sensors.size());
  std::uint32_t guess = 0;
  for (const Sheet& sheet : batch.sheets()) {
    // Any but the usual one is read again, so that `streak` need not lie in memory.
    sheet.for_each([&](const Streak& streak, std::size_t nth) {
      const std::optional<std::uint32_t> index = sensors.find(streak.sensor, guess);
      if (!index) return;
      guess = *index + 1;
      __builtin_prefetch(latest_.data() + guess + 16, 1);
      if (!is_even(streak) || !latest_[*index].lengthen(Run::of(streak, 0, streak.count)))
        add(*index, sheet[nth]);
      if (with_contents) add_contents(*index, sheet[nth]);
    });
  }
  const BatchContent& rest = batch.rest();
  for (std::size_t row = 0; row < rest.rejected.size(); ++row) {
    const Record record = rest.rejected[row];
    // Stamps tell what to forget, so none may be wild.
    const Instant stamp =
        rest.reasons[row] == Verdict::future ? batch.batch().seal : record.stamp.instant;
    if (const std::optional<std::uint32_t> index = sensors.find(record.key.sensor))
      add(*index, {record.key.seq, stamp, record.key.session, 0, 0, 1, rest.reasons[row]});
  }
}

[[gnu::noinline]] void AckedVerdicts::keep(std::vector<Run>& runs, const Run& run) {
  if (runs.size() == runs.capacity())
    make_room(runs, !runs.empty() && runs[runs.size() / 2].first + span_kept < runs.back().first);
  const std::ptrdiff_t most = run.verdict == Verdict::cause_rejected ? line_max : overtakes_max;
  auto place = runs.end();
  for (; place != runs.begin() && run.number() < std::prev(place)->number(); --place) {
    if (runs.end() - place == most) return;
  }
  runs.insert(place, run);
}

void AckedVerdicts::clear() {
  latest_ = {};
  for (const std::vector<std::uint64_t>& contents : std::exchange(contents_, {}))
    context_.acked_verdict_bytes -= contents.capacity() * sizeof(std::uint64_t);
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
  const auto nth = static_cast<std::uint32_t>(key.seq - run.seq);
  return Judged{{key, {run.stamp(nth), run.logical}}, run.verdict};
}

bool AckedVerdicts::may_get(std::uint32_t index, const Key& key) const {
  if (index >= latest_.size() || latest_[index].count == 0) return false;
  const Run& last = latest_[index];
  return std::pair(key.session, key.seq) > std::pair(last.session, last.seq + (last.count - 1));
}

}  // namespace freezeframe::gateway
