// Runs are dealt straight into the bytes that sorting and encoding their records would give.
#include "history/reading/interleave.h"

#include <gtest/gtest.h>

#include <random>

#include "history/reading/page.h"
#include "unit/history/runs.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

Records some_records_of(SensorId sensor, std::uint32_t size, std::mt19937& random) {
  const Layout layout = size > 0 ? Layout{field_of(ChannelType::blob, size)} : Layout();
  const bool is_steady = random() % 2 == 0;
  const auto noise = [&](std::uint32_t limit) -> std::uint32_t {
    return is_steady ? 0 : random() % limit;
  };
  Records records;
  Duration at = 1ms * (random() % 3) - 20ms;
  for (std::uint64_t seq = 0, count = 1 + random() % 40; seq < count; ++seq) {
    at += 1ms + 250us * noise(5);
    Bytes values(size);
    std::ranges::generate(values, std::ref(random));
    records.push_back({{sensor, noise(2), seq},
                       {Instant(at), noise(3)},
                       SensorTime(at - 1ns * noise(1000)),
                       noise(2),
                       &layout,
                       values});
  }
  return records;
}

TEST(Interleaver, GivesTheSameBytesAsSortingAndEncoding) {
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    RangeQuery query{Instant(1ms * static_cast<int>(random() % 20) - 25ms), end_of_time};
    query.records_max = 1 + random() % 300;
    const std::size_t values_max = 1 + random() % 10'000;
    PageBuilder plain(query, values_max);
    Interleaver quick(query.channels, query.records_max, values_max);
    const std::uint32_t size = random() % 70;
    for (std::uint32_t id = 1 + random() % 8; id > 0; --id) {
      const Records records =
          some_records_of(SensorId{id * 50}, size + random() % (1 + round % 3), random);
      plain.add(records);
      const Bytes bytes = run_of(records);
      codec::Reader tile(bytes);
      RunColumns run;
      ASSERT_TRUE(RunCodec().get_columns(RunCodec::next(tile).value(), records.layouts, run));
      quick.add(run, position_through(query.from));
    }
    const RangePage wanted = plain.finish();
    const RangeAnswer given = quick.finish();
    ASSERT_TRUE(std::ranges::equal(given.records.span(), encoded(wanted.records))) << round;
    ASSERT_EQ(given.next.has_value(), wanted.cut_short) << round;
    ASSERT_TRUE(!given.next ||
                given.next == position_of(wanted.records, wanted.records.size() - 1));
  }
}

}  // namespace
}  // namespace freezeframe::storage
