#include "client/gateway_carriers.h"

#include <set>

#include "unit/runtime/test_cluster.h"

namespace freezeframe::gateway {
namespace {

using namespace runtime;

// Stands for a core whose messages a node echoes.
class CarriersTest : public testing::Test, Machine {
 protected:
  void SetUp() override {
    carriers.machine = this;
    home->start(carriers);
  }
  void TearDown() override { home->stop(); }

  std::unique_ptr<EventLoop> new_loop() const {
    return EventLoop::create(cluster.file, {.role = Role::writer}).value();
  }

  void add_carrier() {
    home->call([this] { carriers.add(new_loop()); });
  }

  // Sends for each of these groups until all the echoes are back.
  bool reaches(std::uint32_t first, std::uint32_t end) {
    return eventually([&] {
      return home->call([&] {
        bool all = true;
        for (std::uint32_t group = first; group < end; ++group) {
          if (echoed.contains(GroupId{group})) continue;
          carriers.send(node_0, cargo(group, 50'000));
          all = false;
        }
        return all;
      });
    });
  }

  std::size_t connections_used() const {
    std::set<Peer> peers;
    for (const Station::Arrival& arrival : node->arrivals()) peers.insert(arrival.from);
    return peers.size();
  }

  void on_message(Peer /*from*/, Message&& message, Now /*now*/) override {
    echoed.insert(message.group);
    threads.insert(std::this_thread::get_id());
  }
  void on_disconnect(Peer /*peer*/, Now /*now*/) override { ++disconnects; }
  Uptime on_turn(Now /*now*/) override { return never; }

  TestCluster cluster;
  std::unique_ptr<Station> node = cluster.node(0);
  std::unique_ptr<EventLoop> home = new_loop();
  Carriers carriers{*home};
  std::set<GroupId> echoed;
  std::set<std::thread::id> threads;
  std::atomic<int> disconnects = 0;
};

TEST_F(CarriersTest, TheyShareTheGroupsOutAndBringRepliesToTheCoresThread) {
  ASSERT_TRUE(reaches(0, 4));
  EXPECT_EQ(connections_used(), 1);
  add_carrier();
  add_carrier();
  ASSERT_TRUE(reaches(4, 40));
  EXPECT_EQ(connections_used(), 3);
  EXPECT_EQ(home->call([&] { return threads; }), std::set{home->call(std::this_thread::get_id)});
}

TEST_F(CarriersTest, TheCoreHearsOfALostConnection) {
  add_carrier();
  ASSERT_TRUE(reaches(0, 1));
  node.reset();
  EXPECT_TRUE(eventually([&] { return disconnects > 0; }));
}

TEST(Carriers, OnlyABusyGatewayWithCoresToSpareWantsAny) {
  EXPECT_EQ(Carriers::wanted_for(2e6, 5, 32), 0);
  EXPECT_EQ(Carriers::wanted_for(8e6, 20, 32), 2);
  EXPECT_EQ(Carriers::wanted_for(8e6, 2, 32), 0);
  EXPECT_EQ(Carriers::wanted_for(8e6, 20, 2), 0);
  EXPECT_EQ(Carriers::wanted_for(1e300, 100, 256), 4);
}

}  // namespace
}  // namespace freezeframe::gateway
