#include "log/spans.h"

#include <algorithm>

#include "base/host.h"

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

bool covers(const Spans& spans, Hold part) {
  return std::ranges::any_of(
      spans, [&](Hold span) { return span.from <= part.from && part.to <= span.to; });
}

Spans either(Spans a, const Spans& b) {
  a.insert(a.end(), b.begin(), b.end());
  return merged(std::move(a));
}

}  // namespace freezeframe::storage
