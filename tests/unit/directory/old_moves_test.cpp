#include <gmock/gmock.h>

#include "history/base.h"
#include "log/twin_file.h"
#include "node/hosted_group.h"
#include "query/history.h"
#include "simulated_directory.h"

namespace freezeframe::directory {
namespace {

using testing::ElementsAre;

void restart_with(sim::Process& node, const std::vector<MovedSensor>& moves) {
  node.kill();
  const storage::Folder folder{&node.drive(), folder_of(GroupId{0})};
  const storage::Base base{.moves = moves};
  ASSERT_TRUE(storage::TwinFile(folder, storage::base_name).save(serialize(base)));
  node.start();
}

std::vector<MovedSensor> moves_on(sim::Process& node) {
  History& history = *dynamic_cast<Node&>(*node.machine()).find(GroupId{0})->history();
  return history.moves(beginning_of_time, end_of_time);
}

TEST(OldMoves, OneThatAPeerLacksIsDroppedForGood) {
  SimulatedDirectory directory(1, 2, 0);
  const MovedSensor never_delivered{SensorId{0}, GroupId{1}, directory.world().now() - 2s};
  const MovedSensor real{SensorId{0}, GroupId{1}, directory.world().now() - 1s};
  for (std::uint32_t node = 0; node < 3; ++node) directory.node(node).kill();
  restart_with(directory.node(0), {never_delivered, real});
  restart_with(directory.node(1), {never_delivered, real});
  restart_with(directory.node(2), {real});
  // The group has sealed nothing, so it takes no time until a client has shown its own.
  for (int round = 0; round < 50; ++round) {
    directory.show_clock_to(GroupId{0});
    directory.world().run_for(100ms);
  }
  for (std::uint32_t node = 0; node < 3; ++node) {
    EXPECT_THAT(moves_on(directory.node(node)), ElementsAre(real)) << node;
  }

  for (std::uint32_t node = 0; node < 3; ++node) directory.node(node).kill();
  directory.node(0).start();
  directory.world().run_for(100ms);
  EXPECT_THAT(moves_on(directory.node(0)), ElementsAre(real));
}

}  // namespace
}  // namespace freezeframe::directory
