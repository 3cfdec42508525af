#include "gateway/clock/clock_tracker.h"

#include <tuple>
#include <utility>

#include "base/check.h"
#include "base/host.h"

namespace freezeframe::gateway {
namespace {

// In 200 ms a drift of 100 ppm is 20 us, and a sensor at 30 records a second gives six samples.
constexpr Duration window_length_min = 200ms;

// The spell of steady arrivals for a first estimate. A slow sensor needs only one window.
constexpr std::uint32_t spell_records = 8;
constexpr Duration spell_length_min = 5ms;

// An estimate is replaced only after this many windows of steady, late arrivals: about a second.
constexpr int late_windows_max = 4;

// After this long without a record, the drift may have carried the clock anywhere.
constexpr Duration silence_max = 10s;

// A device's step forward is forgotten once no frame has shown it for this long.
constexpr Duration rise_remembered = 1s;
constexpr Duration glitch_max = 2s;

// For this long, frames that are late by just such a step show that the clock has come back.
constexpr Duration former_line_kept = 1min;
constexpr std::size_t former_lines_max = 4;

// If they came to be so by degrees, or have been so before and recovered, it takes this many.
constexpr Duration doubtful_return_after = 1s;

constexpr Duration fall_max = 50us;

constexpr std::uint8_t beats_for_a_step = 8;

// A real device's delay varies by this much, so arrivals cannot improve on a clock that is as good.
constexpr Duration measurable_min = 1ms;

constexpr std::size_t windows_for_scatter = 8;

constexpr Duration leap_tolerance = 50ms;

bool spans_a_months_end(Instant from, Instant to) {
  using namespace std::chrono;
  const year_month_day last{floor<days>(to + 1s)};
  return sys_days{last.year() / last.month() / 1} >= from - 2s;
}

}  // namespace

ClockTracker::ClockTracker(const Timing& timing, std::uint32_t stagger)
    : acquiring_(timing.clock == ClockKind::tracked),
      period_ns_(timing.rate > 1e-3 ? 1e9 / timing.rate : 0),
      past_(std::make_unique<Past>(Past{timing, window_length_min + 1ms * (stagger % 97)})) {}

// As arrivals would have it, whatever bound the clock states.
Duration ClockTracker::correction_at(SensorTime time) const {
  return corrects_ ? line_.at(time) + excess_at(time) : 0ns;
}

Instant ClockTracker::base_of(SensorTime time, ClockClaim claim) const {
  const Duration stated = claim.bound().value_or(Duration::max());
  const Duration bound = stated <= measurable_min ? 0ns : std::min(stated, bound_);
  return Instant{time.time_since_epoch() + std::clamp(correction_at(time), -bound, bound)};
}

Duration ClockTracker::path_delay() const {
  return past_->timing.path_delay.value_or(past_->locked_delay.value_or(Duration::zero()));
}

// Beyond the path's. A clock that has stepped back has not undone its drift.
Duration ClockTracker::delay_of(SensorTime time, Instant arrival) const {
  const Duration correction = correction_at(std::max(time, line_.anchor));
  return arrival - Instant{time.time_since_epoch() + correction} - path_delay();
}

Duration ClockTracker::usual_delay(const ClockLimits& limits) const {
  return std::min(past_->spread, limits.lateness) + rhythm_slack;
}

// A step of the clock shows in the sensor's own times, which a delay never touches. So its size is
// known exactly, and the arrival only tells it from a pause or a change of rate.
void ClockTracker::consider_step(SensorTime time, std::uint64_t seq, Instant arrival,
                                 const ClockLimits& limits) {
  const bool had_rhythm = std::exchange(beats_, 0) >= beats_for_a_step;
  const Duration step = off_rhythm(time, seq);
  const Duration delay = delay_of(time, arrival);
  const Duration usual = usual_delay(limits);
  const Duration likely_max = std::max(usual, limits.lateness);
  const bool fits_as_it_is = delay >= -rhythm_slack && delay <= usual;
  const bool fits_as_step = delay + step >= -rhythm_slack && delay + step <= likely_max;
  const bool only_number_jumped = std::chrono::abs(off_rhythm(time, last_seq_ + 1)) <= rhythm_slack;
  if (!had_rhythm || only_number_jumped || fits_as_it_is || !fits_as_step) {
    past_->in_doubt = true;
    return;
  }
  RARE_PATH("gateway: a tracked clock stepped");
  beats_ = beats_for_a_step;  // Records from either side of the step may be interleaved.
  line_ = {line_.anchor + step, line_.offset - step, line_.slope};
  past_->envelope.shift(step, -step);
  past_->first_time += step;
  past_->jump = -step;
}

// A device's numbers are made from its times, so they step together and keep their rhythm. But no
// path, whatever it delays, reorders or repeats, gives one time two sets of values.
void ClockTracker::consider_fall(SensorTime time, std::uint32_t content, Instant arrival,
                                 const ClockLimits& limits) {
  const Duration delay = delay_of(time, arrival);
  const Duration usual = usual_delay(limits);
  const Duration period{static_cast<std::int64_t>(period_ns_)};
  Fall& fall = past_->fall;
  if (!fallen_) {
    fall = {last_time_, last_content_, false, last_time_ - time + 2 * period + usual, line_.slope};
  }
  fall.taken_again |= time == fall.from && content != fall.content;
  // A step that repeats a time is at least a period, and may have swollen the usual delay itself.
  fallen_ = period_ns_ > 0 && !acquiring_ && delay > std::min(usual, period / 2) &&
            (time < fall.from || fall.taken_again);
  if (!fallen_) return;
  const Duration arrived = arrival - fall.arrival;
  if (time <= last_time_ || std::chrono::abs(time - fall.time - arrived) > arrived / 4) {
    std::tie(fall.time, fall.arrival, fall.least_delay, fall.count) =
        std::tuple(time, arrival, delay, 1U);
    return;
  }
  fall.least_delay = std::min(fall.least_delay, delay);
  if (++fall.count < window_records_min || arrived < spell_length_min || !fall.taken_again) return;
  fallen_ = false;
  if (fall.least_delay > fall.step_max) return;
  RARE_PATH("gateway: a device's clock stepped back");
  step_to({time, correction_at(std::max(time, line_.anchor)) + fall.least_delay, fall.slope},
          fall.least_delay, arrival);
}

void ClockTracker::step_to(const ClockLine& line, Duration by, Instant arrival) {
  line_ = line;
  excess_ = Duration::zero();
  past_->jump = by;
  past_->envelope.clear();
  risen_ = fallen_ = false;
  forget_windows(line.anchor, arrival);
}

void ClockTracker::remember_line(SensorTime time, Instant arrival, Duration step,
                                 const ClockLimits& limits) {
  std::vector<Former>& formers = past_->formers;
  const Duration correction = correction_at(time);
  const Duration slack = std::min(usual_delay(limits) + measurable_min, step / 4);
  std::erase_if(formers, [&](const Former& former) {
    return std::chrono::abs(former.line.at(time) - correction) <= measurable_min;
  });
  if (formers.size() >= former_lines_max) formers.erase(formers.begin());
  formers.push_back({{time, correction, line_.slope}, slack, arrival + former_line_kept});
  may_return_ = true;
}

// A clock that comes back need repeat no time. It is far likelier than a path that gets slower by
// the very step, and if it was the path after all, its recovery shows that at once.
void ClockTracker::consider_return(SensorTime time, Instant arrival) {
  std::vector<Former>& formers = past_->formers;
  std::erase_if(formers, [&](const Former& former) { return arrival > former.kept_until; });
  may_return_ = !formers.empty();
  if (acquiring_) return;
  for (Former& former : formers) {
    ClockLine line;
    if (disproves(former, time, arrival)) {
      // No further than this frame shows, since a delay may have hidden a smaller step.
      line = {time, correction_at(time) + delay_of(time, arrival), former.left->slope};
      former.has_misled = true;
    } else if (has_returned_to(former, time, arrival)) {
      RARE_PATH("gateway: a device's clock came back");
      line = {time, former.line.at(time) + former.least_delay, former.line.slope};
      former.left = line_;
    } else {
      continue;
    }
    former.count = former.between = former.fitted = 0;
    return step_to(line, line.offset - correction_at(time), arrival);
  }
}

// No delay makes a frame early, and another step forward would have skipped a report.
bool ClockTracker::disproves(const Former& former, SensorTime time, Instant arrival) const {
  if (!former.left || risen_) return false;
  const Duration period{static_cast<std::int64_t>(period_ns_)};
  const Duration step = former.line.at(time) - former.left->at(time);
  const Duration delay = delay_of(time, arrival);
  const Duration early = former.line.at(time) - correction_at(time) - delay;
  return time > last_time_ && time - last_time_ < period + period / 2 && delay < -measurable_min &&
         early > std::max(step / 2, device_step_min) && early <= step + former.slack;
}

bool ClockTracker::has_returned_to(Former& former, SensorTime time, Instant arrival) const {
  const Duration correction = former.line.at(time);
  const Duration delay = arrival - Instant{time.time_since_epoch() + correction} - path_delay();
  const Duration step = correction - line_.at(time);
  const Duration drifted = ClockLine{former.line.anchor, former.slack, drift_max}.at(time);
  const Duration slack = std::min(std::max(drifted, former.slack), step / 4);
  if (step <= 2 * former.slack || delay < -step / 2) {
    former.count = former.between = former.fitted = 0;
    return false;
  }
  if (std::chrono::abs(delay) > slack) {
    former.between += delay < 0ns ? 1 : 0;
    former.count = 0;
    return false;
  }
  if (former.count++ == 0 || time <= last_time_) {
    std::tie(former.time, former.arrival, former.least_delay, former.count) =
        std::tuple(time, arrival, delay, 1U);
  }
  former.least_delay = std::min(former.least_delay, delay);
  if (++former.fitted >= window_records_min &&
      Duration{static_cast<std::int64_t>(former.fitted * period_ns_)} >= doubtful_return_after) {
    return true;
  }
  // Congestion comes by degrees. A backlog arrives far faster than it was taken.
  const Duration arrived = arrival - former.arrival;
  return !former.has_misled && former.between < window_records_min &&
         former.count >= window_records_min && arrived >= spell_length_min &&
         std::chrono::abs(time - former.time - arrived) <= arrived / 4;
}

void ClockTracker::forget_steps() {
  risen_ = may_return_ = false;
  past_->formers.clear();
}

// No delay makes a frame early, so one that skips a report and is early shows a step. That may be a
// glitch, and a correction that is too low heals slowly. So the line follows only at its own pace,
// and until then the step is taken out of each frame that shows it. Gives that, for this frame.
Duration ClockTracker::consider_rise(SensorTime time, std::uint64_t seq, Instant arrival,
                                     const ClockLimits& limits) {
  const Duration period{static_cast<std::int64_t>(period_ns_)};
  const Duration early = -delay_of(time, arrival);
  if (acquiring_ || early > 2 * limits.correction_max) return 0ns;
  const Duration correction = correction_at(time);
  Rise& rise = past_->rise;
  if ((!risen_ || rise.is_lapsed) && seq > last_seq_ + 1 &&
      early > std::max(period, device_step_min)) {
    RARE_PATH("gateway: a device's clock stepped forward");
    rise = {{time, correction - early, line_.slope}, arrival};
    remember_line(time, arrival, early, limits);
  } else if (!risen_) {
    return 0ns;
  }
  rise.line.offset -= std::max(rise.line.at(time) - (correction - early), 0ns);
  const Duration step = correction - rise.line.at(time);
  risen_ = step > rhythm_slack && arrival < rise.shown_at + rise_remembered;
  if (!risen_) return 0ns;
  rise.is_lapsed = early <= step / 2;
  if (rise.is_lapsed) {
    if (!std::exchange(rise.has_lapsed, true) && excess_ <= rhythm_slack)
      forget_windows(time, arrival);
    return 0ns;
  }
  rise.shown_at = arrival;
  // Were it saved, the true frames of a glitch would have numbers beneath it.
  const bool is_future = early - path_delay() > limits.max_skew;
  return is_future ? 0ns : step;
}

// Those since a step have been measured against a line that did not hold for them.
void ClockTracker::forget_windows(SensorTime time, Instant arrival) {
  past_->last_lowest.reset();
  window_end_ = beginning_of_time;
  past_->first_time = time;
  past_->first_arrival = arrival;
  lowest_ = Duration::max();
  highest_ = Duration::min();
  count_ = 0;
}

void ClockTracker::turn_window(SensorTime time, ClockClaim claim, Instant arrival,
                               const ClockLimits& limits) {
  // In the middle of a backlog, the quickest record is still to come.
  const bool rushed = acquiring_ && (arrival - last_arrival_) * 2 < time - last_time_;
  if (count_ > 0 && !rushed && end_window(limits)) count_ = 0;
  if (claim != claim_ || past_->inherited) take_claim(time, claim, limits);
  if (corrects_ && !acquiring_ && arrival - last_arrival_ > silence_max) {
    acquiring_ = true;
    count_ = 0;
  }
  if (count_ == 0) {
    lowest_ = Duration::max();
    highest_ = Duration::min();
    past_->first_time = time;
    past_->first_arrival = arrival;
  }
  window_end_ = acquiring_ ? beginning_of_time : past_->first_arrival + past_->window_length;
}

// While a clock is taken at its word, its envelope is the path's delay.
void ClockTracker::learn_path_delay() {
  if (corrects_ || acquiring_ || past_->envelope.empty()) return;
  const ClockLine envelope = past_->envelope.fit(last_time_, 0);
  past_->locked_delay = envelope.offset;
  past_->path_error = noise(envelope) + claim_.bound().value_or(0ns);
}

bool ClockTracker::knows_path() const {
  const bool can_learn = !corrects_ && !acquiring_ && (count_ > 0 || !past_->envelope.empty());
  return past_->timing.path_delay || past_->locked_delay || can_learn;
}

// With the path unknown, a correction would be the path's delay as likely as the clock's error. So
// a clock that cannot be off by more than the lateness is then better left alone.
void ClockTracker::take_claim(SensorTime time, ClockClaim claim, const ClockLimits& limits) {
  const Duration stated = claim.bound().value_or(Duration::max());
  const bool believed = stated <= measurable_min || (stated <= limits.lateness && !knows_path());
  const bool doubted = claim.unlocked() && !believed;
  if (doubted != doubted_) change_trust(time, doubted);
  claim_ = claim;
  bound_ = believed ? 0ns : stated;
}

void ClockTracker::change_trust(SensorTime time, bool doubted) {
  doubted_ = doubted;
  learn_path_delay();
  if (past_->timing.clock == ClockKind::tracked) return;
  if (doubted && past_->inherited) return;
  if (doubted && count_ > 0 && !past_->locked_delay) {
    past_->locked_delay = lowest_;
    // So few samples may all have been delayed.
    past_->path_error = std::chrono::abs(lowest_) + claim_.bound().value_or(0ns);
  }
  // A clock that has just lost its lock is still right, so it needs no fresh estimate.
  corrects_ = doubted && past_->locked_delay.has_value();
  acquiring_ = doubted && !corrects_;
  line_ = {time};
  excess_ = past_->granted = Duration::zero();
  past_->inherited = false;
  forget_steps();
  past_->envelope.clear();
  if (corrects_) past_->envelope.add({time, path_delay()});
  count_ = 0;
}

// False if the window has to go on.
bool ClockTracker::end_window(const ClockLimits& limits) {
  const Duration length = last_arrival_ - past_->first_arrival;
  const bool whole = count_ >= window_records_min && length >= window_length_min;
  if (acquiring_) {
    // What came far slower than this record was a straggler, a repeat or a backlog.
    if (last_time_ - past_->first_time > length + length / 4) {
      past_->first_time = last_time_;
      past_->first_arrival = last_arrival_;
      count_ = 1;
      return false;
    }
    const bool spell = whole || (count_ >= spell_records && length >= spell_length_min);
    return (spell && arrivals_are_steady() && estimate_afresh(limits)) || whole;
  }
  if (count_ < window_records_min) return false;
  past_->spread = highest_ - lowest_;
  discount_outlier();
  if (corrects_) {
    follow(limits);
  } else {
    past_->envelope.add(least_sample());
  }
  return true;
}

// A gateway that is paused between reading its clock and polling takes arrivals for earlier than
// they were. So a sharp fall counts only as far as two windows in a row show it.
void ClockTracker::discount_outlier() {
  const Duration before = std::exchange(past_->last_lowest, lowest_).value_or(highest_);
  const Duration expected = corrects_ ? std::min(before, path_delay()) : before;
  if (lowest_ < expected - fall_max) lowest_ = expected;
}

Envelope::Point ClockTracker::least_sample() const {
  const SensorTime middle = past_->first_time + (last_time_ - past_->first_time) / 2;
  return {middle, lowest_ + (corrects_ ? line_.at(middle) : Duration::zero())};
}

// A backlog arrives far faster than it was taken.
bool ClockTracker::arrivals_are_steady() const {
  const Duration taken = last_time_ - past_->first_time;
  const Duration arrived = last_arrival_ - past_->first_arrival;
  return std::chrono::abs(taken - arrived) <= arrived / 4;
}

void ClockTracker::follow(const ClockLimits& limits) {
  const bool late = lowest_ - path_delay() > limits.lateness / 2;
  past_->late_windows = late && arrivals_are_steady() ? past_->late_windows + 1 : 0;
  past_->in_doubt = past_->in_doubt && late;
  // While the sensor's times keep their rhythm its clock has not stepped: the path is slow.
  if (past_->late_windows >= late_windows_max && past_->in_doubt && estimate_afresh(limits)) {
    return;
  }
  // Times far in the future say that the clock is wild, not that it drifts.
  if (path_delay() - lowest_ > 2 * limits.correction_max) return;
  // A step that is taken out of each frame can wait, in case it is a glitch.
  if (risen_ && -lowest_ <= limits.max_skew && excess_ <= rhythm_slack &&
      last_time_ < past_->rise.line.anchor + glitch_max) {
    return;
  }
  // Arrivals far below the line show that the clock stepped, and earlier ones are of no more use.
  if (path_delay() - lowest_ > 2 * rhythm_slack) {
    past_->envelope.clear();
    past_->last_lowest.reset();
    past_->in_doubt = true;
  }
  // The least of a few records is too high, and would pass for a drift. So is one discounted to it.
  if (past_->just_estimated && lowest_ <= path_delay()) past_->envelope.clear();
  past_->just_estimated = past_->just_estimated && past_->last_lowest < lowest_;
  past_->envelope.add(least_sample());
  const Duration current = correction_at(last_time_);
  const Duration highest =
      ClockLine{line_.anchor, line_.offset + excess_, drift_max}.at(last_time_);
  line_ = past_->envelope.fit(last_time_, line_.slope);
  line_.offset = std::min(line_.offset - path_delay(), std::max(highest, current));
  excess_ = std::max(current - line_.offset, Duration::zero());
  if (excess_ > rhythm_slack) past_->granted -= std::min(excess_, past_->granted);
}

bool ClockTracker::estimate_afresh(const ClockLimits& limits) {
  const Duration change = lowest_ - path_delay();
  const Envelope::Point sample = least_sample();
  // The last writer may have missed a leap second, through which this clock has counted.
  const bool leapt =
      past_->inherited && corrects_ &&
      std::chrono::abs(change + 1s) <= std::min<Duration>(limits.correction_max, 250ms) &&
      spans_a_months_end(Instant{line_.anchor.time_since_epoch() + line_.offset}, last_arrival_);
  // A correction that a first estimate could make is never refused, whatever went before.
  const Duration granted = std::min(
      past_->granted + change + (leapt ? 1s : 0s), sample.value - path_delay(),
      [](Duration one, Duration other) { return std::chrono::abs(one) < std::chrono::abs(other); });
  if (std::chrono::abs(granted) > limits.correction_max) return false;
  line_ = {last_time_, sample.value - path_delay(), corrects_ ? line_.slope : 0};
  excess_ = Duration::zero();
  corrects_ = true;
  acquiring_ = false;
  past_->envelope.clear();
  past_->envelope.add(sample);
  past_->spread = highest_ - lowest_;
  past_->granted = granted;
  past_->jump = change;
  past_->just_estimated = true;
  past_->late_windows = 0;
  past_->in_doubt = true;
  past_->last_lowest.reset();
  return true;
}

// What was measured against the old clock moves with it. What came from elsewhere, and did not fit
// the old clock, stays.
void ClockTracker::shift(Duration by) {
  const auto fitted = [&](Duration delay) {
    return std::chrono::abs(delay) <= std::chrono::abs(delay + by);
  };
  learn_path_delay();
  std::optional<Duration>& locked_delay = past_->locked_delay;
  if (locked_delay && !fitted(*locked_delay)) *locked_delay += by;
  if (corrects_ && last_arrival_ != Instant{} &&
      fitted(last_arrival_ - Instant{last_time_.time_since_epoch() + correction_at(last_time_)} -
             path_delay())) {
    line_.offset += by;
    past_->last_shift = by;
    past_->shifted_at = last_arrival_;
  }
  past_->envelope.clear();
  past_->last_lowest.reset();
  forget_steps();
  past_->in_doubt = true;  // Which of the two it was is a guess, until a window is on time.
  last_arrival_ += by;
  window_end_ = beginning_of_time;
  count_ = 0;
}

void ClockTracker::on_leap_marked(Instant arrival) {
  const Duration shift = std::exchange(past_->last_shift, 0ns);
  if (std::chrono::abs(shift + 1s) < leap_tolerance && arrival < past_->shifted_at + silence_max) {
    line_.offset -= shift;
    past_->jump = -shift;  // So that the next writer is told.
  }
}

void ClockTracker::inherit(const Memory& memory) {
  if (corrects_ || (count_ > 0 && !acquiring_)) return;
  line_ = memory.line;
  past_->locked_delay = memory.path_delay;
  past_->path_error = memory.path_error;
  past_->granted = memory.granted;
  past_->inherited = true;
  // It serves until this gateway has seen a spell of its own.
  corrects_ = acquiring_ = true;
  if (past_->timing.clock != ClockKind::tracked) doubted_ = true;
  window_end_ = beginning_of_time;
  count_ = 0;
}

ClockTracker::Memory ClockTracker::memory() const {
  return {line_, past_->locked_delay, past_->granted, past_->path_error};
}

std::optional<Duration> ClockTracker::take_jump() { return std::exchange(past_->jump, {}); }

// Until there are windows enough to show how their least samples scatter, only the spread of all
// samples bounds that.
Duration ClockTracker::noise(const ClockLine& envelope) const {
  const Duration scatter = 2 * past_->envelope.scatter(envelope);
  return past_->envelope.size() < windows_for_scatter ? std::max(scatter, past_->spread) : scatter;
}

// Arrivals show only the path's delay minus the clock's offset. One has to be known, or taken on
// the clock's word, to give the other.
std::optional<ClockReport> ClockTracker::report(SensorId sensor) const {
  if (past_->envelope.empty()) return std::nullopt;
  const ClockLine envelope = past_->envelope.fit(last_time_, line_.slope);
  ClockReport report{.sensor = sensor,
                     .tracked = corrects_,
                     .drift_ppm = -envelope.slope * 1e6,
                     .scatter = past_->envelope.scatter(envelope)};
  const Duration measured = path_delay() - envelope.offset;
  const bool configured = past_->timing.path_delay.has_value();
  const bool believed = !corrects_ || bound_ == 0ns;
  if (configured || (!believed && past_->locked_delay)) {
    report.offset = believed ? measured : -within_bound(correction_at(last_time_));
    report.delay = path_delay();
    report.uncertainty = std::chrono::abs(report.offset - measured) + noise(envelope) +
                         (configured ? 0ns : past_->path_error);
  } else if (!believed) {
    report.offset = -within_bound(correction_at(last_time_));
  } else if (envelope.offset >= -rhythm_slack && envelope.offset <= path_delay_max) {
    report.delay = std::max(envelope.offset, 0ns);
  } else {
    report.offset = -envelope.offset;  // No path explains it, so its word is false.
    return report;
  }
  const std::optional<Duration> stated = claim_.bound();
  if (stated && !(report.uncertainty && std::chrono::abs(measured) > *stated)) {
    report.uncertainty = std::min(report.uncertainty.value_or(Duration::max()),
                                  *stated + std::chrono::abs(report.offset));
  }
  return report;
}

}  // namespace freezeframe::gateway
