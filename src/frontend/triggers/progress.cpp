#include "frontend/triggers/progress.h"

#include <algorithm>

#include "base/fail.h"
#include "frontend/triggers/timing.h"

namespace freezeframe::triggers {

Result<> ProgressNotes::take(const DatasetHead& dataset, const Trigger& trigger,
                             const Progress& progress, Urgency urgency, Uptime now,
                             const Send& send) {
  Known& own = known_[trigger.id];
  own.latest = progress;
  Duration every = urgency == Urgency::soon
                       ? timing::tell_every
                       : std::clamp(dataset.retention.value_or(Duration::max()) / 2,
                                    timing::note_every_min, timing::note_every_max);
  const Uptime limit = now + timing::notes_allowed * timing::note_earned_in;
  if (earned_at_ > limit) every = std::max(every, timing::note_earned_in);
  if (urgency == Urgency::now) every = 1ns;
  if (progress.through - std::max(own.sent, trigger.noted_through) < every) return {};

  std::erase_if(known_, [&](const auto& each) {
    return std::ranges::count(dataset.triggers, each.first, &Trigger::id) == 0;
  });
  std::vector<Progress> all;
  all.reserve(known_.size());
  for (const auto& [id, each] : known_) all.push_back(each.latest);
  TRY(send(std::move(all)));
  for (auto& [id, each] : known_) each.sent = each.latest.through;
  earned_at_ = std::clamp(earned_at_, now, limit) + timing::note_earned_in;
  return {};
}

}  // namespace freezeframe::triggers
