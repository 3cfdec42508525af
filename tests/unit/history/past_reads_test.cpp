// The short cuts that reads of the past take: strips, shares of time, and the kernel's cache.

#include "base/codec.h"
#include "unit/history/plain_history.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

using plain::start;

Records expected_range(const RangeQuery& query) {
  Records all;
  BatchContent content;
  for (std::int64_t number = 1; start + 1ms * (number - 1) < query.to; ++number) {
    EXPECT_TRUE(decode_batch(plain::batch(number), content));
    all.append(content.saved, 0, content.saved.size());
  }
  std::vector<std::uint32_t> rows;
  for (std::uint32_t row = 0; row < all.size(); ++row) {
    if (all.stamp[row] > query.from && all.stamp[row] <= query.to &&
        (!query.sensors || std::ranges::count(*query.sensors, all.sensor[row]) > 0)) {
      rows.push_back(row);
    }
  }
  std::ranges::sort(rows, {}, [&](std::uint32_t row) { return position_of(all, row); });
  Records picked;
  picked.append(all, rows);
  return picked;
}

Result<Bytes> whole_range(Rig& rig, RangeQuery query) {
  Records all;
  Records page;
  for (bool more = true; more; more = query.after.has_value()) {
    const auto answer = std::get<RangeAnswer>(TRY(rig.ask(query)).body);
    TRY(decode_records(answer.records.span(), page));
    EXPECT_LE(page.size(), query.records_max);
    all.append(page, 0, page.size());
    query.after = answer.next;
  }
  return encoded(all);
}

void check_summary(Rig& rig, const SummaryQuery& query) {
  const Records records = expected_range({query.from, query.to, query.sensors});
  std::map<std::uint32_t, Aggregate> expected;
  for (std::size_t row = 0; row < records.size(); ++row) {
    expected[query.window_of(records.stamp[row])].add(ChannelType::float32,
                                                      records.values_of(row).data(), 0, 1);
  }
  const auto given = std::get<SummaryAnswer>(rig.ask(query).value().body).sensors.at(0);
  ASSERT_EQ(given.windows.size(), expected.size());
  const auto figures = [](const Aggregate& cell) {
    return std::tuple(cell.count, cell.min, cell.mean(), cell.max);
  };
  for (std::size_t i = 0; i < given.windows.size(); ++i) {
    EXPECT_EQ(figures(given.cells[2 * i]), figures(expected.at(given.windows[i])));
  }
}

void check_reads(Rig& rig, Instant end) {
  for (const SensorId sensor : {SensorId{2}, plain::busy, plain::quiet, plain::refitted}) {
    for (const std::uint32_t records_max : {1U, 60U, 10'000U}) {
      for (const auto& sensors : {std::vector{sensor}, std::vector{SensorId{0}, sensor}}) {
        const RangeQuery query{start + 3300us, end - 1us, sensors, {}, records_max};
        EXPECT_EQ(whole_range(rig, query).value(), encoded(expected_range(query)));
      }
    }
    const Instant to = sensor == plain::refitted ? plain::refit : end;
    for (const std::uint32_t points : {1U, 7U, 40U}) {
      check_summary(rig, {start + 1us, to, points, std::vector{sensor}});
    }
  }
  EXPECT_EQ(whole_range(rig, {start, end}).value(), encoded(expected_range({start, end})));
}

TEST(PastReads, OfAFewSensorsAreRight) {
  Rig rig;
  plain::feed(rig, 400);
  ASSERT_GT(rig->base(), start + 300ms);
  check_reads(rig, start + 400ms);
}

TEST(PastReads, ASummaryAcrossAChangeOfChannelsIsRefused) {
  Rig rig;
  plain::feed(rig, 250);
  // With two windows, each share sees one layout only.
  for (const std::uint32_t points : {1U, 2U}) {
    const SummaryQuery query{start, plain::refit + 101ms, points, std::vector{plain::refitted}};
    EXPECT_EQ(rig.ask(query).error().code, ErrorCode::usage);
  }
}

TEST(PastReads, OfOneSensorReadLittleButItsOwnRecords) {
  HistoryShape shape = HistoryShape::tiny();
  shape.log_bytes = shape.block_bytes = 256 << 10;
  shape.slice_records = 1000;
  shape.band_bytes = 1;
  Rig rig({}, shape);
  plain::feed(rig, 2400);
  const auto bytes_read = [&](const Selection& sensors) {
    const std::uint64_t before = rig.disk.bytes_read();
    EXPECT_TRUE(whole_range(rig, {start, rig->base(), sensors, {}, page_records_max}));
    return rig.disk.bytes_read() - before;
  };
  EXPECT_LT(4 * bytes_read(std::vector{SensorId{2}}), bytes_read({}));
}

// Under a sanitizer this takes minutes, so the offsets are shared out among runs that go side by
// side.
constexpr std::size_t slices = 8;
using PastReadsInSlices = testing::TestWithParam<std::size_t>;
INSTANTIATE_TEST_SUITE_P(Offsets, PastReadsInSlices, testing::Range(std::size_t{0}, slices));

TEST_P(PastReadsInSlices, OfOneSensorAreRightOrRefusedWhateverByteIsDamaged) {
  Rig rig;
  plain::feed(rig, 100);
  const RangeQuery range{start, start + 70ms, std::vector{SensorId{2}}};
  const SummaryQuery summary{range.from, range.to, 13, range.sensors};
  const Bytes right_range = encoded(expected_range(range));
  const Bytes right_summary = serialize(rig.ask(summary).value());
  int refused = 0;
  for (const auto& [path, whole] : rig.disk.files()) {
    if (!path.starts_with("group/history/")) continue;
    for (std::size_t offset = 3 * GetParam(); offset < whole.size(); offset += 3 * slices) {
      Bytes flipped = whole;
      flipped[offset] ^= 1 << offset % 8;
      rig.disk.put(path, flipped);
      const Result<Bytes> records = whole_range(rig, range);
      ASSERT_TRUE(records ? *records == right_range : records.error().code == ErrorCode::damaged);
      const Result<QueryAnswer> cells = rig.ask(summary);
      ASSERT_TRUE(cells ? serialize(*cells) == right_summary
                        : cells.error().code == ErrorCode::damaged);
      refused += records ? 0 : 1;
    }
    rig.disk.put(path, whole);
  }
  EXPECT_GT(refused, 0);
  EXPECT_FALSE(rig.failure) << "a block was damaged, and the log was blamed";
}

TEST(PastReads, APictureInTheLogNeedsNoWorkerIfTheKernelHasIt) {
  Rig rig;
  plain::feed(rig, 20);
  const PictureQuery query{start + 6ms};
  rig.disk.is_cached = [] { return false; };
  const Bytes right = serialize(rig.ask(query).value());
  for (const bool cached : {false, true}) {
    rig.restart();
    rig.disk.is_cached = [cached] { return cached; };
    std::optional<Bytes> given;
    rig->query(query,
               [&](const Result<QueryAnswer>& answer) { given = serialize(answer.value()); });
    EXPECT_EQ(given.has_value(), cached);
    rig.workers.run_all();
    EXPECT_EQ(given, right);
  }
}

TEST(PastReads, PicturesOfOneBatchReadItOnce) {
  Rig rig;
  plain::feed(rig, 20);
  const auto batch_size = plain::batch(6).body.size();
  const auto bytes_read_for = [&](Instant at) {
    const std::uint64_t before = rig.disk.bytes_read();
    Records picture;
    const auto answer = std::get<PictureAnswer>(rig.ask(PictureQuery{at}).value().body);
    EXPECT_TRUE(decode_records(answer.records.span(), picture));
    EXPECT_EQ(picture.stamp.at(raw(plain::busy)), at);
    return rig.disk.bytes_read() - before;
  };
  const std::uint64_t first = bytes_read_for(start + 5250us);
  EXPECT_LT(bytes_read_for(start + 5500us) + batch_size, first);
}

TEST(PastReads, APictureDoesNotWaitForRanges) {
  Rig rig;
  plain::feed(rig, 100);
  int ranges = 0;
  for (int i = 0; i < 10; ++i) {
    rig->query(RangeQuery{start, start + 50ms}, [&](const auto&) { ++ranges; });
  }
  EXPECT_TRUE(rig.ask(PictureQuery{start + 6ms}));
  EXPECT_EQ(ranges, 0);
}

// Each file is a replica's folder after 150 batches, with two levels of indexes, as an earlier
// version wrote it. Never remake one: when the files change, add another.
class OldFiles : public testing::TestWithParam<const char*> {};

TEST_P(OldFiles, AreReadWholeAndBuiltUpon) {
  Rig rig;
  plain::restore(rig, GetParam());
  ASSERT_GT(rig->base(), plain::refit);
  check_reads(rig, start + 150ms);
  plain::feed(rig, 400);
  check_reads(rig, start + 400ms);
  // The early ones know no longest step, and nor does an index that is built upon them.
  const RangeQuery breaks{.from = start,
                          .to = start + 300ms,
                          .sensors = std::vector{plain::quiet},
                          .steps = {{plain::quiet, 36ms}}};
  EXPECT_EQ(std::get<RangeAnswer>(rig.ask(breaks).value().body).stretches.size(), 9);

  Rig fresh;
  plain::feed(fresh, 400);
  for (Instant at = start; at < start + 400ms; at += 1700us) {
    for (const Query& query : {Query(PictureQuery{at}), Query(DigestQuery{at})}) {
      EXPECT_EQ(serialize(rig.ask(query).value()), serialize(fresh.ask(query).value()));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Storage1, OldFiles,
                         testing::Values("without-strips", "with-strips", "with-coverage"));

}  // namespace
}  // namespace freezeframe::storage
