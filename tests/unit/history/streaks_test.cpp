// Untidy traffic gives the same answers from streaks as from a plain table of its records.
#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <random>

#include "history/digest.h"
#include "history/keys/sensor_tails.h"
#include "history/reading/latest.h"
#include "support/table_bodies.h"
#include "wire/records_encoding.h"
#include "wire/sheet_writer.h"

namespace freezeframe::storage {
namespace {

class Streaks : public testing::Test {
 protected:
  static constexpr Instant start{1'800'000'000s};

  bool one_in(std::uint64_t count) { return random() % count == 0; }
  Instant some_instant() { return start + Duration(random() % 30'000'000); }

  void add_sensor(SensorId sensor, Records& records) {
    const Layout layout{field_of(ChannelType::blob, std::array{0, 3, 16, 24, 80}[random() % 5])};
    const double period = std::array{1e6, 1e9 / 4800, 250e3, 300.0, 1.0}[random() % 5];
    const double drift = one_in(3) ? 1.00003 : 1;
    const bool keyed_by_time = one_in(5);
    const std::uint64_t first =
        std::array{0UL, automatic_seq_min - 9, UINT64_MAX - 9}[random() % 3];
    const Duration phase(random() % 1'000'000);
    Bytes values(size_of(layout));
    for (std::uint64_t nth = 0, count = random() % (one_in(200) ? 9000 : 40); nth < count; ++nth) {
      const bool flawed = count < 40 && one_in(8);
      if (flawed && one_in(3)) continue;
      const auto tick = static_cast<std::int64_t>(period * static_cast<double>(nth));
      const Duration jitter(flawed && one_in(2) ? random() % 400 : 0);
      const Duration drifted(static_cast<std::int64_t>(static_cast<double>(tick) * drift));
      std::ranges::generate(values, std::ref(random));
      records.push_back({{sensor, flawed && one_in(5), first + (keyed_by_time ? tick : nth)},
                         {start + phase + drifted - jitter, flawed && one_in(5)},
                         SensorTime{Duration{tick}},
                         flawed && one_in(5),
                         &layout,
                         values});
    }
  }

  // In order of arrival.
  BatchContent draw() {
    Records all;
    for (std::uint32_t id = 0; id < 12; ++id) {
      if (!one_in(4)) add_sensor(SensorId{id * id * id * 97}, all);
    }
    std::vector<std::uint32_t> rows(all.size());
    std::iota(rows.begin(), rows.end(), 0);
    std::ranges::stable_sort(rows, {}, [&](std::uint32_t row) { return all.time[row]; });
    BatchContent content;
    content.saved.append(all, rows);
    return content;
  }

  Selection some_sensors() {
    if (one_in(3)) return {};
    std::vector<SensorId> sensors;
    for (std::uint32_t id = 0; id < 13; ++id) {
      if (one_in(2)) sensors.push_back(SensorId{id * id * id * 97 + one_in(4)});
    }
    return sensors;
  }

  static std::shared_ptr<const BatchView> view_of(const Body& body) {
    return BatchView::of(make_batch(StreamId{1}, 1, start - 1s, body)).value();
  }

  static Bytes by_key(const Records& records, const Selection& sensors = {}) {
    std::map<Key, std::size_t> rows;
    for (std::size_t row = 0; row < records.size(); ++row)
      EXPECT_TRUE(rows.emplace(records[row].key, row).second);
    Records sorted;
    for (const auto& [key, row] : rows) {
      if (selects(sensors, key.sensor)) sorted.push_back(records[row]);
    }
    return encoded(sorted);
  }

  std::mt19937_64 random{1};
};

TEST_F(Streaks, HoldTheSameRecordsInEitherFormOfBody) {
  for (int round = 0; round < 300; ++round) {
    const BatchContent content = draw();
    for (const Body& body : {encode_body(content), with_a_table(encode_body(content))}) {
      const Selection sensors = some_sensors();
      Records read;
      view_of(body)->get_saved(read, sensors);
      ASSERT_EQ(by_key(read), by_key(content.saved, sensors)) << round;
    }
  }
}

TEST_F(Streaks, MayBeCutAndWrittenAgain) {
  SheetWriter writer;
  for (int round = 0; round < 300; ++round) {
    const BatchContent content = draw();
    const auto view = view_of(encode_body(content));
    for (const Sheet& sheet : view->sheets()) {
      writer.begin(sheet.layout());
      for (std::size_t i = 0; i < sheet.size(); ++i) {
        const Instant cut = some_instant();
        writer.add(sheet[i].within(beginning_of_time, cut));
        writer.add(sheet[i].within(cut, end_of_time));
      }
    }
    Records read;
    view_of(encode_body(writer, {}))->get_saved(read);
    ASSERT_EQ(by_key(read), by_key(content.saved)) << round;
  }
}

TEST_F(Streaks, GiveTheDigestAndThePictureOfAnySpan) {
  for (int round = 0; round < 300; ++round) {
    const BatchContent content = draw();
    const Records& all = content.saved;
    const auto view = view_of(encode_body(content));
    const Instant at = one_in(2) ? some_instant() : all.stamp[random() % all.size()];
    const Instant after = at - (some_instant() - start);
    ASSERT_EQ(digest_of(*view, after, at), digest_of(all, after, at)) << round;
    ASSERT_EQ(digest_of(*view, beginning_of_time, at), digest_of(all, beginning_of_time, at))
        << round;
    ASSERT_EQ(digest_of(*view, at, end_of_time), digest_of(all, at, end_of_time)) << round;

    const Selection sensors = some_sensors();
    std::map<SensorId, std::size_t> best;
    for (std::size_t row = 0; row < all.size(); ++row) {
      if (all.stamp[row] > at || !selects(sensors, all.sensor[row])) continue;
      std::size_t& kept = best.try_emplace(all.sensor[row], row).first->second;
      if (all.rank(row) > all.rank(kept)) kept = row;
    }
    Records picture;
    for (const auto& [sensor, row] : best) picture.push_back(all[row]);
    Latest latest;
    latest.offer(*view, after, sensors);
    latest.offer(*view, at, sensors);
    ASSERT_EQ(encoded(latest.rows()), encoded(picture)) << round;
  }
}

TEST_F(Streaks, GiveEachKeyThatTheyHaveAndNoOther) {
  for (int round = 0; round < 100; ++round) {
    const BatchContent content = draw();
    const auto view = view_of(encode_body(content));
    std::map<Key, Stamp> stamps;
    for (std::size_t row = 0; row < content.saved.size(); ++row)
      stamps[content.saved[row].key] = content.saved[row].stamp;
    for (int tries = 0; tries < 100; ++tries) {
      Key key = content.saved[random() % content.saved.size()].key;
      key.seq += random() % 3 - 1;
      const std::optional<Record> found = view->find(key);
      ASSERT_EQ(found.has_value(), stamps.contains(key)) << round;
      ASSERT_TRUE(!found || found->stamp == stamps[key]) << round;
    }
  }
}

TEST_F(Streaks, LeaveTheSameTailsAsTheirRecordsOneByOne) {
  BatchReader reader;
  const auto add = [&](SensorTails& tails, const BatchContent& content) {
    const BatchRef batch{.number = 1, .seal = start, .recent = view_of(encode_body(content))};
    ASSERT_TRUE(tails.add({batch}, reader));
  };
  for (int round = 0; round < 60; ++round) {
    SensorTails whole;
    SensorTails singly;
    for (const BatchContent& content : {draw(), draw()}) {
      add(whole, content);
      for (std::size_t row = 0; row < content.saved.size(); ++row) {
        BatchContent one;
        one.saved.push_back(content.saved[row]);
        add(singly, one);
      }
    }
    ASSERT_EQ(serialize(whole), serialize(singly)) << round;
  }
}

TEST_F(Streaks, OfASteadySensorTakeAboutAByteForEachRecord) {
  const Layout layout{field_of(ChannelType::boolean)};
  const Bytes values{1};
  BatchContent content;
  for (std::uint64_t nth = 0; nth < 4000; ++nth) {
    const Duration at(nth * 1'000'000'000 / 4800);
    content.saved.push_back({{{}, 0, nth}, {start + at}, SensorTime{at}, 0, &layout, values});
  }
  EXPECT_LT(encode_body(content).bytes.size(), 4000 * 2.1);
}

}  // namespace
}  // namespace freezeframe::storage
