#include "history/base.h"

#include <algorithm>

namespace freezeframe::storage {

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

Spans either(Spans a, const Spans& b) {
  a.insert(a.end(), b.begin(), b.end());
  return merged(std::move(a));
}

Spans spans_of(const std::vector<FileRef>& files) {
  std::vector<Hold> spans;
  std::ranges::transform(files, std::back_inserter(spans), span_of);
  return merged(std::move(spans));
}

const Key* Base::greatest_expired(const Key& key) const {
  const std::vector<Key>& all = expired_counts.greatest;
  const auto place = std::ranges::lower_bound(all, Key{key.sensor, key.session});
  const bool listed = expired_counts.horizon == expired_through() && place != all.end() &&
                      place->sensor == key.sensor && is_of_one_count(*place, key);
  return listed ? &*place : nullptr;
}

Instant Base::expired_through() const {
  const bool goes_on = !kept.empty() && kept.back().to == end_of_time;
  return goes_on ? std::min(kept.back().from, horizon) : horizon;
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
