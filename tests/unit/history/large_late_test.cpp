// Late records of any size that can be written can be read back, however well they compress.
#include "unit/history/rig.h"
#include "unit/history/runs.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage::large_late_test {
namespace {

constexpr Instant start{Duration{1'800'000'000'000'000'000}};

void add_blob(Records& records, std::uint32_t size, std::uint32_t number) {
  const Layout layout{field_of(ChannelType::blob, size)};
  Bytes value(size);
  store(value.data(), number);
  records.push_back({{{}, 1, number}, {start - 1h + 1ms * number}, {}, 0, &layout, value});
}

// 0.2.0 wrote such runs.
TEST(LargeLate, ARunOfAnySizeExpandsAgain) {
  Records records;
  for (std::uint32_t row = 0; row < 130; ++row) {
    add_blob(records, values_size_max, row);
  }
  RunCodec codec;
  const Bytes bytes = run_of(records);
  codec::Reader tile(bytes);
  const SensorRun run = RunCodec::next(tile).value();
  ASSERT_TRUE(run.in_planes);
  Records back{.layouts = records.layouts};
  ASSERT_TRUE(codec.get_range(run, beginning_of_time, end_of_time, back));
  EXPECT_TRUE(back.values == records.values);
}

TEST(LargeLate, FilesAreMergedByTheirBytesAndAllIsListed) {
  constexpr std::uint32_t count = 1500;
  constexpr std::uint32_t per_batch = 50;
  constexpr StreamId stream{1};
  Rig rig({}, {.segment_bytes = 1 << 20, .log_bytes = 4 << 20, .block_bytes = 4 << 20});
  rig.configure({.streams = {{stream}}, .streams_opened = 1, .revisions_from = beginning_of_time});
  for (std::uint32_t number = 1; number <= count / per_batch; ++number) {
    BatchContent content{.reasons = std::vector(per_batch, Verdict::late)};
    while (content.rejected.size() < per_batch) {
      add_blob(content.rejected, 70'000, (number - 1) * per_batch + content.rejected.size());
    }
    const Instant seal = start + 1s * number;
    ASSERT_TRUE(rig->append(encode_batch(stream, number, seal, content)));
    rig.run();
    rig->deliver(stream, number);
    rig->settle(seal, seal);
    rig.run(200ms);
  }
  ASSERT_GT(rig->base(), start + 20s) << "the log was not rewritten";
  // Files that compress so well would otherwise all have become one.
  const std::vector<std::string> files = rig.disk.list("group/history").value();
  EXPECT_GE(files.size(), 3U);

  std::uint32_t listed = 0;
  for (RangeQuery query{start - 2h, start}; listed < count;) {
    const Result<QueryAnswer> answer = rig.ask(LateQuery{query});
    ASSERT_TRUE(answer) << answer.error().message;
    const auto& page = std::get<RangeAnswer>(answer->body);
    Records records;
    ASSERT_TRUE(decode_records(page.records.span(), records));
    for (std::size_t row = 0; row < records.size(); ++row) {
      ASSERT_EQ(load<std::uint32_t>(records.values_of(row).data()), listed++);
    }
    if (!page.next) break;
    query.after = page.next;
  }
  EXPECT_EQ(listed, count);
}

}  // namespace
}  // namespace freezeframe::storage::large_late_test
