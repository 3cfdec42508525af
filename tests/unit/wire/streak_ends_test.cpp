// The vector loops agree with reading one streak at a time, on sound sheets and on damaged ones.
#include "wire/streak_ends.h"

#include <gtest/gtest.h>

#include <random>

#include "wire/sheet_writer.h"

namespace freezeframe {
namespace {

constexpr Instant sheet_start{std::chrono::seconds(1'800'000'000)};

// Its sensors fill a few cursors. Some drift, so that their lines wobble.
Bytes draw_sheet(std::mt19937_64& random) {
  const Layout layout{field_of(ChannelType::blob, 1)};
  Records records;
  const bool wobbles = random() % 2 == 0;
  for (std::uint32_t id = 0, sensors = 1 + random() % 150; id < sensors; ++id) {
    const Duration phase(random() % 1'000'000);
    const std::uint64_t first = random() % 1000;
    for (std::int64_t nth = 0, count = 1 + random() % 9; nth < count; ++nth) {
      const Duration tick(nth * 1'000'000 + (wobbles && id % 3 == 0 ? random() % 3 : 0));
      const std::array value{static_cast<std::uint8_t>(random())};
      records.push_back({{SensorId{2 * id}, id % 2, first + (id % 5 == 0 ? tick.count() : nth)},
                         {sheet_start + phase + tick, id % 3},
                         SensorTime{tick},
                         id % 4,
                         &layout,
                         value});
    }
  }
  SheetWriter writer;
  writer.add(records);
  const ByteSpan bytes = writer.finish().bytes;
  return {bytes.begin(), bytes.end()};
}

bool rises(const Line& line) {
  return line.step >= (line.wobble != nullptr ? Line::wobbly_step_min : 1) &&
         line.step <= Line::step_max;
}

bool is_sound(const Sheet& sheet) {
  std::size_t records = 0;
  for (std::size_t i = 0; i < sheet.size(); ++i) {
    const Streak streak = sheet[i];
    const std::uint32_t last = streak.count - 1;
    if (streak.values != sheet[0].values + records * streak.values_size) return false;
    if (last >= streak_records_max || (records += streak.count) > sheet.records()) return false;
    if (i > 0 && streak.sensor < sheet.sensor(i - 1)) return false;
    if (last > 0 &&
        (!rises(streak.seqs) || !rises(streak.stamps) || streak.stamp(last) < streak.stamp(0) ||
         !may_share_a_streak(streak.seqs[0], streak.seqs[last])))
      return false;
  }
  return records == sheet.records();
}

void expect_the_same_ends(const Sheet& sheet, Instant through) {
  std::size_t number = 0;
  for (StreakEnds ends(sheet, through); ends.next();) {
    for (std::size_t i = 0; i < ends.size(); ++i, ++number) {
      const Streak streak = sheet[number];
      ASSERT_EQ(ends.number(i), number);
      ASSERT_EQ(ends.first_seq(i), streak.seqs[0]);
      ASSERT_EQ(ends.first_stamp(i), streak.stamp(0));
      const std::uint32_t count = streak.count_through(through);
      if (count == 0) continue;
      const auto fields = [](const Record& record) {
        return std::tuple(record.key, record.stamp, record.time, record.flags, record.layout,
                          record.values.data(), record.values.size());
      };
      ASSERT_TRUE(fields(ends.last(i)) == fields(streak[count - 1])) << number;
    }
  }
  EXPECT_EQ(number, sheet.size());
}

TEST(StreakEnds, AreTheFirstRecordsAndTheLastUpToAnInstant) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 200; ++round) {
    const Bytes bytes = draw_sheet(random);
    codec::Reader in(bytes);
    Sheet sheet;
    ASSERT_TRUE(sheet.get(in) && sheet.check_streaks());
    expect_the_same_ends(sheet, Instant::max());
    expect_the_same_ends(sheet, sheet_start + Duration(random() % 10'000'000));
  }
}

TEST(StreakEnds, NoMalformedStreakPassesTheCheck) {
  constexpr std::size_t layout_bytes = 9;
  std::mt19937_64 random(2);
  int refused = 0;
  int passed = 0;
  for (int round = 0; round < 5000; ++round) {
    Bytes bytes = draw_sheet(random);
    // Past the layout, so that values keep their size.
    bytes[layout_bytes + random() % (bytes.size() - layout_bytes)] =
        static_cast<std::uint8_t>(random() % 2 * random());
    codec::Reader in(bytes);
    Sheet sheet;
    if (!sheet.get(in)) continue;
    if (!sheet.check_streaks()) {
      // Reading one streak drops the high bits of its end, which the check does not.
      refused += is_sound(sheet) ? 0 : 1;
      continue;
    }
    ASSERT_TRUE(is_sound(sheet)) << round;
    expect_the_same_ends(sheet, Instant::max());
    ++passed;
  }
  EXPECT_GT(refused, 200);
  EXPECT_GT(passed, 500);
}

}  // namespace
}  // namespace freezeframe
