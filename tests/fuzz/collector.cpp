// Readers and replicas send a collector any messages at all. It does not crash.
#include "collector/collector.h"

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
  Process process(world, fabric, "collector", collector_id(0),
                  [](Process& self) { return std::make_unique<Collector>(self, 1); });
  process.start();

  Forger forger({data, size});
  for (std::size_t sent = 0; sent < messages_max && !forger.done(); ++sent) {
    const std::uint8_t sender = forger.byte() % 5;
    const Peer from = sender < 3 ? peer_of(NodeId{sender}) : client_peer(sender);
    Message message{GroupId{forger.byte() % 2U}, forger.make<ReadMessage>()};
    process.post([&process, from, message]() mutable {
      process.machine()->on_message(from, std::move(message), process.now());
    });
    world.run_for(2ms);
  }
  world.run_for(50ms);
  return 0;
}
