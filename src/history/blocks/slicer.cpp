#include "history/blocks/slicer.h"

#include <numeric>
#include <queue>

#include "base/check.h"
#include "base/give_way.h"
#include "base/vectorised.h"
#include "wire/streak_ends.h"

namespace freezeframe::storage {
namespace {

// A queue takes room for all that it is likely to get, but the first few batches say little.
double growth_after(double share_of_batches) {
  constexpr double margin = 1.1;
  constexpr double share_min = 1.0 / 24;
  return share_of_batches < share_min ? 8 : std::max(margin / share_of_batches, 1.25);
}

constexpr std::size_t queues_ahead = 8;

// After these, every other step of a search halves its span, whatever the records are like.
constexpr int guesses_in_a_row = 4;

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

// Gives the number of a sensor's queue, which it may have to add.
using FindQueue = std::function<std::size_t(SensorId)>;

using Courses = std::array<Course, Sheet::heads_at_once>;

void find_courses(const Sheet::Heads& heads, std::size_t count, std::uint64_t layout,
                  Course* __restrict courses) {
  for (std::size_t i = 0; i < count; ++i) {
    const std::uint64_t kind =
        (heads[head::wobbles][i] & UINT32_MAX) == 0 ? layout : Course::wobbly;
    courses[i] = {
        heads[head::stamp][i],      heads[head::lead][i],
        heads[head::seq][i],        Course::pair(heads[head::session][i], heads[head::logical][i]),
        heads[head::stamp_step][i], heads[head::lead_step][i],
        heads[head::seq_step][i],   Course::pair(heads[head::flags][i], kind)};
  }
}

// Guesses each streak's queue. Sheets are in order of sensor, as the queues mostly are, and ids
// mostly have no gaps.
class QueueFinder {
 public:
  explicit QueueFinder(std::span<SensorQueue> queues, std::size_t last = SIZE_MAX,
                       SensorId sensor = {})
      : queues_(queues), number_(last), sensor_(sensor) {}

  std::size_t guess() const { return number_; }

  bool is_right(std::size_t number) const {
    return number < queues_.size() && queues_[number].sensor() == sensor_;
  }

  // Null if the guess is wrong.
  SensorQueue* find(SensorId sensor) {
    const std::size_t by_id = number_ + (raw(sensor) - raw(std::exchange(sensor_, sensor)));
    if (is_right(by_id)) [[likely]] {
      number_ = by_id;
    } else if (!is_right(++number_)) {
      return nullptr;
    }
    SensorQueue* const queue = &queues_[number_];
    if (number_ + queues_ahead < queues_.size()) {
      queue[queues_ahead].prefetch_self();
      queue[queues_ahead / 2].prefetch_end();
    }
    return queue;
  }

 private:
  std::span<SensorQueue> queues_;
  std::size_t number_;
  SensorId sensor_;
};

// Takes the streaks from `first` on, for as long as each goes straight on from its sensor's last.
// Returns the place of the one that does not, at whose queue the finder has guessed.
VECTORISED std::size_t extend_queues(const StreakEnds& streaks, const Courses& courses,
                                     std::size_t first, std::size_t values_size,
                                     QueueFinder& finder) {
  QueueFinder own = finder;
  const std::size_t end = streaks.size();
  const std::uint8_t* past = streaks.streak(first).values;
  for (; first < end; ++first) {
    SensorQueue* const queue = own.find(streaks.sensor(first));
    const Amount amount{streaks.count(first), streaks.count(first) * values_size};
    if (queue == nullptr || !queue->extend(courses[first], amount, past += amount.bytes)) break;
  }
  finder = own;
  return first;
}

VECTORISED void find_courses(const StreakEnds& streaks, std::uint32_t layout, Courses& courses) {
  find_courses(streaks.heads(), streaks.size(), layout, courses.data());
}

// Returns how many records it has added.
[[gnu::flatten]] std::size_t add_sheet(const Sheet& sheet, std::uint32_t layout, Instant after,
                                       Instant through, double growth,
                                       std::vector<SensorQueue>& queues,
                                       const FindQueue& find_queue) {
  const bool is_whole = sheet.least() > after && sheet.greatest() <= through;
  const std::size_t values_size = size_of(sheet.layout());
  std::size_t records = is_whole ? sheet.records() : 0;
  QueueFinder finder(queues);
  Courses courses;  // NOLINT(*-member-init)
  for (StreakEnds streaks(sheet); streaks.next();) {
    if (is_whole) find_courses(streaks, layout, courses);
    bool was_listed = false;  // The next is then likely to be so too.
    for (std::size_t i = 0; i < streaks.size(); ++i) {
      SensorQueue* queue = nullptr;
      if (is_whole && !was_listed) {
        i = extend_queues(streaks, courses, i, values_size, finder);
        if (i == streaks.size()) break;
      } else {
        queue = finder.find(streaks.sensor(i));
      }
      const Streak streak = is_whole ? streaks.streak(i) : streaks.streak(i).within(after, through);
      if (!is_whole) records += streak.count;
      if (streak.count == 0 || (queue != nullptr && queue->extend_list(streak, layout))) continue;
      const bool was_guessed = finder.is_right(finder.guess());
      const std::size_t number = was_guessed ? finder.guess() : find_queue(streak.sensor);
      finder = QueueFinder(queues, number, streak.sensor);
      const Amount amount{streak.count, streak.count * values_size};
      if (was_guessed || !is_whole ||
          !queues[number].extend(courses[i], amount, streak.values + amount.bytes)) {
        queues[number].add(Streak(streak), layout, growth);  // The copy keeps this in registers.
      }
      was_listed = queues[number].is_listed();
    }
  }
  return records;
}

}  // namespace

Slicer::Slicer(const Records& picture, std::size_t spare_bytes)
    : spare_bytes_(spare_bytes), carried_(picture.size()) {
  queues_.reserve(picture.size());
  add(picture);
  in_picture_ = std::exchange(waiting_, {});
}

std::uint32_t Slicer::number_of(SensorId sensor) {
  const auto [number, is_new] = numbers_.try_emplace(sensor, queues_.size());
  if (is_new) queues_.emplace_back(sensor);
  return number->second;
}

void Slicer::add(const Records& records) {
  std::vector<std::uint32_t> layouts;
  layouts.reserve(records.layouts.size());
  for (const Layout& layout : records.layouts) layouts.push_back(number_of(layout));
  const auto values = std::make_shared<Bytes>(records.values.size() + ValueRope::slack);
  std::ranges::copy(records.values, values->begin());
  lenders_.push_back(values);
  lenders_bytes_ += values->size();
  for (std::size_t row = 0; row < records.size(); ++row) {
    const std::uint32_t number = number_of(records.sensor[row]);
    Streak streak = Streak::of(records[row]);
    streak.values = values->data() + records.offset[row];
    queues_[number].add(streak, layouts[records.layout[row]]);
  }
  waiting_ = waiting_ + Amount{records.size(), records.values.size()};
  is_in_order_ = false;
}

Result<> Slicer::add(const BatchRef& batch, BatchReader& reader, Instant after, Instant through,
                     double share) {
  const auto view = TRY(reader.view(batch));
  const double growth = growth_after(share);
  for (const Sheet& sheet : view->sheets()) {
    const std::uint32_t layout = number_of(sheet.layout());
    const std::size_t records = add_sheet(sheet, layout, after, through, growth, queues_,
                                          [this](SensorId sensor) { return number_of(sensor); });
    waiting_ = waiting_ + Amount{records, records * size_of(sheet.layout())};
  }
  is_in_order_ = false;
  lenders_.push_back(view);
  lenders_bytes_ += batch.weight();
  if (lenders_bytes_ > spare_bytes_ + (waiting_ + in_picture_).bytes * 3 / 2) let_go_of_batches();
  return {};
}

// An archive's batches may each have only a little of a block.
void Slicer::let_go_of_batches() {
  RARE_PATH("a block's values are copied out of their batches");
  lenders_bytes_ = ValueRope::slack;
  for (const SensorQueue& queue : queues_) lenders_bytes_ += queue.added().bytes;
  const auto values = std::make_shared<Bytes>(lenders_bytes_);
  std::uint8_t* to = values->data();
  for (SensorQueue& queue : queues_) to = queue.move_values_to(to);
  lenders_ = {values};
}

void Slicer::put_in_order() {
  if (std::exchange(is_in_order_, true)) return;
  CHECK(slice_ends_.empty(), "a block has all its records before it has a slice");
  taken_.clear();
  for (SensorQueue& queue : queues_) {
    give_way();
    queue.sort();
    taken_.push_back(queue.mark_at(taken_.size() < carried_ ? 1 : 0));
  }
  by_sensor_.resize(queues_.size());
  std::iota(by_sensor_.begin(), by_sensor_.end(), 0);
  std::ranges::sort(by_sensor_, {}, [&](std::uint32_t number) { return queues_[number].sensor(); });
}

void Slicer::drop_after(Instant instant) {
  put_in_order();
  waiting_ = {};
  for (std::size_t number = 0; number < queues_.size(); ++number) {
    SensorQueue& queue = queues_[number];
    queue.drop_from(queue.mark_after(instant));
    waiting_ = waiting_ + queue.added() - taken_[number].before;
  }
  is_in_order_ = false;
}

std::size_t Slicer::sensors() const {
  return std::ranges::count_if(queues_, [](const auto& each) { return each.added().records > 0; });
}

Slicer::Cut Slicer::cut(Amount limit) {
  put_in_order();
  Cut cut{.amount = waiting_};
  cut.ends.reserve(queues_.size());
  for (const SensorQueue& queue : queues_) cut.ends.push_back(queue.mark_at(queue.added().records));
  if (cut.amount.reaches(limit)) shorten(cut, limit);
  for (std::size_t number = 0; number < queues_.size(); ++number) {
    if (cut.ends[number].before.records > taken_[number].before.records)
      cut.stamps.cover({taken_[number].next, cut.ends[number].last});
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
  for (const std::uint32_t number : by_sensor_)
    doubts.push_back({number, std::exchange(cut.ends[number], taken_[number])});
  Amount high = std::exchange(cut.amount, {});
  for (int step = 0;; ++step) {
    give_way();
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
      const Amount low = cut.ends[doubt.number].before;
      doubt.middle =
          queues_[doubt.number].mark_after(middle, low.records, doubt.high.before.records);
      amount = amount + doubt.middle.before - low;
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

void Slicer::take(Cut cut) {
  waiting_ = waiting_ - cut.amount;
  taken_ = std::move(cut.ends);
  in_picture_ = {};
  std::vector<std::uint32_t>& ends = slice_ends_.emplace_back();
  ends.reserve(queues_.size());
  for (std::size_t number = 0; number < queues_.size(); ++number) {
    const std::uint64_t end = ends.emplace_back(taken_[number].before.records);
    if (end > 0)
      in_picture_ = in_picture_ + taken_[number].before - queues_[number].mark_at(end - 1).before;
  }
}

Records Slicer::picture() const {
  Records picture;
  for (const std::uint32_t number : by_sensor_) {
    const std::uint64_t end = taken_[number].before.records;
    if (end > 0) picture.push_back(queues_[number].record_at(end - 1, layouts_.layouts));
  }
  return picture;
}

Result<> Slicer::give_runs(const TakeRun& take_run,
                           const std::function<Result<>(SensorId)>& end_sensor) {
  RunColumns run;
  for (std::size_t place = 0; place < by_sensor_.size(); ++place) {
    const std::uint32_t number = by_sensor_[place];
    const SensorQueue& queue = queues_[number];
    if (place + 2 < by_sensor_.size()) queues_[by_sensor_[place + 2]].prefetch_lists();
    if (queue.added().records == 0) continue;
    std::uint64_t given = number < carried_ ? 1 : 0;
    for (std::size_t slice = 0; slice < slice_ends_.size(); ++slice) {
      const std::uint64_t end = slice_ends_[slice][number];
      ValueRope::Lookahead next;
      if (slice + 1 < slice_ends_.size()) {
        next = queue.look_ahead(end, slice_ends_[slice + 1][number]);
      } else if (place + 1 < by_sensor_.size()) {
        next = queues_[by_sensor_[place + 1]].look_ahead(0, slice_ends_[0][by_sensor_[place + 1]]);
      }
      for (std::uint64_t first = std::max<std::uint64_t>(given, 1) - 1; first < end;
           first += run.count) {
        next.fetch_part();
        queue.get_run(first, end, layouts_.layouts, run);
        run.carried = first < given;
        take_run(run, slice, next);
      }
      given = end;
    }
    TRY(end_sensor(queue.sensor()));
  }
  return {};
}

}  // namespace freezeframe::storage
