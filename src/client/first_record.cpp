#include "client/first_record.h"

#include <algorithm>

#include "base/fail.h"
#include "base/host.h"

namespace freezeframe::reads {
namespace {

using Found = FirstRecordSearch::Found;

bool has_expired(const Result<Found>& result) {
  return !result && result.error().code == ErrorCode::expired;
}

}  // namespace

Result<Found> FirstRecordSearch::run(Found known) {
  // Nothing is ever added before a stable record, so it is the first until it expires.
  Result<Found> first =
      known ? first_in_(*known - 1ns, *known) : first_in_(beginning_of_time, stable_);
  if (has_expired(first)) first = first_kept(Probes::read_nothing);
  if (has_expired(first)) first = first_kept(Probes::read_on);
  return first;
}

Result<FirstRecordSearch::Spans> FirstRecordSearch::kept_spans() {
  const std::vector<EventHold> holds = TRY(holds_());
  Spans all{{TRY(find_horizon(holds, Probes::read_nothing)), stable_}};
  for (const EventHold& hold : holds) all.emplace_back(hold.from, hold.to);
  std::ranges::sort(all);
  Spans joined;
  for (const auto& [from, to] : all) {
    if (joined.empty() || from > joined.back().second) joined.emplace_back(from, to);
    joined.back().second = std::max(joined.back().second, to);
  }
  return joined;
}

// What can be read is the holds, and everything from some horizon on.
Result<Found> FirstRecordSearch::first_kept(Probes probes) {
  std::vector<EventHold> holds = TRY(holds_());
  std::ranges::sort(holds, {}, &EventHold::from);
  const Instant horizon = TRY(find_horizon(holds, probes));
  for (const EventHold& hold : holds) {
    if (hold.from >= horizon) break;
    Result<Found> first = first_in_(hold.from, std::min(hold.to, stable_));
    if (first ? first->has_value() : !has_expired(first)) return first;
  }
  if (past_horizon_) return *past_horizon_;
  return first_in_(horizon, stable_);
}

Result<Instant> FirstRecordSearch::find_horizon(const std::vector<EventHold>& holds,
                                                Probes probes) {
  Instant kept = stable_;
  while (kept - gone_ > 1ns) {
    const Instant middle = gone_ + (kept - gone_) / 2;
    Instant probe = middle;
    for (const EventHold& hold : holds) {
      if (hold.from <= probe && probe <= hold.to) probe = std::min(hold.to + 1ns, stable_);
    }
    Result<Found> read = first_in_(probe, probe);
    if (read && probes == Probes::read_on) {
      read = first_in_(middle, past_horizon_.value_or(std::nullopt).value_or(stable_));
      if (read) past_horizon_.emplace(*read);
    }
    if (!read && !has_expired(read)) return fail(read.error());
    (read ? kept : gone_) = middle;
  }
  return kept;
}

}  // namespace freezeframe::reads
