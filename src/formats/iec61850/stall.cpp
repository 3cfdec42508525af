#include "formats/iec61850/stall.h"

#include <algorithm>
#include <utility>

namespace freezeframe::formats::iec61850 {
namespace {

using namespace std::chrono_literals;

// In the next second, a sample that is less late would have come over 100 ms too soon.
constexpr Duration known_lag_max = 900ms;

// A first sample that comes this near to its time is not taken for one of a backlog.
constexpr Duration first_delay_max = 5ms;

constexpr Duration delay_change_max = 50ms;
constexpr int drift_is_one_in = 1000;

// A backup path may add this to that change. One that adds more could be a queue that rests.
constexpr Duration detour_max = 50ms;

// A stream that has been steady for this long is taken to be behind no queue.
constexpr Duration rest_max = 8s;

// No second can have been lost in so short a silence.
constexpr Duration short_silence_max = 500ms;

constexpr Duration reordering_max = 2ms;  // Between two redundant networks.
constexpr Duration clock_move_min = 50ms;

// A stream is steady if its least delays in two windows differ by a hundredth of a window at most.
constexpr Duration first_window = 20ms;
constexpr Duration later_window = 100ms;
constexpr int gain_is_one_in = 100;

Duration whole_seconds(Duration span) { return std::chrono::round<std::chrono::seconds>(span); }

bool is_unbroken(Duration step, Duration period) {
  return step >= -reordering_max && step <= std::max(reordering_max, period + period / 2);
}

}  // namespace

void Stall::take(const Heard& sample, Duration period) {
  const SensorTime came = sample.arrival.time();
  if (last_ && (sample.arrival.lead > last_->arrival.lead + clock_move_min ||
                sample.arrival.lead < last_->arrival.lead - clock_move_min ||
                came < last_->arrival.time() -
                           (sample.bounds ? reordering_max : short_silence_max))) [[unlikely]]
    restart();
  SensorTime continued = sample.nearest;
  if (last_) {
    continued -= whole_seconds(sample.nearest - continued_);
  } else if (sample.bounds) {
    continued -= whole_seconds(sample.nearest - sample.bounds->earliest);
    note_delay(sample.bounds->usual_delay, sample);
  }
  if (!last_) live_from_ = continued;
  if (usual_delay_ && continued > sample.nearest) [[unlikely]] {
    if (last_ && sample.is_locked && was_locked_ && is_unbroken(continued - continued_, period))
      misplaced_from = live_from_;
    continued = sample.nearest;
  }
  const Duration lag = came - continued;
  const bool follows_on = last_ && is_unbroken(continued - continued_, period);
  // Its clock has jumped back, so it proves nothing of those before it.
  if (doubt_ && continued < continued_ - short_silence_max) give_up();

  const bool is_known = usual_delay_ ? continued == sample.nearest ||
                                           (sample.is_locked && was_locked_ &&
                                            lag < known_lag_max + std::min(*usual_delay_, 0ns))
                                     : !last_ && std::chrono::abs(lag) <= first_delay_max;
  if (is_known) [[likely]] {
    if (doubt_) place_waiting(waiting_.size(), waiting_.size(), 0s);
    doubt_.reset();
    place(continued, true);
    if (follows_on || !usual_delay_) note_delay(lag, sample);
    continued_ = continued;
    highest_ = continued;
  } else {
    wait(sample, continued, period);
  }
  last_ = sample;
}

std::optional<Stall::Bounds> Stall::bounds() const {
  if (!doubt_ || !usual_delay_) return std::nullopt;
  return Bounds{continued_, *usual_delay_};
}

std::optional<StraySamples::Front> Stall::front(Duration lead) const {
  if (!last_ || !usual_delay_ || !last_->is_locked || !was_locked_ ||
      std::chrono::abs(lead - last_->arrival.lead) > clock_move_min)
    return std::nullopt;
  const SensorTime came = last_->arrival.time();
  const bool is_prompt = !doubt_ && came - continued_ <= *usual_delay_ + later_window;
  return StraySamples::Front{continued_, came, *usual_delay_, is_prompt};
}

void Stall::wait(const Heard& sample, SensorTime continued, Duration period) {
  const SensorTime came = sample.arrival.time();
  const Duration lag = came - continued;
  const bool was_silent = !last_ || came > last_->arrival.time() + short_silence_max;
  if (!doubt_ || was_silent)
    doubt_ = Doubt{.since = came,
                   .follows_silence = was_silent,
                   .has_lost_samples = doubt_ && doubt_->has_lost_samples,
                   .steady_since = came,
                   .breaks = doubt_ ? doubt_->breaks : std::nullopt,
                   .window = {came}};
  const bool is_break = !last_ || !is_unbroken(continued - continued_, period);
  doubt_->has_lost_samples = doubt_->has_lost_samples || is_break;
  if (is_break || (was_silent && is_prompt(lag, sample, detour_max)))
    doubt_->breaks = {doubt_->breaks ? doubt_->breaks->first : waiting_.size(), waiting_.size()};
  waiting_.push_back({continued, sample.nearest, lag});
  doubt_->window.least_lag = std::min(doubt_->window.least_lag, lag);
  if (continued > highest_ + period + period / 2) doubt_->window.has_losses = true;
  highest_ = continued < highest_ - later_window ? continued : std::max(highest_, continued);
  continued_ = continued;

  const Duration length = doubt_->is_first_try ? first_window : later_window;
  if (came < doubt_->window.from + length) return;
  const Window& later = doubt_->window;
  if (const std::optional<Window>& earlier = doubt_->earlier) {
    // A queue that has filled by degrees is steady too, but loses samples all the time.
    const bool is_whole = !earlier->has_losses && !later.has_losses;
    const bool is_steady =
        std::chrono::abs(later.least_lag - earlier->least_lag) <= length / gain_is_one_in &&
        (doubt_->follows_silence || is_whole);
    if (is_steady && is_live(later.least_lag, is_whole, sample)) return place_as_live(sample);
    if (std::chrono::abs(later.least_lag - doubt_->steady_lag) > delay_change_max) {
      doubt_->steady_since = came;
      doubt_->steady_lag = later.least_lag;
    }
    doubt_->is_first_try = false;
  }
  doubt_->earlier = std::exchange(doubt_->window, Window{came});
}

// Whether it is the usual delay, but for whole seconds. A unit with no global clock has any.
bool Stall::is_prompt(Duration lag, const Heard& sample, Duration slower_by) const {
  if (!usual_delay_ || !sample.is_locked || !was_locked_) return true;
  const Duration room = delay_change_max + (doubt_->since - usual_at_) / drift_is_one_in;
  const auto is_near = [&](Duration delay) {
    const Duration change = lag - delay - whole_seconds(lag - delay);
    return change >= -room && change <= room + slower_by;
  };
  return is_near(*usual_delay_) || is_near(0s);
}

// Of a steady stream. A count with no break shows no outage: its samples may all be behind a queue
// that rests whole seconds behind. Only a clock that is not global can drift into another second.
bool Stall::is_live(Duration lag, bool is_whole, const Heard& sample) const {
  const bool may_have_drifted = !doubt_->follows_silence && !(sample.is_locked && was_locked_);
  const bool has_lasted = sample.arrival.time() >= doubt_->steady_since + rest_max;
  if ((doubt_->has_lost_samples || may_have_drifted || has_lasted) && is_prompt(lag, sample))
    return true;
  if (!is_whole || !doubt_->follows_silence || doubt_->is_first_try) return false;
  // After an outage it may come by a slower path.
  return (doubt_->has_lost_samples && is_prompt(lag, sample, detour_max)) ||
         (doubt_->breaks && has_lasted);
}

// The stream is steady and prompt. So it has been live at least since the promptest sample of its
// two windows, which may itself be the last of a queue.
void Stall::place_as_live(const Heard& sample) {
  const auto steady = std::ranges::find_if(waiting_, [this](const Waiting& each) {
    return each.continued + each.lag >= doubt_->earlier->from;
  });
  const auto live = std::ranges::min_element(steady, waiting_.end(), {}, &Waiting::lag);
  const Duration lost = live->nearest - live->continued;
  const Duration delay = live->lag - lost;
  const auto live_from = static_cast<std::size_t>(live - waiting_.begin()) + 1;
  const Breaks breaks =
      doubt_->breaks && doubt_->breaks->first <= live_from ? *doubt_->breaks : Breaks{0, live_from};
  if (lost != 0s) live_from_ = waiting_.front().continued;
  place_waiting(breaks.first, std::min(breaks.last, live_from), lost);
  doubt_.reset();
  continued_ += lost;
  highest_ = continued_;
  usual_delay_.reset();
  note_delay(delay, sample);
}

void Stall::place_waiting(std::size_t known_until, std::size_t known_from, Duration lost) {
  for (std::size_t i = 0; i < waiting_.size(); ++i) {
    SensorTime time = waiting_[i].continued + (i >= known_from ? lost : 0s);
    const bool is_known = i < known_until || i >= known_from;
    if (!is_known && last_placed_) {
      time += std::chrono::ceil<std::chrono::seconds>(*last_placed_ - first_window - time);
      time = std::min(time, waiting_[i].nearest);
    }
    place(time, is_known);
  }
  waiting_ = std::vector<Waiting>();
}

void Stall::place(SensorTime time, bool is_known) {
  placed.push_back({time, is_known});
  last_placed_ = time;
}

// It rises only as fast as a clock drifts, and so not with a queue.
void Stall::note_delay(Duration delay, const Heard& sample) {
  const SensorTime came = sample.arrival.time();
  if (usual_delay_ && sample.is_locked == was_locked_)
    delay = std::min(delay, *usual_delay_ + (came - usual_at_) / drift_is_one_in);
  usual_delay_ = delay;
  usual_at_ = came;
  was_locked_ = sample.is_locked;
}

void Stall::give_up() {
  place_waiting(0, waiting_.size(), 0s);
  if (doubt_ && doubt_->breaks) doubt_->breaks = Breaks();
}

void Stall::restart() {
  give_up();
  last_.reset();
  last_placed_.reset();
  usual_delay_.reset();
  doubt_.reset();
}

}  // namespace freezeframe::formats::iec61850
