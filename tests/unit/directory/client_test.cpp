#include <gtest/gtest.h>

#include "directory/directory_client.h"
#include "wire/message.h"

namespace freezeframe::directory {
namespace {

struct Recorder : Network {
  void send(Peer to, const Message& message) override {
    asked.insert(node_of(to));
    last = std::get<DirectoryMessage>(message.body);
  }
  DirectoryMessage last;
  std::set<NodeId> asked;
};

TEST(Client, AReplacedWriterThatLacksItsChangeDoesNotEndItsRefresh) {
  Recorder network;
  DirectoryClient client(network, {NodeId{0}, NodeId{1}, NodeId{2}}, 1);
  const auto answer = [&](NodeId from, DirectoryMessage::Body body) {
    const DirectoryMessage message{network.last.id, std::move(body)};
    client.on_message(peer_of(from), {directory_group, message}, {});
  };
  client.ask(AskChange{SetReplaceAfter{1s}}, {});
  client.on_turn({});
  answer(NodeId{0}, Changed{.version = 1});
  answer(NodeId{1}, Entries{.from_writer = true});
  EXPECT_TRUE(client.answer() && client.busy());
}

TEST(Client, ARefusalOfARequestThatWasSentTwiceStandsOnlyOnceThatIsWithdrawn) {
  for (const Changed::Trace fate : {Changed::Trace::withdrawn, Changed::Trace::entry}) {
    Recorder network;
    DirectoryClient client(network, {NodeId{0}, NodeId{1}, NodeId{2}}, 1);
    const auto answer = [&](NodeId from, DirectoryMessage::Body body) {
      client.on_message(peer_of(from),
                        {directory_group, DirectoryMessage{network.last.id, std::move(body)}}, {});
      client.on_turn({});
    };
    client.ask(AskChange{DropHold{"live", 1}}, {});
    client.on_turn({});
    for (const NodeId writer : {NodeId{0}, NodeId{1}}) answer(writer, Entries{.from_writer = true});
    answer(NodeId{1}, Changed{Error{ErrorCode::not_found, "none"}, 0, Changed::Trace::none});
    EXPECT_FALSE(client.answer());
    answer(NodeId{1}, Changed{.trace = fate});
    EXPECT_EQ(std::get<Changed>(*client.answer()).error.has_value(),
              fate == Changed::Trace::withdrawn);
  }
}

TEST(Client, SoonAsksTheLastNodesIfTheFirstAreSilent) {
  Recorder network;
  std::vector<NodeId> nodes(300);
  for (std::uint32_t id = 0; id < nodes.size(); ++id) nodes[id] = NodeId{id};
  DirectoryClient client(network, nodes, 1);
  client.refresh({});
  for (Uptime now; now < Uptime{20ms};) now = client.on_turn({.steady = now});
  EXPECT_TRUE(network.asked.contains(nodes.back()));
  EXPECT_LT(network.asked.size(), 20U);
}

}  // namespace
}  // namespace freezeframe::directory
