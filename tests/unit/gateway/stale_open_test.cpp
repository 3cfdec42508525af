// A writer's own requests, which reach its group after that has forgotten their stream.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class StaleOpen : public testing::TestWithParam<const char*> {
 protected:
  StaleOpen() {
    rig.node(0).hears = [this](Message& message) {
      const GroupMessage* body = std::get_if<GroupMessage>(&message.body);
      const Open* open = std::get_if<Open>(body);
      if (open != nullptr && !open->side && (opens.empty() || open->slot == opens[0].slot))
        opens.push_back(*open);
    };
    writer = &rig.add_gateway({first}, {.slot = GetParam()});
    writer->write({first, 1});
  }

  std::optional<Stream> latest_of_the_writer() {
    Seat& seat = rig.node(0);
    const Config config =
        static_cast<Node&>(*seat.machine).status(seat.now()).at(GroupId{0}).config.value();
    const Stream* latest = config.latest_in(opens[0].slot);
    return latest != nullptr ? std::optional(*latest) : std::nullopt;
  }

  void be_forgotten() {
    writer->seat.deaf = writer->seat.mute = true;
    rig.run_for(600ms);
    for (std::uint64_t seq = 1; seq < 200 && latest_of_the_writer(); ++seq) {
      Station& script = rig.add_gateway({others}, {});
      script.write({others, seq});
      script.core().finish();
      script.seat.due = long_ago;
      rig.run_for(10ms);
      script.kill();
    }
    ASSERT_FALSE(latest_of_the_writer());
  }

  void deliver(const Open& open) {
    for (std::uint32_t node = 0; node < 3; ++node)
      rig.carry(writer->seat.peer, rig.node(node).peer, {GroupId{0}, GroupMessage{open}});
    rig.run_for(10ms);
  }

  Rig rig{{}};
  SensorId first = rig.add_sensor(0);
  SensorId second = rig.add_sensor(0);
  SensorId others = rig.add_sensor(0);
  std::vector<Open> opens;
  Station* writer = nullptr;
};

TEST_P(StaleOpen, AClaimOpensNoStream) {
  ASSERT_TRUE(writer->core().adopt({&second, 1}, writer->seat.now()));
  writer->write({second, 1});
  const Open claim = opens.back();
  ASSERT_EQ(claim.claims, std::vector{second});
  be_forgotten();
  deliver(claim);
  EXPECT_FALSE(latest_of_the_writer());
}

TEST_P(StaleOpen, ItsStreamIsNoSuccessor) {
  be_forgotten();
  deliver(Open(opens.front()));
  ASSERT_TRUE(latest_of_the_writer());
  writer->seat.deaf = writer->seat.mute = false;
  const Instant back = rig.now();
  EXPECT_EQ(writer->write({first, 2}).verdict, Verdict::saved);
  EXPECT_FALSE(writer->core().status().stopped);
  EXPECT_LT(rig.now(), back + 80ms);
}

INSTANTIATE_TEST_SUITE_P(OfAScriptAndAGateway, StaleOpen, testing::Values("", "north"));

}  // namespace
}  // namespace freezeframe::gateway
