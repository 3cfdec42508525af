#include "group/distance.h"

#include <algorithm>

#include "group/timing.h"

namespace freezeframe::protocol {

void Distance::on_hello(NodeId from, const Hello& hello, Now now) {
  now_ = now.steady;
  if (state_.site.empty() || !hello.sounding || hello.sounding->site == state_.site) {
    links_.erase(from);
    return;
  }
  Link& link = links_[from];
  link.last = {from, hello.incarnation, hello.sounding->uptime};
  link.heard_at = now_;
  const std::optional<UptimeEcho>& echo = hello.sounding->echo;
  if (!echo || echo->incarnation != state_.incarnation) return;
  if (now_ >= link.window_ends) {
    link.least_before = std::exchange(link.least, std::nullopt);
    link.window_ends = now_ + timing::round_trip_window;
  }
  const Duration took =
      now_ - std::clamp(Uptime(echo->uptime), now_ - timing::round_trip_max, now_ - 1ns);
  link.least = std::min(link.least.value_or(took), took);
}

void Distance::tell(NodeId node, Hello& hello) const {
  if (state_.site.empty()) return;
  hello.sounding = {state_.site, now_.time_since_epoch()};
  const auto link = links_.find(node);
  if (link == links_.end()) return;
  UptimeEcho& echo = hello.sounding->echo.emplace(link->second.last);
  echo.uptime = std::min(echo.uptime, never.time_since_epoch()) + (now_ - link->second.heard_at);
}

Duration Distance::round_trip() const {
  Duration furthest{};
  for (const auto& [node, link] : links_) {
    if (state_.latest() == nullptr || !contains(state_.latest()->replicas(), node)) continue;
    const Duration least = link.least.value_or(timing::round_trip_at_first);
    furthest = std::max(furthest, std::min(least, link.least_before.value_or(least)));
  }
  return furthest;
}

}  // namespace freezeframe::protocol
