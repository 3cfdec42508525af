// Two gateways, or two copies in one, may log a key at once. The entry that was logged first
// stands.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class LoggedByAPair : public testing::Test {
 protected:
  // Only the standby hears it.
  Reading log_one() {
    Reading reading{sensor, 1, rig.now(), 1.0};
    EXPECT_EQ(name_of(standby.write(reading).verdict), "late");
    return reading;
  }

  Rig rig{{.groups = 2}};
  SensorId sensor = rig.add_sensor(0);
  Station& writer = rig.add_gateway({sensor}, {.slot = "north", .standby = true});
  Station& standby = rig.add_gateway({sensor}, {.slot = "north", .standby = true});
};

TEST_F(LoggedByAPair, AKeyWithAnotherTimeIsAConflictHoweverOftenItComes) {
  Reading other = log_one();
  *other.time -= 1s;
  const std::array tickets{writer.send(other), writer.send(other)};
  for (const std::uint64_t ticket : tickets)
    EXPECT_EQ(name_of(writer.answer(ticket).verdict), "conflict");
  EXPECT_EQ(name_of(writer.write(other).verdict), "conflict");
  EXPECT_EQ(writer.core().status().pending, 0U);
}

TEST_F(LoggedByAPair, AKeyIsNotLoggedAgainAfterAMove) {
  const Reading reading = log_one();
  rig.move_sensor(sensor, 1);
  rig.run_for(200ms);
  ASSERT_EQ(name_of(writer.write({sensor, 2, rig.now()}).verdict), "saved");
  ASSERT_EQ(rig.stored(1).size(), 1U);
  EXPECT_EQ(name_of(writer.write(reading).verdict), "late");
  EXPECT_FALSE(rig.verdict_in_group({sensor, 1, 1}, 1));
}

TEST_F(LoggedByAPair, ALateRecordHasItsVerdictThoughTheOtherIsDead) {
  standby.kill();
  const Answer answer = writer.write({sensor, 1, rig.now() - 1s});
  EXPECT_EQ(name_of(answer.verdict), "late");
  EXPECT_FALSE(answer.repeat);
}

TEST_F(LoggedByAPair, ARecordFromTheFarFutureHasItsVerdictAtOnce) {
  const std::uint64_t ticket = writer.send({sensor, 1, rig.now() + 1h});
  EXPECT_TRUE(rig.run_until([&] { return writer.answers.contains(ticket); }, 100ms));
}

// Its side stream holds every revision back for as long as it is open.
TEST_F(LoggedByAPair, ALateRecordHasItsVerdictThoughTheOtherIsDeaf) {
  standby.seat.deaf = true;
  const std::uint64_t ticket = writer.send({sensor, 1, rig.now() - 1s});
  ASSERT_TRUE(rig.run_until([&] { return writer.answers.contains(ticket); }));
  standby.seat.deaf = false;
  rig.run_for(100ms);
  EXPECT_EQ(name_of(standby.write({sensor, 2, rig.now()}).verdict), "late");
}

TEST_F(LoggedByAPair, LateRecordsHaveTheirVerdictsOnceTheInputHasEnded) {
  const std::uint64_t ticket = writer.send({sensor, 1, rig.now() - 1s});
  rig.run_for(1ms);
  for (Station* each : {&writer, &standby}) each->core().end_input();
  EXPECT_TRUE(rig.run_until([&] { return writer.answers.contains(ticket); }, 100ms));
}

TEST(LoggedByAPairThatStops, AnUntoldRejectionIsToldByTheNextRun) {
  Rig rig({.lateness = 50ms});
  MemoryDisk spool;
  rig.spool = &spool;
  const SensorId sensor = rig.add_sensor(0);
  const GatewayOptions pair{.slot = "north", .standby = true};
  Station& first = rig.add_gateway({sensor}, pair);
  first.send({sensor, 1, rig.now() - 1s});
  ASSERT_TRUE(rig.run_until([&] { return rig.verdict_in_group({sensor, 1, 1}).has_value(); }));
  first.stop();
  ASSERT_TRUE(first.answers.empty());
  rig.run_for(1s);  // Until its stream has closed: a standby tells nothing of what the group has.
  Station& second = rig.add_gateway({sensor}, pair);
  rig.run_for(500ms);
  EXPECT_EQ(second.recovered, (std::map<Key, Verdict>{{{sensor, 1, 1}, Verdict::late}}));
}

// The writer's stream trails the standby's, so its later entry gets the earlier stamp.
TEST(LoggedByEachOfAPair, AKeyKeepsTheRecordWithTheEarlierLoggingStamp) {
  Rig rig({.lateness = 200ms});
  const SensorId sensor = rig.add_sensor(0);
  const GatewayOptions pair{.slot = "north", .standby = true};
  Station& writer = rig.add_gateway({sensor}, pair);
  Station& standby = rig.add_gateway({sensor}, pair);
  rig.run_for(500ms);
  const Instant time = rig.now() - 1s;
  const std::uint64_t earlier = standby.send({sensor, 1, time, 1.0});
  ASSERT_TRUE(rig.run_until([&] { return rig.verdict_in_group({sensor, 1, 1}).has_value(); }));
  const std::uint64_t later = writer.send({sensor, 1, time, 2.0});
  const Verdict of_earlier = standby.answer(earlier).verdict;
  const Verdict of_later = writer.answer(later).verdict;
  EXPECT_EQ(name_of(of_earlier), "conflict");
  EXPECT_EQ(name_of(of_later), "late");
  EXPECT_EQ(name_of(writer.write({sensor, 1, time, 1.0}).verdict), "conflict");
  EXPECT_EQ(name_of(writer.write({sensor, 1, time, 2.0}).verdict), "late");
}

TEST(TwoCopiesInASpool, AreLoggedOnce) {
  Rig rig({});
  MemoryDisk spool;
  rig.spool = &spool;
  const SensorId sensor = rig.add_sensor(0);
  Station& first = rig.add_gateway({sensor});
  ASSERT_EQ(first.write({sensor, 2, rig.now()}).verdict, Verdict::saved);
  first.seat.mute = true;
  for (const double value : {1.0, 2.0}) first.send({sensor, 1, rig.now() - 1s, value});
  rig.run_for(200ms);
  first.stop();
  Station& second = rig.add_gateway({sensor});
  rig.run_for(500ms);
  EXPECT_EQ(name_of(second.recovered.at({sensor, 1, 1})), "conflict");
}

class LoggedByASecondSlot : public testing::Test {
 protected:
  LoggedByASecondSlot() {
    rig.spool = &spool;
    second = &rig.add_gateway({sensor}, {.slot = "south"}, false);
    rig.run_for(1s);
  }

  MemoryDisk spool;
  Rig rig{{}};
  SensorId sensor = rig.add_sensor(0);
  Station& first = rig.add_gateway({sensor});
  Station* second = nullptr;
};

TEST_F(LoggedByASecondSlot, AKeyIsAConflictToTheFirst) {
  const Instant time = rig.now();
  second->write({sensor, 1, time, 1.0});
  EXPECT_EQ(name_of(first.write({sensor, 1, time, 2.0}).verdict), "conflict");
}

TEST_F(LoggedByASecondSlot, AKeyIsAConflictThoughTheFirstHearsOfNoConfigUntilItsAck) {
  first.seat.hears = [](Message& message) {
    const auto* body = std::get_if<GroupMessage>(&message.body);
    if (body != nullptr && std::holds_alternative<Committed>(*body))
      message.body = KeyMessage{AskFrontier{}};
  };
  const Instant time = rig.now();
  second->write({sensor, 1, time, 1.0});
  second->stop();
  const std::uint64_t ticket = first.send({sensor, 1, time, 2.0});
  rig.run_for(20ms);
  first.seat.hears = {};
  EXPECT_EQ(name_of(first.answer(ticket).verdict), "conflict");
}

TEST_F(LoggedByASecondSlot, AScriptWhoseBufferIsFullOfLateRecordsStillGetsTheirVerdicts) {
  const SensorId own = rig.add_sensor(0);
  Station& script = rig.add_gateway({own}, {.buffer_bytes = 1 << 20});
  second->write({sensor, 1, rig.now(), 1.0});
  script.write({own, 1, rig.now()});
  struct Backlog : Source {
    Progress poll(Instant /*now*/, Intake& intake) override {
      for (; sent < 100'000 && !intake.full(); ++sent) {
        const std::array<std::uint8_t, 8> value{};
        intake.offer(
            {{sensor, 2, sent + 1}, SensorTime(from.time_since_epoch() + sent * 1us), 0, value});
      }
      return {.backlog = sent < 100'000};
    }
    SensorId sensor{};
    Instant from;
    std::uint32_t sent = 0;
  } backlog;
  backlog.sensor = own;
  backlog.from = rig.now() - 10s;
  script.core().add_source(backlog);
  rig.run_for(1ms);
  first.send({sensor, 2, rig.now() - 1s});  // It awaits a revision that the script's seal holds.
  EXPECT_TRUE(rig.run_until([&] { return script.core().status().rejected == 100'000; }, 20s));
  script.core().remove_source(backlog);
}

// The second slot's entry is the earlier, but is held up on its way.
TEST(BeingLoggedByASecondSlot, AKeyIsAConflictToAScriptWhoseBufferIsFull) {
  MemoryDisk spool;
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& script = rig.add_gateway({sensor}, {.buffer_bytes = 64});
  rig.spool = &spool;
  Station& second = rig.add_gateway({sensor}, {.slot = "south"}, false);
  for (std::uint64_t seq = 1; seq <= 5; ++seq, rig.run_for(100ms)) script.write({sensor, seq});
  ASSERT_EQ(name_of(second.write({sensor, 6, rig.now() - 1s}).verdict), "late");
  second.seat.hears = [&](const Message& message) {
    if (std::get_if<FoundVerdicts>(std::get_if<KeyMessage>(&message.body))) second.seat.mute = true;
  };
  const Instant time = rig.now() - 1s;
  const std::uint64_t earlier = second.send({sensor, 7, time, 1.0});
  ASSERT_TRUE(rig.run_until([&] { return second.seat.mute; }));
  rig.run_for(50ms);
  const std::uint64_t later = script.send({sensor, 7, time, 2.0});
  rig.run_for(50ms);
  second.seat.hears = {};
  second.seat.mute = false;
  EXPECT_EQ(name_of(second.answer(earlier).verdict), "late");
  EXPECT_EQ(name_of(script.answer(later).verdict), "conflict");
}

TEST(BesideASecondSlot, AScriptsLateRecordHasItsVerdictWhateverTheLateness) {
  MemoryDisk spool;
  Rig rig({.lateness = 15s});
  const SensorId sensor = rig.add_sensor(0);
  const SensorId own = rig.add_sensor(0);
  rig.add_gateway({sensor});
  rig.spool = &spool;
  Station& second = rig.add_gateway({sensor}, {.slot = "south"}, false);
  rig.spool = nullptr;
  rig.run_for(1s);
  second.send({sensor, 1, rig.now() - 1min});
  ASSERT_TRUE(rig.run_until([&] { return rig.verdict_in_group({sensor, 1, 1}).has_value(); }));
  Station& script = rig.add_gateway({own}, {});
  ASSERT_EQ(name_of(script.write({own, 1, rig.now()}).verdict), "saved");
  const std::uint64_t ticket = script.send({own, 2, rig.now() - 1min});
  EXPECT_TRUE(rig.run_until([&] { return script.answers.contains(ticket); }, 100ms));
}

TEST(LoggedByOneSlot, ALateRecordIsNotLookedUpBesideAnotherGateway) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor});
  rig.add_gateway({rig.add_sensor(0)}, {.slot = "south"});
  rig.run_for(100ms);
  EXPECT_EQ(name_of(gateway.write({sensor, 1, rig.now() - 1s}).verdict), "late");
  EXPECT_EQ(rig.lookups(), 0U);
}

}  // namespace
}  // namespace freezeframe::gateway
