#include "reader/scan.h"

#include <set>

#include "base/check.h"
#include "base/fail.h"

namespace freezeframe::reads {
namespace {

// What a reader's scans may have on its way or waiting, between them. Of records, at 31 bytes for
// one of Tidewater's, that is 50 MB. Of runs, a third must fit the queue of one connection.
constexpr std::size_t records_in_all_pages = 3 << 19;
constexpr std::size_t run_bytes_in_all_pages = 40 << 20;

// The first pages are small, since every one of them must come before any record is given.
constexpr std::uint32_t first_page_records = 1 << 12;
constexpr std::uint32_t first_run_page_bytes = 1 << 20;

// A block of the usual size fits.
constexpr std::uint32_t run_page_bytes = 6 << 20;

// What `collect` may hold: 1.3 GB of Tidewater's records.
constexpr std::size_t collected_records_max = 1 << 24;
constexpr std::size_t collected_values_max = 1 << 30;

// Those that may have one sensor's records between them.
std::set<GroupId> groups_that_share_sensors(const Parts& parts) {
  std::set<GroupId> groups;
  for (const auto& [question, answer] : parts) {
    for (const MovedSensor& move : answer.content.moves) {
      // A sensor's late records may be in any group that it was ever in.
      const bool has_left = !revision_of(question.query) && move.last != beginning_of_time &&
                            std::max(move.after, move.last) <= range_of(question.query).from;
      if (!has_left) groups.insert({question.group, move.group});
    }
  }
  return groups;
}

}  // namespace

std::shared_ptr<Scan> Scan::start(Gatherer& gatherer, Query query, std::function<ReadTerms()> renew,
                                  ScanManner manner) {
  const ReadTerms terms = renew();
  auto scan = std::make_shared<Scan>(gatherer, std::move(renew), manner);
  range_of(query).records_max = first_page_records;
  if (auto* range = std::get_if<RangeQuery>(&query)) {
    scan->run_bytes_max_ = range->run_bytes_max != 0 ? range->run_bytes_max : run_page_bytes;
    range->run_bytes_max = std::min(scan->run_bytes_max_, first_run_page_bytes);
  }
  gatherer.gather(std::move(query), terms, scan);
  return scan;
}

void Scan::leave_out(std::span<const SensorId> others) {
  left_out_.assign(others.empty() ? 0 : raw(others.back()) + 1UL, false);
  for (const SensorId sensor : others) left_out_[raw(sensor)] = true;
}

void Scan::begin(const Parts& parts) {
  const std::lock_guard lock(mutex_);
  feeds_.clear();
  for (const Part& part : parts) feeds_.emplace_back(part.question, manner_.takes_all);
}

Result<> Scan::take(std::size_t part, const Answer& answer) {
  std::unique_lock lock(mutex_);
  const ScanFeed::Request request = feeds_[part].first_request();
  lock.unlock();
  return accept(part, request, answer);
}

Result<> Scan::accept(std::size_t feed, const ScanFeed::Request& request, const Answer& answer) {
  auto page = check_page(request.question, answer, feeds_[feed].plan(), left_out_);
  if (!page && page.error().code != ErrorCode::damaged) return fail(std::move(page.error()));
  const std::lock_guard lock(mutex_);
  page ? feeds_[feed].on_page(request.piece, answer, std::move(*page))
       : feeds_[feed].on_damaged(request.piece, answer.from);
  return {};
}

void Scan::form_lanes(const Parts& parts) {
  const bool by_time = manner_.order == RangeOrder::time;
  const std::set<GroupId> sharing =
      by_time ? std::set<GroupId>() : groups_that_share_sensors(parts);
  std::vector<std::size_t> merged;
  for (std::size_t feed = 0; feed < parts.size(); ++feed) {
    if (by_time || sharing.contains(parts[feed].question.group)) {
      merged.push_back(feed);
    } else {
      lanes_.push_back({{feed}, {1, manner_.window_records_max, false}});
    }
  }
  if (!merged.empty())
    lanes_.push_back({merged, {merged.size(), manner_.window_records_max, true}});
}

void Scan::finish(Result<Parts> parts) {
  std::unique_lock lock(mutex_);
  std::vector<Asker::Task> tasks;
  if (parts) {
    form_lanes(*parts);
    started_ = true;
    for (std::size_t feed = 0; feed < feeds_.size(); ++feed) top_up(feed, tasks);
  } else {
    error_ = std::move(parts.error());
  }
  proceed(lock, std::move(tasks));
}

void Scan::on_page(std::size_t feed, const ScanFeed::Request& request,
                   const Result<Answer>& answer) {
  const Result<> taken = answer ? accept(feed, request, *answer) : fail(answer.error());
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
  const std::size_t shares = scans_running() * feeds_.size();
  const ScanFeed::Allowance allowance{records_in_all_pages / shares,
                                      run_bytes_in_all_pages / shares, run_bytes_max_};
  while (!error_) {
    const std::optional<ScanFeed::Request> request = feeds_[feed].next_request(allowance);
    if (!request) return;
    ReadTerms terms = renew_();
    terms.first_choice = request->source;
    // A scan that nobody holds any more stops asking.
    auto done = [weak = weak_from_this(), feed, request = *request](const Result<Answer>& answer) {
      if (const auto scan = weak.lock()) scan->on_page(feed, request, answer);
    };
    tasks.push_back({request->question, std::move(terms), std::move(done)});
  }
}

void Scan::proceed(std::unique_lock<std::mutex>& lock, std::vector<Asker::Task> tasks) {
  const std::function<void()> wake = std::exchange(wake_, {});
  lock.unlock();
  if (!tasks.empty()) gatherer_.ask_further(std::move(tasks));
  if (wake) wake();
}

// Gives it the pages that it wants. Returns false if one has not come yet.
bool Scan::fill(Lane& lane, std::vector<Asker::Task>& tasks) {
  bool is_full = true;
  for (std::size_t place = 0; place < lane.feeds.size(); ++place) {
    while (lane.cutter.wants(place)) {
      std::shared_ptr<const ScanPage> page = feeds_[lane.feeds[place]].take_next();
      if (!page) break;
      lane.cutter.add(place, std::move(page));
      top_up(lane.feeds[place], tasks);
    }
    is_full = is_full && !lane.cutter.wants(place);
  }
  return is_full;
}

// On `page`, the last of the lanes can be cut.
Result<Scan::Step> Scan::find_lane(std::function<void()>& wake) {
  std::unique_lock lock(mutex_);
  if (error_) return fail(*error_);
  if (started_ && !lanes_.empty() && lanes_.back().cutter.is_done()) lanes_.pop_back();
  Step step = started_ && lanes_.empty() ? Step::done : Step::waiting;
  std::vector<Asker::Task> tasks;
  for (std::size_t left = started_ ? lanes_.size() : 0; left > 0 && step == Step::waiting; --left) {
    lanes_.push_back(std::move(lanes_.front()));
    lanes_.pop_front();
    if (fill(lanes_.back(), tasks)) step = Step::page;
  }
  if (step == Step::waiting) wake_ = std::move(wake);
  Gatherer& gatherer = gatherer_;  // Once unlocked, `wake` may run and finish the scan.
  lock.unlock();
  if (!tasks.empty()) gatherer.ask_further(std::move(tasks));
  return step;
}

Result<Scan::Step> Scan::next(ScanWindow& out, std::function<void()> wake) {
  do {
    if (const Step step = TRY(find_lane(wake)); step != Step::page) return step;
    out = lanes_.back().cutter.cut();
  } while (out.parts.empty());
  out.is_last = lanes_.size() == 1 && lanes_.back().cutter.is_done();
  return Step::page;
}

Result<Scan::Step> Scan::next(Page& out, std::function<void()> wake) {
  for (ScanWindow window; decoded_.empty(); decoded_ = TRY(decoder_.pages_of(window))) {
    if (const Step step = TRY(next(window, wake)); step != Step::page) return step;
  }
  std::swap(out, decoded_.front());
  decoded_ = decoded_.subspan(1);
  return Step::page;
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
