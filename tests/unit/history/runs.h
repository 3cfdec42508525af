// Packs a table of one sensor, in order, as one run.
#pragma once

#include "history/blocks/sensor_queue.h"

namespace freezeframe::storage {

inline Bytes run_of(const Records& records, BlockFormat format = BlockFormat::first) {
  SensorQueue queue(records.sensor[0]);
  Bytes padded = records.values;
  padded.resize(records.values.size() + ValueRope::slack);
  for (std::size_t row = 0; row < records.size(); ++row) {
    Streak streak = Streak::of(records[row]);
    streak.values = padded.data() + records.offset[row];
    queue.add(streak, 0);
  }
  queue.sort();
  RunColumns run;
  queue.get_run(0, records.size(), records.layouts, run);
  Bytes bytes;
  PlanesTrial trial;
  RunCodec().put(bytes, run, 0, trial, format);
  return bytes;
}

}  // namespace freezeframe::storage
