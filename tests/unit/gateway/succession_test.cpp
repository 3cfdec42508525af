// One gateway of a slot follows another, and no record that either heard in time is late.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway::succession_test {
namespace {

TEST(RestartedOneOfAPair, DoesNotGoFirstByASlowClockThatNobodyHasConfirmed) {
  const GatewayOptions paired{.slot = "north", .standby = true};
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& writer = rig.add_gateway({sensor}, paired);
  Station& standby = rig.add_gateway({sensor}, paired);
  const auto hear = [&](std::uint64_t seq) { standby.send({sensor, seq, rig.now()}); };
  rig.run_for(200ms);
  rig.pause_group(0, true);
  writer.kill();
  rig.run_rounds(1000, hear);
  rig.gateway_clock_error = -30s;
  Station& restarted = rig.add_gateway({sensor}, paired, false);
  restarted.seat.hears = [](Message& message) {
    if (auto* frontier = std::get_if<Frontier>(std::get_if<KeyMessage>(&message.body)))
      frontier->reading.reset();
  };
  rig.run_rounds(1000, hear);
  rig.pause_group(0, false);
  rig.run_for(150ms);
  restarted.seat.hears = nullptr;
  rig.run_for(2s);
  EXPECT_EQ(standby.count(Verdict::saved), 2000U);
}

TEST(CleanStop, LeavesTheFrontierWaitingForAnEffectInItsSpool) {
  Rig rig({.groups = 2});
  const SensorId relay = rig.add_sensor(1);
  const SensorId breaker = rig.add_sensor(0);
  MemoryDisk spool;
  rig.spool = &spool;
  Station& former = rig.add_gateway({relay, breaker});
  rig.run_for(50ms);
  rig.pause_group(1, true);
  const Reading trip{relay, 1, rig.now()};
  former.send(trip);
  former.send({breaker, 1, rig.now(), 0, {rig.token(trip)}});
  rig.run_for(200ms);
  former.core().spool_all();
  rig.run_for(100ms);
  former.stop();
  Station& later = rig.add_gateway({relay, breaker}, {.slot = "north"}, false);
  rig.pause_group(1, false);
  ASSERT_TRUE(rig.run_until([&] { return later.recovered.contains({breaker, 1, 1}); }));
  EXPECT_EQ(name_of(later.recovered.at({breaker, 1, 1})), "saved");
}

TEST(GatewayWithASuccessor, LeavesItTheRecordsThatComeInBetween) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& former = rig.add_gateway({sensor});
  rig.run_for(50ms);
  former.core().expect_successor();
  const Reading between{sensor, 1, rig.now()};
  former.core().finish();
  ASSERT_TRUE(rig.run_until([&] { return former.core().finished(); }));
  rig.run_for(100ms);
  former.kill();
  EXPECT_EQ(name_of(rig.add_gateway({sensor}, {.slot = "north"}, false).write(between).verdict),
            "saved");
}

TEST(SpoolThatComesAfterTheStart, IsSavedIfItWasAwaited) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0, {.rate = 1000, .rising = true});
  MemoryDisk first;
  MemoryDisk second;
  rig.spool = &first;
  Station& former = rig.add_gateway({sensor});
  former.seat.mute = true;
  rig.run_rounds(100, [&](std::uint64_t seq) { former.send({sensor, seq, rig.now()}); });
  rig.spool = &second;
  Station& later = rig.add_gateway({sensor}, {.slot = "north"}, false);
  later.core().await_spool(true);
  rig.run_rounds(700, [&](std::uint64_t seq) { later.send({sensor, seq, rig.now()}); });
  former.stop();
  Spool& spool = *later.core().spool();
  const std::vector<std::string> names = first.list("").value();
  for (const std::string& name : names) {
    if (!name.ends_with(".spool")) continue;
    const std::shared_ptr<File> file = first.open(name).value();
    Bytes bytes(file->size().value());
    ASSERT_TRUE(file->read(0, bytes));
    const std::string moved = fmt::format("{}-0.spool", spool.reserve_serials(1));
    ASSERT_TRUE(second.create(moved).value()->write(0, bytes));
    spool.look_at(moved, std::nullopt);
  }
  spool.inherit(end_of_time);
  later.core().take_remains();
  later.core().await_spool(false);
  rig.run_for(1s);
  EXPECT_EQ(rig.stored().size(), 800U);
  EXPECT_EQ(spool.bytes(), 0U);
}

}  // namespace
}  // namespace freezeframe::gateway::succession_test
