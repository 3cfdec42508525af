#include "devices/absence.h"

#include <gtest/gtest.h>

#include "devices/frame_order.h"

namespace freezeframe::devices {
namespace {

struct Absences : testing::Test {
  using enum Absence::Break;

  void read_for(Duration span, bool is_disconnected = false) {
    for (const Instant end = now + span; now < end;)
      absence.on_read(now += 20ms, is_disconnected, limits);
  }

  // Gives how long the command to start was put off.
  Duration ask() {
    const Instant began = now;
    while (!absence.may_ask(now, limits)) {
      EXPECT_FALSE(absence.is_away());
      read_for(20ms);
    }
    return now - began;
  }

  Absence::Limits limits{.silence = 1s, .path = 100ms};
  Instant now{1h};
  Absence absence;
};

TEST_F(Absences, BeginAfterASilenceAndEndAtTheFirstFrame) {
  read_for(1s);
  EXPECT_FALSE(absence.is_away());
  read_for(20ms);
  EXPECT_TRUE(absence.is_away());
  EXPECT_TRUE(absence.on_heard());
  read_for(1s);
  EXPECT_FALSE(absence.on_heard());
}

TEST_F(Absences, APauseOfTheGatewayIsNoSilence) {
  read_for(100ms);
  now += 1min;
  read_for(100ms);
  EXPECT_FALSE(absence.is_away());
}

TEST_F(Absences, NeverMeansEvenWithNoConnection) {
  limits.silence = Duration::max();
  absence.on_break(unreachable);
  read_for(1min, true);
  EXPECT_FALSE(absence.is_away());
  EXPECT_EQ(ask(), 0s);
}

TEST_F(Absences, AConnectionThatIsMadeAgainAtOnceCostsNoWait) {
  absence.on_break(lost);
  read_for(60ms, true);
  EXPECT_EQ(ask(), 0s);
  EXPECT_FALSE(absence.is_away());
}

TEST_F(Absences, ADeviceThatReconnectsIsAwaitedBeforeItIsAsked) {
  limits.path = 3s;
  absence.on_break(lost);
  read_for(2s, true);
  EXPECT_TRUE(absence.is_away());
  EXPECT_EQ(ask(), 3s);
  read_for(900ms);
  EXPECT_FALSE(absence.on_heard());
}

TEST_F(Absences, NoSilenceWithinTheLatenessIsOne) {
  limits.lateness = 5s;
  for (const bool is_disconnected : {false, true}) {
    read_for(5s, is_disconnected);
    EXPECT_FALSE(absence.is_away());
    read_for(20ms, is_disconnected);
    EXPECT_TRUE(absence.on_heard());
  }
}

TEST_F(Absences, ADeviceThatIsToldToSendIsAwaitedUntilItsFramesCanHaveCome) {
  limits.path = 2s;
  for (const Duration down_for : {900ms, 3000ms}) {
    absence.on_break(lost);
    read_for(down_for, true);
    ask();
    read_for(limits.path + 1500ms);
    EXPECT_FALSE(absence.on_heard());
  }
}

TEST_F(Absences, OneThatAnswersAndSendsNothingHoldsReadersUpOnlyOnce) {
  read_for(3s);
  absence.on_break(idle);
  EXPECT_EQ(ask(), 0s);
  EXPECT_TRUE(absence.is_away());
  for (const auto& [kind, wait] : {std::pair(lost, 100ms), {lost, 0ms}, {unreachable, 100ms}}) {
    absence.on_break(kind);
    read_for(200ms, true);
    EXPECT_EQ(ask(), wait);
  }
}

struct FrameOrders : testing::Test {
  static SensorTime time_of(std::uint64_t report) { return SensorTime(report * 20ms); }
  void add(std::uint64_t report, Duration delay = 30ms) {
    order.add(report, time_of(report), delay, 20ms);
  }

  FrameOrder order;
};

TEST_F(FrameOrders, SurviveALossButNotABreakOrALeap) {
  add(10);
  add(13);
  EXPECT_EQ(order.from(), time_of(10));
  order.on_break();
  EXPECT_FALSE(order.from());
  add(20);
  EXPECT_EQ(order.from(), time_of(20));
  add(22, 10ms);
  EXPECT_EQ(order.from(), time_of(22));
}

TEST_F(FrameOrders, EndForGoodOnceAGapIsFilled) {
  add(10);
  add(12);
  add(11, 50ms);
  order.on_break();
  add(20);
  EXPECT_FALSE(order.from());
}

}  // namespace
}  // namespace freezeframe::devices
