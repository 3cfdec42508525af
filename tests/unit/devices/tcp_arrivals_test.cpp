#include "devices/tcp_arrivals.h"

#include <gtest/gtest.h>

#include <set>
#include <vector>

#include "base/host.h"

namespace freezeframe::devices::tcp_arrivals_test {
namespace {

namespace c37 = formats::c37;

// Reports by their numbers, at 50 a second. A false one has other values than the true one.
struct Reports {
  int first = 0;
  int last = 0;
  bool is_false = false;
};

class FramesInOneRead : public testing::Test {
 protected:
  static constexpr std::uint32_t second = 1'800'000'000;
  static constexpr Duration path = 30ms;

  FramesInOneRead() { read({{0, 0}}, 0); }

  static Instant time_of(int number) { return Instant{1s * second + 20ms * number}; }

  // The last came when report `present` was due. Gives those that are dated as `future`.
  std::set<int> read(const std::vector<Reports>& all, int present, bool waits = false) {
    early.clear();
    arrivals.begin(std::exchange(read_at, time_of(present) + path), 0s);
    for (const auto& [first, last, is_false] : all) {
      for (int number = first; number <= last; ++number, ++added) {
        const Bytes body{static_cast<std::uint8_t>(is_false)};
        arrivals.add({.second = second + number / 50,
                      .fraction = static_cast<std::uint32_t>(number % 50),
                      .body = body},
                     read_at, &config);
      }
    }
    arrivals.end(waits ? read_at : end_of_time);
    EXPECT_EQ(given < added, waits);
    return early;
  }

  static std::set<int> numbers(int first, int last) {
    std::set<int> all;
    while (first <= last) all.insert(first++);
    return all;
  }

  const std::set<int> none;
  const c37::StreamConfig config{.time_base = 50, .data_rate = 50};
  Instant read_at = time_of(0);
  std::set<int> early;
  int added = 0;
  int given = 0;
  TcpArrivals arrivals{[this](const c37::Frame& frame, Instant arrival) {
    const auto number = static_cast<int>((frame.second - second) * 50 + frame.fraction);
    if (time_of(number) > arrival + 100ms) early.insert(frame.body[0] != 0 ? number : -number);
    ++given;
  }};
};

TEST_F(FramesInOneRead, AreEarlyIfALaterOneBeliesThem) {
  EXPECT_EQ(read({{1, 5}, {16, 16, true}, {6, 20}, {31, 31, true}, {22, 50}}, 50),
            (std::set{16, 31}));
  EXPECT_EQ(read({{51, 55}, {66, 85, true}, {76, 100}}, 100), numbers(66, 85));
}

TEST_F(FramesInOneRead, OrIfTheirTimeIsStillOnItsWay) {
  read({{11, 11, true}, {1, 10}}, 10, true);
  EXPECT_EQ(read({{11, 11}}, 11), std::set{11});
  EXPECT_EQ(read({{32, 61, true}, {42, 45}}, 45), numbers(32, 61));
}

TEST_F(FramesInOneRead, HoweverManyRunsTheyMake) {
  const auto both = [](std::set<int> some, std::set<int> more) {
    some.merge(more);
    return some;
  };
  EXPECT_EQ(read({{1, 5}, {26, 28, true}, {30, 70, true}, {51, 100}}, 100),
            both(numbers(26, 28), numbers(30, 70)));
  EXPECT_EQ(read({{116, 121, true}, {137, 142, true}, {113, 200}}, 200),
            both(numbers(116, 121), numbers(137, 142)));
  EXPECT_EQ(read({{231, 236, true}, {222, 227, true}, {213, 300}}, 300),
            both(numbers(222, 227), numbers(231, 236)));
  EXPECT_EQ(read({{321, 330, true}, {332, 420, true}}, 400),
            both(numbers(321, 330), numbers(332, 420)));
}

TEST_F(FramesInOneRead, AreSoundIfTheirPathHasOnlyQuickened) {
  read({{50, 60}, {1, 49}}, 59, true);
  EXPECT_EQ(read({{61, 61}}, 60), none);
  EXPECT_EQ(read({{110, 120}, {62, 109}}, 118), none);
}

TEST_F(FramesInOneRead, AreAsEarlyAsTheLastIfTheyGoOnToIt) {
  EXPECT_EQ(read({{1, 5}, {16, 60, true}}, 50), numbers(16, 60));
  EXPECT_EQ(read({{61, 110, true}}, 100), numbers(61, 110));
}

TEST_F(FramesInOneRead, OrAsTheOneBeforeThem) {
  read({{11, 11, true}}, 1);
  EXPECT_EQ(read({{12, 30, true}, {21, 50}}, 50), numbers(12, 30));
}

TEST_F(FramesInOneRead, AreSoundIfAConcentratorFillsAGapBehindThem) {
  EXPECT_EQ(read({{30, 32}, {1, 29}, {33, 50}}, 50), none);
  EXPECT_EQ(read({{80, 100}, {51, 79}}, 100), none);
  EXPECT_EQ(read({{140, 150}, {101, 120}}, 150), none);
  EXPECT_EQ(read({{151, 151}, {121, 139}, {180, 182}, {152, 200}}, 200), none);
}

TEST_F(FramesInOneRead, OrIfTheClockStepsBackAfterThem) {
  EXPECT_EQ(read({{1, 20}, {1, 10, true}, {31, 60}, {41, 50, true}, {71, 100}}, 100), none);
  EXPECT_EQ(read({{120, 150}, {141, 190, true}}, 200), none);
}

TEST_F(FramesInOneRead, OrIfOnlyTheLastIsEarly) {
  EXPECT_EQ(read({{20, 50}, {70, 70, true}}, 50), std::set{70});
  EXPECT_EQ(read({{51, 55}, {66, 66, true}, {56, 100}}, 100), std::set{66});
}

}  // namespace
}  // namespace freezeframe::devices::tcp_arrivals_test
