#include "history/shape.h"

namespace freezeframe {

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
