// V8. Which peers are up, and yet left out of the view for most of the time.
#pragma once

#include <bitset>
#include <map>

#include "base/host.h"
#include "wire/group_messages.h"

namespace freezeframe::protocol {

class LimpWatch {
 public:
  // Call it at least once in each heartbeat. It keeps one sample of each.
  void note(const Nodes& left_out, Now now);
  // It is fetching the history, which may be what slows it, and a successor would begin that again.
  // So it may lag, but nothing so far counts towards a limp.
  void excuse(NodeId node);
  void describe(ReplicaStatus& status) const;

 private:
  using Samples = std::bitset<600>;  // A minute. The lowest bit is the newest.
  static constexpr std::size_t recent = Samples().size() / 6;

  std::map<NodeId, Samples> left_out_;
  Uptime sample_at_ = long_ago;
};

}  // namespace freezeframe::protocol
