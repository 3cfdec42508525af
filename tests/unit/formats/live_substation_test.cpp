// The times of Sampled Values and GOOSE as a gateway hears them, through stalls and leap seconds.
#include <gtest/gtest.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "base/host.h"
#include "formats/iec61850/goose_stream.h"
#include "formats/iec61850/sampled_stream.h"

namespace freezeframe::formats::iec61850::live_substation_test {
namespace {

using Given =
    std::vector<std::pair<SensorTime, bool>>;  // Each with whether it is of a leap second.

struct Recorder : Sink {
  explicit Recorder(Given& to) : given(to) {}
  void on_described(const Stream& /*stream*/) override {}
  std::uint8_t* add(SensorTime time, Instant /*arrival*/, std::uint32_t flags) override {
    given.emplace_back(time, (flags & flag::leap_second) != 0);
    return nullptr;
  }

  Given& given;
};

class LiveSubstation : public testing::Test {
 protected:
  static constexpr int rate = 4000;
  static constexpr Duration period = 250us;
  static constexpr SensorTime midnight{1'483'228'800s};
  static constexpr SensorTime start = midnight - 100s;

  LiveSubstation() {
    samples.sink = std::make_unique<Recorder>(given);
    relay.sink = std::make_unique<Recorder>(given);
  }

  // The unit's samples of that long. A path that is behind delivers ten times as fast.
  void sample_for(Duration length, int copies = 1) {
    for (const auto end = number + length / period; number < end; ++number) {
      if (copies == 0) continue;
      now.at = std::max(now.at + period / 10, Instant{number * period + 1ms});
      expected.emplace_back(start + number * period, false);
      for (int copy = 0; copy < copies; ++copy) {
        ++samples.frames;
        port.leap.follow(now.time(), now.lead);
        samples.take({.count = static_cast<std::uint32_t>(number % rate), .synch = 2, .data = data},
                     now, port);
      }
    }
  }

  void trip_at(SensorTime time) {
    now.at = Instant{time.time_since_epoch() - now.lead + 1ms};
    relay.take({.changed = time, .state = ++state, .entries = {{Entry::Kind::boolean, 1}}}, now);
  }

  Given given;
  Given expected;
  Port port{.options = {.rate = rate}};
  std::size_t held_bytes = 0;
  const Bytes data = Bytes(8);
  SampledStream samples{{.shape = 8}, "MU", port, held_bytes};
  GooseStream relay{{.protocol = Protocol::goose}, "Trip", port};
  Arrival now{{}, start.time_since_epoch()};
  std::int64_t number = 0;
  std::uint32_t state = 0;
};

TEST_F(LiveSubstation, SamplesThatTheirPathHoldsUpKeepTheirSecond) {
  for (const Duration stall : {450ms, 550ms, 800ms, 1000ms, 2300ms}) {
    for (const int copies : {1, 2}) {
      sample_for(copies == 1 ? 1950ms : 2050ms, copies);
      now.at += stall;
    }
  }
  sample_for(1s);
  for (int stalls = 0; stalls < 3; ++stalls) {
    now.at += 300ms;
    sample_for(10ms);
  }
  sample_for(6s);  // It catches up, so none is still held.
  EXPECT_TRUE(given == expected);
}

TEST_F(LiveSubstation, SoDoThoseAfterWholeSecondsWereLost) {
  for (const Duration lost : {1000ms, 3000ms, 700ms}) {
    sample_for(9s);  // A count with no break is believed once it has been steady for 8 s.
    sample_for(lost, 0);
  }
  sample_for(2s);
  EXPECT_TRUE(given == expected);
}

TEST_F(LiveSubstation, AndThoseAfterAQueueHasOverflowed) {
  for (const Duration lost : {900ms, 1020ms, 2050ms}) {
    sample_for(1500ms);
    now.at += lost + 270ms;
    sample_for(300ms);
    sample_for(lost, 0);
  }
  sample_for(1s);
  EXPECT_TRUE(given == expected);
}

TEST_F(LiveSubstation, EvenByJustASecond) {
  sample_for(1500ms);
  now.at += 1270ms;
  sample_for(300ms);
  sample_for(1s, 0);
  sample_for(10s);
  ASSERT_EQ(given.size(), expected.size());
  EXPECT_TRUE(std::equal(given.end() - rate, given.end(), expected.end() - rate));
}

TEST_F(LiveSubstation, HeldSamplesKeepTheirSecondIfTheFirstAreLost) {
  sample_for(1500ms);
  now.at += 1350ms;
  sample_for(200ms, 0);
  sample_for(3s);
  EXPECT_TRUE(given == expected);
}

TEST_F(LiveSubstation, SamplesFollowAClockThatIsSetRight) {
  now.lead -= 1s;
  sample_for(1500ms);
  now.lead += 1s;
  given = expected = {};
  sample_for(1s);
  EXPECT_TRUE(given == expected);
}

TEST_F(LiveSubstation, SamplesOfALeapSecondAreFlagged) {
  number = 98 * std::int64_t{rate};
  sample_for(2s);
  now.lead -= 1s;
  sample_for(2s);
  for (auto& [time, is_leap] : expected) {
    is_leap = time >= midnight && time < midnight + 1s;
    if (time >= midnight) time -= 1s;
  }
  EXPECT_TRUE(given == expected);
}

TEST_F(LiveSubstation, SoIsATripInIt) {
  trip_at(midnight - 200ms);
  now.lead -= 1s;
  trip_at(midnight - 700ms);
  trip_at(midnight + 100ms);
  EXPECT_TRUE(
      given ==
      (Given{{midnight - 200ms, false}, {midnight - 700ms, true}, {midnight + 100ms, false}}));
}

}  // namespace
}  // namespace freezeframe::formats::iec61850::live_substation_test
