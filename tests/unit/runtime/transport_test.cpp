#include <gmock/gmock.h>

#include "base/codec.h"
#include "runtime/network/writer_id.h"
#include "runtime/security/certificates.h"
#include "test_cluster.h"

namespace freezeframe::runtime {
namespace {

using testing::Contains;
using testing::HasSubstr;

// Keeps a loop's thread from running, as SIGSTOP would, while its kernel goes on.
class Pause {
 public:
  explicit Pause(const Station& station) {
    station.loop->post([over = over_.get_future().share()] { over.wait(); });
  }
  Pause(const Pause&) = delete;
  Pause& operator=(const Pause&) = delete;
  ~Pause() { over_.set_value(); }

 private:
  std::promise<void> over_;
};

class TransportTest : public testing::TestWithParam<bool> {
 protected:
  TestCluster cluster{GetParam()};
};

INSTANTIATE_TEST_SUITE_P(, TransportTest, testing::Bool(),
                         [](const auto& each) { return each.param ? "tls" : "plain"; });

TEST_P(TransportTest, MessagesOfEverySizeArriveWholeAndInOrder) {
  const auto node = cluster.node(0);
  const auto client = cluster.client();
  const std::vector<std::size_t> sizes{0, 1, 16'384, 65'536, 7, 300'000, 5 << 20, 3};
  for (std::uint32_t i = 0; i < sizes.size(); ++i) client->send(node_0, cargo(i, sizes[i]));
  ASSERT_TRUE(eventually([&] { return client->arrivals().size() == sizes.size(); }));
  const std::vector<Station::Arrival> echoes = client->arrivals();
  for (std::uint32_t i = 0; i < sizes.size(); ++i) {
    EXPECT_EQ(echoes[i].from, node_0);
    Message sent = cargo(i, sizes[i]);
    name_writer(sent, writer_with(own_secret()));
    EXPECT_TRUE(serialize(echoes[i].message) == serialize(sent)) << "message " << i;
  }
}

TEST_P(TransportTest, AMessageGoesByAConnectionThatWasDialledAhead) {
  const auto node = cluster.node(1);
  Duration pause = 25ms;
  // Only a greeting tells it the node's process. Node 0 is down.
  EXPECT_TRUE(eventually([&] {
    const auto client = cluster.client();
    EventLoop& loop = *client->loop;
    loop.call([&] { loop.dial_ahead({NodeId{0}, NodeId{1}}); });
    std::this_thread::sleep_for(pause *= 2);
    const bool was_greeted = loop.call([&] {
      loop.network().send(node_1, ping(1));
      return loop.process_of(NodeId{1}).has_value();
    });
    return was_greeted && eventually([&] { return client->has(1); });
  }));
}

TEST_P(TransportTest, AClientCannotChooseItsNameAsAWriter) {
  const auto node = cluster.node(0);
  const auto client = cluster.client();
  constexpr WriterId forged{77};
  client->send(node_0, {GroupId{1}, GroupMessage{Append{.writer = forged}}});
  ASSERT_TRUE(eventually([&] { return node->has(1); }));
  const Message arrived = node->arrivals()[0].message;
  const WriterId named = std::get<Append>(std::get<GroupMessage>(arrived.body)).writer;
  EXPECT_NE(named, forged);
  EXPECT_NE(named, WriterId{});
}

TEST_P(TransportTest, TheLargestMessagePassesAndALargerOneIsDropped) {
  const auto node = cluster.node(0);
  const auto peer = cluster.node(1);
  const std::size_t largest = message_size_max - serialize(cargo(0, 0)).size();
  peer->send(node_0, cargo(1, largest + 1));
  peer->send(node_0, cargo(2, largest));
  ASSERT_TRUE(eventually([&] { return node->has(2); }));
  EXPECT_FALSE(node->has(1));
}

TEST_P(TransportTest, NodesAreKnownByIdAndMaySendToThemselves) {
  const auto node = cluster.node(0);
  const auto peer = cluster.node(1);
  node->send(node_0, ping(1));
  ASSERT_TRUE(eventually([&] { return node->has(1); }));
  peer->send(node_0, ping(2));
  ASSERT_TRUE(eventually([&] { return node->has(2); }));
  EXPECT_EQ(node->arrivals()[0].from, node_0);
  EXPECT_EQ(node->arrivals()[1].from, node_1);
  EXPECT_EQ(peer->loop->call([&] { return peer->loop->process_of(NodeId{0}); }), getpid());
}

TEST_P(TransportTest, RowsOvertakeBulkDataBetweenNodes) {
  const auto node = cluster.node(0);
  const auto peer = cluster.node(1);
  peer->send(node_0, ping(1));
  peer->send(node_0, cargo(2, 1));
  ASSERT_TRUE(eventually([&] { return node->arrivals().size() == 2; }));
  peer->loop->call([&] {
    peer->loop->network().send(node_0, cargo(3, 30 << 20));
    peer->loop->network().send(node_0, ping(4));
  });
  ASSERT_TRUE(eventually([&] { return node->has(3) && node->has(4); }));
  EXPECT_EQ(node->arrivals().back().message.group, GroupId{3});
}

TEST_P(TransportTest, ANodeThatRestartsIsReportedAndRedialled) {
  auto node = cluster.node(0);
  const auto client = cluster.client();
  ASSERT_TRUE(client->reaches(node_0, 1));
  node.reset();
  ASSERT_TRUE(eventually([&] { return !client->disconnects().empty(); }));
  EXPECT_THAT(client->disconnects(), Contains(node_0));
  node = cluster.node(0);
  EXPECT_TRUE(client->reaches(node_0, 2));
}

TEST_P(TransportTest, AClientThatLeavesIsReported) {
  const auto node = cluster.node(0);
  ASSERT_TRUE(cluster.client()->reaches(node_0, 1));
  ASSERT_TRUE(eventually([&] { return !node->disconnects().empty(); }));
  EXPECT_THAT(node->disconnects(), Contains(node->arrivals()[0].from));
}

TEST_P(TransportTest, APausedNodeLosesMessagesAndDelaysNoOther) {
  const auto slow = cluster.node(0);
  const auto other = cluster.node(1);
  const auto client = cluster.client();
  ASSERT_TRUE(client->reaches(node_0, 1));
  constexpr std::size_t sent = 120;
  {
    const Pause pause(*slow);
    const Message megabyte = cargo(2, 1 << 20);
    for (std::size_t i = 0; i < sent; ++i) client->send(node_0, megabyte);
    EXPECT_TRUE(client->reaches(node_1, 3));
  }
  ASSERT_TRUE(client->reaches(node_0, 4));
  const auto arrived = std::ranges::count(slow->arrivals(), GroupId{2},
                                          [](const auto& each) { return each.message.group; });
  EXPECT_LT(arrived, sent);
}

TEST_P(TransportTest, ANodeAddedToTheFileLaterIsFound) {
  const auto client = cluster.client();
  client->send(peer_of(NodeId{2}), ping(1));
  cluster.file.nodes.push_back({NodeId{2}, {private_loopback_host(), 7400}});
  require(write_cluster_file(cluster.file));
  if (GetParam()) issue_missing_credentials(cluster.file).value();
  const auto newcomer = cluster.node(2);
  EXPECT_TRUE(client->reaches(peer_of(NodeId{2}), 2));
}

TEST_P(TransportTest, ANodeThatMovesIsFollowed) {
  const auto client = cluster.client();
  client->send(node_0, ping(1));
  cluster.file.nodes[0].address.port += 100;
  require(write_cluster_file(cluster.file));
  const auto moved = cluster.node(0);
  EXPECT_TRUE(client->reaches(node_0, 2));
}

TEST_P(TransportTest, AnotherClusterIsRefusedByName) {
  const auto node = cluster.node(0);
  cluster.file.id = "elsewhere";
  EXPECT_THAT(refusal_of(*cluster.client(), node_0).message, HasSubstr("not elsewhere"));
  EXPECT_TRUE(node->arrivals().empty());
}

TEST_P(TransportTest, TheWrongNodeAtAnAddressIsRefused) {
  const auto node = cluster.node(1);
  std::swap(cluster.file.nodes[0].address, cluster.file.nodes[1].address);
  require(write_cluster_file(cluster.file));
  EXPECT_THAT(refusal_of(*cluster.client(), node_0).message,
              HasSubstr("this is node 1, not node 0"));
  EXPECT_TRUE(node->arrivals().empty());
}

TEST(Listening, BeyondLoopbackNeedsTlsOrAnExplicitInsecure) {
  const TestCluster cluster;
  const auto loop = EventLoop::create(cluster.file).value();
  // An address reserved for documentation, which no machine has.
  const Result<> refused = loop->listen({"192.0.2.1", 7400});
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ErrorCode::unsafe);
  EXPECT_THAT(refused.error().message, HasSubstr("insecure = true"));
}

}  // namespace
}  // namespace freezeframe::runtime
