// A window and a frame are short cuts, and must give what the long way gives.
#include <gtest/gtest.h>

#include <random>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

// Keys that are overtaken, lost and repeated, with times that now and then fall or leap. Some
// counts are mixed with automatic keys, which rise by any step.
std::vector<std::pair<Key, Instant>> rough_count(std::mt19937_64& random) {
  const auto one_in = [&](unsigned odds) { return random() % odds == 0; };
  const std::uint64_t jitter = 1 + random() % 12;
  std::multimap<std::uint64_t, std::pair<Key, Instant>> by_arrival;
  Instant time{1'000'000s};
  const std::uint64_t automatic_from = random() % 600;
  for (std::uint64_t seq = 0; seq < 300; ++seq) {
    time += one_in(100) ? 5s : 1ms;
    Key key{{}, seq < 200 ? 1U : 2U, seq % 200};
    if (automatic_from % 2 == 0) key.session -= 1;
    if (seq >= automatic_from / 4 && automatic_from < 300 && !one_in(100))
      key = {{}, 0, automatic_seq_min + seq * 4096 + random() % 4096};
    const Instant given = one_in(30) ? time - 1ms * static_cast<int>(random() % 4) : time;
    const int copies = one_in(40) ? 0 : one_in(40) ? 2 : 1;
    for (int copy = 0; copy < copies; ++copy) {
      by_arrival.insert({seq + random() % jitter, {key, given}});
    }
  }
  std::vector<std::pair<Key, Instant>> records;
  for (const auto& [arrival, record] : by_arrival) records.push_back(record);
  return records;
}

// "Known", "late" and "out of order" are told apart by the logical part of an impossible stamp.
Stamp the_long_way(Stamper& stamper, const Key& key, Instant base, Instant seal) {
  if (!stamper.seen().surely_new(key)) return {beginning_of_time, 0};
  if (base <= seal) {
    stamper.pass(key);
    return {beginning_of_time, 1};
  }
  return stamper.place(key, base, true, {base}).value_or(Stamp{beginning_of_time, 2});
}

TEST(Window, GivesTheVerdictsAndStampsOfItsStamper) {
  std::size_t saved = 0;
  std::size_t automatic = 0;
  std::size_t rejected = 0;
  for (std::uint64_t seed = 0; seed < 600; ++seed) {
    std::mt19937_64 random(seed);
    const Duration lateness = 1ms * static_cast<int>(random() % 20) - 3ms;
    Stamper alone;
    Stamper behind;
    Window window;
    Instant seal = beginning_of_time;
    for (const auto& [key, base] : rough_count(random)) {
      seal = std::max(seal, base - lateness);
      const Stamp expected = the_long_way(alone, key, base, seal);
      if (base > seal && window.save(key, base)) {
        ++(is_automatic(key) ? automatic : saved);
        ASSERT_EQ(expected, Stamp{base}) << "seed " << seed;
      } else if (base <= seal && window.reject(key)) {
        ++rejected;
        ASSERT_EQ(expected, (Stamp{beginning_of_time, 1})) << "seed " << seed;
      } else {
        window.close(behind);
        ASSERT_EQ(expected, the_long_way(behind, key, base, seal)) << "seed " << seed;
        ASSERT_EQ(alone.reported(), behind.reported()) << "seed " << seed;
        window.open(behind);
      }
    }
  }
  EXPECT_GT(saved, 20'000U);
  EXPECT_GT(automatic, 2'000U);
  EXPECT_GT(rejected, 1'000U);
}

TEST(Window, StampsRecordsWithNoTimeAsItsStamperDoes) {
  std::mt19937_64 random(1);
  Stamper alone;
  Stamper behind;
  Window window;
  Instant clock{1'000'000s};
  std::size_t saved = 0;
  for (std::uint64_t nth = 1; nth < 5000; ++nth) {
    clock += 1ms * (random() % 3 == 0 ? static_cast<int>(random() % 8) - 1 : 0);
    const bool timed = random() % 10 == 0;
    const Key key = random() % 50 == 0 ? Key{{}, 0, nth} : Key{{}, 0, automatic_seq_min + 9 * nth};
    const std::optional<Stamp> expected = alone.place(key, clock, timed, {clock});
    std::optional<Stamp> stamp = timed ? std::nullopt : window.save_untimed(key, clock);
    if (timed && window.save(key, clock)) stamp = {clock};
    saved += stamp ? 1 : 0;
    if (!stamp) {
      window.close(behind);
      stamp = behind.place(key, clock, timed, {clock});
      window.open(behind);
    }
    ASSERT_EQ(stamp, expected) << nth;
  }
  EXPECT_GT(saved, 3000U);
}

// Twelve sensors of two groups and two layouts, which are mostly in step.
class Concentrator {
 public:
  // With `backlog`, the first rounds come before the groups have opened its streams.
  Concentrator(std::uint64_t seed, bool in_frames, bool backlog = false)
      : random_(seed),
        in_frames_(in_frames),
        backlog_(backlog),
        rig_({.groups = 2, .lateness = backlog ? 100ms : 2ms}) {
    const Layout whole{field_of(ChannelType::int64)};
    for (std::uint32_t each = 0; each < 12; ++each) {
      const Timing timing{.rate = 1000, .rising = each != 3};
      sensors_.push_back(rig_.add_sensor(each / 7, timing, each == 9 ? whole : Layout{Field{}}));
    }
    station_ = &rig_.add_gateway(sensors_, {.slot = "north"}, !backlog);
    station_->shares_tickets = true;
  }

  // All that was stored and answered.
  auto run() {
    rig_.run_rounds(120, [&](std::uint64_t seq) {
      for (const std::uint32_t group : {0, 1}) rig_.pause_group(group, backlog_ && seq < 40);
      if (seq == 60) rig_.move_sensor(sensors_[4], 1);
      offer_round(seq);
    });
    rig_.run_for(250ms);
    std::vector<std::tuple<Key, Stamp, SensorTime, std::uint32_t, Layout, Bytes>> stored;
    for (const std::uint32_t group : {0, 1}) {
      const Records records = rig_.stored(group);
      for (std::size_t row = 0; row < records.size(); ++row) {
        const Record record = records[row];
        stored.emplace_back(record.key, record.stamp, record.time, record.flags, *record.layout,
                            Bytes(record.values.begin(), record.values.end()));
      }
    }
    EXPECT_EQ(station_->core().status().pending, 0U);
    EXPECT_GT(stored.size(), 1000U);
    return std::pair(stored, station_->by_key);
  }

 private:
  bool one_in(unsigned odds) { return random_() % odds == 0; }

  void offer_round(std::uint64_t seq) {
    std::vector<Offer> offers;
    std::array<std::array<std::uint8_t, 8>, 12> values{};
    const Instant time = rig_.now() - (one_in(20) ? 10ms : 0ms);
    for (const SensorId sensor : sensors_) {
      store(values[raw(sensor)].data(), seq * 100 + raw(sensor));
      if (one_in(40)) continue;
      offers.push_back({{sensor, 1, one_in(60) ? seq - 1 : seq},
                        SensorTime{time.time_since_epoch()},
                        one_in(50) ? flag::trigger : 0,
                        values[raw(sensor)]});
      if (!in_frames_) offers.back().ticket = raw(sensor);  // Or a backlog would join them again.
    }
    if (one_in(10)) std::ranges::copy(std::vector(offers), std::back_inserter(offers));
    const std::size_t step = in_frames_ ? offers.size() : 1;
    for (std::size_t at = 0; at < offers.size(); at += step) {
      station_->core().offer(std::span(offers).subspan(at, step), station_->seat.now());
    }
    station_->seat.due = long_ago;
  }

  std::mt19937_64 random_;
  bool in_frames_;
  bool backlog_;
  Rig rig_;
  std::vector<SensorId> sensors_;
  Station* station_ = nullptr;
};

TEST(Frame, IsStoredAndAnsweredAsItsRecordsAreOneByOne) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    EXPECT_TRUE(Concentrator(seed, true).run() == Concentrator(seed, false).run()) << seed;
  }
}

TEST(Frame, InABacklogIsStoredAndAnsweredAsItsRecordsAreOneByOne) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    EXPECT_TRUE(Concentrator(seed, true, true).run() == Concentrator(seed, false, true).run())
        << seed;
  }
}

}  // namespace
}  // namespace freezeframe::gateway
