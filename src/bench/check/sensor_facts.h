// What is known of one sensor's records, and whether a new fact fits that.
//
// Facts come from two sides and in any order: verdicts from gateways, and what answers showed or
// left out. A record with no verdict, such as one in flight when its gateway died, may be stored
// or not; but the first answer settles it, and every later fact must agree.
#pragma once

#include <array>

#include "bench/check/number_set.h"
#include "bench/check/verdict_runs.h"

namespace freezeframe::bench {

// Why a fact does not fit.
struct Conflict {
  enum Kind : std::uint8_t {
    missing,        // An answer left out a stored record.
    restamped,      // One record has two stamps.
    two_outcomes,   // One record is both stored and rejected.
    inserted_late,  // A record was stored beneath an answer that had left it out.
    out_of_order,   // A later record of the sensor has an earlier stamp.
  };
  Kind kind;
  Number number;
  Lift former{};  // For `restamped`.
  Lift latter{};
};

using Fit = std::optional<Conflict>;

// A stamp, counted from the start of the run.
struct Moment {
  Elapsed time{};
  std::uint32_t logical = 0;
  auto operator<=>(const Moment&) const = default;
};

// An answer has no record numbered in [first, end) that is stamped in (from, through].
struct Gap {
  static constexpr Number open_end = 0xFFFF'FFFF;
  Number first = 0;
  Number end = open_end;
  Elapsed from = -forever;
  Elapsed through{};
};

class SensorFacts {
 public:
  explicit SensorFacts(const SimulatedSensor& sensor) : sensor_(&sensor) {}

  // Fetch what the next verdict will need; and once that has come, what an answer's row will.
  [[gnu::always_inline]] void prefetch() const {
    if (!stored_.empty()) __builtin_prefetch(&stored_.back());
  }
  [[gnu::always_inline]] void prefetch(Number number) const {
    if (!stored_.empty()) __builtin_prefetch(&likely_run(number));
  }

  // `is_news` is false for a verdict that repeats an earlier one.
  Fit on_saved(Number number, Lift lift, bool& is_news);
  Fit on_not_stored(Number number, bool& is_news);

  // Does as `on_saved` with no lift for all of [first, end), if each is news and none can conflict.
  // Otherwise does nothing, and returns false.
  bool on_all_saved(Number first, Number end);

  Fit on_shown(Number number, Lift lift);
  Fit on_gap(const Gap& gap);

  Elapsed taken(Number number) const { return sensor_->taken(number, interval_); }
  std::optional<Moment> stamp_of(Number number) const;
  std::vector<std::pair<Number, Lift>> stored_in(Elapsed from, Elapsed through) const;
  bool known_not_stored(Number number) const { return refused_.contains(number); }

  // Records that answers showed, and of which no gateway has reported an ack.
  const NumberSet& unacked() const { return unacked_; }

  // Those before `end` that are known neither to be stored nor not to be.
  NumberSet unsettled_before(Number end) const;

  // Keeps memory level. Facts about earlier stamps can no longer be checked.
  void forget_before(Elapsed time);

 private:
  static constexpr std::size_t rises_max = 23;

  // Stored records with consecutive numbers: any number with one lift, or a few whose lifts are a
  // little apart, as a tracked clock's are. With good clocks, one run is all it takes.
  struct alignas(64) Run {
    Number first;
    Number end;
    Lift lift;  // Of the first.
    bool level = true;
    std::array<std::int16_t, rises_max> rise_ns{};  // Of each, above the first. Unless it is level.

    Lift lift_of(Number number) const {
      return level ? lift : lift.plus(Duration{rise_ns[number - first]});
    }
    bool extend(Lift next);
  };

  using RunIterator = std::vector<Run>::const_iterator;

  Moment stamp(Number number, Lift lift) const {
    return {sensor_->clock_at(taken(number)) + lift.span(), lift.logical()};
  }
  Moment stamp(Number number, const Run& run) const { return stamp(number, run.lift_of(number)); }
  // Exact, for a tracked clock that has missed no record since.
  const Run& likely_run(Number number) const {
    const Number before_last = stored_.back().first - std::min(number, stored_.back().first);
    const std::size_t runs = (std::size_t{before_last} + rises_max - 1) / rises_max;
    return stored_[stored_.size() - 1 - std::min(runs, stored_.size() - 1)];
  }
  RunIterator run_at_or_after(Number number) const;
  Number first_stamped_after(Elapsed time) const;
  Fit store(Number number, Lift lift);
  Fit store_among_others(Number number, Lift lift, Moment moment);
  Fit test_doubts(Number number, Elapsed time);
  void doubt(const Gap& gap);
  void add_unsettled(Number end, NumberSet& unsettled) const;

  const SimulatedSensor* sensor_;
  mutable SimulatedSensor::Interval interval_;
  std::vector<Run> stored_;
  Moment latest_{-forever};
  Number forgotten_end_ = 0;
  Number doubts_end_ = 0;
  std::vector<Gap> doubts_;  // Gaps over records whose outcome was unknown at the time.
  NumberSet refused_;
  NumberSet unacked_;
  NumberSet unsettled_;  // Among those that are forgotten.
};

}  // namespace freezeframe::bench
