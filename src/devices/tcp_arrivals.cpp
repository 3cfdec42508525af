#include "devices/tcp_arrivals.h"

#include <algorithm>
#include <map>
#include <utility>

#include "devices/timing.h"
#include "formats/c37/data.h"

namespace freezeframe::devices {

namespace c37 = formats::c37;

void TcpArrivals::begin(Instant not_before, Duration lead) {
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

void TcpArrivals::end() {
  if (!kept_.empty()) [[unlikely]] {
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

void TcpArrivals::date_runs() {
  const std::vector<bool> belied = find_belied();
  const Timed newest = timed_.back();
  const auto is_false = [&](const Timed& frame) {
    return belied[frame.place] ||
           frame.time + usual_delay_.value_or(0s) > newest.arrival + period_ / 4;
  };
  for (Run rest = timed_; !rest.empty();) {
    std::size_t size = 1;
    while (size < rest.size() && follows(rest[size], rest[size - 1])) ++size;
    const Run run = rest.first(size);
    rest = rest.subspan(size);

    Duration delay{};
    Instant earliest = not_before_;
    if (rest.empty()) {
      delay = newest.delay();
    } else if (last_ && follows(run.front(), *last_)) {
      delay = last_->delay();
    } else if (std::ranges::any_of(run, is_false)) {
      const Duration fall = run.back().time + period_ - rest.front().time;
      const Duration error = std::min(leap_to(run.front()), fall);
      if (error > timing::early_from)
        delay = std::max(newest.delay(), usual_delay_.value_or(newest.delay())) - error;
      earliest = beginning_of_time;  // A full socket may have kept it at its sender.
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
