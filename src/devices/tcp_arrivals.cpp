#include "devices/tcp_arrivals.h"

#include <algorithm>
#include <map>
#include <utility>

#include "devices/timing.h"
#include "formats/c37/data.h"

namespace freezeframe::devices {

namespace c37 = formats::c37;

namespace {

// A clock that has leapt is looked for in this many runs, so that wild times cost little.
constexpr std::size_t runs_ahead_max = 64;

}  // namespace

void TcpArrivals::begin(Instant not_before, Duration lead) {
  if (is_waiting()) return;
  not_before_ = not_before;
  // The gateway's clock has been moved, so what seemed early may not have been.
  if (std::chrono::abs(lead - lead_) > timing::early_from) {
    lead_ = lead;
    last_.reset();
    due_.reset();
    usual_delay_.reset();
  }
}

void TcpArrivals::add(const c37::Frame& frame, Instant arrival, const c37::StreamConfig* config) {
  std::optional<Timed> timed;
  if (frame.kind == c37::FrameKind::data && config != nullptr && config->data_rate != 0) {
    period_ = config->period();
    const c37::FrameTime when = time_of(frame, config->time_base);
    if ((when.flags & flag::leap_second) == 0 && frame.fraction < config->time_base)
      timed = Timed{Instant{when.time.time_since_epoch()} - lead_, arrival, kept_.size()};
  }
  const bool was_early = last_ && last_->delay() < -timing::early_from;
  const bool in_doubt = timed && (leap_to(*timed) > timing::early_from ||
                                  (was_early && arrival > not_before_ + timing::early_from));
  if (kept_.empty() && !in_doubt) [[likely]] {
    if (timed) pass(*timed);
    return take_(frame, arrival);
  }
  kept_.push_back({frame, Bytes(frame.body.begin(), frame.body.end()), arrival});
  if (timed) timed_.push_back(*timed);
}

void TcpArrivals::end(Instant now) {
  if (!kept_.empty()) [[unlikely]] {
    if (now < end_of_time) waits_until_ = std::min(waits_until_, now + timing::true_frame_awaited);
    if (now < waits_until_ && may_yet_be_belied()) return;
    waits_until_ = end_of_time;
    date_runs();
    timed_ = std::vector<Timed>();
    for (c37::HeldFrames::Held& held : std::exchange(kept_, {})) {
      held.frame.body = held.body;
      take_(held.frame, held.arrival);
    }
  }
  // Neither an early frame nor one that fills a gap shows the path.
  if (!last_ || last_->delay() < -timing::early_from || leap_to(*last_) < -period_) return;
  usual_delay_ = std::min(last_->delay(), usual_delay_.value_or(last_->delay()) + period_ / 64);
}

bool TcpArrivals::follows(const Timed& later, const Timed& earlier) const {
  return std::chrono::abs(later.time - earlier.time - period_) < period_ / 2;
}

Duration TcpArrivals::leap_to(const Timed& frame) const {
  return frame.time - due_.value_or(frame.time);
}

// A frame with another time than was due may have come in place of that one, or beside it.
void TcpArrivals::pass(const Timed& frame) {
  const Instant possible = frame.arrival - usual_delay_.value_or(0s);
  due_ = std::min(std::max(frame.time, due_.value_or(frame.time)), possible) + period_;
  last_ = frame;
}

// By place: whether a later frame gives other values for the same report. No path does that.
std::vector<bool> TcpArrivals::find_belied() const {
  std::vector<bool> belied(kept_.size());
  std::map<Instant, std::size_t> earlier;
  for (const Timed& frame : timed_) {
    const auto same = earlier.lower_bound(frame.time - period_ / 2);
    if (same != earlier.end() && same->first <= frame.time + period_ / 2 &&
        kept_[same->second].body != kept_[frame.place].body)
      belied[same->second] = true;
    earlier[frame.time] = frame.place;
  }
  return belied;
}

bool TcpArrivals::may_yet_be_belied() const {
  return std::ranges::any_of(timed_, [this](const Timed& frame) {
    return frame.time > timed_.back().time &&
           std::min(frame.time, frame.arrival) > not_before_ + timing::early_from;
  });
}

std::vector<TcpArrivals::Run> TcpArrivals::find_runs() {
  std::vector<Run> runs;
  for (Run rest = timed_; !rest.empty(); rest = rest.subspan(runs.back().size())) {
    std::size_t size = 1;
    while (size < rest.size() && follows(rest[size], rest[size - 1])) ++size;
    runs.push_back(rest.first(size));
  }
  return runs;
}

// If the times leapt to the first run and came back: how far ahead it was, and in `count` how many
// runs they stayed away. What is left of the leap once they are back was a gap.
Duration TcpArrivals::error_of_first(std::span<const Run> runs, std::size_t& count) const {
  const Timed& first = runs.front().front();
  const auto lead_of = [&](const Timed& frame) {
    return leap_to(frame) - (&frame - &first) * period_;
  };
  const Duration leap = leap_to(first);
  if (leap <= timing::early_from) return 0s;
  const Timed& newest = timed_.back();
  for (count = 1; count <= std::min(runs.size(), runs_ahead_max); ++count) {
    const Duration left = count < runs.size()
                              ? lead_of(runs[count].front())
                              : lead_of(newest) + std::min<Duration>(newest.delay(), 0s);
    if (left < leap / 2) return leap - std::max<Duration>(left, 0s);
  }
  count = 1;
  return leap - lead_of(runs[1].front());
}

void TcpArrivals::date_runs() {
  const std::vector<bool> belied = find_belied();
  const Timed newest = timed_.back();
  const Duration usual = usual_delay_.value_or(0s);
  const auto is_belied = [&](const Timed& frame) { return belied[frame.place]; };
  const auto is_too_recent = [&](const Timed& frame) {
    return frame.time + usual > newest.arrival + timing::path_quickens_max;
  };
  const std::vector<Run> runs = find_runs();
  for (std::span<const Run> rest = runs; !rest.empty(); rest = rest.subspan(1)) {
    const Run run = rest.front();
    Duration delay{};
    Instant earliest = not_before_;
    std::size_t count = 0;
    if (rest.size() == 1) {
      delay = newest.delay();
    } else if (last_ && follows(run.front(), *last_)) {
      delay = last_->delay();
    } else if (const Duration error = error_of_first(rest, count); error > timing::early_from) {
      const Run away(run.data(), &rest[count - 1].back() + 1);
      const bool is_false = std::ranges::any_of(away, is_belied);
      if (is_false) earliest = beginning_of_time;  // A full socket may have kept it at its sender.
      if (is_false || std::ranges::any_of(away, is_too_recent))
        delay = std::max(newest.delay(), usual) - error;
      // The socket was seen to be empty later than that.
      if (run.front().time + delay + timing::early_from < earliest) delay = 0s;
    }
    for (Timed& frame : run) {
      if (delay < -timing::early_from)
        frame.arrival = std::min(frame.arrival, std::max(frame.time + delay, earliest));
      kept_[frame.place].arrival = frame.arrival;
      pass(frame);
    }
  }
}

}  // namespace freezeframe::devices
