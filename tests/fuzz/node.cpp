// A client sends a live group any messages at all. It may get nothing useful, but no node crashes.
#include "node/node.h"

#include "forger.h"

using namespace freezeframe;
using namespace freezeframe::sim;

namespace {

constexpr std::size_t messages_max = 24;

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  World world(1, World::Verbosity::quiet);
  Fabric fabric(world);
  const Nodes roster{NodeId{0}, NodeId{1}, NodeId{2}};
  std::deque<Process> nodes;
  for (const NodeId id : roster) {
    const auto program = [&world, id](Process& self) {
      return Node::open(id, self, self.drive(), self, world.random().next(), {raw(id)}, self.now(),
                        HistoryShape::tiny())
          .value();
    };
    nodes.emplace_back(world, fabric, "node", id, program).start();
  }
  Process client(world, fabric, "client", {}, [](Process&) { return std::make_unique<Deaf>(); });
  client.start();
  const auto send = [&](const Message& message, Duration then_wait) {
    for (const NodeId id : roster) client.send(peer_of(id), message);
    world.run_for(then_wait);
  };
  send({{}, Create{first_config(roster, {})}}, 3ms);
  send({{}, Open{Slot{1}, Nonce{1}, {}, 1s, "client", {SensorId{0}, SensorId{1}}}}, 2ms);

  Forger forger({data, size});
  for (std::size_t sent = 0; sent < messages_max && !forger.done(); ++sent) {
    Message message;
    forger.fill(message.body);
    message.group = GroupId{forger.byte() == 255 ? 1U : 0U};
    send(message, 2ms);
  }
  world.run_for(25ms);
  return 0;
}
