#include "wire/batch.h"
#include "support/expected_to_fail.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "wire/batch_view.h"
#include "wire/records_encoding.h"

namespace freezeframe {
namespace {

const Layout pair_layout{field_of(ChannelType::uint16), field_of(ChannelType::boolean)};
const Layout blob_layout{field_of(ChannelType::blob, 5)};

Instant at(std::int64_t nanoseconds) { return Instant{Duration{nanoseconds}}; }

Records random_records(std::mt19937_64& random) {
  Records records;
  const auto bits = 2 + random() % 62;
  const auto draw = [&] { return random() >> (64 - bits); };
  for (auto count = random() % 40; count > 0; --count) {
    const Layout& layout = random() % 3 == 0 ? blob_layout : pair_layout;
    const Bytes values(size_of(layout), static_cast<std::uint8_t>(random()));
    records.push_back(
        {{static_cast<SensorId>(draw()), static_cast<std::uint32_t>(draw()), draw() * 2},
         {at(static_cast<std::int64_t>(draw() / 2 - (random() >> 2 >> (64 - bits)))),
          static_cast<std::uint32_t>(draw())},
         SensorTime{Duration{random()}},
         static_cast<std::uint32_t>(draw()),
         &layout,
         values});
  }
  return records;
}

void expect_same(const Records& a, const Records& b) {
  ASSERT_EQ(a.size(), b.size());
  for (std::size_t i = 0; i < a.size(); ++i) {
    EXPECT_EQ(std::tuple(a[i].key, a[i].stamp, a[i].time, a[i].flags, *a[i].layout),
              std::tuple(b[i].key, b[i].stamp, b[i].time, b[i].flags, *b[i].layout));
    EXPECT_TRUE(std::ranges::equal(a[i].values, b[i].values));
  }
}

TEST(RecordsEncoding, KeepsItsBytes) {
  Records records;
  const Bytes values{0xAA, 0xBB, 1};
  records.push_back(
      {{SensorId{5}, 1, 9}, {at(1000)}, SensorTime{Duration{999}}, 0, &pair_layout, values});
  records.push_back(
      {{SensorId{7}, 1, 9}, {at(1300)}, SensorTime{Duration{1299}}, 0, &pair_layout, values});
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(encoded(records), "")),
            "02000000"                    // Two records.
            "0105000000000000000002"      // Sensor: one byte wide, from 5.
            "000100000000000000"          // Session.
            "000900000000000000"          // Sequence number.
            "02e80300000000000000002c01"  // Stamp: two bytes wide, from 1000.
            "000000000000000000"          // Logical count.
            "00ffffffffffffffff"          // Sensor time less stamp.
            "000000000000000000"          // Flags.
            "01000000020000000304"        // One layout, of two fields.
            "000000000000000000"          // Layout of each record.
            "aabb01aabb01");
}

TEST(RecordsEncoding, ReadsWhatItWroteAtEveryWidth) {
  std::mt19937_64 random(1);
  Records read;
  for (int round = 0; round < 2000; ++round) {
    const Records records = random_records(random);
    ASSERT_TRUE(decode_records(encoded(records), read));
    expect_same(records, read);
  }
}

TEST(RecordsEncoding, DoesNotDependOnHowTheTableWasBuilt) {
  std::mt19937_64 random(2);
  for (int round = 0; round < 200; ++round) {
    const Records records = random_records(random);
    Records rebuilt;
    rebuilt.intern({field_of(ChannelType::int64)});
    rebuilt.intern(blob_layout);
    std::vector<std::uint32_t> rest(records.size() - records.size() / 2);
    std::iota(rest.begin(), rest.end(), records.size() / 2);
    rebuilt.append(records, 0, records.size() / 2);
    rebuilt.append(records, rest);
    EXPECT_EQ(encoded(rebuilt), encoded(records));
  }
}

TEST(RecordsEncoding, OfSeveralTablesIsThatOfTheWhole) {
  std::mt19937_64 random(3);
  for (int round = 0; round < 2000; ++round) {
    const std::array parts{random_records(random), random_records(random), random_records(random)};
    Records whole;
    for (const Records& part : parts) whole.append(part, 0, part.size());
    ASSERT_EQ(encoded(std::array{parts.data(), &parts[1], &parts[2]}), encoded(whole));
  }
}

TEST(RecordsEncoding, RefusesEveryTruncation) {
  std::mt19937_64 random(3);
  const Bytes bytes = encoded(random_records(random));
  Records read;
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode_records(ByteSpan(bytes).first(size), read)) << size;
  }
}

Body small_body() {
  BatchContent content;
  const Bytes values{0xAA, 0xBB, 1};
  const auto add = [&](std::uint32_t sensor, std::uint64_t seq, std::int64_t stamp) {
    content.saved.push_back({{SensorId{sensor}, 1, seq},
                             {at(stamp)},
                             SensorTime{Duration{stamp - 1}},
                             0,
                             &pair_layout,
                             values});
  };
  add(7, 20, 1100);
  add(5, 9, 1000);
  add(5, 10, 1333);
  add(5, 11, 1667);
  return encode_body(content);
}

TEST(Sheets, KeepTheirBytes) {
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(small_body().bytes.span(), "")),
            "9f000080"                  // 159 bytes of sheets.
            "020000000304"              // The layout.
            "0400000002000000"          // Four records, in two streaks.
            "aabb01aabb01aabb01aabb01"  // Their values.
            "0105000000000000000002"    // Sensor.
            "0103000000000000000001"    // End.
            "000100000000000000"        // Session.
            "000000000000000000"        // Logical count.
            "000000000000000000"        // Flags.
            "0100000000000000000600"    // The first one's stamps and times wobble.
            "010900000000000000000b"    // Sequence number,
            "000100000000000000"        // and its step.
            "01e8030000000000000064"    // Stamp,
            "004d01000000000000"        // and its step.
            "00ffffffffffffffff"        // Sensor time less stamp,
            "000000000000000000"        // and its step.
            "00010000010002"            // The wobbles: none, its own, and the same.
            "0000000000000000");
}

// A batch that is only viewed is acked, and must read soundly whenever it is needed later.
TEST(Sheets, ThatAreAcceptedAreSoundWhateverTheirBytes) {
  std::mt19937_64 random(1);
  Records records;
  for (int round = 0; round < 100'000; ++round) {
    const Body sound = round % 4 == 0 ? encode_body({random_records(random)}) : small_body();
    ASSERT_TRUE(BatchView::of_body(sound.bytes));
    Bytes bytes(sound.bytes.span().begin(), sound.bytes.span().end());
    for (auto flips = random() % 3; flips > 0 && !bytes.empty(); --flips)
      bytes[random() % bytes.size()] = random() % 9;
    const Result<BatchView> view = BatchView::of_body(SharedBytes(bytes));
    if (!view) continue;
    view->get_saved(records);
    std::size_t row = 0;
    view->for_each_streak({}, [&](const Streak& streak) {
      for (std::uint32_t i = 0; i < streak.count; ++i, ++row) {
        ASSERT_EQ(streak.count_through(records.stamp.at(row)), i + 1) << round;
        ASSERT_TRUE(view->find(records[row].key)) << round;
      }
    });
    ASSERT_EQ(row, records.size());
  }
}

class BatchTest : public testing::Test {
 protected:
  void SetUp() override {
    std::mt19937_64 random(4);
    content.saved = random_records(random);
    content.rejected = random_records(random);
    content.reasons.assign(content.rejected.size(), Verdict::late);
    content.notes.push_back({SensorId{1}, SensorNote::Move{GroupId{2}, at(3)}});
    batch = encode_batch(StreamId{1}, 2, at(3), content);
  }

  BatchContent content;
  Batch batch;
};

TEST_F(BatchTest, ReadsWhatItWrote) {
  BatchContent read;
  ASSERT_TRUE(checksum_matches(batch));
  ASSERT_TRUE(decode_batch(batch, read));
  std::vector<std::uint32_t> order;
  encode_body(content, &order);
  Records by_sensor;
  by_sensor.append(content.saved, order);
  expect_same(read.saved, by_sensor);
  EXPECT_EQ(std::set(order.begin(), order.end()).size(), content.saved.size());
  expect_same(read.rejected, content.rejected);
  EXPECT_EQ(read.reasons, content.reasons);
  EXPECT_EQ(read.notes.at(0).move->group, GroupId{2});
}

TEST_F(BatchTest, ChecksumSeesDamageAtEveryOffset) {
  for (std::size_t offset = 0; offset < batch.body.size(); ++offset) {
    Bytes body(batch.body.span().begin(), batch.body.span().end());
    body[offset] ^= 0x10;
    Batch damaged = batch;
    damaged.body = SharedBytes(body);
    EXPECT_FALSE(checksum_matches(damaged)) << offset;
  }
  ++batch.number;
  EXPECT_FALSE(checksum_matches(batch));
}

TEST_F(BatchTest, MayNotHideARecordOutsideItsSpan) {
  batch.least += Duration{1};
  EXPECT_FALSE(decode_batch(batch, content));
}

// Where a word's low half equals that of XXH3's key, only the sum of the high halves counts.
TEST(BatchChecksum, DiffersForBodiesThatWereChosenToCollide) {
  const auto checksum_with_a_one_at = [](std::size_t place) {
    Bytes body(512);
    store(body.data(), std::uint32_t{0x396cfeb8});
    store(&body[64], std::uint32_t{0x2c81017c});
    body[place] = 1;
    return make_batch(StreamId{1}, 1, Instant(), {SharedBytes(std::move(body))}).checksum;
  };
  const ExpectedToFail known("checksum_with_a_one_at");
  EXPECT_NE(checksum_with_a_one_at(4), checksum_with_a_one_at(68));
}

}  // namespace
}  // namespace freezeframe
