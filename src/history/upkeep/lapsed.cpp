// What a base remembers of the rejections that have expired.
#include <algorithm>

#include "history/base.h"

namespace freezeframe::storage {
namespace {

constexpr std::ptrdiff_t early_lapses_of_a_count_max = 8;

// Of a sensor. With more sessions than this, its lowest are forgotten.
constexpr std::ptrdiff_t early_lapses_max = 128;

// Of a sensor. It is more than the counts in use, so that some two can always be joined.
constexpr std::ptrdiff_t lapsed_spans_max = Counts::kept_max + 8;

std::tuple<SensorId, std::uint32_t, bool> count_of(const EarlyLapse& lapse) {
  return {lapse.least.sensor, lapse.least.session, is_automatic(lapse.least)};
}

SensorId sensor_of(const EarlyLapse& lapse) { return lapse.least.sensor; }

using Lapse = std::vector<EarlyLapse>::iterator;

// The first of the two ranges of one count that are nearest in time, or else `end`.
Lapse nearest_pair(Lapse first, Lapse end) {
  const auto gap_after = [](Lapse each) { return each[1].times.from - each->times.to; };
  auto nearest = end;
  for (auto each = first; each + 1 != end; ++each) {
    if (count_of(each[0]) != count_of(each[1])) continue;
    if (nearest == end || gap_after(each) < gap_after(nearest)) nearest = each;
  }
  return nearest;
}

template <class KeySpans>
auto first_reaching(KeySpans& spans, const Key& key) {
  return std::ranges::lower_bound(spans, key, {}, &KeySpan::greatest);
}

// An earlier release listed no spans.
std::optional<KeySpan> unlisted_span(const Base& base, SensorId sensor) {
  const auto greatest = std::ranges::lower_bound(base.lapsed, sensor, {}, &Key::sensor);
  if (greatest == base.lapsed.end() || greatest->sensor != sensor) return std::nullopt;
  const auto first = first_reaching(base.lapsed_spans, {sensor});
  if (first != base.lapsed_spans.end() && first->least.sensor == sensor) return std::nullopt;
  return KeySpan{{sensor}, *greatest};
}

// It joins the lowest two that leave between them no key which a count in use is yet to reach.
void bound_spans(Base& base, SensorId sensor) {
  std::vector<KeySpan>& spans = base.lapsed_spans;
  auto low = first_reaching(spans, {sensor});
  if (spans.end() - low <= lapsed_spans_max || low[lapsed_spans_max].least.sensor != sensor) return;
  const Counts counts = base.sensor_tails.counts(sensor);
  const auto is_between = [&](const Count& count) {
    const Key last{sensor, count.greatest.session, count.greatest.seq};
    return last < low[1].least && (last > low->greatest || is_of_one_count(last, low->greatest));
  };
  while (std::ranges::any_of(counts.kept, is_between)) ++low;
  low->greatest = low[1].greatest;
  spans.erase(low + 1);
}

}  // namespace

void Base::add_lapsed(Key key) {
  add_lapsed(KeySpan{{key.sensor, key.session, is_automatic(key) ? automatic_seq_min : 0}, key});
}

void Base::add_lapsed(KeySpan span) {
  const SensorId sensor = span.least.sensor;
  if (const std::optional<KeySpan> earlier = unlisted_span(*this, sensor))
    lapsed_spans.insert(first_reaching(lapsed_spans, {sensor}), *earlier);
  auto greatest = std::ranges::lower_bound(lapsed, sensor, {}, &Key::sensor);
  if (greatest == lapsed.end() || greatest->sensor != sensor)
    greatest = lapsed.insert(greatest, span.greatest);
  *greatest = std::max(*greatest, span.greatest);

  const auto first = first_reaching(lapsed_spans, span.least);
  auto past = first;
  for (; past != lapsed_spans.end() && past->least <= span.greatest; ++past)
    span = {std::min(span.least, past->least), std::max(span.greatest, past->greatest)};
  if (first == past) {
    lapsed_spans.insert(first, span);
    return bound_spans(*this, sensor);
  }
  *first = span;
  lapsed_spans.erase(first + 1, past);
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
  auto first = std::ranges::lower_bound(early_lapses, count_of(lapse), {}, count_of);
  auto end = std::ranges::upper_bound(early_lapses, count_of(lapse), {}, count_of);
  if (end - first <= early_lapses_of_a_count_max) {
    first = std::ranges::lower_bound(early_lapses, sensor_of(lapse), {}, sensor_of);
    end = std::ranges::upper_bound(early_lapses, sensor_of(lapse), {}, sensor_of);
    if (end - first <= early_lapses_max) return;
  }
  const auto nearest = nearest_pair(first, end);
  if (nearest == end) return void(early_lapses.erase(first));
  nearest->least = std::min(nearest->least, nearest[1].least);
  nearest->greatest = std::max(nearest->greatest, nearest[1].greatest);
  nearest->times.to = std::max(nearest->times.to, nearest[1].times.to);
  early_lapses.erase(nearest + 1);
}

void Base::add_lapsed_of(const Base& other) {
  for (const Key& key : other.lapsed) {
    if (const std::optional<KeySpan> span = unlisted_span(other, key.sensor)) add_lapsed(*span);
  }
  for (const KeySpan& span : other.lapsed_spans) add_lapsed(span);
  for (const KeyRun& run : other.lapsed_runs) add_lapsed(run);
  for (const EarlyLapse& lapse : other.early_lapses) add_lapsed(lapse);
}

std::optional<KeySpan> Base::lapsed_span_with(const Key& key) const {
  const auto listed = first_reaching(lapsed_spans, key);
  if (listed != lapsed_spans.end() && listed->least <= key) return *listed;
  const std::optional<KeySpan> unlisted = unlisted_span(*this, key.sensor);
  return unlisted && key <= unlisted->greatest ? unlisted : std::nullopt;
}

std::vector<EarlyLapse> Base::early_lapses_of(SensorId sensor) const {
  std::vector<EarlyLapse> found;
  for (auto each = std::ranges::lower_bound(early_lapses, sensor, {}, sensor_of);
       each != early_lapses.end() && sensor_of(*each) == sensor; ++each) {
    if (const std::optional<KeySpan> span = lapsed_span_with(each->least))
      found.push_back({each->least, std::min(each->greatest, span->greatest), each->times});
  }
  return found;
}

}  // namespace freezeframe::storage
