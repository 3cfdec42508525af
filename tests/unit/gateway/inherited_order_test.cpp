// A sensor's records keep their order, whichever writer and group they go through.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class InheritedOrder : public testing::Test {
 protected:
  InheritedOrder() { rig.run_for(50ms); }

  Reading counted(std::uint64_t seq, Duration time, std::vector<Token> causes = {}) {
    return {breaker, seq, start + time, 0, std::move(causes)};
  }
  Reading automatic(std::optional<Instant> time, std::vector<Token> causes = {}) {
    return {breaker, automatic_seq_min + ++keys, time, 0, std::move(causes), 0, 0};
  }
  Token cause_at(Instant time) {
    const Reading trip{relay, ++keys, time};
    script->write(trip);
    return rig.token(trip);
  }
  Stamp save(const Reading& reading) {
    const Answer answer = script->write(reading);
    EXPECT_EQ(name_of(answer.verdict), "saved") << reading.seq;
    return answer.stamp;
  }
  void change_script() {
    script->kill();
    script = &rig.add_gateway({breaker, relay}, {});
  }
  void move_to(std::uint32_t group) {
    const auto moves = [&] {
      return std::ranges::count(script->events, Event::Kind::sensor_moved, &Event::kind);
    };
    const auto before = moves();
    script->write({relay, ++keys});  // So the script is not idle.
    rig.move_sensor(breaker, group);
    ASSERT_TRUE(rig.run_until([&] { return moves() > before; }));
  }

  // Every odd number is missing, and each has its place among the others.
  void save_even(std::uint64_t count) {
    std::uint64_t ticket = 0;
    for (std::uint64_t seq = 2; seq <= count; seq += 2)
      ticket = script->send(counted(seq, 10us * static_cast<int>(seq)));
    script->answer(ticket);
  }
  void expect_odd_to_fit(std::uint64_t count) {
    std::map<std::uint64_t, Stamp> expected;
    for (std::uint64_t seq = 1; seq < count; seq += 2) {
      const Reading reading = counted(seq, 10us * static_cast<int>(seq));
      expected[script->send(reading)] = {*reading.time};
    }
    for (const auto& [ticket, stamp] : expected) {
      const Answer answer = script->answer(ticket);
      ASSERT_EQ(name_of(answer.verdict), "saved");
      ASSERT_EQ(answer.stamp, stamp);
    }
  }

  Rig rig{{.groups = 2, .lateness = 10s}};
  SensorId breaker = rig.add_sensor(0);
  SensorId relay = rig.add_sensor(0);
  Station* script = &rig.add_gateway({breaker, relay}, {});
  Instant start = rig.now() + 20ms;
  std::uint64_t keys = 0;
};

TEST_F(InheritedOrder, ALiftOutlastsAMoveAndItsWriter) {
  const Stamp lifted = save(automatic(start, {cause_at(start + 50ms)}));
  move_to(1);
  change_script();
  const Stamp second = save(automatic(start + 10ms));
  EXPECT_GT(second, lifted);
  move_to(0);
  change_script();
  EXPECT_GT(save(automatic(start + 20ms)), second);
}

TEST_F(InheritedOrder, ALiftOutlastsAMoveAndAnIdleSpell) {
  const Stamp lifted = save(automatic(start, {cause_at(start + 50ms)}));
  move_to(1);
  rig.run_for(1500ms);
  EXPECT_GT(save(automatic(start + 10ms)), lifted);
}

TEST_F(InheritedOrder, ALiftIsKnownWhileTheOldGroupIsDown) {
  const Stamp lifted = save(automatic(start, {cause_at(start + 50ms)}));
  move_to(1);
  rig.run_for(100ms);
  script->kill();
  rig.pause_group(0, true);
  script = &rig.add_gateway({breaker}, {}, false);
  EXPECT_GT(save(automatic(start + 10ms)), lifted);
}

TEST_F(InheritedOrder, AGapKeepsItsBoundsThroughMoves) {
  const Stamp first = save(counted(1, 10ms, {cause_at(start + 30ms)}));
  const Stamp last = save(counted(7, 70ms));
  move_to(1);
  const Stamp fourth = save(counted(4, 50ms));
  change_script();
  const Stamp second = save(counted(2, 20ms));
  EXPECT_TRUE(first < second && second < fourth);
  EXPECT_EQ(name_of(script->write(counted(3, 60ms)).verdict), "out_of_order");
  move_to(0);
  save(counted(9, 90ms));
  change_script();
  const Stamp fifth = save(counted(5, 40ms));
  EXPECT_TRUE(fourth < fifth && fifth < last);
  EXPECT_EQ(save(counted(8, 80ms)), Stamp{start + 80ms});
}

TEST_F(InheritedOrder, AMoveMakesNoRoomAmongSavedRecords) {
  save(counted(1, 10ms));
  save(counted(3, 20ms));
  save(counted(4, 70ms));
  move_to(1);
  save(counted(5, 80ms));
  change_script();
  EXPECT_EQ(name_of(script->write(counted(2, 50ms)).verdict), "out_of_order");
}

TEST_F(InheritedOrder, ThousandsOfRecordsMayBeOvertaken) {
  save_even(4000);
  expect_odd_to_fit(4000);
}

TEST_F(InheritedOrder, ThousandsOfGapsOutlastAMoveAndItsWriter) {
  save_even(3000);
  move_to(1);
  change_script();
  expect_odd_to_fit(3000);
}

TEST_F(InheritedOrder, ATimedRecordFollowsEveryUntimedOneThatWasLifted) {
  const Instant began = rig.now();
  save(automatic({}, {cause_at(began + 90ms)}));
  save(automatic({}));
  const Stamp third = save(automatic({}));
  EXPECT_GT(save(automatic(rig.now())), third);
  const Stamp fifth = save(automatic({}));
  const Instant then = rig.now();
  ASSERT_LT(then, began + 90ms);
  change_script();
  EXPECT_GT(save(automatic(then)), fifth);
}

TEST_F(InheritedOrder, AnUntimedRecordPutsNoTimedOneAfterANewerOne) {
  save(automatic(start + 70ms));
  save(automatic({}));
  EXPECT_EQ(save(automatic(start + 50ms)), Stamp{start + 50ms});
  change_script();
  EXPECT_EQ(save(automatic(start + 60ms)), Stamp{start + 60ms});
}

TEST(Stamper, RemembersEveryLiftAboveTheSeal) {
  const Instant start{1'000'000s};
  Stamper stamper;
  auto place = [&, seq = automatic_seq_min](Instant base, Stamp least) mutable {
    return stamper.place({{}, 0, ++seq}, base, true, least).value();
  };
  for (int nth = 0; nth < 5000; ++nth) place(start + nth * 1ms, {start + 10s + nth * 1ms, 1});
  EXPECT_EQ(place(start + 1us, {start + 1us}), (Stamp{start + 10s, 2}));
}

}  // namespace
}  // namespace freezeframe::gateway
