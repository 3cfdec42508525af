#include "bench/check/sensor_facts.h"

#include <algorithm>

#include "bench/load/bisect.h"

namespace freezeframe::bench {
namespace {

Fit same_lift(Number number, Lift former, Lift latter) {
  return former == latter ? Fit{} : Conflict{Conflict::restamped, number, former, latter};
}

}  // namespace

bool SensorFacts::Run::extend(Lift next) {
  if (!level || next != lift) {
    const auto rise = static_cast<std::int16_t>((next.span() - lift.span()).count());
    if (end - first >= rise_ns.size() || lift.plus(Duration{rise}) != next) return false;
    rise_ns[end - first] = rise;
    level = false;
  }
  ++end;
  return true;
}

SensorFacts::RunIterator SensorFacts::run_at_or_after(Number number) const {
  if (stored_.empty() || stored_.back().end <= number) return stored_.end();
  const auto likely = stored_.begin() + (&likely_run(number) - stored_.data());
  if (likely->first <= number && number < likely->end) return likely;
  return std::ranges::upper_bound(stored_, number, {}, &Run::end);
}

std::optional<Moment> SensorFacts::stamp_of(Number number) const {
  const auto run = run_at_or_after(number);
  if (run == stored_.end() || run->first > number) return {};
  return stamp(number, *run);
}

Fit SensorFacts::on_saved(Number number, Lift lift, bool& is_news) {
  const auto run = run_at_or_after(number);
  if (run != stored_.end() && run->first <= number) {
    is_news = unacked_.remove(number);
    return same_lift(number, run->lift_of(number), lift);
  }
  is_news = true;
  if (number >= forgotten_end_) return store(number, lift);
  is_news = unacked_.remove(number) || unsettled_.remove(number);
  return {};
}

// With no script, a sensor's times rise, and so do the stamps that have no lift.
bool SensorFacts::on_all_saved(Number first, Number end) {
  if (stored_.empty() || sensor_->is_scripted()) return false;
  Run& last = stored_.back();
  if (last.end != first || end <= first || !last.level || last.lift != Lift{} ||
      first < doubts_end_ || !refused_.all_below(first)) {
    return false;
  }
  last.end = end;
  latest_ = stamp(end - 1, Lift{});
  return true;
}

Fit SensorFacts::on_not_stored(Number number, bool& is_news) {
  is_news = refused_.add(number) && (number >= forgotten_end_ || unsettled_.remove(number));
  return stamp_of(number) ? Conflict{Conflict::two_outcomes, number} : Fit{};
}

Fit SensorFacts::on_shown(Number number, Lift lift) {
  const auto run = run_at_or_after(number);
  if (run != stored_.end() && run->first <= number) {
    return same_lift(number, run->lift_of(number), lift);
  }
  // What is forgotten lies beneath a stored record that the answer should have shown instead.
  if (number < forgotten_end_) return Conflict{Conflict::missing, stored_.front().first};
  const Fit conflict = store(number, lift);
  if (!conflict) unacked_.add(number);
  return conflict;
}

Fit SensorFacts::store(Number number, Lift lift) {
  if (known_not_stored(number)) return Conflict{Conflict::two_outcomes, number};
  const Moment moment = stamp(number, lift);
  const Fit late = number < doubts_end_ ? test_doubts(number, moment.time) : Fit{};
  if (!stored_.empty() && number < stored_.back().end) {
    const Fit disorder = store_among_others(number, lift, moment);
    return late ? late : disorder;
  }
  if (stored_.empty() || stored_.back().end != number || !stored_.back().extend(lift)) {
    stored_.push_back({number, number + 1, lift});
  }
  const bool in_order = std::exchange(latest_, moment) < moment;
  if (late) return *late;
  if (in_order) return std::nullopt;
  return Conflict{Conflict::out_of_order, number};
}

Fit SensorFacts::store_among_others(Number number, Lift lift, Moment moment) {
  auto run = stored_.insert(run_at_or_after(number), {number, number + 1, lift});
  const auto next = run + 1;
  bool in_order = moment < stamp(next->first, *next);
  if (next->first == run->end && next->level && next->lift == lift) {
    run->end = next->end;
    stored_.erase(next);
  }
  if (run != stored_.begin()) {
    const auto previous = run - 1;
    in_order &= stamp(previous->end - 1, *previous) < moment;
    if (previous->end == number && previous->level && previous->lift == lift) {
      previous->end = run->end;
      stored_.erase(run);
    }
  }
  return in_order ? Fit{} : Conflict{Conflict::out_of_order, number};
}

// Stamps rise with numbers, so a record outside a gap's span of time also narrows the gap.
Fit SensorFacts::test_doubts(Number number, Elapsed time) {
  Fit conflict;
  doubts_end_ = 0;
  for (Gap& gap : doubts_) {
    if (gap.first <= number && number < gap.end) {
      if (time > gap.through) {
        gap.end = number;
      } else if (time <= gap.from) {
        gap.first = number + 1;
      } else {
        conflict = Conflict{Conflict::inserted_late, number};
      }
    }
    doubts_end_ = std::max(doubts_end_, gap.end);
  }
  std::erase_if(doubts_, [](const Gap& gap) { return gap.first >= gap.end; });
  return conflict;
}

// The number of the first stored record that is stamped after `time`, or `open_end`.
Number SensorFacts::first_stamped_after(Elapsed time) const {
  const auto run = std::ranges::partition_point(
      stored_, [&](const Run& each) { return stamp(each.end - 1, each).time <= time; });
  if (run == stored_.end()) return Gap::open_end;
  return bisect(run->first, run->end,
                [&](Number number) { return stamp(number, *run).time > time; });
}

std::vector<std::pair<Number, Lift>> SensorFacts::stored_in(Elapsed from, Elapsed through) const {
  std::vector<std::pair<Number, Lift>> records;
  const Number first = first_stamped_after(from);
  for (auto run = run_at_or_after(first); run != stored_.end(); ++run) {
    for (Number number = std::max(first, run->first); number < run->end; ++number) {
      if (stamp(number, *run).time > through) return records;
      records.emplace_back(number, run->lift_of(number));
    }
  }
  return records;
}

Fit SensorFacts::on_gap(const Gap& gap) {
  if (gap.first >= gap.end) return {};

  // Find the first stored record that could belong in the gap, and the last one before it.
  Number start = gap.first;
  if (gap.first == 0 && gap.from != -forever) {
    const auto before = gap.end != Gap::open_end ? stamp_of(gap.end - 1) : std::nullopt;
    if (before && before->time <= gap.from) return {};
    start = first_stamped_after(gap.from);
  }
  const auto run = run_at_or_after(start);
  Number end = gap.end;
  if (run != stored_.end()) {
    const Number next = std::max(start, run->first);
    if (next < gap.end && stamp(next, *run).time <= gap.through) {
      return Conflict{Conflict::missing, next};
    }
    if (next > run->first) return {};
    end = std::min(gap.end, next);
  }
  Gap unknown{gap.first, end, gap.from, gap.through};
  if (run != stored_.begin()) unknown.first = std::max(gap.first, (run - 1)->end);
  if (unknown.first < unknown.end && !refused_.covers(unknown.first, unknown.end)) doubt(unknown);
  return {};
}

void SensorFacts::doubt(const Gap& gap) {
  doubts_end_ = std::max(doubts_end_, gap.end);
  for (Gap& known : doubts_) {
    const bool same_records = known.first == gap.first && known.end == gap.end;
    if (same_records && gap.from <= known.through && known.from <= gap.through) {
      known.from = std::min(known.from, gap.from);
      known.through = std::max(known.through, gap.through);
      return;
    }
  }
  doubts_.push_back(gap);
}

void SensorFacts::add_unsettled(Number end, NumberSet& unsettled) const {
  Number next = forgotten_end_;
  for (auto run = stored_.begin(); run != stored_.end() && run->first < end; ++run) {
    unsettled.append_those_not_in(refused_, next, run->first);
    next = run->end;
  }
  unsettled.append_those_not_in(refused_, next, end);
}

NumberSet SensorFacts::unsettled_before(Number end) const {
  NumberSet unsettled = unsettled_;
  add_unsettled(end, unsettled);
  return unsettled;
}

void SensorFacts::forget_before(Elapsed time) {
  std::erase_if(doubts_, [time](const Gap& gap) { return gap.through < time; });

  // The last run that starts before `time` stays: a picture may still have to show it.
  const auto later = std::ranges::partition_point(
      stored_, [&](const Run& run) { return stamp(run.first, run).time < time; });
  if (later - stored_.begin() < 2) return;
  add_unsettled((later - 1)->first, unsettled_);
  stored_.erase(stored_.begin(), later - 1);
  forgotten_end_ = stored_.front().first;
  refused_.forget_before(forgotten_end_);
}

}  // namespace freezeframe::bench
