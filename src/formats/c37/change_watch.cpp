#include "formats/c37/change_watch.h"

#include <algorithm>

#include "formats/c37/data.h"

namespace freezeframe::formats::c37 {

ChangeWatch::ChangeWatch(ConfigPtr config, Duration silence_max, bool live, Duration start_delay)
    : config_(std::move(config)),
      silence_max_(silence_max + 2 * config_->period()),
      start_max_(silence_max_ + start_delay),
      live_(live) {
  for (const Pmu& pmu : config_->pmus)
    pmus_.push_back({.offset = std::exchange(size_, size_ + pmu.data_size())});
}

void ChangeWatch::succeed(const ChangeWatch& former) {
  has_seen_a_bit_ = former.has_seen_a_bit_;
  if (former.size_ != size_ ||
      !std::ranges::equal(pmus_, former.pmus_, {}, &Watched::offset, &Watched::offset))
    return;
  last_ = former.last_;
  last_arrival_ = former.last_arrival_;
  // A CFG-3 describes every PMU anew, but tells of no change.
  const bool retold = retells(*former.config_, *config_);
  const bool retimed = config_->time_base != former.config_->time_base ||
                       config_->data_rate != former.config_->data_rate;
  for (std::size_t i = 0; i < pmus_.size(); ++i) {
    pmus_[i].up = former.pmus_[i].up;
    pmus_[i].seen_down = former.pmus_[i].seen_down;
    pmus_[i].is_news = retimed || config_->pmus[i] != former.config_->pmus[i];
    pmus_[i].replaces = pmus_[i].is_news && !retold;
    Pmu recounted = former.config_->pmus[i];
    recounted.change_count = config_->pmus[i].change_count;
    pmus_[i].differs = retimed || recounted != config_->pmus[i];
    pmus_[i].marked = !last_;
  }
}

void ChangeWatch::interrupt() {
  last_.reset();
  for (Watched& pmu : pmus_) {
    pmu.marked = true;
    pmu.seen_down = false;
  }
}

bool ChangeWatch::has_lapsed_by(Instant arrival) const {
  return last_ && arrival - last_arrival_ > silence_max_;
}

// Frames that were only delayed, or only mistimed, hide nothing. Those of one read share an
// arrival.
bool ChangeWatch::lapses(const Frame& frame, Instant arrival) const {
  if (!last_ || (live_ && arrival != last_arrival_ && !has_lapsed_by(arrival))) return false;
  if (std::max(frame.fraction, last_->fraction) >= config_->time_base)
    return has_lapsed_by(arrival);
  const Duration step =
      time_of(frame, config_->time_base).time - time_of(*last_, config_->time_base).time;
  return step > silence_max_ || step < -reordering_max;
}

ChangeWatch::Sign ChangeWatch::follow(const Frame& frame, Instant arrival) {
  const std::optional<Instant> described = std::exchange(configuration_arrival_, {});
  broke_with_earlier_ = found_unannounced_ = began_afresh_ = false;
  if (!fits(frame)) {
    for (Watched& pmu : pmus_) pmu.marked = true;
    return Sign::lapse;
  }
  // A device may also fall silent between its configuration and its first frame.
  const bool lapsed =
      lapses(frame, arrival) || (live_ && !last_ && described && arrival - *described > start_max_);
  broke_with_earlier_ = lapsed && described;
  began_afresh_ = described && (lapsed || !last_);
  const bool just_described = described && std::chrono::abs(arrival - *described) <= start_max_;
  Sign sign = lapsed && !just_described ? Sign::lapse : Sign::none;
  bool outdated = false;
  for (Watched& pmu : pmus_) {
    sign = std::max(sign, follow(pmu, frame));
    pmu.marked = pmu.marked || lapsed;
    outdated = outdated || pmu.leaving;
  }
  found_unannounced_ = found_unannounced_ && !lapsed;
  last_ = frame;
  last_->body = {};
  last_arrival_ = arrival;
  return sign == Sign::none && outdated && all_differ() ? Sign::outdated : sign;
}

ChangeWatch::Sign ChangeWatch::follow(Watched& pmu, const Frame& frame) {
  const bool up = (load_big<std::uint16_t>(&frame.body[pmu.offset]) & stat::config_changing) != 0;
  const bool was_up = std::exchange(pmu.up, up);
  const bool marks = last_ && up != was_up && (was_up || frame.version == 1);
  has_seen_a_bit_ = has_seen_a_bit_ || up;
  const bool was_marked = std::exchange(pmu.marked, pmu.marked || marks);
  pmu.seen_down = pmu.seen_down || !up;
  if (!configured_) return marks ? Sign::change : Sign::none;
  // In version 1, a bit that has been up from the start may have risen at the change.
  const bool announces = up && (frame.version > 1 || pmu.seen_down);
  if (pmu.replaces && pmu.differs && !pmu.marked && !announces) found_unannounced_ = true;
  // A device may give its new configuration just before the first frame that is sent under it.
  const bool foretold = (std::exchange(pmu.replaces, false) && !was_marked) || pmu.leaving;
  broke_with_earlier_ = (std::exchange(pmu.is_news, false) && marks) || broke_with_earlier_;
  pmu.leaving = pmu.leaving && is_still_announcing(pmu, frame);
  return marks && !foretold ? Sign::change : Sign::none;
}

bool ChangeWatch::note_configuration(Instant arrival) {
  configuration_arrival_ = arrival;
  if (std::exchange(configured_, true)) return true;
  configured_at_ = last_ ? last_->second : 0;
  for (Watched& pmu : pmus_)
    pmu.leaving = pmu.is_early = pmu.replaces && pmu.differs && pmu.up && !pmu.marked;
  has_early_ = std::ranges::any_of(pmus_, &Watched::is_early);
  return !has_early_ || !all_differ();
}

bool ChangeWatch::all_differ() const { return std::ranges::all_of(pmus_, &Watched::differs); }

std::vector<bool> ChangeWatch::outdated_in(const Frame& frame) {
  if (!has_early_) return {};
  for (Watched& pmu : pmus_) pmu.is_early = pmu.is_early && is_still_announcing(pmu, frame);
  has_early_ = std::ranges::any_of(pmus_, &Watched::is_early);
  std::vector<bool> outdated;
  for (std::size_t i = 0; has_early_ && i < pmus_.size(); ++i) outdated.push_back(pmus_[i].differs);
  return outdated;
}

// A bit that never falls announces nothing.
bool ChangeWatch::is_still_announcing(const Watched& pmu, const Frame& frame) const {
  const std::chrono::seconds since(std::int64_t{frame.second} - configured_at_);
  return (load_big<std::uint16_t>(&frame.body[pmu.offset]) & stat::config_changing) != 0 &&
         std::chrono::abs(since) <= announcement + reordering_max;
}

}  // namespace freezeframe::formats::c37
