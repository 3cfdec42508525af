// Sampled Values behind a queue or after a loss: none is good at a false time, and none is lost.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <deque>
#include <functional>
#include <memory>
#include <random>
#include <set>

#include "base/bytes.h"
#include "base/codec.h"
#include "base/host.h"
#include "formats/iec61850/sampled_stream.h"
#include "support/expected_to_fail.h"

namespace freezeframe::formats::iec61850::queued_samples_test {
namespace {

constexpr int rate = 4000;
constexpr Duration period = 250us;
constexpr SensorTime start{1'700'000'000s};

struct Given {
  SensorTime time;
  std::uint32_t flags = 0;
  std::array<std::uint8_t, 6> values{};  // Its number, and a quality.
  bool is_in_doubt = false;

  bool is_good() const { return (flags & flag::bad_data) == 0; }
  bool is_right() const { return time == start + load<std::uint32_t>(values.data()) * period; }
};

struct Recorder : Sink {
  explicit Recorder(std::deque<Given>& to) : given(to) {}
  void on_described(const Stream& /*stream*/) override {}
  std::uint8_t* add(SensorTime time, Instant /*arrival*/, std::uint32_t flags) override {
    const bool is_in_doubt = time >= doubted.first && time <= doubted.second;
    return given.emplace_back(Given{time, flags, {}, is_in_doubt}).values.data();
  }
  void on_seconds_in_doubt(SensorTime first, SensorTime last) override {
    for (Given& each : given) each.is_in_doubt |= each.time >= first && each.time <= last;
    doubted = {first, last};
  }

  std::deque<Given>& given;
  std::pair<SensorTime, SensorTime> doubted;  // The last span, which may reach ahead.
};

// A unit, a queue that drops what finds no room, and a listener.
struct Path {
  Path() { listen(); }

  void listen() {
    stream = std::make_unique<SampledStream>(Identity{.shape = 8}, "MU", port, held_bytes);
    stream->sink = std::make_unique<Recorder>(given);
  }

  void hear(std::uint32_t sample, Instant at, const Port& by) {
    std::array<std::uint8_t, 8> data{};
    boost::endian::store_big_u32(data.data(), sample);
    const Arrival arrival{at, start.time_since_epoch() + clock_error};
    ++heard;
    ++stream->frames;
    stream->tick(arrival);
    Sample taken{.count = sample % rate, .synch = synch, .data = data};
    if (refreshed) taken.refreshed = start + refreshed(sample * period);
    stream->take(taken, arrival, by);
  }

  void run(Duration length) {
    for (const auto end = number + length / period; number < end; ++number) {
      const Instant sent{number * period + delay};
      if (beside) beside(number, sent);
      while (!queue.empty() && queue.front() <= sent) queue.pop_front();
      if (std::ssize(queue) >= room / period) continue;
      free_at = std::max(sent, free_at + std::chrono::round<Duration>(period / speed));
      queue.push_back(free_at);
      if (carry) {
        carry(number, free_at);
      } else {
        hear(number, free_at, port);
      }
    }
  }

  void lose(Duration length) { number += static_cast<std::uint32_t>(length / period); }
  void stall(Duration length) { free_at = std::max(free_at, Instant{number * period}) + length; }

  std::ptrdiff_t wrong() const {
    return std::ranges::count_if(given,
                                 [](const Given& g) { return g.is_good() && !g.is_right(); });
  }

  std::ptrdiff_t wrong_and_not_in_doubt() const {
    return std::ranges::count_if(
        given, [](const Given& g) { return g.is_good() && !g.is_right() && !g.is_in_doubt; });
  }

  std::ptrdiff_t not_good() const { return heard - std::ranges::count_if(given, &Given::is_good); }

  Duration room = 100s;
  double speed = 10;
  Duration delay = 1ms;
  Duration clock_error{};
  std::uint8_t synch = 2;
  std::function<Duration(Duration)> refreshed;  // Gives a sample's refrTm from its time.

  // These are told of each sample as it is sent, and in the listener's place as it is queued.
  std::function<void(std::uint32_t, Instant)> beside;
  std::function<void(std::uint32_t, Instant)> carry;

  std::deque<Given> given;
  std::ptrdiff_t heard = 0;
  std::uint32_t number = 0;
  std::deque<Instant> queue;
  Instant free_at;
  Port port{.options = {.rate = rate}};
  std::size_t held_bytes = 0;
  std::unique_ptr<SampledStream> stream;
};

TEST(QueuedSamples, AllAreGoodBehindAQueueThatOverflowsOrDrainsSlowly) {
  for (const Duration stall : {620ms, 930ms, 1230ms, 1900ms, 2710ms}) {
    for (const Duration room : {40ms, 330ms, 1100ms, 9000ms}) {
      for (const double speed : {1.25, 2.0, 4.0, 50.0}) {
        Path path;
        path.room = room;
        path.speed = speed;
        path.run(1300ms);
        path.stall(stall);
        path.run(16s);
        SCOPED_TRACE(testing::Message() << stall / 1ms << " " << room / 1ms << " " << speed);
        EXPECT_EQ(path.wrong(), 0);
        EXPECT_EQ(path.not_good(), 0);
      }
    }
  }
}

TEST(QueuedSamples, ThoseWhoseSecondCannotBeKnownAreBadData) {
  for (unsigned seed = 0; seed < 150; ++seed) {
    std::mt19937 random(seed);
    Path path;
    path.room = (1 + random() % 15) * 100ms;
    path.speed = std::array{1.3, 1.5, 2.0, 3.0, 20.0}[random() % 5];
    path.clock_error = std::array{0ms, 0ms, -300ms, 40ms, 350ms}[random() % 5];
    path.synch = random() % 4 == 0 ? 1 : 2;
    path.run(1300ms);
    // Whole seconds are lost only where nothing else is.
    const auto stalls = 1 + random() % 3;
    for (unsigned each = 0; each < stalls; ++each) {
      path.stall((1 + random() % 25) * 100ms + (stalls > 1 ? 17ms : 0ms));
      path.run(random() % 30 * 100ms + 100ms);
    }
    path.run(16s);
    SCOPED_TRACE(seed);
    EXPECT_EQ(path.wrong(), 0);
    ASSERT_EQ(std::ssize(path.given), path.heard);
    EXPECT_TRUE(
        std::all_of(path.given.end() - rate, path.given.end(), std::mem_fn(&Given::is_good)));
    EXPECT_EQ(path.held_bytes, 0U);
  }
}

TEST(QueuedSamples, SoAreThoseOfAQueueThatStaysFull) {
  for (const Duration room : {400ms, 500ms, 650ms, 1000ms}) {
    Path path;
    path.room = room;
    path.run(1300ms);
    path.speed = 0.5;
    path.run(15s);
    path.speed = 10;
    path.run(3s);
    EXPECT_EQ(path.wrong(), 0) << room / 1ms;
    EXPECT_EQ(std::ssize(path.given), path.heard);
    EXPECT_TRUE(path.given.back().is_good());
  }
}

TEST(QueuedSamples, AListenerMayStartDuringABacklog) {
  for (const Duration stall : {300ms, 700ms, 950ms, 1300ms, 2600ms}) {
    Path path;
    path.speed = 3;
    path.stall(stall);
    path.run(6s);
    EXPECT_EQ(path.wrong(), 0) << stall / 1ms;
    EXPECT_EQ(path.not_good(), 0) << stall / 1ms;
  }
}

TEST(QueuedSamples, AfterAPlainOutageTheyWaitOnlyBriefly) {
  for (const Duration outage : {600ms, 1004ms, 2345ms, 60'100ms}) {
    Path path;
    path.run(1300ms);
    path.lose(outage);
    path.run(45ms);
    EXPECT_EQ(path.wrong(), 0) << outage / 1ms;
    EXPECT_EQ(path.not_good(), 0) << outage / 1ms;
  }
}

TEST(QueuedSamples, AUnitMayComeBackByASlowerPath) {
  Path path;
  path.run(1300ms);
  path.lose(2300ms);
  path.delay += 70ms;
  path.run(300ms);
  EXPECT_EQ(path.wrong(), 0);
  EXPECT_EQ(path.not_good(), 0);
}

// The count shows no break, so the samples may as well be behind a queue.
TEST(QueuedSamples, AfterAnOutageOfWholeSecondsTheyWaitUntilTheStreamHasLasted) {
  for (const Duration outage : {1s, 2s, 60s}) {
    for (const Duration detour : {0ms, 70ms}) {
      Path path;
      path.run(1300ms);
      path.lose(outage);
      path.delay += detour;
      path.run(7s);
      EXPECT_EQ(path.given.size(), 1300ms / period);
      path.run(1300ms);
      EXPECT_EQ(path.wrong(), 0) << outage / 1ms;
      EXPECT_EQ(path.not_good(), 0) << outage / 1ms;
    }
  }
}

TEST(QueuedSamples, ThoseThatWaitPassToTheNextListener) {
  Path path;
  path.speed = 2;
  path.run(1300ms);
  path.stall(1700ms);
  path.run(500ms);
  std::optional<HeldSamples> copy = path.stream->copy_held(end_of_time);
  ASSERT_TRUE(copy);
  EXPECT_EQ(path.stream->uncopied_from(), end_of_time);
  path.stream->leave_copied();
  path.stream->finish();
  path.listen();
  path.stream->inherit(std::move(*copy));
  path.run(5s);
  EXPECT_EQ(path.wrong(), 0);
  EXPECT_EQ(path.not_good(), 0);
  EXPECT_EQ(path.held_bytes, 0U);
}

void restart_listener(Path& path) {
  const Bytes stored = serialize(path.stream->copy_held(end_of_time).value());
  path.stream->leave_copied();
  path.listen();
  path.stream->inherit(deserialize<HeldSamples>(stored).value());
}

TEST(QueuedSamples, EvenIfTheirPaceIsThatOfAnotherRate) {
  Path path;
  path.speed = 1.2;
  path.run(1300ms);
  path.stall(1700ms);
  path.run(500ms);
  restart_listener(path);
  path.run(16s);
  EXPECT_EQ(path.port.dropped, 0U);
  EXPECT_EQ(path.wrong(), 0);
  EXPECT_EQ(path.not_good(), 0);
}

TEST(QueuedSamples, WhateverTheirPaceAndHoweverLateTheFirst) {
  for (const double speed : {1.0, 1.2, 1.44, 3.2}) {
    for (const Duration stall : {1000ms, 1700ms, 2003ms}) {
      if (speed == 1 && stall != 1700ms) continue;  // That is how a loss of whole seconds looks.
      Path path;
      path.speed = speed;
      path.run(1300ms);
      path.stall(stall);
      path.run(stall == 1s ? 100ms : 800ms);
      restart_listener(path);
      path.run(400ms);
      path.speed = std::max(speed, 2.0);
      path.run(6s);
      SCOPED_TRACE(testing::Message() << speed << " " << stall / 1ms);
      EXPECT_EQ(path.port.dropped, 0U);
      EXPECT_EQ(path.wrong(), 0);
      EXPECT_EQ(path.not_good(), 0);
    }
  }
}

TEST(QueuedSamples, TheyAreKeptIfTheNextListenerNeverHearsTheUnit) {
  Path path;
  path.speed = 1.2;
  path.run(1300ms);
  path.stall(1700ms);
  path.run(500ms);
  restart_listener(path);
  path.stream->finish();
  EXPECT_EQ(std::ssize(path.given), path.heard);
  EXPECT_EQ(path.wrong(), 0);
}

TEST(QueuedSamples, AQueueMayRestOnItsWayDown) {
  for (const Duration stall : {930ms, 1200ms, 1500ms, 1800ms, 2300ms}) {
    for (const Duration lost : {0ms, 130ms}) {
      for (const Duration rest : {500ms, 6000ms}) {
        Path path;
        path.speed = 1;
        path.run(1300ms);
        path.lose(lost);
        path.stall(stall);
        path.run(rest);
        path.speed = 10;
        path.run(4s);
        SCOPED_TRACE(testing::Message() << stall / 1ms << " " << lost / 1ms << " " << rest / 1ms);
        EXPECT_EQ(path.wrong(), 0);
        EXPECT_EQ(path.not_good(), 0);
      }
    }
  }
}

TEST(QueuedSamples, NoneIsGoodOnAPathThatBecomesOverASecondSlowerAndLosesNothing) {
  Path path;
  path.run(1300ms);
  path.delay += 1200ms;
  path.run(25s);
  path.stream->finish();
  EXPECT_EQ(path.wrong(), 0);
  EXPECT_EQ(std::ssize(path.given), path.heard);
}

TEST(QueuedSamples, AMuchSlowerPathAfterAnOutageIsBelievedOnceItHasLasted) {
  Path path;
  path.run(1300ms);
  path.lose(2300ms);
  path.delay += 250ms;
  path.run(9s);
  EXPECT_EQ(path.wrong(), 0);
  EXPECT_EQ(path.not_good(), 0);
}

// The path with the queue is one of two. The other is prompt while it is up.
struct Networks : Path {
  Networks() {
    carry = [this](std::uint32_t sample, Instant at) { on_the_way.emplace_back(sample, at); };
    beside = [this](std::uint32_t sample, Instant at) {
      for (; !on_the_way.empty() && on_the_way.front().second <= at; on_the_way.pop_front())
        hear(on_the_way.front().first, on_the_way.front().second, port);
      if (other_is_up) hear(sample, at, other);
    };
  }

  std::size_t distinct_good() const {
    std::set<SensorTime> times;
    for (const Given& each : given) {
      if (each.is_good()) times.insert(each.time);
    }
    return times.size();
  }

  Port other{.options = port.options, .number = 1};
  bool other_is_up = true;
  std::deque<std::pair<std::uint32_t, Instant>> on_the_way;
};

TEST(QueuedSamples, CopiesThatARedundantNetworkHeldUpKeepTheirSecond) {
  for (const Duration stall : {180ms, 620ms, 975ms, 1230ms, 2710ms}) {
    for (const double speed : {1.5, 10.0}) {
      for (const Duration other_down : {0ms, 700ms}) {
        Networks both;
        both.speed = speed;
        both.run(1300ms);
        both.stall(stall);
        both.run(200ms);
        both.other_is_up = false;
        both.run(other_down);
        both.other_is_up = true;
        both.run(9s);
        SCOPED_TRACE(testing::Message() << stall / 1ms << " " << speed << " " << other_down / 1ms);
        EXPECT_EQ(both.wrong(), 0);
        EXPECT_EQ(both.distinct_good(), both.number);
        EXPECT_TRUE(std::ranges::all_of(both.given, &Given::is_good));
      }
    }
  }
}

TEST(QueuedSamples, ANetworkThatComesBackRepeatsNone) {
  Networks both;
  both.delay = 20ms;
  both.run(1300ms);
  both.other_is_up = false;
  both.run(2300ms);
  both.other_is_up = true;
  both.run(1s);
  EXPECT_EQ(both.given.size(), both.number);
  EXPECT_EQ(both.distinct_good(), both.number);
}

TEST(QueuedSamples, NorDoesOneThatFlapsWhileTheOtherLosesASample) {
  Networks both;
  both.run(1300ms);
  for (const auto& [down, up] : {std::pair{2000ms, 20ms}, {1300ms, 5ms}}) {
    both.other_is_up = false;
    both.run(down);
    both.other_is_up = true;
    both.run(up);
  }
  both.other_is_up = false;
  both.run(1s);
  both.lose(period);
  both.run(3s);
  EXPECT_EQ(both.given.size(), both.distinct_good());
  EXPECT_GE(both.given.size(), both.number - 2);
  EXPECT_EQ(both.wrong(), 0);
}

TEST(QueuedSamples, AHeldUpCopyThatComesByTheSameInterfaceKeepsItsSecond) {
  Path path;
  path.run(2s);
  path.hear(path.number - rate + 100, path.free_at, path.port);
  path.run(1s);
  EXPECT_EQ(path.wrong(), 0);
  EXPECT_EQ(path.given.size(), path.number);
}

// Two networks end in one interface. The second is `behind` from the third second on.
struct SharedInterface : Path {
  explicit SharedInterface(Duration behind) {
    carry = [this, behind](std::uint32_t sample, Instant at) {
      for (; !on_the_way.empty() && on_the_way.front().second <= at; on_the_way.pop_front())
        hear(on_the_way.front().first, on_the_way.front().second, port);
      if (first_is_up) hear(sample, at, port);
      on_the_way.emplace_back(sample, at + 10us + (sample >= 2 * rate ? behind : 0s));
    };
  }

  bool first_is_up = true;
  std::deque<std::pair<std::uint32_t, Instant>> on_the_way;
};

TEST(QueuedSamples, ASlowSecondNetworkOnTheSameInterfaceFillsTheLossesOfTheFirst) {
  for (const Duration behind : {10ms, 300ms, 560ms, 700ms, 975ms, 1000ms, 1020ms, 1300ms, 2710ms}) {
    for (const Duration down : {0ms, 5ms, 200ms, 1500ms}) {
      SharedInterface path(behind);
      path.run(5s);
      path.first_is_up = false;
      path.run(down);
      path.first_is_up = true;
      path.run(12s);
      SCOPED_TRACE(testing::Message() << behind / 1ms << " " << down / 1ms);
      // Paths that are just a second apart cannot be told from each other by their delays.
      EXPECT_EQ(behind == 1s ? path.wrong_and_not_in_doubt() : path.wrong(), 0);
      std::set<SensorTime> times;
      for (const Given& each : path.given) {
        if (each.is_good()) times.insert(each.time);
      }
      EXPECT_TRUE(behind == 1s || times.size() == path.number) << times.size();
    }
  }
}

TEST(QueuedSamples, AStrayThatNoOtherNetworkBroughtIsBadData) {
  for (const Duration behind : {700ms, 975ms, 1300ms}) {
    Path path;
    path.run(1s);
    const std::uint32_t stray = path.number;
    path.lose(period);
    path.run(behind);
    path.hear(stray, path.free_at, path.port);
    path.run(1s);
    EXPECT_EQ(path.wrong(), 0) << behind / 1ms;
    EXPECT_EQ(path.not_good(), 1) << behind / 1ms;
  }
}

TEST(QueuedSamples, AQueueMayRestWholeSecondsBehind) {
  Path path;
  path.speed = 1;
  path.run(1300ms);
  path.stall(1s);
  path.run(500ms);
  path.speed = 10;
  path.run(3s);
  EXPECT_EQ(path.wrong(), 0);
  EXPECT_EQ(path.not_good(), 0);
}

TEST(QueuedSamples, AQueueThatWasTakenForLiveIsInDoubtOnceItDrains) {
  for (const auto& [lost, stall, rest] : {std::tuple{0ms, 1000ms, 12'000ms},
                                          {130ms, 1000ms, 700ms},
                                          {130ms, 2060ms, 700ms},
                                          {130ms, 1300ms, 9000ms}}) {
    Path path;
    path.speed = 1;
    path.run(1300ms);
    path.lose(lost);
    path.stall(stall);
    path.run(rest);
    path.speed = 10;
    path.run(3s);
    SCOPED_TRACE(testing::Message() << lost / 1ms << " " << stall / 1ms);
    EXPECT_EQ(path.wrong_and_not_in_doubt(), 0);
    EXPECT_FALSE(path.given.front().is_in_doubt);
    EXPECT_FALSE(path.given.back().is_in_doubt);
  }
}

// The unit renews its refrTm every so often, from `phase` into each second.
std::function<Duration(Duration)> renewed(Duration every, Duration phase) {
  return [=](Duration time) { return (time + 10s - phase) / every * every + phase - 10s; };
}

TEST(StatedSeconds, EachSampleIsAtItsOwnTimeAfterALossOrAStall) {
  const std::vector<std::pair<Duration, Duration>> renewals{
      {period, 0ms}, {20ms, 0ms}, {500ms, 100ms}, {1s, 0ms}, {1s, 300ms}};
  for (const bool is_capture : {false, true}) {
    for (const auto& [every, phase] : renewals) {
      for (const Duration before : {3000ms, 3020ms, 3400ms, 3970ms}) {
        for (const Duration trouble : {600ms, 970ms, 1000ms, 2600ms, -700ms, -1000ms, -2300ms}) {
          Path path;
          path.port.options.is_capture = path.port.options.has_unchecked_clock = is_capture;
          path.refreshed = renewed(every, phase);
          path.run(before);
          trouble > 0s ? path.lose(trouble) : path.stall(-trouble);
          path.run(2500ms);
          SCOPED_TRACE(testing::Message() << is_capture << " " << every / 1ms << " " << phase / 1ms
                                          << " " << before / 1ms << " " << trouble / 1ms);
          EXPECT_EQ(path.wrong(), 0);
          EXPECT_EQ(path.not_good(), 0);
        }
      }
    }
  }
}

TEST(StatedSeconds, ARefrTmThatIsSeldomRenewedMovesNoSample) {
  for (const bool is_capture : {false, true}) {
    Path path;
    path.port.options.is_capture = path.port.options.has_unchecked_clock = is_capture;
    path.refreshed = renewed(5s, 0s);
    path.run(9900ms);
    path.lose(2700ms);
    path.run(4s);
    EXPECT_EQ(path.wrong(), 0);
    EXPECT_EQ(path.not_good(), 0);
  }
}

TEST(StatedSeconds, WholeSecondsOutweighTheListenersClock) {
  for (const Duration error : {-3000ms, 700ms}) {
    Path path;
    path.port.options.is_capture = path.port.options.has_unchecked_clock = true;
    path.clock_error = error;
    path.refreshed = renewed(1s, 0s);
    path.run(2s);
    path.lose(600ms);
    path.run(2s);
    EXPECT_EQ(path.wrong(), 0);
    EXPECT_EQ(path.not_good(), 0);
  }
}

TEST(QueuedSamples, APathMayBeSlowFromTheListenersStart) {
  Path path;
  path.delay = 1200ms;
  path.run(2s);
  const ExpectedToFail known("path.wrong()");
  EXPECT_EQ(path.wrong(), 0);
}

TEST(QueuedSamples, LossesOfWholeSecondsMayFollowEachOtherClosely) {
  Path path;
  for (const Duration lost : {1000ms, 3000ms, 700ms}) {
    path.run(1500ms);
    path.lose(lost);
  }
  path.run(10s);
  EXPECT_EQ(path.wrong(), 0);
  EXPECT_EQ(path.given.size(), path.heard);
}

}  // namespace
}  // namespace freezeframe::formats::iec61850::queued_samples_test
