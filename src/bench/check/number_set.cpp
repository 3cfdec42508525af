#include "bench/check/number_set.h"

#include <algorithm>

namespace freezeframe::bench {

bool NumberSet::covers(Number first, Number end) const {
  if (all_below(first)) return false;
  const auto run = std::ranges::upper_bound(runs_, first, {}, &Run::end);
  return run->first <= first && end <= run->end;
}

std::uint64_t NumberSet::count_in(Number first, Number end) const {
  std::uint64_t count = 0;
  for (const Run& run : runs_) {
    count += std::clamp(run.end, first, end) - std::clamp(run.first, first, end);
  }
  return count;
}

void NumberSet::append_those_not_in(const NumberSet& other, Number first, Number end) {
  for (auto run = std::ranges::upper_bound(other.runs_, first, {}, &Run::end); first < end; ++run) {
    const bool more = run != other.runs_.end() && run->first < end;
    if (!more || first < run->first) runs_.push_back({first, more ? run->first : end});
    if (!more) return;
    first = run->end;
  }
}

bool NumberSet::add(Number number) {
  if (contains(number)) return false;
  auto run = std::ranges::lower_bound(runs_, number, {}, &Run::end);
  if (run == runs_.end() || run->end != number) run = runs_.insert(run, {number, number});
  ++run->end;
  if (const auto next = run + 1; next != runs_.end() && next->first == run->end) {
    run->end = next->end;
    runs_.erase(next);
  }
  return true;
}

bool NumberSet::remove(Number number) {
  if (!contains(number)) return false;
  auto run = std::ranges::upper_bound(runs_, number, {}, &Run::end);
  if (run->first < number) run = runs_.insert(run, {run->first, number}) + 1;
  run->first = number + 1;
  if (run->first == run->end) runs_.erase(run);
  return true;
}

void NumberSet::forget_before(Number number) {
  runs_.erase(runs_.begin(), std::ranges::upper_bound(runs_, number, {}, &Run::end));
}

}  // namespace freezeframe::bench
