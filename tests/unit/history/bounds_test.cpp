// Events and gaps in traffic so calm that most roots and sections are skipped by their bounds.
#include <random>

#include "unit/history/rig.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage::bounds_test {
namespace {

constexpr Instant start{Duration{1'800'000'000'000'000'000}};
constexpr std::uint32_t sensors = 20;
const std::vector<Threshold> low{{1, 2, ChannelType::float32, Threshold::Comparison::below, 50}};

class Bounded : public testing::TestWithParam<int> {
 protected:
  Bounded() {
    rig.shape.log_bytes = 96 << 10;
    rig.shape.block_bytes = 24 << 10;
    rig.restart();
    Config config;
    config.streams_opened = 2;
    config.streams = {{StreamId{1}}, {StreamId{2}}};
    rig.configure(config);
  }

  std::int64_t below(std::int64_t bound) { return static_cast<std::int64_t>(random_() % bound); }

  // Once in `calm` times a sensor changes its level, pauses, or has one odd record. It also changes
  // its stream, and often has two records at one instant.
  void grow(int milliseconds, std::int64_t calm) {
    for (int step = 0; step < milliseconds; ++step) {
      now += 1ms;
      std::array<BatchContent, 2> contents;
      for (std::uint32_t id = 0; id < sensors; ++id) {
        Sensor& sensor = sensors_.at(id);
        if (below(calm) == 0) sensor.level = 100 - sensor.level;
        if (below(calm) == 0) sensor.stream = 1 - sensor.stream;
        if (below(calm) == 0) sensor.resumes = now + 1ms * below(12);
        for (std::uint32_t i = 0; now >= sensor.resumes && i <= id % 2; ++i) {
          const bool strays = below(calm) == 0;
          add(id, i, calm, contents.at(strays ? 1 - sensor.stream : sensor.stream).saved);
        }
      }
      const std::uint64_t number = (now - start) / 1ms;
      for (const StreamId stream : {StreamId{1}, StreamId{2}}) {
        ASSERT_TRUE(rig->append(encode_batch(stream, number, now, contents.at(raw(stream) - 1))));
        rig.run();
        rig->deliver(stream, number);
      }
      rig->settle(now);
      rig.run(20ms);
    }
  }

  RangeQuery query_of(Instant from, Instant to, std::uint32_t count) {
    RangeQuery query{from, to, std::vector<SensorId>()};
    for (std::uint32_t id = 0; id < count; ++id) query.sensors->push_back(SensorId{id});
    return query;
  }

  template <class Take>
  void read_pages(RangeQuery query, Take take) {
    for (bool more = true; more; more = query.after.has_value()) {
      const auto page = std::get<RangeAnswer>(rig.ask(query).value().body);
      take(page);
      query.after = page.next;
    }
  }

  static std::vector<RangePosition> crossings_in(const Records& records, const RangeQuery& query) {
    std::vector<RangePosition> found;
    std::vector states(sensors, ThresholdStates(low));
    for (std::size_t row = 0; row < records.size(); ++row) {
      if (records.stamp[row] <= query.from || records.stamp[row] > query.to) continue;
      if (raw(records.sensor[row]) >= query.sensors->size()) continue;
      states[raw(records.sensor[row])].take(
          records, row, [&](auto...) { found.push_back(position_of(records, row)); });
    }
    std::ranges::sort(found);
    return found;
  }

  void check_events(RangeQuery query) {
    query.channels = {{.thresholds = low}};
    Records given;
    read_pages(query, [&](const RangeAnswer& page) {
      Records records;
      EXPECT_TRUE(decode_records(page.records.span(), records));
      given.append(records, 0, records.size());
    });
    EXPECT_EQ(crossings_in(given, query), crossings_in(saved_, query));
  }

  void check_gaps(RangeQuery query) {
    query.steps = {{SensorId{0}, 1500us}};
    Stretches given(query.steps);
    read_pages(query, [&](const RangeAnswer& page) {
      for (const Stretch& stretch : page.stretches) given.add(stretch);
    });
    std::vector<Stretch> cut = given.take();
    for (Stretch& stretch : cut) {
      stretch.first = std::max(stretch.first, query.from + 1ms);
      stretch.last = std::min(stretch.last, query.to);
    }
    std::erase_if(cut, [](const Stretch& stretch) { return stretch.first > stretch.last; });
    Stretches real(query.steps);
    real.add(saved_, query.from, query.to, *query.sensors);
    EXPECT_EQ(cut, real.take());
  }

  Rig rig;
  Instant now = start;

 private:
  struct Sensor {
    float level = 60;
    std::size_t stream = 0;
    Instant resumes = start;
    std::uint64_t seq = 0;
  };

  void add(std::uint32_t id, std::uint32_t logical, std::int64_t calm, Records& into) {
    Sensor& sensor = sensors_.at(id);
    float value = below(calm) == 0 ? 100 - sensor.level : sensor.level;
    if (below(10) == 0) value = NAN;
    const bool bad = below(10) == 0;
    Bytes values(size_of(layout_));
    store(values.data() + 2, bad ? 0 : value);
    const Key key{SensorId{id}, 1, ++sensor.seq};
    saved_.push_back({key, {now, logical}, {}, bad ? flag::bad_data : 0, &layout_, values});
    into.push_back(saved_[saved_.size() - 1]);
  }

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  const Layout layout_{field_of(ChannelType::uint16), field_of(ChannelType::float32)};
  std::array<Sensor, sensors> sensors_;
  Records saved_;
};

TEST_P(Bounded, EventsAndGapsAreThoseOfTheRecords) {
  for (int round = 0; round < 12 && !HasFailure(); ++round) {
    grow(20, GetParam() % 2 == 0 ? 15 : 150);
    if (below(4) == 0) {
      rig.restart();
      grow(1, 150);
    }
    for (int read = 0; read < 10; ++read) {
      const auto any = [&] { return now - 1ms * below(read < 5 ? 20 : (now - start) / 1ms); };
      const auto [from, to] = std::minmax({any(), any()});
      RangeQuery query = query_of(from, to, below(3) == 0 ? 3 : sensors);
      query.records_max = 1 + below(200);
      check_events(query);
      check_gaps(query);
    }
  }
  EXPECT_GT(rig->base(), start + 150ms);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Bounded, testing::Range(0, 8));

using Calm = Bounded;

TEST_P(Calm, TrafficIsNotReadAgain) {
  rig.shape.log_bytes = 512 << 10;
  rig.restart();
  grow(500, INT64_MAX);
  const auto bytes_read = [&](auto read) {
    const std::uint64_t before = rig.disk.bytes_read();
    read();
    return rig.disk.bytes_read() - before;
  };
  for (const auto& [from, to] : {std::pair(start, rig->base()), std::pair(rig->base(), now)}) {
    const RangeQuery query = query_of(from, to, sensors);
    const std::uint64_t every_record = bytes_read([&] { read_pages(query, [](const auto&) {}); });
    if (to == now) check_gaps(query);  // The roots got their bounds as they were written.
    EXPECT_LT(20 * bytes_read([&] { check_gaps(query); }), every_record);
    EXPECT_LT(3 * bytes_read([&] { check_events(query); }), every_record);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Calm, testing::Values(0));

}  // namespace
}  // namespace freezeframe::storage::bounds_test
