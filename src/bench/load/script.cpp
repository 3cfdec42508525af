#include "bench/load/script.h"

#include <algorithm>
#include <set>

namespace freezeframe::bench {
namespace {

Duration times(Duration span, double factor) {
  return std::chrono::duration_cast<Duration>(span * factor);
}

}  // namespace

void Script::Phase::add(const Event& event, const Occurrence& occurrence) {
  if (event.fault == Fault::burst) pace *= event.factor;
  if (event.fault == Fault::hold) held_until = std::max(held_until, occurrence.until);
  if (event.fault == Fault::silence)
    silence = {std::min(silence.from, occurrence.from), std::max(silence.until, occurrence.until)};
  if (event.fault == Fault::clock_step) clock_error += event.by;
  if (event.fault == Fault::clock_unlock) {
    unlocked = true;
    drift += event.ppm * 1e-6;
    clock_error += times(start - occurrence.from, event.ppm * 1e-6);
  }
}

Duration Script::Phase::clock_error_at(Elapsed time) const {
  return clock_error + times(time - start, drift);
}

Script::Script(const Scenario& scenario, std::span<const Occurrence> occurrences) {
  std::set<Elapsed> changes;
  for (const Occurrence& occurrence : occurrences) {
    changes.insert({occurrence.from, occurrence.until});
  }
  changes.erase(forever);

  std::vector<Occurrence> active;
  auto next = occurrences.begin();
  for (const Elapsed start : changes) {
    for (; next != occurrences.end() && next->from <= start; ++next) active.push_back(*next);
    std::erase_if(active, [start](const Occurrence& each) { return each.until <= start; });
    Phase phase{.start = start};
    for (const Occurrence& occurrence : active) {
      phase.add(scenario.events[occurrence.event], occurrence);
    }
    follow_with(phase);
  }
}

void Script::follow_with(Phase next) {
  constexpr Duration rounding = 10ns;
  const Phase& last = phases_.back();
  next.unhurried_start = last.unhurried_start + times(next.start - last.start, last.pace);
  const Duration step = next.clock_error - last.clock_error_at(next.start);
  clock_steps_back_ |= step < -rounding;
  has_silence_ |= next.silence.from != forever;
  phases_.push_back(next);
}

const Script::Phase& Script::phase_at(Elapsed time) const {
  return *(std::ranges::upper_bound(phases_.begin() + 1, phases_.end(), time, {}, &Phase::start) -
           1);
}

Elapsed Script::hurry(Elapsed unhurried) const {
  const Phase& phase = *(std::ranges::upper_bound(phases_.begin() + 1, phases_.end(), unhurried, {},
                                                  &Phase::unhurried_start) -
                         1);
  return phase.start + times(unhurried - phase.unhurried_start, 1 / phase.pace);
}

Elapsed Script::held_since(Elapsed time) const {
  const auto holds = [time](const Phase& phase) { return phase.held_until >= time; };
  const auto first = std::ranges::find_if(phases_, holds);
  return first != phases_.end() ? std::min(time, first->start) : time;
}

Duration Script::clock_error(Elapsed time) const { return phase_at(time).clock_error_at(time); }

}  // namespace freezeframe::bench
