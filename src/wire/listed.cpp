#include "wire/listed.h"

#include <algorithm>

#include "base/codec.h"

namespace freezeframe {

LayoutTag tag_of(const Layout& layout) {
  thread_local Bytes bytes;
  bytes.clear();
  codec::Writer(bytes).put(layout);
  return LayoutTag{checksum(bytes)};
}

std::vector<LayoutRun>::const_iterator run_of(const std::vector<LayoutRun>& runs, SensorId sensor) {
  const auto next = std::ranges::upper_bound(runs, sensor, {}, &LayoutRun::first);
  return next == runs.begin() ? next : std::prev(next);
}

}  // namespace freezeframe
