// What the marks of dropped groups cost a node.
#include <gtest/gtest.h>

#include "node/hosted_group.h"
#include "node/node.h"
#include "support/manual_workers.h"
#include "support/memory_disk.h"
#include "wire/message.h"

namespace freezeframe::dropped_groups_test {
namespace {

struct Deaf : Network {
  void send(Peer /*to*/, const Message& /*message*/) override {}
};

TEST(ANode, TakesAReplicaHoweverManyItHasDropped) {
  constexpr std::uint32_t dropped = 17'000;
  Deaf network;
  MemoryDisk disk;
  ManualWorkers workers;
  const Now now{Instant(1'800'000'000s), Uptime(1h)};
  const auto node = Node::open(NodeId{0}, network, disk, workers, 1, {1}, now).value();
  const Peer writer = peer_of(NodeId{1});
  for (std::uint32_t id = 0; id < dropped; ++id)
    node->on_message(writer, {GroupId{id}, Drop{}}, now);
  const Create create{first_config({NodeId{0}, NodeId{1}, NodeId{2}}, {.version = 1})};
  node->on_message(writer, {GroupId{dropped}, create}, now);
  ASSERT_NE(node->find(GroupId{dropped}), nullptr);
  EXPECT_FALSE(node->find(GroupId{dropped})->is_dropped());
}

}  // namespace
}  // namespace freezeframe::dropped_groups_test
