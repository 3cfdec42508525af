#include "history/blocks/slicer.h"

#include <numeric>
#include <queue>

#include "base/check.h"
#include "base/flattened.h"

namespace freezeframe::storage {
namespace {

constexpr std::size_t streaks_at_once = 128;
constexpr std::size_t queues_ahead = 6;

// After these, every other step of a search halves its span, whatever the records are like.
constexpr int guesses_in_a_row = 4;

DigestSum difference(DigestSum whole, const DigestSum& part) {
  whole += {-part.records, ~part.low, ~part.high};
  return whole += {0, 1, 0};
}

// Where the limit would be reached, were the records between those amounts evenly spread.
Instant guess_in(TimeSpan span, Amount low, Amount high, Amount limit) {
  const auto share = [&](std::uint64_t Amount::*of) {
    return high.*of <= limit.*of
               ? 1.0
               : static_cast<double>(limit.*of - low.*of) / static_cast<double>(high.*of - low.*of);
  };
  const double short_by = 1 - std::min(share(&Amount::records), share(&Amount::bytes));
  const Duration length = span.greatest - span.least;
  return span.greatest -
         std::clamp(std::chrono::duration_cast<Duration>(length * short_by), 1ns, length);
}

}  // namespace

Slicer::Slicer(const Records& picture) {
  queues_.reserve(picture.size());
  add(picture);
  for (SensorQueue& queue : queues_) queue.take_to({queue.added()});
  put_in_order();
  in_picture_ = std::exchange(waiting_, {});
  digest_.emplace();
}

// Sheets are in order of sensor, as the queues mostly are.
[[gnu::always_inline]] inline SensorQueue& Slicer::queue_of(SensorId sensor) {
  if (++last_number_ >= queues_.size() || queues_[last_number_].sensor() != sensor)
    last_number_ = number_of(sensor);
  return queues_[last_number_];
}

[[gnu::noinline]] std::uint32_t Slicer::number_of(SensorId sensor) {
  const auto [number, is_new] = numbers_.try_emplace(sensor, queues_.size());
  if (is_new) queues_.emplace_back(sensor);
  return number->second;
}

void Slicer::add(const Records& records) {
  std::vector<std::uint32_t> layouts;
  layouts.reserve(records.layouts.size());
  for (const Layout& layout : records.layouts) layouts.push_back(number_of(layout));
  for (std::size_t row = 0; row < records.size(); ++row) {
    queue_of(records.sensor[row]).add(records[row], layouts[records.layout[row]]);
  }
  waiting_ = waiting_ + Amount{records.size(), records.values.size()};
  digest_.reset();
}

FLATTENED void Slicer::add(const Sheet& sheet, Instant after, Instant through) {
  const bool is_whole = sheet.least() > after && sheet.greatest() <= through;
  const std::uint32_t layout = number_of(sheet.layout());
  std::uint64_t records = 0;
  sheet.for_each([&](const Streak& whole, std::size_t) {
    const Streak streak = is_whole ? whole : whole.within(after, through);
    if (streak.count > 0) queue_of(streak.sensor).add(streak, layout);
    if (last_number_ + queues_ahead < queues_.size())
      queues_[last_number_ + queues_ahead].prefetch_end();
    records += streak.count;
  });
  waiting_ = waiting_ + Amount{records, records * size_of(sheet.layout())};
}

Result<> Slicer::add(const BatchRef& batch, BatchReader& reader, Instant after, Instant through) {
  const auto view = TRY(reader.view(batch));
  for (const Sheet& sheet : view->sheets()) add(sheet, after, through);
  if (digest_) *digest_ += storage::digest_of(batch, *view, after, through);
  return {};
}

void Slicer::put_in_order() {
  for (SensorQueue& queue : queues_) queue.sort();
  if (by_sensor_.size() == queues_.size()) return;
  by_sensor_.resize(queues_.size());
  std::iota(by_sensor_.begin(), by_sensor_.end(), 0);
  std::ranges::sort(by_sensor_, {}, [&](std::uint32_t number) { return queues_[number].sensor(); });
}

Slicer::Cut Slicer::cut(Amount limit, Instant through) {
  put_in_order();
  Cut cut;
  cut.ends.reserve(queues_.size());
  for (const SensorQueue& queue : queues_) {
    cut.amount =
        cut.amount + cut.ends.emplace_back(queue.mark_after(through)).before - queue.taken();
  }
  if (cut.amount.reaches(limit)) shorten(cut, limit);
  for (std::size_t number = 0; number < queues_.size(); ++number) {
    const std::uint64_t first = queues_[number].taken().records;
    if (cut.ends[number].before.records == first) continue;
    cut.stamps.cover({queues_[number].mark_at(first).next, cut.ends[number].last});
  }
  return cut;
}

// It narrows the span of the records that are still in doubt, until they all have one stamp.
void Slicer::shorten(Cut& cut, Amount limit) {
  struct Doubt {
    std::uint32_t number = 0;
    SensorQueue::Mark high;  // The low mark is the cut's own.
    SensorQueue::Mark middle;
  };
  std::vector<Doubt> doubts;
  doubts.reserve(queues_.size());
  for (const std::uint32_t number : by_sensor_) {
    const SensorQueue& queue = queues_[number];
    doubts.push_back(
        {number, std::exchange(cut.ends[number], queue.mark_at(queue.taken().records))});
  }
  Amount high = std::exchange(cut.amount, {});
  for (int step = 0;; ++step) {
    std::erase_if(doubts, [&](const Doubt& doubt) {
      return doubt.high.before.records == cut.ends[doubt.number].before.records;
    });
    TimeSpan span;
    for (const Doubt& doubt : doubts) span.cover({cut.ends[doubt.number].next, doubt.high.last});
    if (span.least >= span.greatest) break;
    const Instant middle = step < guesses_in_a_row || step % 2 == 1
                               ? guess_in(span, cut.amount, high, limit)
                               : span.least + (span.greatest - span.least) / 2;
    Amount amount = cut.amount;
    for (Doubt& doubt : doubts) {
      doubt.middle = queues_[doubt.number].mark_after(middle);
      amount = amount + doubt.middle.before - cut.ends[doubt.number].before;
    }
    const bool is_enough = amount.reaches(limit);
    for (Doubt& doubt : doubts) (is_enough ? doubt.high : cut.ends[doubt.number]) = doubt.middle;
    (is_enough ? high : cut.amount) = amount;
  }
  std::vector<std::uint32_t> tied;
  tied.reserve(doubts.size());
  for (const Doubt& doubt : doubts) tied.push_back(doubt.number);
  add_ties(cut, limit, tied);
}

// Those queues' next records share a stamp. A page of a range may end with any slice, so they must
// go in a range's order.
void Slicer::add_ties(Cut& cut, Amount limit, const std::vector<std::uint32_t>& numbers) const {
  const auto next_of = [&](std::uint32_t number) {
    const SensorQueue& queue = queues_[number];
    return std::tuple(queue.logical_at(cut.ends[number].before.records), queue.sensor(), number);
  };
  std::vector<decltype(next_of(0))> heap;
  heap.reserve(numbers.size());
  std::ranges::transform(numbers, std::back_inserter(heap), next_of);
  std::priority_queue turns(std::greater<>{}, std::move(heap));
  while (!cut.amount.reaches(limit)) {
    CHECK(!turns.empty(), "a cut that reached its limit no longer does");
    const std::uint32_t number = std::get<2>(turns.top());
    turns.pop();
    SensorQueue::Mark& end = cut.ends[number];
    const Amount before = end.before;
    end = queues_[number].mark_at(before.records + 1);
    cut.amount = cut.amount + end.before - before;
    if (end.next == end.last) turns.push(next_of(number));
  }
}

// Batches bring their digests, so it is mostly enough to hash the few records that stay behind.
DigestSum Slicer::digest_of(const Cut& cut) {
  const bool by_the_rest = digest_ && waiting_.records < 2 * cut.amount.records;
  std::vector<Streak> streaks;
  streaks.reserve(streaks_at_once);
  DigestSum sum;
  for (std::size_t number = 0; number < queues_.size(); ++number) {
    const SensorQueue& queue = queues_[number];
    const std::uint64_t cut_at = cut.ends[number].before.records;
    const std::uint64_t end = by_the_rest ? queue.added().records : cut_at;
    for (std::uint64_t first = by_the_rest ? cut_at : queue.taken().records; first < end;) {
      first += streaks.emplace_back(queue.streak_at(first, end, layouts_.layouts)).count;
      if (streaks.size() < streaks_at_once) continue;
      sum += storage::digest_of(streaks);
      streaks.clear();
    }
  }
  sum += storage::digest_of(streaks);
  return by_the_rest ? difference(*digest_, sum) : sum;
}

DigestSum Slicer::take(const Cut& cut, const TakeRun& take_run) {
  const DigestSum digest = digest_of(cut);
  if (digest_) digest_ = difference(*digest_, digest);
  waiting_ = waiting_ - cut.amount;
  in_picture_ = {};
  std::uint64_t given = 0;
  for (std::size_t place = 0; place < by_sensor_.size(); ++place) {
    if (place + 1 < by_sensor_.size()) queues_[by_sensor_[place + 1]].prefetch();
    const std::uint32_t number = by_sensor_[place];
    SensorQueue& queue = queues_[number];
    const std::uint64_t end = cut.ends[number].before.records;
    if (end == 0) continue;
    for (std::uint64_t first = std::max<std::uint64_t>(queue.taken().records, 1) - 1; first < end;
         first += run_.count) {
      queue.get_run(first, end, layouts_.layouts, run_);
      take_run(run_, number);
      given += run_.count - run_.first_own();
    }
    in_picture_ = in_picture_ + Amount{1, size_of(*run_.layout)};
    queue.take_to(cut.ends[number]);
  }
  CHECK(given == digest.records, "P4: a slice has other records than its batches had");
  return digest;
}

void Slicer::drop_after(Instant instant) {
  put_in_order();
  waiting_ = {};
  for (SensorQueue& queue : queues_) {
    queue.drop_from(queue.mark_after(instant));
    waiting_ = waiting_ + queue.added() - queue.taken();
  }
  digest_.reset();
}

Records Slicer::picture() const {
  Records picture;
  for (const std::uint32_t number : by_sensor_) {
    const std::uint64_t end = queues_[number].taken().records;
    if (end > 0) picture.push_back(queues_[number].streak_at(end - 1, end, layouts_.layouts)[0]);
  }
  return picture;
}

}  // namespace freezeframe::storage
