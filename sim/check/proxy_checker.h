// V7 over again, from the rows that one group's replicas send with their proxies.
#pragma once

#include <map>

#include "wire/read_messages.h"

namespace freezeframe::sim {

class ProxyChecker {
 public:
  // Gives how much of each stream the asker could now have delivered.
  std::map<StreamId, std::uint64_t> on_proxy(const Row& row, ProxyToken asker,
                                             const Config& config);

 private:
  std::map<Epoch, std::map<NodeId, std::pair<ProxyToken, Row>>> given_;
};

}  // namespace freezeframe::sim
