#include <gtest/gtest.h>

#include "directory/directory_client.h"
#include "wire/message.h"

namespace freezeframe::directory {
namespace {

struct Recorder : Network {
  void send(Peer /*to*/, const Message& message) override {
    last = std::get<DirectoryMessage>(message.body);
  }
  DirectoryMessage last;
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

}  // namespace
}  // namespace freezeframe::directory
