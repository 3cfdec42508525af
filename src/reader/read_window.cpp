#include "reader/read_window.h"

#include <algorithm>

#include "base/check.h"
#include "reader/timing.h"

namespace freezeframe::reads {
namespace {

// A replica runs two queries at a time, so more would only queue there.
constexpr std::size_t overtaken_max = 2;

// A subscriber with more instants than this in one run has several in each batch anyway.
constexpr std::size_t ahead_max = 16;

// Enough for a few long queries and the quick ones between them, and far less than fills a
// replica's queue.
constexpr std::size_t past_max = 32;

// A gateway's grace leaves a backlog of less than this, whose oldest reads should wait no longer.
// Past it the group may be overloaded, and in order every read would be late.
constexpr Duration short_stall = 1s;

// Where every answer is slow, the window covers twice the usual lag. Or else most reads would be
// overtaken, and each would have its picture built again from further back, two at a time.
constexpr Duration lag_step = 1ms;
constexpr Duration usual_lag_max = 100ms;

}  // namespace

bool ReadWindow::admit_live(Entry read, Now now) {
  const bool first_in_line = held_.empty() || read < *held_.begin();
  if (first_in_line && try_to_await(read, now)) return true;
  RARE_PATH("read: held behind older ones");
  held_.insert(read);
  return false;
}

bool ReadWindow::admit_past(Entry read) {
  if (sent_past_.size() < past_max) {
    sent_past_.push_back(read);
    return true;
  }
  held_past_.insert(read);
  return false;
}

std::optional<ReadId> ReadWindow::release(Instant frontier, Now now) {
  if (now.steady >= moved_at_ + timing::stuck_after) move_past(frontier, now);
  auto next = held_.upper_bound({frontier, ReadId{UINT64_MAX}});
  if (next != held_.end() && try_to_await(*next, now)) return held_.extract(next).value().id;
  if (!held_past_.empty() && sent_past_.size() < past_max) {
    return sent_past_.emplace_back(held_past_.extract(--held_past_.end()).value()).id;
  }
  if (next == held_.begin()) fewest_held_ = SIZE_MAX;
  if (next == held_.begin() || overtaken_.size() >= overtaken_max) return std::nullopt;
  RARE_PATH("read: overtaken while it was held");
  if (held_.size() < fewest_held_) {
    fewest_held_ = held_.size();
    // After a stall the replicas must first digest its batches, which may take as long again.
    const Instant oldest = std::clamp(held_.begin()->at, now.wall - short_stall, now.wall);
    shrinks_until_ = now.steady + std::max(now.wall - oldest, timing::shed_after);
  }
  const bool in_order = held_.begin()->at + short_stall > frontier;
  return overtaken_.emplace_back(held_.extract(in_order ? held_.begin() : --next).value()).id;
}

void ReadWindow::remove(Entry read) {
  held_.erase(read);
  std::erase(awaited_, read);
  std::erase(overtaken_, read);
  held_past_.erase(read);
  std::erase(sent_past_, read);
}

bool ReadWindow::try_to_await(Entry read, Now now) {
  if (awaited_.empty()) {
    moved_at_ = now.steady;
  } else if (read.at > awaited_.front().at + std::max(timing::window_span, 2 * usual_lag_)) {
    const bool is_well_ahead = read.at > now.wall + timing::window_span &&
                               read.at <= awaited_.front().at + timing::ahead_span;
    if (!is_well_ahead || awaited_.size() >= ahead_max) return false;
  }
  CHECK(!std::ranges::binary_search(awaited_, read), "a read is sent once");
  awaited_.insert(std::ranges::upper_bound(awaited_, read), read);
  return true;
}

void ReadWindow::move_past(Instant at, Now now) {
  const auto rest = std::ranges::upper_bound(awaited_, at, {}, &Entry::at);
  if (rest == awaited_.begin()) return;
  moved_at_ = now.steady;
  usual_lag_ += at < now.wall - usual_lag_ ? lag_step : -lag_step;
  usual_lag_ = std::clamp<Duration>(usual_lag_, 0ns, usual_lag_max);
  awaited_.erase(awaited_.begin(), rest);
}

}  // namespace freezeframe::reads
