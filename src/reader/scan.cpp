#include "reader/scan.h"

#include <numeric>

#include "base/check.h"
#include "base/fail.h"
#include "wire/records_encoding.h"

namespace freezeframe::reads {
namespace {

// Each group has one page being merged and the next on its way. At 31 bytes a Tidewater record,
// that is 100 MB for 100 groups. With smaller pages a node decodes each slice of a block many
// times. A reader's scans share this, and each reaches its part only by using smaller pages first.
constexpr std::size_t records_in_all_pages = 3 << 19;
constexpr std::size_t page_records_min = 1 << 10;
constexpr std::size_t page_growth = 2;

// A merged page fits the second-level cache.
constexpr std::size_t merged_records_max = 1 << 12;
constexpr std::size_t merged_values_max = 1 << 20;

// What `collect` may hold: 1.3 GB of Tidewater's records.
constexpr std::size_t collected_records_max = 1 << 24;
constexpr std::size_t collected_values_max = 1 << 30;

RangeQuery& range_of(Query& query) {
  auto* late = std::get_if<LateQuery>(&query);
  return late != nullptr ? late->range : std::get<RangeQuery>(query);
}

RangePosition position_of(const PackedRecords& records, std::size_t row) {
  return {records.stamp(row), records.key(row)};
}

// The end of the rows from `first` on, before `last`, that come before `limit`. The first does.
// Each step of a search misses the cache five times, so the length of the last run is tried first.
std::uint32_t run_end(const PackedRecords& records, std::uint32_t first, std::uint32_t last,
                      const RangePosition& limit, std::uint32_t likely) {
  if (likely > 1 && first + likely < last && position_of(records, first + likely - 1) < limit) {
    first += likely - 1;
  }
  std::uint32_t step = 1;
  while (first + step < last && position_of(records, first + step) < limit) {
    first += std::exchange(step, 2 * step);
  }
  for (last = std::min(last, first + step); first + 1 < last;) {
    const std::uint32_t middle = std::midpoint(first, last);
    (position_of(records, middle) < limit ? first : last) = middle;
  }
  return last;
}

}  // namespace

std::shared_ptr<Scan> Scan::start(Gatherer& gatherer, Query query,
                                  std::function<ReadTerms()> renew) {
  const ReadTerms terms = renew();
  auto scan = std::make_shared<Scan>(gatherer, std::move(renew));
  // The first pages are small, since every one of them must come before any record is given.
  range_of(query).records_max = 4 * page_records_min;
  gatherer.gather(std::move(query), terms, scan);
  return scan;
}

void Scan::leave_out(std::span<const SensorId> others) {
  left_out_.assign(others.empty() ? 0 : raw(others.back()) + 1UL, false);
  for (const SensorId sensor : others) left_out_[raw(sensor)] = true;
}

// Only the pages from around a change of class have such records.
Result<> Scan::drop_left_out(Arrived& page) const {
  const auto is_kept = [&](std::uint32_t row) {
    const std::size_t sensor = raw(page.records.key(row).sensor);
    return sensor >= left_out_.size() || !left_out_[sensor];
  };
  std::uint32_t row = 0;
  while (row < page.records.size() && is_kept(row)) ++row;
  if (row == page.records.size()) return {};
  std::vector<std::uint32_t> rows;
  std::vector<Verdict> reasons;
  for (row = 0; row < page.records.size(); ++row) {
    if (!is_kept(row)) continue;
    rows.push_back(row);
    if (!page.reasons.empty()) reasons.push_back(page.reasons[row]);
  }
  Records all;
  if (!decode_records(page.bytes.span(), all))
    return fail(ErrorCode::failed, "a node sent a malformed page");
  Records kept;
  kept.append(all, rows);
  page = {SharedBytes(encoded(kept)), {}, std::move(reasons)};
  CHECK(page.records.parse(page.bytes.span()), "records parse as they were encoded");
  return {};
}

void Scan::begin(const Parts& parts) {
  const std::lock_guard lock(mutex_);
  feeds_.clear();
  for (const Part& part : parts) feeds_.push_back({part.question});
}

Result<> Scan::take(std::size_t part, const Answer& answer) {
  std::unique_lock lock(mutex_);
  Feed& feed = feeds_[part];
  const bool late = std::holds_alternative<LateQuery>(feed.question.query);
  lock.unlock();
  Arrived page;
  const auto* range = std::get_if<RangeAnswer>(&answer.content.body);
  if (range == nullptr || !page.records.parse(range->records.span()) ||
      range->reasons.size() != (late ? page.records.size() : 0)) {
    return malformed(answer);
  }
  page.bytes = range->records;
  page.reasons = range->reasons;
  if (!left_out_.empty()) TRY(drop_left_out(page));
  lock.lock();
  RangeQuery& asked = range_of(feed.question.query);
  if (page.records.size() > 0) feed.ready = std::move(page);
  asked.after = range->next;
  feed.more = range->next.has_value();
  feed.asking = false;
  return {};
}

void Scan::finish(Result<Parts> parts) {
  std::unique_lock lock(mutex_);
  std::vector<Asker::Task> tasks;
  if (parts) {
    started_ = true;
    for (std::size_t feed = 0; feed < feeds_.size(); ++feed) top_up(feed, tasks);
  } else {
    error_ = std::move(parts.error());
  }
  proceed(lock, std::move(tasks));
}

void Scan::on_page(std::size_t feed, const Result<Answer>& answer) {
  const Result<> taken = answer ? take(feed, *answer) : fail(answer.error());
  std::unique_lock lock(mutex_);
  std::vector<Asker::Task> tasks;
  if (taken) {
    top_up(feed, tasks);
  } else if (!error_) {
    error_ = taken.error();
  }
  proceed(lock, std::move(tasks));
}

void Scan::top_up(std::size_t feed, std::vector<Asker::Task>& tasks) {
  Feed& from = feeds_[feed];
  if (error_ || !from.more || from.asking || from.ready) return;
  from.asking = true;
  const std::size_t scans = std::max(ticket_.use_count() - 1, 1L);
  std::uint32_t& records_max = range_of(from.question.query).records_max;
  records_max =
      std::clamp(std::min(records_in_all_pages / scans / feeds_.size(), page_growth * records_max),
                 page_records_min, std::size_t{page_records_max});
  // A scan that nobody holds any more stops asking.
  const auto done = [weak = weak_from_this(), feed](const Result<Answer>& answer) {
    if (const auto scan = weak.lock()) scan->on_page(feed, answer);
  };
  tasks.push_back({from.question, renew_(), done});
}

void Scan::proceed(std::unique_lock<std::mutex>& lock, std::vector<Asker::Task> tasks) {
  const std::function<void()> wake = std::exchange(wake_, {});
  lock.unlock();
  if (!tasks.empty()) dispatcher_.dispatch(std::move(tasks));
  if (wake) wake();
}

Result<Scan::Step> Scan::next(Page& out, std::function<void()> wake) {
  if ((cursors_.empty() || !drained_.empty()) && !TRY(refill(wake))) return Step::waiting;
  if (heads_.empty()) return Step::done;
  merge(out);
  return Step::page;
}

// Gives every drained cursor its next page. Returns false if one has not come yet.
Result<bool> Scan::refill(std::function<void()>& wake) {
  std::unique_lock lock(mutex_);
  if (error_) return fail(*error_);
  if (started_ && cursors_.empty()) {
    cursors_.resize(feeds_.size());
    drained_.resize(feeds_.size());
    std::iota(drained_.begin(), drained_.end(), 0);
  }
  std::vector<Asker::Task> tasks;
  std::erase_if(drained_, [&](std::uint32_t feed) {
    if (!feeds_[feed].ready) return !feeds_[feed].more;
    open_page(feed);
    top_up(feed, tasks);
    return true;
  });
  const bool ready = started_ && drained_.empty();
  if (!ready) wake_ = std::move(wake);
  Dispatcher& dispatcher = dispatcher_;  // Once unlocked, `wake` may run and finish the scan.
  lock.unlock();
  if (!tasks.empty()) dispatcher.dispatch(std::move(tasks));
  return ready;
}

void Scan::open_page(std::uint32_t feed) {
  Cursor& cursor = cursors_[feed];
  Feed& from = feeds_[feed];
  cursor.page = std::move(*from.ready);
  from.ready.reset();
  cursor.next = {};
  cursor.layouts.clear();
  for (const Layout& layout : cursor.page.records.layouts) {
    cursor.layouts.push_back(layouts_.intern(layout));
  }
  heads_.push_back({position_of(cursor.page.records, 0), feed});
  std::push_heap(heads_.begin(), heads_.end());
}

// Merges until `out` is full, or some group's page is used up.
void Scan::merge(Page& out) {
  PackedRecords::Place filled;
  std::size_t rows_max = 0;
  for (auto head = heads_.begin(); head != heads_.end() && rows_max < merged_records_max; ++head)
    rows_max += cursors_[head->feed].page.records.size() - cursors_[head->feed].next.row;
  rows_max = std::min(rows_max, merged_records_max);
  resize(out.records, {rows_max, out.records.values.size()});
  out.records.layouts = layouts_.layouts;
  out.reasons.clear();
  while (drained_.empty() && filled.row < rows_max && filled.values < merged_values_max) {
    std::pop_heap(heads_.begin(), heads_.end());
    Head& head = heads_.back();
    Cursor& cursor = cursors_[head.feed];
    const PackedRecords& records = cursor.page.records;
    const auto first = static_cast<std::uint32_t>(cursor.next.row);
    auto end = static_cast<std::uint32_t>(std::min(records.size(), first + rows_max - filled.row));
    if (heads_.size() > 1)
      end = run_end(records, first, end, heads_.front().position, cursor.last_run);
    take_rows(cursor, end - first, out, filled);
    if (end < records.size()) {
      head.position = position_of(records, end);
      std::push_heap(heads_.begin(), heads_.end());
    } else {
      cursor.page = {};  // Its connection can then use those bytes again.
      drained_.push_back(head.feed);
      heads_.pop_back();
    }
  }
  resize(out.records, filled);
}

void Scan::take_rows(Cursor& cursor, std::uint32_t count, Page& out, PackedRecords::Place& end) {
  const PackedRecords::Place from = cursor.next;
  const std::size_t size = cursor.page.records.size_of_values(from.row, count);
  if (out.records.values.size() < end.values + size) out.records.values.resize(end.values + size);
  cursor.page.records.unpack(from, count, out.records, end);
  if (cursor.layouts.size() > 1 || cursor.layouts[0] != 0) {
    for (std::uint32_t& layout : std::span(out.records.layout).subspan(end.row, count))
      layout = cursor.layouts[layout];
  }
  if (!cursor.page.reasons.empty()) {
    const auto reasons = std::span(cursor.page.reasons).subspan(from.row, count);
    out.reasons.insert(out.reasons.end(), reasons.begin(), reasons.end());
  }
  cursor.next = {from.row + count, from.values + size};
  cursor.last_run = count;
  end = {end.row + count, end.values + size};
}

void Scan::collect(std::function<void(Result<Records>)> done) {
  for (;;) {
    const Result<Step> step =
        next(collected_page_, [scan = shared_from_this(), done] { scan->collect(done); });
    if (!step) return done(fail(step.error()));
    if (*step == Step::waiting) return;
    if (*step == Step::done) return done(std::move(collected_));
    collected_.append(collected_page_.records, 0, collected_page_.records.size());
    if (collected_.size() > collected_records_max ||
        collected_.values.size() > collected_values_max) {
      return done(fail(ErrorCode::usage, "the range is too large to hold at once: stream it"));
    }
  }
}

}  // namespace freezeframe::reads
