#include "history/shape.h"

#include <algorithm>

namespace freezeframe {

HistoryShape HistoryShape::fitted_to(const Records& picture) const {
  constexpr std::size_t sensor_bytes = 130;  // Of an index, for one child.
  constexpr std::size_t channel_bytes = 105;
  constexpr std::size_t index_bytes_max = 64 << 20;
  constexpr std::size_t fanout_min = 4;
  std::size_t totals = 1;
  for (const std::uint32_t layout : picture.layout) {
    totals += sensor_bytes + channel_bytes * picture.layouts[layout].size();
  }
  HistoryShape fitted = *this;
  fitted.block_bytes =
      std::max(block_bytes, std::min(4 * std::max(totals, picture.values.size()), block_bytes_max));
  fitted.log_bytes += fitted.block_bytes - block_bytes;
  fitted.fanout = std::min(fanout, std::max(index_bytes_max / totals, fanout_min));
  return fitted;
}

HistoryShape HistoryShape::tiny() {
  return {.segment_bytes = 2048,
          .recent_bytes = 3 << 10,
          .pending_bytes = 8 << 10,
          .checkpoint_bytes = 4 << 10,
          .checkpoint_spacing = 0,
          .backlog_bytes = 64 << 10,
          .log_bytes = 24 << 10,
          .brief_log_bytes = 64 << 10,
          .block_bytes = 8 << 10,
          .block_bytes_max = 8 << 10,
          .slice_records_per_sensor = 2,
          .slice_records = 6,
          .band_bytes = 400,
          .late_file_weight = 256,
          .fanout = 3,
          .chunk_bytes = 1024,
          .reserve_bytes = 16 << 10,
          .scrub_rest = 2s};
}

}  // namespace freezeframe
