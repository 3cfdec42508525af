#include "runtime/network/inflow_meter.h"

#include <algorithm>
#include <utility>

#include "runtime/timing.h"

namespace freezeframe::runtime {
namespace {

// Anything shorter says little of a link's width.
constexpr std::size_t timed_bytes_min = 16 << 10;

}  // namespace

void InflowMeter::on_read(std::size_t bytes, bool completed_a_frame, std::size_t unfinished_size,
                          Uptime now) {
  const bool is_unfinished = !completed_a_frame || unfinished_size > 0;
  const bool goes_on = std::exchange(is_within_a_frame_, is_unfinished);
  if (!goes_on && !is_unfinished && bytes < timed_bytes_min) return;
  if (!goes_on) {
    inflow_.since = now;
    inflow_.size = 0;
    bytes_ = 0;
  }
  inflow_.at = now;
  bytes_ += bytes;
  const std::chrono::duration<double> took =
      std::max(now - inflow_.since, timing::shortest_arrival);
  if (bytes_ >= timed_bytes_min || took > timing::shortest_arrival)
    inflow_.bytes_per_second = static_cast<double>(bytes_) / took.count();
  if (unfinished_size > 0) inflow_.size = unfinished_size;
  if (completed_a_frame && is_unfinished) {
    inflow_.since = now;
    bytes_ = 0;
  }
}

void InflowMeter::add_as_other(Inflow& inflow, Uptime now) const {
  if (now > inflow_.at + timing::inflow_rate_lasts) return;
  inflow.others_at = std::max(inflow.others_at, inflow_.at);
  inflow.others_bytes_per_second =
      std::max(inflow.others_bytes_per_second, inflow_.bytes_per_second);
}

}  // namespace freezeframe::runtime
