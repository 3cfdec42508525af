#include "history/base.h"

#include <algorithm>

namespace freezeframe::storage {
namespace {

constexpr std::ptrdiff_t early_lapses_of_a_count_max = 8;

// Of a sensor. Past it, those of its lowest session are forgotten.
constexpr std::ptrdiff_t early_lapses_max = 128;

std::tuple<SensorId, std::uint32_t, bool> count_of(const EarlyLapse& lapse) {
  return {lapse.least.sensor, lapse.least.session, is_automatic(lapse.least)};
}

SensorId sensor_of(const EarlyLapse& lapse) { return lapse.least.sensor; }

}  // namespace

Spans merged(std::vector<Hold> holds) {
  std::ranges::sort(holds, {}, &Hold::from);
  Spans spans;
  for (Hold hold : holds) {
    if (hold.to < hold.from || hold.from >= end_of_time) continue;
    // A single instant is kept by a block of one nanosecond.
    hold.to = std::max(hold.to, hold.from + 1ns);
    if (!spans.empty() && hold.from <= spans.back().to) {
      spans.back().to = std::max(spans.back().to, hold.to);
    } else {
      spans.push_back(hold);
    }
  }
  return spans;
}

Spans common(const Spans& a, const Spans& b) {
  Spans spans;
  for (auto i = a.begin(), j = b.begin(); i != a.end() && j != b.end(); i->to < j->to ? ++i : ++j) {
    const Hold both{std::max(i->from, j->from), std::min(i->to, j->to)};
    if (both.from < both.to) spans.push_back(both);
  }
  return spans;
}

Spans without(const Spans& spans, const Spans& others) {
  Spans gaps{{beginning_of_time, end_of_time}};
  for (const Hold& other : others) {
    gaps.back().to = other.from;
    gaps.push_back({other.to, end_of_time});
  }
  return common(spans, gaps);
}

void Base::add_lapsed(Key key) {
  const auto place = std::ranges::lower_bound(lapsed, key.sensor, {}, &Key::sensor);
  if (place == lapsed.end() || place->sensor != key.sensor) {
    lapsed.insert(place, key);
  } else {
    *place = std::max(*place, key);
  }
}

void Base::add_lapsed(const KeyRun& run) {
  const auto join = [](KeyRun& first, const KeyRun& next) {
    if (next.first > first.last() && !first.is_followed_by(next.first)) return false;
    first.count = std::max(first.count, next.last().seq - first.first.seq + 1);
    return true;
  };
  auto place = std::ranges::upper_bound(lapsed_runs, run.first, {}, &KeyRun::first);
  const bool joined = place != lapsed_runs.begin() && join(*std::prev(place), run);
  place = joined ? std::prev(place) : lapsed_runs.insert(place, run);
  auto next = std::next(place);
  while (next != lapsed_runs.end() && join(*place, *next)) ++next;
  lapsed_runs.erase(std::next(place), next);
}

// Past a few of one count, the two that are nearest in time become one. A range across two counts
// would have every key that the lower is yet to use.
void Base::add_lapsed(const EarlyLapse& lapse) {
  const auto order = [](const EarlyLapse& each) {
    return std::pair(count_of(each), each.times.from);
  };
  early_lapses.insert(std::ranges::upper_bound(early_lapses, order(lapse), {}, order), lapse);
  const auto first = std::ranges::lower_bound(early_lapses, count_of(lapse), {}, count_of);
  const auto end = std::ranges::upper_bound(early_lapses, count_of(lapse), {}, count_of);
  if (end - first <= early_lapses_of_a_count_max) {
    const auto least = std::ranges::lower_bound(early_lapses, sensor_of(lapse), {}, sensor_of);
    const auto past = std::ranges::upper_bound(early_lapses, sensor_of(lapse), {}, sensor_of);
    if (past - least > early_lapses_max) early_lapses.erase(least);
    return;
  }
  const auto gap_after = [](auto each) { return each[1].times.from - each->times.to; };
  auto nearest = first;
  for (auto each = first; each + 1 != end; ++each) {
    if (gap_after(each) < gap_after(nearest)) nearest = each;
  }
  nearest->least = std::min(nearest->least, nearest[1].least);
  nearest->greatest = std::max(nearest->greatest, nearest[1].greatest);
  nearest->times.to = std::max(nearest->times.to, nearest[1].times.to);
  early_lapses.erase(nearest + 1);
}

std::vector<EarlyLapse> Base::early_lapses_of(SensorId sensor) const {
  std::vector<EarlyLapse> found;
  const auto through = std::ranges::lower_bound(lapsed, sensor, {}, &Key::sensor);
  if (through == lapsed.end() || through->sensor != sensor) return found;
  for (auto each = std::ranges::lower_bound(early_lapses, sensor, {}, sensor_of);
       each != early_lapses.end() && sensor_of(*each) == sensor; ++each) {
    found.push_back({each->least, std::min(each->greatest, *through), each->times});
  }
  return found;
}

bool Base::has_lapsed(Key key) const {
  const auto place = std::ranges::lower_bound(lapsed, key);
  return place != lapsed.end() && place->sensor == key.sensor;
}

const Key* Base::greatest_expired(const Key& key) const {
  const std::vector<Key>& all = expired_counts.greatest;
  const auto place = std::ranges::lower_bound(all, Key{key.sensor, key.session});
  const bool listed = expired_counts.horizon == horizon && place != all.end() &&
                      place->sensor == key.sensor && is_of_one_count(*place, key);
  return listed ? &*place : nullptr;
}

bool Base::keeps(Instant from, Instant to) const {
  return std::ranges::any_of(kept, [&](Hold span) { return span.from <= from && to <= span.to; });
}

std::vector<FileRef> LateFiles::refs() const {
  std::vector<FileRef> all;
  all.reserve(files.size());
  for (const LateRef& each : files) all.push_back(each.file);
  return all;
}

std::uint64_t LateFiles::bytes() const {
  std::uint64_t sum = 0;
  for (const LateRef& each : files) sum += each.file.size;
  return sum;
}

bool Base::keeps(const FileRef& file) const {
  if (file.is_late()) {
    return std::ranges::any_of(late.files,
                               [&](const LateRef& each) { return each.file.name == file.name; });
  }
  return std::ranges::any_of(kept,
                             [&](Hold span) { return span.from < file.to && file.from < span.to; });
}

}  // namespace freezeframe::storage
