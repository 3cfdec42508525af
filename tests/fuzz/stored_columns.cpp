// Any bytes, as a tile of a block or a band of a rollup, do no harm.
#include "history/blocks/pages.h"
#include "history/reading/interleave.h"
#include "history/upkeep/rollup_file.h"
#include "wire/records_encoding.h"

using namespace freezeframe;
using namespace freezeframe::storage;

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using enum ChannelType;
  const std::array layouts{Layout{field_of(int32)},
                           Layout{field_of(int16), field_of(blob, 3), field_of(float64)}};
  std::vector<RunColumns> runs;
  codec::Reader tile({data, size});
  for (RunColumns columns; runs.size() < 4; runs.push_back(columns)) {
    const Result<SensorRun> run = RunCodec::next(tile);
    if (!run || !RunCodec().get_columns(*run, layouts, columns) || columns.count == 0) break;
  }
  // The ranges of a run that a node would send, and any bytes in their place.
  const ChannelPlan picked{{.picks = {{.channel = 2}}}};
  codec::Reader stored({data, size});
  Bytes sent(data, data + size);
  if (const Result<SensorRun> run = RunCodec::next(stored); run) {
    sent.clear();
    append_sent_run(*run, layouts[1], picked[0].picks, sent);
    Records rows{.layouts = {layouts.begin(), layouts.end()}};
    std::ignore = RunCodec().get_latest(*run, Instant{}, rows);
  }
  codec::Reader received(sent);
  if (const Result<SensorRun> run = next_sent_run(received, picked)) {
    RunColumns columns;
    std::ignore = RunCodec().get_columns(*run, layouts, columns, {.picks = picked[0].picks});
  }
  const ChannelPlan plan;
  Interleaver page(plan, 1 + size, 1000);
  for (const RunColumns& run : runs) page.add(run, {});
  Records table;
  if (!decode_records(page.finish().records.span(), table)) __builtin_trap();
  std::ignore = decode_rollup_rows({data, size}, {});
  return 0;
}
