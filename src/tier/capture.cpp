#include "tier/capture.h"

namespace freezeframe::tier {

Capture Capture::of(const storage::ReplicaStore& holdings, Config config, Instant mark,
                    Uptime now) {
  Capture capture{mark, holdings.below_late_frontier(), now, {}, holdings.base};
  std::erase_if(config.streams, [](const Stream& stream) { return stream.slot == clock_slot; });
  for (Stream& stream : config.streams) {
    const storage::BatchIndex::StreamState& state = holdings.index[stream.id];
    const std::uint64_t count =
        stream.closed ? stream.cut.count : std::max(stream.cut.count, state.delivered);
    for (const storage::BatchRef& batch : state.batches) {
      if (batch.number > count) break;
      capture.batches.push_back({batch.stream, batch.number, batch.place});
    }
    if (count > stream.cut.count) {
      stream.cut = {count, state.seal_at(count)};
      stream.cut_sum = {};
    }
    stream.closed = true;
  }
  capture.config = std::move(config);
  return capture;
}

}  // namespace freezeframe::tier
