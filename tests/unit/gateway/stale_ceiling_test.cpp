// C1. A Hello that was sent before a power loss arrives after it.
#include <gtest/gtest.h>

#include "base/codec.h"
#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

// Its dead sender is named in the next term, but its ceiling is as old as the Hello.
TEST(ADeadReplicasHello, SetsNoCeiling) {
  Rig rig({.lateness = 20ms});
  const SensorId sensor = rig.add_sensor(0);
  rig.run_for(300ms);
  std::optional<Message> stale;
  rig.node(0).hears = [&](Message& message) {
    const auto* hello = std::get_if<Hello>(std::get_if<GroupMessage>(&message.body));
    if (hello != nullptr && hello->row_key && serialize(*hello->row_key) == serialize(RowKey{2}))
      stale = message;
  };
  ASSERT_TRUE(rig.run_until([&] { return stale.has_value(); }));
  rig.node(0).hears = {};
  for (const std::uint32_t id : {0, 1, 2}) {
    rig.node(id).machine.reset();
    rig.node(id).workers.clear();
    rig.node(id).disk.reboot();
  }
  rig.run_for(1s);
  for (const std::uint32_t id : {0, 1, 2}) {
    Seat& seat = rig.node(id);
    seat.machine = *Node::open(NodeId{id}, seat, seat.disk, seat.workers, id + 11, {id + 10},
                               seat.now(), HistoryShape{});
    seat.due = long_ago;
  }
  rig.run_for(200ms);
  rig.node(2).mute = true;
  rig.run_for(1ms);
  rig.carry(rig.node(2).peer, rig.node(0).peer, *stale);
  rig.run_for(100ms);
  rig.node(2).mute = false;
  rig.run_for(300ms);
  Station& script = rig.add_gateway({sensor}, {}, false);
  rig.run_for(300ms);
  const Instant time = rig.now();
  EXPECT_EQ(name_of(script.write({sensor, 1, time}).verdict), "saved");
  EXPECT_LT(rig.now(), time + 100ms);
}

}  // namespace
}  // namespace freezeframe::gateway
