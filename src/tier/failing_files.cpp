#include "tier/failing_files.h"

#include <algorithm>

#include "tier/setback.h"

namespace freezeframe::tier {

bool is_of_one_key(ObjectStore& store, const Error& error) {
  return setback_of(error.code) == Setback::out_of_reach &&
         store.get(std::string(tier_marker), {}).has_value();
}

bool FailingFiles::rests(FileName file, Uptime now) const {
  const auto found = failures_.find(file);
  return found != failures_.end() && now < found->second.retry_at;
}

void FailingFiles::note(FileName file, std::string why, Uptime now, const Timing& timing) {
  Failure& failure = failures_[file];
  const Duration pause =
      std::clamp(2 * failure.pause, timing.round_pause, timing.retry_pause_max());
  failure = {std::move(why), pause, now + pause};
}

// A file that has not failed again when it was due has been stored, or has expired.
std::string FailingFiles::trouble(Uptime now, const Timing& timing) {
  std::erase_if(failures_,
                [&](const auto& each) { return now > each.second.retry_at + timing.overdue(); });
  const auto is_recent = [&](const auto& each) {
    return now < each.second.retry_at + timing.stagger();
  };
  const auto first = std::ranges::find_if(failures_, is_recent);
  if (first == failures_.end()) return {};
  const auto others = std::ranges::count_if(failures_, is_recent) - 1;
  return first->second.why + (others > 0 ? fmt::format(". {} more fail too", others) : "");
}

}  // namespace freezeframe::tier
