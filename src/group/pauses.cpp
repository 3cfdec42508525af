#include "group/pauses.h"

#include "group/timing.h"

namespace freezeframe::protocol {
namespace {

// A gap between batches that is no longer than this shows nothing.
constexpr Duration ordinary_gap = timing::usual_period + 1ms;

// The lengths of stalls have a long tail.
constexpr int margin = 6;

// The most that a real death is noticed later for them: just afterwards, and for minutes.
constexpr Duration recent_max = 5 * timing::patience_max;
constexpr Duration lasting_max = timing::patience_max;

}  // namespace

void Pauses::note(const Stream& stream, Duration silence) {
  const bool is_of_a_pair = stream.run == 0 && stream.hears_from != beginning_of_time;
  if (silence <= ordinary_gap || !is_of_a_pair) return;
  erase_where(slots_, [&](const auto& each) { return !state_.current->latest_in(each.first); });
  const Duration usual = margin * std::min(silence - ordinary_gap, recent_max / margin);
  Entry& entry = slots_[stream.slot];
  entry.recent.raise_to(usual, state_.running);
  entry.lasting.raise_to(std::min(usual, lasting_max), state_.running);
}

Duration Pauses::usual_for(Slot slot) const {
  const auto found = slots_.find(slot);
  if (found == slots_.end()) return {};
  return std::max(found->second.recent.at(state_.running),
                  found->second.lasting.at(state_.running));
}

}  // namespace freezeframe::protocol
